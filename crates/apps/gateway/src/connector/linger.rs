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

/// How long the backend has to close its socket once its machine has the whole stream.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
/// That time grows by one second for this many bytes of the stream, which may still be unread.
const MIN_READ_RATE: u64 = 10_000;
/// A client with more completely delivered streams than this loses the sockets of the oldest.
const MAX_DELIVERED_CHANNEL_COUNT: usize = 256;
/// The most bytes of closed clients that a worker stores ahead of their backends.
const MAX_STORED_SIZE: usize = 128 << 20;
const WARNING_INTERVAL: Duration = Duration::from_secs(1);

/// The progress of a channel that no node has.
#[derive(Clone, Copy)]
pub(super) struct Linger {
    undelivered_size: usize,
    progress_time: Instant,
}

impl Linger {
    /// The first check counts as progress.
    pub const NEW: Self = Self {
        undelivered_size: usize::MAX,
        progress_time: Instant::NEVER,
    };
}

/// What a worker keeps for closed clients and removed channels.
#[derive(Default)]
pub(super) struct Lingering {
    /// The sessions that are closing or closed, or that have a lingering channel.
    pub keys: BTreeSet<ConnectionKey>,
    pub check_at: Instant,
    /// An upper bound of the stored bytes, which each check makes exact.
    stored_size: usize,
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
        channel.pipe.discard_unconfirmed();
        channel.transfer(buffer);
        let undelivered_size = channel.count_undelivered_bytes();
        if undelivered_size < linger.undelivered_size {
            linger = Linger {
                undelivered_size,
                progress_time: now,
            };
            channel.linger = Some(linger);
        }
        let idle_time = now - linger.progress_time;
        if channel.has_failed() || channel.stream.is_none() || idle_time >= DELIVERY_TIMEOUT {
            if undelivered_size > 0 {
                self.record_loss(now, key, undelivered_size, channel.has_failed());
            }
        } else if undelivered_size > 0 || channel.pipe.has_end() && !channel.is_input_acknowledged()
        {
            return true;
        } else if channel.pipe.has_end() {
            let read_time =
                Duration::from_secs(channel.pipe.get_delivered_offset() / MIN_READ_RATE);
            if idle_time < CLOSE_TIMEOUT + read_time {
                return true;
            }
        }
        if channel.is_input_acknowledged() {
            channel.close_socket();
        }
        false
    }

    fn record_loss(&mut self, now: Instant, key: ConnectionKey, size: usize, has_failed: bool) {
        self.undelivered_count += 1;
        if now >= self.next_warning_time {
            self.next_warning_time = now + WARNING_INTERVAL;
            let cause = match has_failed {
                true => "the backend refused, closed or reset its connection".to_owned(),
                false => format!("the backend took nothing for {DELIVERY_TIMEOUT:?}"),
            };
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
        let delivered_channels = (session.channels.iter_mut().rev())
            .filter(|channel| channel.linger.is_some() && channel.is_input_acknowledged());
        (delivered_channels.skip(MAX_DELIVERED_CHANNEL_COUNT)).for_each(Channel::close_socket);
        let has_lingering_channel = session.channels.iter().any(|it| it.linger.is_some());
        if has_lingering_channel || session.is_closing && !session.is_closed {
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
            if (self.sessions.get(&key)).is_some_and(|it| it.is_closing && !it.is_closed) {
                // Other sessions may have freed storage.
                self.serve_channels(key);
            }
            self.check_lingering_session(now, key);
        }
        let sessions = (self.lingering.keys.iter()).filter_map(|key| self.sessions.get(key));
        let channels = sessions.flat_map(|session| &session.channels);
        self.lingering.stored_size = channels.map(Channel::count_stored_bytes).sum();
    }
}
