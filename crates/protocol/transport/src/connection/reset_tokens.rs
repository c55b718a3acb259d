//! The tokens that identify a client's stateless reset
//! ([RFC 9000 §10.3.1](https://www.rfc-editor.org/rfc/rfc9000#section-10.3.1)).

use std::net::SocketAddr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use quic_handoff_types::ResetToken;

use super::Connection;

impl Connection {
    /// Returns each address and token with which the client can reset the connection, if they may
    /// have changed since the last call. A reset has a random connection ID, so the owner needs them
    /// to pass it to [`Self::handle_datagram`].
    #[inline]
    pub fn poll_reset_tokens(&mut self) -> Option<impl Iterator<Item = (SocketAddr, &ResetToken)>> {
        if !self.are_reset_tokens_changed {
            return None;
        }
        self.are_reset_tokens_changed = false;
        Some(self.iter_reset_tokens())
    }

    pub(super) fn is_reset_token(&self, source: SocketAddr, tail: &ResetToken) -> bool {
        self.iter_reset_tokens().any(|(address, token)| {
            address == source && verify_slices_are_equal(token, tail).is_ok()
        })
    }

    pub(super) fn iter_reset_tokens(&self) -> impl Iterator<Item = (SocketAddr, &ResetToken)> {
        let ids = &self.control.remote_ids;
        self.paths
            .iter()
            .filter_map(|path| Some((path.address, ids.find_reset_token(path.remote_sequence)?)))
    }
}
