//! Address validation tokens that every node of a site accepts
//! ([RFC 9000 §8.1](https://www.rfc-editor.org/rfc/rfc9000#section-8.1)).
//!
//! A token is encrypted under the site's keys. Its plaintext is the Unix time of issue in seconds
//! (8 bytes) and the client's IP address (16). A Retry token continues with the client's port (2)
//! and the original destination ID.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quic_handoff_types::ConnectionId;
use rand::RngExt;

use crate::codec::Reader;
use crate::context::Context;

const RETRY_LIFETIME_SECONDS: u64 = 15;
const NEW_TOKEN_LIFETIME_SECONDS: u64 = 60 * 60;

/// The unencrypted first byte of each kind of token.
const RETRY_PREFIX: u8 = 0x52;
const NEW_TOKEN_PREFIX: u8 = 0x4e;

/// What the token of an Initial packet proves.
pub(crate) enum TokenStatus {
    /// The token is absent, is not from this site, or is an unusable NEW_TOKEN token.
    Unvalidated,
    /// The client had this address in an earlier connection.
    Validated,
    /// The client answered a Retry for an Initial packet with this destination ID.
    Retried(ConnectionId),
    /// The token is from a Retry, but has expired or was issued to another address.
    InvalidRetry,
}

/// A token for a Retry packet with the source ID `retry_id`.
pub(crate) fn create_retry_token(
    context: &mut Context,
    address: SocketAddr,
    original_id: &[u8],
    retry_id: &[u8],
) -> Vec<u8> {
    seal_token(
        context,
        RETRY_PREFIX,
        retry_id,
        address,
        &[&address.port().to_be_bytes(), original_id].concat(),
    )
}

/// A token for a NEW_TOKEN frame.
pub(crate) fn create_new_token(context: &mut Context, address: SocketAddr) -> Vec<u8> {
    seal_token(context, NEW_TOKEN_PREFIX, &[], address, &[])
}

/// Checks the token of an Initial packet from `address` to `destination_id`. The time `held_for`,
/// which the packet has waited inside the site, does not count towards the token's age.
pub(crate) fn check_token(
    context: &Context,
    token: &[u8],
    address: SocketAddr,
    destination_id: &[u8],
    held_for: Duration,
) -> TokenStatus {
    let arrival_seconds = get_unix_seconds(context).saturating_sub(held_for.as_secs());
    let open = |bound_id, sealed| context.config.token_cipher.open(bound_id, sealed);
    let check_origin = |reader: &mut Reader, lifetime| {
        let age = u64::from_be_bytes(reader.read_array()?).abs_diff(arrival_seconds);
        (age <= lifetime && reader.read_array()? == encode_ip(address)).then_some(())
    };
    let status = match token.split_first() {
        Some((&RETRY_PREFIX, sealed)) if !destination_id.is_empty() => open(destination_id, sealed)
            .map(|plaintext| {
                let mut reader = Reader::new(&plaintext);
                check_origin(&mut reader, RETRY_LIFETIME_SECONDS)
                    .filter(|()| reader.read_array() == Some(address.port().to_be_bytes()))
                    .and_then(|()| ConnectionId::new(reader.remaining()))
                    .map_or(TokenStatus::InvalidRetry, TokenStatus::Retried)
            }),
        Some((&NEW_TOKEN_PREFIX, sealed)) => open(&[], sealed)
            .and_then(|plaintext| {
                check_origin(&mut Reader::new(&plaintext), NEW_TOKEN_LIFETIME_SECONDS)
            })
            .map(|()| TokenStatus::Validated),
        _ => None,
    };
    status.unwrap_or(TokenStatus::Unvalidated)
}

/// `bound_id` is the associated data. It is empty only for NEW_TOKEN tokens, so one kind of token
/// never authenticates as the other.
fn seal_token(
    context: &mut Context,
    prefix: u8,
    bound_id: &[u8],
    address: SocketAddr,
    tail: &[u8],
) -> Vec<u8> {
    let plaintext = [
        &get_unix_seconds(context).to_be_bytes()[..],
        &encode_ip(address),
        tail,
    ]
    .concat();
    let mut token = context
        .config
        .token_cipher
        .seal(context.random.random(), bound_id, &plaintext);
    token.insert(0, prefix);
    token
}

fn get_unix_seconds(context: &Context) -> u64 {
    (context.now + context.config.clock_origin).as_micros() / 1_000_000
}

fn encode_ip(address: SocketAddr) -> [u8; 16] {
    match address.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    }
}
