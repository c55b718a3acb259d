//! Datagrams that belong to no connection: new connections, and responses that keep no state.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::{ConnectionId, ConnectionKey, Ecn, Random, ResetToken};
use rand::{Rng, RngExt};

use crate::codec::Writer;
use crate::connection::{Arrival, Connection, DecryptedPacket};
use crate::context::Context;
use crate::crypto::{LongHeaderKeys, compute_retry_tag};
use crate::error::ErrorCode;
use crate::frame::Frame;
use crate::packet::{
    DatagramHeader, FIXED_BIT, LONG_HEADER_BIT, MIN_DATAGRAM_SIZE, PacketDraft, PacketKind,
    PacketNumber, VERSION, write_long_header,
};
use crate::parameters::HandshakeIds;
use crate::recovery::{INITIAL_NUMBER_RANGE, Space};
use crate::token::{TokenStatus, check_token, create_retry_token};

/// How the server treats new clients at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Start a handshake.
    Accept,
    /// Start a handshake only with a client whose token validates its address. Send others a Retry.
    RequireRetry,
    /// Answer with CONNECTION_REFUSED.
    Refuse,
}

/// The result of [`accept_datagram`].
pub enum Acceptance {
    /// A new connection, which has processed the datagram.
    Connection(Box<Connection>),
    /// The length of a datagram in the response buffer, to be sent to the client.
    Response(usize),
    /// The datagram is invalid and gets no answer.
    Discard,
}

/// Handles a datagram with an Initial packet or an unsupported version, for which no connection
/// exists. A new connection gets `key`. `datagram` has waited inside the site for `held_for`.
///
/// # Panics
///
/// If `response` is shorter than 1,200 bytes.
#[expect(
    clippy::too_many_arguments,
    reason = "it extends the parameters of Connection::handle_datagram"
)]
pub fn accept_datagram(
    context: &mut Context,
    key: ConnectionKey,
    admission: Admission,
    client_address: SocketAddr,
    ecn: Ecn,
    held_for: Duration,
    datagram: &mut [u8],
    response: &mut [u8],
) -> Acceptance {
    let arrival = Arrival {
        address: client_address,
        ecn,
        received_at: context.now - held_for,
        datagram_size: datagram.len(),
    };
    try_accept(
        context,
        key,
        admission,
        &arrival,
        datagram,
        &mut response[..MIN_DATAGRAM_SIZE],
    )
    .unwrap_or(Acceptance::Discard)
}

fn try_accept(
    context: &mut Context,
    key: ConnectionKey,
    admission: Admission,
    arrival: &Arrival,
    datagram: &mut [u8],
    response: &mut [u8],
) -> Option<Acceptance> {
    // https://www.rfc-editor.org/rfc/rfc9000#section-5.2.2
    if datagram.len() < MIN_DATAGRAM_SIZE {
        return None;
    }
    let header = DatagramHeader::parse(datagram, context.issuer)?;
    match header.kind {
        PacketKind::Initial => {}
        PacketKind::UnsupportedVersion => {
            return Some(Acceptance::Response(write_version_negotiation(
                &header,
                context.random,
                response,
            )));
        }
        _ => return None,
    }
    let status = check_token(
        context,
        header.token,
        arrival.address,
        header.destination_id,
        context.now - arrival.received_at,
    );
    let refusal = match (&status, admission) {
        // https://www.rfc-editor.org/rfc/rfc9000#section-8.1.2
        (TokenStatus::InvalidRetry, _) => Some((
            ErrorCode::INVALID_TOKEN,
            "Retry token has expired or is for another address",
        )),
        // https://www.rfc-editor.org/rfc/rfc9000#section-7.2
        (TokenStatus::Unvalidated | TokenStatus::Validated, _)
            if header.destination_id.len() < 8 =>
        {
            return None;
        }
        (_, Admission::Refuse) => Some((
            ErrorCode::CONNECTION_REFUSED,
            "server is not accepting connections",
        )),
        (TokenStatus::Unvalidated, Admission::RequireRetry) => {
            return Some(Acceptance::Response(write_retry(
                context,
                key,
                &header,
                arrival.address,
                response,
            )));
        }
        _ => None,
    };

    let (initial_destination, client) = (
        ConnectionId::new(header.destination_id)?,
        ConnectionId::new(header.source_id)?,
    );
    let protected = header.protected;
    let (packet, coalesced) = datagram.split_at_mut(protected.end);
    let keys = LongHeaderKeys::derive_initial(&initial_destination);
    let packet = DecryptedPacket::open_long(Space::Initial, packet, protected.start, &keys, None)?;
    if let Some((code, reason)) = refusal {
        // Another node may answer the same packet with the same keys, so the number is random.
        let number = PacketNumber::new(context.random.random_range(0..INITIAL_NUMBER_RANGE), None);
        let mut draft = PacketDraft::begin_long(
            response,
            0,
            PacketKind::Initial,
            &client,
            &initial_destination,
            number,
        );
        draft.append(response, |writer| {
            Frame::TransportClose {
                error_code: code.0,
                frame_type: 0,
                reason: reason.as_bytes(),
            }
            .write(writer)
        });
        draft.pad(response, 0);
        draft.seal(response, &keys.write, &keys.write_header);
        return Some(Acceptance::Response(draft.end()));
    }

    let (server, reset_token) = context.issuer.issue_id(key);
    let destination_before_retry = match status {
        TokenStatus::Retried(id) => Some(id),
        _ => None,
    };
    let ids = HandshakeIds {
        initial_destination,
        destination_before_retry,
        client,
        server,
    };
    // A NEW_TOKEN token avoids the Retry, but not the anti-amplification limit, because no node
    // can tell whether it is a replay: https://www.rfc-editor.org/rfc/rfc9000#section-8.1.4
    let is_validated = destination_before_retry.is_some();
    let mut connection = Connection::new(
        context,
        key,
        ids,
        reset_token,
        keys,
        arrival.address,
        is_validated,
    );
    connection.handle_first_datagram(context, arrival, packet, coalesced);
    Some(Acceptance::Connection(connection))
}

