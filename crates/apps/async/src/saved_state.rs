//! The saved form of a session: the server's state and the session's own, each after its length as a
//! big-endian 64-bit integer, and then the bytes that wait for its streams.

use bytes::Buf;
use quic_handoff_application::{Bytes, RestoreError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::session::SavedSession;
use crate::{Server, Session};

const LENGTH_SIZE: usize = size_of::<u64>();
/// Less output than this is compared with its copy during the freeze, in about 0.25 ms.
const MIN_PAGED_LENGTH: usize = 256 << 10;

/// Field names let a later release add a field, and serve serde's untagged and flattened types.
pub(crate) fn encode_value(value: &impl Serialize, output: &mut Vec<u8>) {
    rmp_serde::encode::write_named(output, value).expect("the state's Serialize must not fail");
}

fn encode_part(value: &impl Serialize, output: &mut Vec<u8>) {
    let start = output.len() + LENGTH_SIZE;
    output.resize(start, 0);
    encode_value(value, output);
    let length = (output.len() - start) as u64;
    output[start - LENGTH_SIZE..start].copy_from_slice(&length.to_be_bytes());
}

fn decode_part<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, RestoreError> {
    let length = usize::try_from(bytes.try_get_u64()?)?;
    let part = bytes
        .split_off(..length)
        .ok_or("the saved state is truncated")?;
    Ok(rmp_serde::from_slice(part)?)
}

fn encode_head<S: Server>(session: &Session<S>, output: &mut Vec<u8>) {
    encode_part(&*session.state.borrow(), output);
    encode_part(&*session.saved.borrow(), output);
}

pub(crate) fn save_session<S: Server>(session: &Session<S>, output: &mut Vec<u8>) {
    encode_head(session, output);
    (session.saved.borrow().streams.iter_pages()).for_each(|page| output.extend_from_slice(page));
}

/// Returns pages if most of the session is output, which then does not lengthen the freeze.
pub(crate) fn save_session_pages<S: Server>(session: &Session<S>) -> Option<Vec<Bytes>> {
    let streams = &session.saved.borrow().streams;
    let output_length = streams.reply_backlog + streams.push_backlog;
    if output_length < MIN_PAGED_LENGTH {
        return None;
    }
    let mut head = Vec::new();
    encode_head(session, &mut head);
    (head.len() < MIN_PAGED_LENGTH.max(output_length / 16)).then(|| {
        let pages = streams.iter_pages().cloned();
        std::iter::once(head.into()).chain(pages).collect()
    })
}

/// `take_output` turns the end of `bytes` into the pages' buffer.
pub(crate) fn restore_session<State: DeserializeOwned>(
    mut bytes: &[u8],
    take_output: impl FnOnce(&[u8]) -> Bytes,
) -> Result<(State, SavedSession), RestoreError> {
    let state = decode_part(&mut bytes)?;
    let mut saved: SavedSession = decode_part(&mut bytes)?;
    let length = bytes.len();
    (saved.streams.restore_pages(take_output(bytes))).ok_or_else(|| {
        format!("saved output of {length} bytes differs from its streams' lengths")
    })?;
    Ok((state, saved))
}

/// Like [`save_session`], with only the output that is new since the previous call. Each acknowledgment
/// of a long reply changes the session, and would otherwise send the standby the whole rest.
pub(crate) fn save_session_changes<S: Server>(session: &Session<S>, output: &mut Vec<u8>) {
    encode_head(session, output);
    session.saved.borrow_mut().streams.append_changes(output);
}

pub(crate) fn apply_session_changes<S: Server>(
    session: &Session<S>,
    mut bytes: &[u8],
) -> Result<(), RestoreError> {
    session.state.replace(decode_part(&mut bytes)?);
    let previous = session.saved.replace(decode_part(&mut bytes)?);
    let streams = &mut session.saved.borrow_mut().streams;
    Ok((streams.apply_changes(previous.streams, bytes))
        .ok_or("the changes do not fit the saved output")?)
}
