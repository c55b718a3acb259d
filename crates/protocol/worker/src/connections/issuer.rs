//! Gives the transport the site's connection IDs.

use quic_handoff_routing::IdIssuer;
use quic_handoff_transport::ConnectionIdIssuer;
use quic_handoff_types::{ConnectionId, ConnectionKey, ResetToken};

pub(crate) struct Issuer(pub(crate) IdIssuer);

impl ConnectionIdIssuer for Issuer {
    fn issue_id(&mut self, key: ConnectionKey) -> (ConnectionId, ResetToken) {
        self.0.issue_id(key)
    }

    fn get_id_length(&self, _first_octet: u8) -> usize {
        self.0.keyring().id_length()
    }
}
