//! What a router worker does differently while it cannot keep up.

use std::time::Duration;

use quic_handoff_types::Instant;

/// An overload lasts this long after a socket's latest drop, which covers two reports of the drops.
const OVERLOAD_PERIOD: Duration = Duration::from_millis(250);
/// During an overload, a datagram without a connection ID of the site passes for this many with one.
const ESTABLISHED_PACKETS_PER_NEW_PACKET: u32 = 8;
/// The largest burst of those.
const MAX_NEW_PACKET_BURST: u32 = 64;
/// They may pass at least this often, so that a flood on an idle site does not keep every client out.
const NEW_PACKET_INTERVAL: Duration = Duration::from_micros(50);
/// While clients' packets queue in a socket, records wait this long for others to the same worker.
const MAX_PACKING_DELAY: Duration = Duration::from_millis(4);
/// They wait only until each worker has this many on average, which about fill a datagram.
const RECORDS_PER_DATAGRAM: usize = 8;

/// Sheds handshakes and junk before the kernel drops the packets of established clients.
#[derive(Default)]
pub(crate) struct LoadShedder {
    now: Instant,
    overload_end: Instant,
    refill_time: Instant,
    /// In units of established packets.
    credit: u32,
}

impl LoadShedder {
    /// Notes that a socket has dropped packets.
    pub(crate) fn record_overload(&mut self, now: Instant) {
        self.overload_end = now + OVERLOAD_PERIOD;
    }

    #[inline]
    pub(crate) fn advance_time(&mut self, now: Instant) {
        self.now = now;
        let packet_count = (now - self.refill_time).as_micros() / NEW_PACKET_INTERVAL.as_micros();
        if packet_count > 0 {
            self.refill_time = now;
            let packet_count = packet_count.min(MAX_NEW_PACKET_BURST.into()) as u32;
            self.add_credit(packet_count * ESTABLISHED_PACKETS_PER_NEW_PACKET);
        }
    }

    #[inline]
    pub(crate) fn is_overloaded(&self) -> bool {
        self.now < self.overload_end
    }

    /// Whether to pass on a client datagram.
    #[inline]
    pub(crate) fn admit_datagram(&mut self, has_site_id: bool) -> bool {
        if has_site_id {
            self.add_credit(1);
        } else if self.credit >= ESTABLISHED_PACKETS_PER_NEW_PACKET {
            self.credit -= ESTABLISHED_PACKETS_PER_NEW_PACKET;
        } else {
            return !self.is_overloaded();
        }
        true
    }

    #[inline]
    fn add_credit(&mut self, credit: u32) {
        let max_credit = MAX_NEW_PACKET_BURST * ESTABLISHED_PACKETS_PER_NEW_PACKET;
        self.credit = (self.credit + credit).min(max_credit);
    }
}

/// Delays a flush while reading on is cheaper than sending. In a large site, one batch of packets has
/// hardly two for the same worker, and each datagram costs more than a read.
#[derive(Default)]
pub(crate) struct Packer {
    record_count: usize,
    delay_end: Option<Instant>,
    has_urgent_record: bool,
}

impl Packer {
    #[inline]
    pub(crate) fn count_record(&mut self, is_urgent: bool) {
        self.record_count += 1;
        self.has_urgent_record |= is_urgent;
    }

    /// Whether the records for `destination_count` workers should wait, while more input does.
    pub(crate) fn should_wait(&mut self, now: Instant, destination_count: usize) -> bool {
        !self.has_urgent_record
            && self.record_count < RECORDS_PER_DATAGRAM * destination_count
            && now < *self.delay_end.get_or_insert(now + MAX_PACKING_DELAY)
    }
}
