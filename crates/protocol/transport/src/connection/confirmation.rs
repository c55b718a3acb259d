//! What the client's packets say about the latest handoff.

use std::net::{IpAddr, SocketAddr};

use quic_handoff_types::{ClientResponse, Instant};

use super::Connection;

impl Connection {
    /// How the client has responded since the connection was last activated or resumed.
    pub fn get_client_response(&self, now: Instant) -> ClientResponse {
        let response = self.recovery.get_client_response(now);
        // A failed handshake, or a close by the client, says nothing about this node.
        let is_closed_by_server =
            self.keys.is_some() && (self.closing.as_ref()).is_some_and(|c| c.is_closed_by_server);
        // A packet with an error does not count as received.
        let has_input = self.recovery.has_received_since_restart() || self.has_client_error();
        ClientResponse {
            is_closed: self.is_closed(),
            is_closed_by_server,
            closing_client_hash: (is_closed_by_server && has_input)
                .then(|| hash_prefix(self.client_address())),
            was_silent: response.was_silent || self.is_closed(),
            is_ipv6: self.client_address().ip().to_canonical().is_ipv6(),
            idle_timeout: self.idle.timeout(),
            ..response
        }
    }

    /// Until the next handoff, makes only a packet of 1,200 bytes or more confirm an owner. A path
    /// that drops those cannot carry QUIC ([RFC 9000 §14](https://www.rfc-editor.org/rfc/rfc9000#section-14)).
    pub fn require_full_size_confirmation(&mut self) {
        self.recovery.require_full_size_confirmation();
    }

    /// Whether [`Self::require_full_size_confirmation`] applies, and the client has not met it.
    pub fn awaits_full_size_confirmation(&self) -> bool {
        self.recovery.awaits_full_size_confirmation()
    }

    /// Makes only the packets that are sent from `now` on count for [`Self::get_client_response`].
    pub fn restart_confirmation(&mut self, now: Instant) {
        self.recovery.record_restart(now);
    }

    /// Gives the client a packet to acknowledge, if it has had none since then. Returns whether
    /// there is new output.
    pub fn request_confirmation(&mut self) -> bool {
        let can_pad = self.paths.active.is_validated();
        self.is_established() && self.recovery.request_confirmation(can_pad)
    }

    /// How often the client's silence has doubled since it reached one probe timeout.
    #[inline]
    pub fn count_silence_doublings(&self, now: Instant) -> u8 {
        self.recovery.count_silence_doublings(now)
    }

    /// Makes the next packet ack-eliciting, and sends one whatever the congestion window is.
    pub fn request_ping(&mut self) {
        self.idle.request_ping();
        self.recovery.request_probe_if_blocked();
    }

    /// Starts the rotation that the activation has requested without waiting for the client. Its
    /// present IDs route to the previous owner, so its acknowledgments may never arrive.
    pub fn force_id_rotation(&mut self) {
        self.control.local_ids.force_rotation();
        self.has_control_work = true;
    }
}

/// A multiplicative hash of an IPv4 address or an IPv6 /64 prefix, which is the same on all nodes.
fn hash_prefix(address: SocketAddr) -> u8 {
    let bits = match address.ip().to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
    };
    (bits.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}
