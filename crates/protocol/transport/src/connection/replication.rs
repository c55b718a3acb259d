//! What a running connection writes to a replication log, and the snapshot that a standby builds
//! from it (`docs/snapshot-format.md`).
//!
//! A *base* is a snapshot without streams. It is written again when keys, IDs or paths change. A
//! *delta* has what differs from the previous one, so it is complete whenever it is written.

use std::time::Duration;

use quic_handoff_snapshot::{
    self as snapshot, Delivery, InvalidField, append_changed_fields, apply_changed_fields,
};
use quic_handoff_types::Instant;

use super::Connection;
use crate::recovery::{self, PacketNumbers, RESERVED_SENT_COUNT, RecoveryFields};
use crate::streams::{CopyProgress, LoggedStreams, ReplayedStreams};

/// A successor counts this many authentication failures beyond the logged ones.
const RESERVED_FAILURE_COUNT: u64 = 1 << 16;

/// What a log has of a connection. The default is that of a log that has nothing.
#[derive(Default)]
#[repr(C)]
pub struct LoggedState {
    /// See [`OneRttKeys::get_version`](crate::crypto::OneRttKeys::get_version).
    key_version: u64,
    failure_count: u64,
    sealed_count: [u64; 1],
    recovery: RecoveryFields,
    streams: LoggedStreams,
}

impl LoggedState {
    /// The bytes at its start that [`Connection::has_durable_change`] reads.
    pub const HOT_LENGTH: usize = std::mem::offset_of!(Self, sealed_count);

    /// Makes the next delta relative to nothing. The base stays valid.
    pub fn forget_deltas(&mut self) {
        (self.sealed_count, self.recovery, self.streams) = Default::default();
    }
}

impl Connection {
    /// Whether the packets from now on may reveal state that `logged` lacks, and that a successor
    /// needs. Such a packet must not leave before the standby has the next delta. Datagrams,
    /// acknowledgments and retransmissions change nothing durable.
    #[inline]
    pub fn has_durable_change(&self, logged: &LoggedState) -> bool {
        self.streams.has_durable_change || self.needs_base(logged)
    }

    /// Whether the next delta must follow a new base.
    #[inline]
    pub fn needs_base(&self, logged: &LoggedState) -> bool {
        self.has_control_change
            || self.has_control_work
            || self.is_closed()
            || self.keys.as_ref().is_some_and(|keys| {
                keys.get_version() != logged.key_version
                    || self.has_authentication_failure
                        && keys.failure_count() > logged.failure_count + RESERVED_FAILURE_COUNT / 2
            })
    }

    /// The packet numbers so far. A packet may leave only if a committed delta has reserved them.
    #[inline]
    pub fn get_packet_numbers(&self) -> PacketNumbers {
        self.recovery.get_packet_numbers()
    }

    /// The base of the connection, which only [`ReplayedTransport`] can complete.
    pub fn capture_base(&mut self, now: Instant, logged: &mut LoggedState) -> snapshot::Transport {
        (self.has_control_change, self.has_authentication_failure) = (false, false);
        if let Some(keys) = &self.keys {
            (logged.key_version, logged.failure_count) = (keys.get_version(), keys.failure_count());
        }
        let progress = CopyProgress::skip_streams(self.streams.count_streams());
        let mut base = self.encode_state(now, &progress);
        (base.datagrams, base.qlog) = (None, None);
        if let Some(sent) = base.recovery.as_mut().and_then(|it| it.sent.as_mut()) {
            (sent.packets, sent.frames) = Default::default();
        }
        base
    }

    /// Appends what differs from `logged` to `output`, and updates `logged`.
    #[inline]
    pub fn write_delta(&mut self, logged: &mut LoggedState, output: &mut Vec<u8>) {
        let sealed_count = self.keys.as_ref().map_or(0, |keys| keys.sealed_count());
        append_changed_fields(output, &mut logged.sealed_count, &[sealed_count]);
        let fields = self.recovery.list_delta_fields();
        append_changed_fields(output, &mut logged.recovery, &fields);
        self.streams.write_delta(&mut logged.streams, output);
    }
}

/// The result of a connection's deltas, whose bytes it borrows.
#[derive(Default)]
pub struct ReplayedTransport<'a> {
    sealed_count: [u64; 1],
    recovery: RecoveryFields,
    streams: ReplayedStreams<'a>,
}

impl<'a> ReplayedTransport<'a> {
    /// Removes one delta from `input`, and applies it. Returns `None` if it is malformed.
    pub fn apply_delta(&mut self, input: &mut &'a [u8]) -> Option<()> {
        apply_changed_fields(input, &mut self.sealed_count)?;
        apply_changed_fields(input, &mut self.recovery)?;
        self.streams.apply_delta(input)
    }

    /// Makes `base` the snapshot from which a successor continues, `elapsed` after the latest delta.
    /// It uses no packet number that the owner may use, and repeats all that is not acknowledged.
    pub fn complete_snapshot(
        self,
        base: &mut snapshot::Transport,
        elapsed: Duration,
    ) -> Result<(), InvalidField> {
        self.complete_sections(base, elapsed).ok_or_else(|| {
            let value = format_args!("inconsistent");
            InvalidField::new("deltas", value, "those of the base's connection")
        })
    }

    fn complete_sections(self, base: &mut snapshot::Transport, elapsed: Duration) -> Option<()> {
        self.streams.complete_snapshot(base.streams.as_mut()?)?;
        recovery::complete_snapshot(base.recovery.as_mut()?, self.recovery, elapsed)?;
        let keys = base.keys.as_mut()?;
        keys.sealed_count = self.sealed_count[0].checked_add(RESERVED_SENT_COUNT)?;
        keys.failure_count = keys.failure_count.checked_add(RESERVED_FAILURE_COUNT)?;
        base.datagrams = Some(snapshot::Datagrams::default());
        base.datagram_floor = recovery::compute_reserved_received_end(self.recovery)?;
        let idle_timer = base.idle_timer.as_mut()?;
        idle_timer.expiry_micros = idle_timer
            .expiry_micros
            .and(Some(idle_timer.timeout_micros));
        (idle_timer.is_ping_due, idle_timer.is_testing_liveness) = (true, false);
        if let Some(ack_frequency) = &mut base.ack_frequency {
            // The owner may have sent its request since the base.
            ack_frequency.set_delivery(Delivery::Pending);
        }
        let local_ids = base.local_ids.as_mut()?.ids.iter_mut();
        let retirements = base.remote_ids.as_mut()?.retirements.iter_mut();
        (local_ids.map(|it| &mut it.delivery))
            .chain(retirements.map(|it| &mut it.delivery))
            .for_each(repeat_frame);
        if let Some(flight) = &mut base.final_flight {
            repeat_frame(&mut flight.handshake_done);
            repeat_frame(&mut flight.token_delivery);
            let tickets = flight.tickets.as_mut()?;
            tickets.acked_ranges.clear();
            tickets.lost_ranges = match tickets.sent_length {
                0 => Vec::new(),
                length => vec![0, length],
            };
        }
        Some(())
    }
}

fn repeat_frame(delivery: &mut i32) {
    if *delivery == Delivery::Sent as i32 {
        *delivery = Delivery::Pending as i32;
    }
}
