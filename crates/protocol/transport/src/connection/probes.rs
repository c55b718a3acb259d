//! Lets the owner of many connections ration their probes.

use super::Connection;

/// The packets that a connection is about to send only because its client is silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingProbe {
    /// The probe timeouts since the latest new acknowledgment. It is at least 1.
    pub pto_count: u8,
    /// 1 or 2.
    pub packet_count: u8,
    /// Whether the first one must not wait: it has new data, acknowledges a new packet, or tests the
    /// client's liveness before the idle timeout.
    pub is_urgent: bool,
}

impl Connection {
    /// The probes that [`Self::poll_transmit`] would send next, after a probe timeout. They
    /// stay pending for as long as the owner does not call that, while the timeout goes on doubling.
    #[inline]
    pub fn get_pending_probe(&self) -> Option<PendingProbe> {
        let pto_count = self.recovery.pto_count();
        if pto_count == 0 || !self.is_established() {
            return None;
        }
        let packet_count = self.recovery.count_probes();
        (packet_count > 0).then(|| PendingProbe {
            pto_count,
            packet_count,
            is_urgent: self.recovery.has_unreported_packets()
                || self.idle.is_ping_due()
                || self.datagrams.has_pending_frames()
                || self.streams.has_new_data(),
        })
    }

    /// Sends one probe instead of two
    /// ([RFC 9002 §6.2.4](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.4)).
    pub fn cancel_second_probe(&mut self) {
        self.recovery.cancel_second_probe();
    }
}
