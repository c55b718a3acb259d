use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// What decides whether a client's handshake with a node succeeds. Certificates are DER in hexadecimal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HandshakeSettings {
    /// The certificate chains that it has loaded, in the configured order.
    pub chains: Vec<Vec<String>>,
    /// Its ALPN protocols, with bytes outside printable ASCII escaped.
    pub protocols: Vec<String>,
    /// The CAs of client certificates, if it asks for one.
    pub client_roots: Option<Vec<String>>,
    /// Whether it refuses a client without a certificate.
    pub requires_client_certificate: bool,
    /// A new connection ID, in hexadecimal, with which a client's first packet reaches this node.
    pub initial_id: String,
    /// The addresses from which it replies, in `direct` mode.
    pub service_addresses: Option<Vec<SocketAddr>>,
}
