//! The results of the handshake that outlive the TLS state.

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};

use crate::datagrams::FrameLimits;
use crate::packet::VERSION;

/// The longest ALPN protocol, and the longest DNS name.
const MAX_NAME_LENGTH: usize = 255;

#[derive(Default)]
pub(super) struct TlsParameters {
    pub(super) protocol: Box<[u8]>,
    pub(super) server_name: Option<Box<str>>,
    pub(super) client_certificate: Option<Box<[u8]>>,
}

impl TlsParameters {
    pub(super) fn to_snapshot(&self, limits: FrameLimits) -> snapshot::Session {
        let Self {
            protocol,
            server_name,
            client_certificate,
        } = self;
        snapshot::Session {
            quic_version: VERSION,
            protocol: protocol.to_vec(),
            server_name: server_name.as_deref().map(String::from),
            client_certificate: client_certificate.as_deref().map(Vec::from),
            local_max_datagram_frame_size: limits.local.into(),
            peer_max_datagram_frame_size: limits.peer.into(),
        }
    }

    pub(super) fn from_snapshot(
        saved: &snapshot::Session,
    ) -> Result<(Self, FrameLimits), InvalidField> {
        let snapshot::Session {
            quic_version,
            protocol,
            server_name,
            client_certificate,
            local_max_datagram_frame_size,
            peer_max_datagram_frame_size,
        } = saved;
        require(
            *quic_version == VERSION,
            "session.quic_version",
            quic_version,
            "1",
        )?;
        for (length, field) in [
            (protocol.len(), "session.protocol length"),
            (
                server_name.as_ref().map_or(0, String::len),
                "session.server_name length",
            ),
        ] {
            require(length <= MAX_NAME_LENGTH, field, length, "at most 255")?;
        }
        let restore_size = |size: u32, field| {
            u16::try_from(size).map_err(|_| InvalidField::new(field, size, "below 2^16"))
        };
        let limits = FrameLimits {
            local: restore_size(
                *local_max_datagram_frame_size,
                "session.local_max_datagram_frame_size",
            )?,
            peer: restore_size(
                *peer_max_datagram_frame_size,
                "session.peer_max_datagram_frame_size",
            )?,
        };
        let session = Self {
            protocol: protocol[..].into(),
            server_name: server_name.as_deref().map(Box::from),
            client_certificate: client_certificate.as_deref().map(Box::from),
        };
        Ok((session, limits))
    }
}
