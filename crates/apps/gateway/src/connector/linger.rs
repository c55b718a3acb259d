//! Delivers the rest of the streams that no node has any longer.
//!
//! A socket that is closed answers the backend's next write with a reset, which discards what the
//! backend has not read. So it stays open, and its output is discarded, until the backend closes it.

use std::collections::BTreeSet;
use std::time::Duration;

use quic_handoff_application::{ConnectionKey, Instant, Metrics};

use super::channel::Channel;
use super::{Backend, BackendStream, Connector, SWEEP_INTERVAL};
use crate::protocol::DELIVERY_TIMEOUT;

/// How long the backend has to close its socket once it has read a finished stream.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// What a backend on another machine has read is unknown. It gets one more second for this many
/// bytes of a finished stream.
const MIN_READ_RATE: u64 = 10_000;
/// It gets the reset of an unfinished stream when it has been silent for this long, or at the latest
/// after [`MAX_RESET_DELAY`].
const SILENCE_TIME: Duration = Duration::from_secs(1);
const MAX_RESET_DELAY: Duration = Duration::from_secs(10);
/// With this many lingering channels, a client's further finished ones stay at its node.
pub(super) const MAX_LINGERING_COUNT: usize = 256;
/// The most bytes of closed clients that a worker stores ahead of their backends.
const MAX_STORED_SIZE: usize = 128 << 20;
/// The most queries for a backend's unread bytes in one [`SWEEP_INTERVAL`]. Each takes a netlink socket.
const MAX_QUERY_COUNT: u32 = 256;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// The progress of a channel that no node has.
#[derive(Clone, Copy)]
pub(super) struct Linger {
    /// The bytes that the backend is known not to have read.
    remaining_size: usize,
    progress_time: Instant,
    /// The latest progress, or output of the backend.
    activity_time: Instant,
    /// The backend's first output since the latest progress.
    first_output_time: Instant,
    /// Its first output after it has written for too long without progress.
    late_output_time: Instant,
    query: Option<Query>,
}

/// The latest answer about the unread bytes.
#[derive(Clone, Copy)]
struct Query {
    unread_size: Option<usize>,
    time: Instant,
    next_time: Instant,
}

impl Linger {
    /// The first check counts as progress.
    pub const NEW: Self = Self {
        remaining_size: usize::MAX,
        progress_time: Instant::NEVER,
        activity_time: Instant::NEVER,
        first_output_time: Instant::NEVER,
        late_output_time: Instant::NEVER,
        query: None,
    };

    fn record_progress(&mut self, now: Instant) {
        (self.progress_time, self.activity_time) = (now, now);
        (self.first_output_time, self.late_output_time) = (Instant::NEVER, Instant::NEVER);
    }

    /// Records output of a backend that has unread input, and may write for `timeout` without reading it.
    fn record_output(&mut self, now: Instant, timeout: Duration) {
        self.first_output_time = self.first_output_time.min(now);
        if now - self.first_output_time >= timeout {
            self.late_output_time = self.late_output_time.min(now);
        }
    }

    /// An earlier answer does not show whether a read came with that output.
    fn is_write_only(&self) -> bool {
        (self.query).is_some_and(|query| query.time > self.late_output_time)
    }
}

/// What a worker keeps for closed clients and removed channels.
#[derive(Default)]
pub(super) struct Lingering {
    /// The sessions that are closing or closed, or that have a lingering channel.
    pub keys: BTreeSet<ConnectionKey>,
    pub check_at: Instant,
    /// An upper bound of the stored bytes, which each check makes exact.
    stored_size: usize,
    /// The channels of the sessions in `keys`, as of the latest check.
    channel_count: u32,
    /// The queries so far in the interval that ends at this time.
    queries: (u32, Instant),
    undelivered_count: u64,
    next_warning_time: Instant,
}

impl Lingering {
    pub fn next_timeout(&self) -> Instant {
        match self.keys.is_empty() {
            true => Instant::NEVER,
            false => self.check_at,
        }
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        let help = "Streams of which some bytes did not reach the backend";
        metrics.add_counter("undelivered_streams", help, &[], self.undelivered_count);
    }

    /// Takes the input of a closing client's `channel`, as far as the worker's limit allows.
    pub fn store_input(&mut self, channel: &mut Channel<impl BackendStream>) {
        self.stored_size += channel.store_input(MAX_STORED_SIZE.saturating_sub(self.stored_size));
    }

    /// Asks what the backend has not read, unless that is final or it is another channel's turn.
    fn query_unread_size(
        &mut self,
        now: Instant,
        linger: &mut Linger,
        channel: &Channel<impl BackendStream>,
    ) {
        if now >= self.queries.1 {
            self.queries = (0, now + SWEEP_INTERVAL);
        }
        let is_due =
            (linger.query).is_none_or(|it| it.unread_size > Some(0) && now >= it.next_time);
        if is_due && self.queries.0 < MAX_QUERY_COUNT {
            self.queries.0 += 1;
            let interval = SWEEP_INTERVAL * (1 + self.channel_count / MAX_QUERY_COUNT);
            linger.query = Some(Query {
                unread_size: channel.count_unread_bytes(),
                time: now,
                next_time: now + interval,
            });
        }
    }

