//! Decides when a connection is kept as its encoded snapshot (`journal/idle-handoffs.md`).
//!
//! An interval of [`CompactionConfig::min_silence`] without a turn allows at most two compactions. That
//! bounds the CPU time that a client can cause, and a busy connection never pays any.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_types::{ConnectionKey, Instant};

use super::metadata::Metadata;
use super::{Core, Slot};

/// How many connections get a turn in each iteration of a worker that has started to compact.
const VISIT_COUNT: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct CompactionConfig {
    /// A worker with fewer connections compacts none.
    pub(crate) min_connection_count: usize,
    pub(crate) min_silence: Duration,
}

pub(crate) struct Compaction {
    config: CompactionConfig,
    /// The connections that have had a turn in this iteration, and were silent before.
    candidates: Vec<Slot>,
    /// The slots that have had no turn since the worker reached [`CompactionConfig::min_connection_count`].
    unvisited_slots: Option<Range<Slot>>,
}

impl Compaction {
    pub(super) fn new(config: CompactionConfig) -> Self {
        Self {
            config,
            candidates: Vec::new(),
            unvisited_slots: None,
        }
    }

    /// Whether a worker with `connection_count` connections compacts the idle ones.
    #[inline]
    pub(crate) fn is_enabled(&self, connection_count: usize) -> bool {
        connection_count >= self.config.min_connection_count
    }

    /// Notes a turn of a connection that is not compact. Returns when it needs another, if it stays
    /// silent. After a keep-alive it is compacted at once, while it is in the CPU cache.
    #[inline]
    pub(super) fn record_turn(
        &mut self,
        now: Instant,
        slot: Slot,
        metadata: &mut Metadata,
    ) -> Instant {
        // The replication log compares each turn with the previous state.
        if metadata.protection.is_some() {
            return Instant::NEVER;
        }
        let was_silent = now - metadata.last_turn_at >= self.config.min_silence;
        // The turn that the timer causes does not end the silence.
        if !(was_silent && metadata.has_compaction_timer) {
            metadata.last_turn_at = now;
        }
        metadata.is_compaction_due |= was_silent;
        metadata.has_compaction_timer = !metadata.is_compaction_due;
        if metadata.has_compaction_timer {
            return now + self.config.min_silence;
        }
        self.candidates.push(slot);
        Instant::NEVER
    }
}

impl<A: Application> Core<A> {
    /// Gives a turn to some of the connections that have no timer for their compaction, because they
    /// fell silent while the worker had fewer.
    #[inline]
    pub(crate) fn schedule_unvisited(&mut self) {
        let (count, compaction) = (self.table.len(), &mut self.compaction);
        if !compaction.is_enabled(2 * count) {
            compaction.unvisited_slots = None;
        } else if compaction.is_enabled(count) {
            let slots =
                (compaction.unvisited_slots).get_or_insert_with(|| 0..self.table.count_slots());
            for slot in slots.take(VISIT_COUNT) {
                if let Some((metadata, ..)) = self.table.get_running(slot) {
                    self.run_queue.push(slot, metadata);
                }
            }
        }
    }

    /// Compacts the candidates that have no work left. A group's messages and its freeze would restore
    /// all of its members at once, so those for which `is_member` is true are left out.
    #[inline]
    pub(crate) fn compact_connections(
        &mut self,
        now: Instant,
        is_member: impl Fn(ConnectionKey) -> bool,
    ) {
        while let Some(slot) = self.compaction.candidates.pop() {
            if let Some((metadata, connection, _)) = self.table.get_running(slot)
                && metadata.is_compaction_due
                && !metadata.is_waiting()
                && !metadata.is_preparing_freeze
                && metadata.close_state.is_none()
            {
                if is_member(metadata.key) {
                    metadata.is_compaction_due = false;
                } else if connection.make_compact(&mut self.transport.build_context(now)) {
                    metadata.is_compaction_due = false;
                    self.counters.compactions += 1;
                }
            }
        }
    }
}