impl DatagramHeader<'_> {
    /// Whether the header has a token, valid or not.
    pub fn has_token(&self) -> bool {
        !self.token.is_empty()
    }

    /// Whether [`Admission::RequireRetry`] would start a handshake for this header's token.
    pub fn has_valid_token(
        &self,
        context: &Context,
        client_address: SocketAddr,
        held_for: Duration,
    ) -> bool {
        matches!(
            check_token(
                context,
                self.token,
                client_address,
                self.destination_id,
                held_for
            ),
            TokenStatus::Validated | TokenStatus::Retried(_)
        )
    }

    /// Whether the Initial packet at the start of `datagram` has the keys of its own destination ID.
    /// One that its client sent after the server's answer does not, and cannot start a connection.
    pub fn is_first_flight(&self, datagram: &[u8]) -> bool {
        let keys = LongHeaderKeys::derive_initial(self.destination_id);
        let packet = &mut datagram[..self.protected.end].to_vec();
        DecryptedPacket::open_long(Space::Initial, packet, self.protected.start, &keys, None)
            .is_some()
    }
}

/// [RFC 9000 §17.2.1](https://www.rfc-editor.org/rfc/rfc9000#section-17.2.1).
fn write_version_negotiation(
    header: &DatagramHeader,
    random: &mut Random,
    response: &mut [u8],
) -> usize {
    /// A version of the form 0x?a?a?a?a, which checks that clients ignore unknown versions.
    const RESERVED_VERSION: u32 = 0x7a2a_9a4a;

    let mut writer = Writer::new(response);
    write_long_header(
        &mut writer,
        random.random(),
        0,
        header.source_id,
        header.destination_id,
    );
    writer.write_bytes(&VERSION.to_be_bytes());
    // A client discards a list that has the version that it tried.
    if header.version != RESERVED_VERSION {
        writer.write_bytes(&RESERVED_VERSION.to_be_bytes());
    }
    writer.position()
}

/// [RFC 9000 §17.2.5](https://www.rfc-editor.org/rfc/rfc9000#section-17.2.5).
fn write_retry(
    context: &mut Context,
    key: ConnectionKey,
    header: &DatagramHeader,
    address: SocketAddr,
    response: &mut [u8],
) -> usize {
    let (retry_id, _) = context.issuer.issue_id(key);
    let mut writer = Writer::new(response);
    write_long_header(
        &mut writer,
        (PacketKind::Retry as u8) << 4,
        VERSION,
        header.source_id,
        &retry_id,
    );
    writer.write_bytes(&create_retry_token(
        context,
        address,
        header.destination_id,
        &retry_id,
    ));
    let tag = compute_retry_tag(header.destination_id, writer.written_mut());
    writer.write_bytes(tag.as_ref());
    writer.position()
}

/// Writes a stateless reset for a datagram of `trigger_length` bytes into `output`, and returns its
/// length ([RFC 9000 §10.3](https://www.rfc-editor.org/rfc/rfc9000#section-10.3)).
///
/// A reset is shorter than its trigger, so that two endpoints cannot loop. Returns `None` if that
/// leaves less than the minimum of 21 bytes.
pub fn write_stateless_reset(
    token: &ResetToken,
    trigger_length: usize,
    random: &mut Random,
    output: &mut [u8],
) -> Option<usize> {
    const MIN_LENGTH: usize = 21;
    /// The length of a short packet for a client with the longest connection ID.
    const PLAUSIBLE_LENGTH: usize = 43;

    let length = random
        .random_range(PLAUSIBLE_LENGTH..2 * PLAUSIBLE_LENGTH)
        .min(trigger_length.saturating_sub(1))
        .min(output.len());
    if length < MIN_LENGTH {
        return None;
    }
    let (unpredictable, tail) = output[..length].split_at_mut(length - token.len());
    random.fill_bytes(unpredictable);
    unpredictable[0] = unpredictable[0] & !LONG_HEADER_BIT | FIXED_BIT;
    tail.copy_from_slice(token);
    Some(length)
}
