//! The application name and the saved states of release 0.1.1.

use std::collections::BTreeSet;

use quic_handoff_application::RestoreError;
use quic_handoff_http3::{CompatibleFormat, Endpoint, RestoredLayer};

use crate::state::{Admission, Ending, SessionRequest, WebTransportSession};

pub(crate) const FORMAT: CompatibleFormat<WebTransportSession> = CompatibleFormat {
    name_suffix: "+webtransport",
    save: save_layer,
    restore: restore_layer,
};

/// The first byte of a saved state.
const FORMAT_NATIVE: u8 = 0;
const FORMAT_HTTP3: u8 = 1;
/// The same, followed by the [`Admission`] and the [`Ending`] of a session that is not open.
const FORMAT_HTTP3_WITH_STAGE: u8 = 2;

fn save_layer(
    endpoint: Option<&Endpoint>,
    session: Option<&WebTransportSession>,
    output: &mut Vec<u8>,
) {
    let Some(endpoint) = endpoint else {
        return output.push(FORMAT_NATIVE);
    };
    let no_streams = BTreeSet::new();
    let fields = (
        &endpoint.streams,
        session.map_or(&no_streams, |session| &session.data_streams),
        &endpoint.output,
        session.map(|session| &session.request),
    );
    let admission = session.map_or(Admission::Answered, |session| session.admission);
    let ending = (session.and_then(|session| session.ending.as_ref()))
        .or(endpoint.has_failed.then_some(&Ending::ProtocolError));
    let result = match (admission, ending) {
        (Admission::Answered, None) => postcard::to_io(&(FORMAT_HTTP3, fields), output),
        stage => postcard::to_io(&(FORMAT_HTTP3_WITH_STAGE, fields, stage), output),
    };
    result.expect("writing to a vector cannot fail");
}

fn restore_layer(bytes: &[u8]) -> Result<RestoredLayer<'_, WebTransportSession>, RestoreError> {
    let (has_stage, rest) = match bytes.split_first() {
        Some((&FORMAT_NATIVE, rest)) => return Ok((None, rest)),
        Some((&FORMAT_HTTP3, rest)) => (false, rest),
        Some((&FORMAT_HTTP3_WITH_STAGE, rest)) => (true, rest),
        _ => return Err(format!("unknown WebTransport state format {:?}", bytes.first()).into()),
    };
    let ((streams, data_streams, output, request), rest): ((_, _, _, Option<SessionRequest>), _) =
        postcard::take_from_bytes(rest)?;
    let ((admission, ending), rest) = match has_stage {
        true => postcard::take_from_bytes(rest)?,
        false => ((Admission::Answered, None), rest),
    };
    let mut endpoint = Endpoint::from_parts(streams, output);
    endpoint.has_failed = ending == Some(Ending::ProtocolError);
    endpoint.has_session = request.is_some();
    let session = request.map(|request| WebTransportSession {
        request,
        data_streams,
        ending,
        admission,
        has_requested_join: admission != Admission::Answered,
    });
    Ok((Some((endpoint, session)), rest))
}
