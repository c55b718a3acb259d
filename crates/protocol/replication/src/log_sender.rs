//! Sends an owner's items to one replica, and measures how late that is.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_peer::{Peer, Priority, StreamAck, StreamKind, StreamSender};
use quic_handoff_types::{Instant, SecretBytes};

use crate::context::{Context, Host};
use crate::lease::HeldLease;

struct PendingItem {
    index: u64,
    /// The number of segments up to its end.
    segment_end: usize,
    length: usize,
    /// In running time.
    appended_at: Instant,
    /// The same in real time, and the lease from then on.
    lease: (Instant, Duration),
}

pub(crate) struct LogSender {
    stream: StreamSender,
    /// The segments that wait for room in the window.
    queue: VecDeque<SecretBytes>,
    segment_count: usize,
    pending: VecDeque<PendingItem>,
    pending_bytes: usize,
    /// When an acknowledgment last covered a new segment, in running time.
    progress_at: Instant,
    pub lease: HeldLease,
}

impl LogSender {
    pub fn new(stream_id: u128, peer: Peer) -> Self {
        Self {
            stream: StreamSender::new(StreamKind::Replication, stream_id, peer, Priority::Urgent),
            queue: VecDeque::new(),
            segment_count: 0,
            pending: VecDeque::new(),
            pending_bytes: 0,
            progress_at: Instant::default(),
            lease: HeldLease::default(),
        }
    }

    pub fn append_item(
        &mut self,
        context: &mut Context<'_, impl Host>,
        (index, lease_duration): (u64, Duration),
        item: &[u8],
    ) {
        for segment in item.chunks(context.channel.max_segment_size()) {
            self.queue.push_back(segment.to_vec().into());
            self.segment_count += 1;
        }
        self.pending.push_back(PendingItem {
            index,
            segment_end: self.segment_count,
            length: item.len(),
            appended_at: context.running_time,
            lease: (context.now, lease_duration),
        });
        self.pending_bytes += item.len();
        context.statistics.log_bytes += item.len() as u64;
        self.poll(context);
    }

    /// Returns the index of the latest item that `ack` completes.
    pub fn handle_ack(
        &mut self,
        context: &mut Context<'_, impl Host>,
        ack: &StreamAck<'_>,
    ) -> Option<u64> {
        let previous_count = self.stream.first_missing();
        self.stream.handle_ack(context.now, ack, context.channel);
        let count = self.stream.first_missing();
        if count > previous_count {
            self.progress_at = context.running_time;
        }
        let mut index = None;
        while let Some(item) = self.pending.pop_front_if(|it| it.segment_end <= count) {
            self.pending_bytes -= item.length;
            self.lease
                .handle_ack(context.now, item.lease.0, item.lease.1);
            index = Some(item.index);
        }
        index
    }

    /// Sends the retransmissions that are due, and what the window has room for.
    pub fn poll(&mut self, context: &mut Context<'_, impl Host>) {
        (self.stream).poll(context.now, context.channel, context.host);
        while self.stream.can_send(context.channel)
            && let Some(segment) = self.queue.pop_front()
        {
            (self.stream).send(context.now, segment, false, context.channel, context.host);
        }
    }

    pub fn next_timeout(&self) -> Instant {
        self.stream.next_timeout()
    }

    /// The size of the items that are not acknowledged.
    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// For how long the oldest of those has waited.
    pub fn measure_lag(&self, running_time: Instant) -> Duration {
        (self.pending.front()).map_or(Duration::ZERO, |item| running_time - item.appended_at)
    }

    /// For how much of that time the replica has acknowledged nothing new.
    pub fn measure_silence(&self, running_time: Instant) -> Duration {
        (self.measure_lag(running_time)).min(running_time - self.progress_at)
    }
}