    /// Serves a lingering `channel`. Returns `false` if it has ended, and must be dropped.
    fn check_channel(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        channel: &mut Channel<impl BackendStream>,
        buffer: &mut [u8],
    ) -> bool {
        let Some(mut linger) = channel.linger else {
            return true;
        };
        let has_output = channel.pipe.count_unconfirmed_bytes() > 0;
        if has_output {
            linger.activity_time = now;
        }
        channel.pipe.discard_unconfirmed();
        channel.transfer(buffer);
        let undelivered_size = channel.count_undelivered_bytes();
        if channel.has_failed() || channel.stream.is_none() {
            let cause = "the backend refused, closed or reset its connection";
            self.record_loss(now, key, undelivered_size, cause);
            return false;
        }
        if undelivered_size == 0 {
            self.query_unread_size(now, &mut linger, channel);
        }
        let unread_size = linger.query.and_then(|query| query.unread_size);
        let remaining_size = undelivered_size + unread_size.unwrap_or(0);
        let has_end = channel.pipe.has_end();
        if std::mem::replace(&mut linger.remaining_size, remaining_size) > remaining_size {
            linger.record_progress(now);
        } else if has_output && undelivered_size == 0 && unread_size > Some(0) {
            linger.record_output(
                now,
                if has_end {
                    CLOSE_TIMEOUT
                } else {
                    MAX_RESET_DELAY
                },
            );
        }
        channel.linger = Some(linger);
        let idle_time = now - linger.progress_time;
        let read_time = Duration::from_secs(channel.pipe.get_delivered_offset() / MIN_READ_RATE);
        let is_pending = remaining_size > 0
            || linger.query.is_none()
            || has_end && !channel.is_input_acknowledged();
        let timeout = match (has_end, unread_size) {
            // A backend that only writes would otherwise never learn that its client has gone.
            _ if linger.is_write_only() => Duration::ZERO,
            _ if is_pending => DELIVERY_TIMEOUT,
            (true, Some(_)) => CLOSE_TIMEOUT,
            (true, None) => DELIVERY_TIMEOUT.min(CLOSE_TIMEOUT + read_time),
            (false, None) if now - linger.activity_time < SILENCE_TIME => MAX_RESET_DELAY,
            (false, _) => Duration::ZERO,
        };
        if idle_time < timeout {
            return true;
        }
        self.record_loss(now, key, remaining_size, "the backend has stopped reading");
        if has_end && !is_pending {
            channel.close_socket();
        }
        false
    }

    /// Counts and logs a stream of which `size` bytes are lost, unless that is 0.
    pub fn record_loss(&mut self, now: Instant, key: ConnectionKey, size: usize, cause: &str) {
        self.undelivered_count += u64::from(size > 0);
        if size > 0 && now >= self.next_warning_time {
            self.next_warning_time = now + WARNING_INTERVAL;
            tracing::warn!(connection = %key, undelivered_bytes = size, cause, "cannot deliver the rest of a stream");
        }
    }
}

impl<B: Backend> Connector<B> {
    /// Serves the lingering channels of one session, and removes a closed session after the last.
    pub(super) fn check_lingering_session(&mut self, now: Instant, key: ConnectionKey) {
        let Some(session) = self.sessions.get_mut(&key) else {
            self.lingering.keys.remove(&key);
            return;
        };
        (session.channels).retain_mut(|channel| {
            (self.lingering).check_channel(now, key, channel, &mut self.buffer)
        });
        session.lingering_count = session
            .channels
            .iter()
            .filter(|it| it.linger.is_some())
            .count();
        if session.lingering_count > 0 || session.is_closing && !session.is_closed {
            self.lingering.keys.insert(key);
            return;
        }
        self.lingering.keys.remove(&key);
        self.remove_if_ended(key);
    }

    /// The kernel reports no event when the backend takes bytes, so all such sessions are polled.
    pub(super) fn check_lingering_sessions(&mut self, now: Instant) {
        if now < self.lingering.next_timeout() {
            return;
        }
        self.lingering.check_at = now + SWEEP_INTERVAL;
        for key in self.lingering.keys.clone() {
            // Its other channels may wait for storage, or for fewer to linger.
            let is_waiting = (self.sessions.get(&key)).is_some_and(|session| {
                !session.is_closed
                    && (session.is_closing || session.lingering_count >= MAX_LINGERING_COUNT)
            });
            self.check_lingering_session(now, key);
            if is_waiting {
                self.serve_channels(key);
            }
        }
        let sessions = (self.lingering.keys.iter()).filter_map(|key| self.sessions.get(key));
        let channels = sessions.flat_map(|session| &session.channels);
        self.lingering.channel_count = channels.clone().count() as u32;
        self.lingering.stored_size = channels.map(Channel::count_stored_bytes).sum();
    }
}
