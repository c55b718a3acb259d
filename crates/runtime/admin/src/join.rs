//! The exchange in which a node admits the holder of a join token.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_config::{Issuer, MemberFiles};
use quic_handoff_types::ServerId;
use serde::{Deserialize, Serialize};

use crate::client::{CONNECT_TIMEOUT, RESPONSE_TIMEOUT};
use crate::{Protocol, SiteTls};

/// What a joining machine sends. The TLS handshake has shown its token.
#[derive(Serialize, Deserialize)]
pub struct JoinRequest {
    /// Random, and the same in each attempt, so that a repeated request takes no further use of the token.
    pub nonce: [u8; 16],
    /// The address at which the other members will reach it.
    pub site_address: SocketAddr,
    /// A node's public key in DER, and its token's issuer.
    pub certificate_request: Option<(Vec<u8>, Issuer)>,
}

/// A node's answer to a [`JoinRequest`].
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinResponse {
    /// The machine is a member.
    Admitted {
        /// The configuration and the keyrings.
        files: MemberFiles,
        /// A node's ID, and its certificate chain in PEM.
        identity: Option<(ServerId, String)>,
    },
    /// Why no node would admit it.
    Refused(String),
    /// Why this node cannot admit it now.
    Unavailable(String),
}

impl JoinRequest {
    /// The time that a node allows for the request.
    pub const TIMEOUT: Duration = CONNECT_TIMEOUT;

    /// Sends the request to the node at `address`. `tls` has the token's credentials.
    pub fn send(&self, tls: &SiteTls, address: SocketAddr) -> std::io::Result<JoinResponse> {
        let mut channel = tls.connect(address, Protocol::Join, CONNECT_TIMEOUT)?;
        channel.send_message(self, Self::TIMEOUT)?;
        channel.receive_message(RESPONSE_TIMEOUT)
    }
}
