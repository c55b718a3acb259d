//! Datagrams that await their reply, and the attribution of those that get none.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use quic_handoff_types::Instant;

use super::recorder::{Recorder, Violation};
use crate::pattern::get_payload;

/// A datagram without a reply for this long is counted as lost.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long after a datagram was due, its reply may still follow those of later datagrams.
const REORDERING_TIMEOUT: Duration = Duration::from_secs(2);
const SEQUENCE_LENGTH: usize = 8;

struct PendingDatagram {
    sequence: u64,
    scheduled_at: Instant,
    length: u16,
    /// Whether an injected drop may have hit this datagram or its reply.
    is_loss_injected: bool,
}

#[derive(Default)]
pub(super) struct DatagramTracker {
    pending: VecDeque<PendingDatagram>,
    next_sequence: u64,
    highest_replied_sequence: u64,
    /// Every datagram below this sequence number has had its reply or its timeout.
    expired_below: u64,
    has_injected_drop: bool,
}

fn get_filler(sequence: u64, length: u16) -> &'static [u8] {
    get_payload(sequence * 61, usize::from(length) - SEQUENCE_LENGTH)
}

impl DatagramTracker {
    /// Registers the next datagram and returns its payload.
    pub fn create_payload(
        &mut self,
        scheduled_at: Instant,
        length: u16,
        recorder: &mut Recorder,
    ) -> Bytes {
        self.expire_pending(recorder.now - REPLY_TIMEOUT, recorder);
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        self.pending.push_back(PendingDatagram {
            sequence,
            scheduled_at,
            length,
            // After a drop of the client's Finished, the server cannot read 1-RTT packets yet.
            is_loss_injected: self.has_injected_drop && !recorder.has_response(),
        });
        let mut payload = Vec::with_capacity(length.into());
        payload.put_u64(sequence);
        payload.put_slice(get_filler(sequence, length));
        payload.into()
    }

    pub fn verify_reply(
        &mut self,
        mut reply: &[u8],
        recorder: &mut Recorder,
    ) -> Result<(), Violation> {
        let reply_length = reply.len();
        let (Ok(server_id), Ok(sequence)) = (reply.try_get_u32(), reply.try_get_u64()) else {
            return Err(format!("a datagram reply has only {reply_length} bytes"));
        };
        let Ok(index) = self
            .pending
            .binary_search_by_key(&sequence, |it| it.sequence)
        else {
            if sequence < self.expired_below {
                return Ok(());
            }
            return Err(format!(
                "the reply to datagram {sequence} is repeated or unsolicited"
            ));
        };
        let datagram = self
            .pending
            .remove(index)
            .expect("the index was just found");
        if reply != get_filler(sequence, datagram.length) {
            return Err(format!(
                "the reply to datagram {sequence} has another payload"
            ));
        }
        self.highest_replied_sequence = self.highest_replied_sequence.max(sequence);
        recorder.summary.counters.bytes_verified += reply_length as u64;
        recorder.record_reply(server_id, None, Some(datagram.scheduled_at));
        Ok(())
    }

    /// Notes that the link dropped a packet. Packets are encrypted, so the drop accounts for any
    /// datagram that is newer than the newest reply, and for no older one.
    pub fn record_injected_drop(&mut self) {
        self.has_injected_drop = true;
        for datagram in self.pending.iter_mut().rev() {
            if datagram.sequence < self.highest_replied_sequence || datagram.is_loss_injected {
                break;
            }
            datagram.is_loss_injected = true;
        }
    }

    /// Whether a reply that a later one has overtaken may still arrive. No injected drop accounts for it.
    pub fn is_overtaken_reply_expected(&self, now: Instant) -> bool {
        (self.pending.iter())
            .take_while(|it| it.sequence < self.highest_replied_sequence)
            .any(|it| !it.is_loss_injected && now < it.scheduled_at + REORDERING_TIMEOUT)
    }

    pub fn is_reply_expected(&self) -> bool {
        self.pending.iter().any(|it| !it.is_loss_injected)
    }

    /// Counts the datagrams that were scheduled before `cutoff` as lost.
    pub fn expire_pending(&mut self, cutoff: Instant, recorder: &mut Recorder) {
        while let Some(datagram) = self.pending.pop_front_if(|it| it.scheduled_at < cutoff) {
            self.expired_below = datagram.sequence + 1;
            let counters = &mut recorder.summary.counters;
            if datagram.is_loss_injected {
                counters.datagrams_lost_by_injection += 1;
            } else {
                counters.datagrams_lost += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reply(tracker: &mut DatagramTracker, recorder: &mut Recorder) -> Vec<u8> {
        [
            &[0; 4],
            &tracker.create_payload(Instant::default(), 20, recorder)[..],
        ]
        .concat()
    }

    #[test]
    fn injected_drop_accounts_only_for_datagrams_after_the_newest_reply() {
        let (mut tracker, mut recorder) = (DatagramTracker::default(), Recorder::default());
        recorder.written_request_count = 1;
        recorder.record_response(1, 1).unwrap();
        let replies = [(); 3].map(|()| create_reply(&mut tracker, &mut recorder));
        tracker.verify_reply(&replies[1], &mut recorder).unwrap();
        tracker.record_injected_drop();
        create_reply(&mut tracker, &mut recorder);
        tracker.expire_pending(Instant::NEVER, &mut recorder);
        let counters = recorder.summary.counters;
        assert_eq!(
            (
                counters.datagrams_lost,
                counters.datagrams_lost_by_injection
            ),
            (2, 1)
        );
    }

    #[test]
    fn overtaken_reply_is_expected_until_it_arrives_or_times_out() {
        let (mut tracker, mut recorder) = (DatagramTracker::default(), Recorder::default());
        let now = Instant::default();
        let replies = [(); 2].map(|()| create_reply(&mut tracker, &mut recorder));
        assert!(!tracker.is_overtaken_reply_expected(now));
        tracker.verify_reply(&replies[1], &mut recorder).unwrap();
        assert!(tracker.is_overtaken_reply_expected(now));
        assert!(!tracker.is_overtaken_reply_expected(now + REORDERING_TIMEOUT));
        tracker.verify_reply(&replies[0], &mut recorder).unwrap();
        assert!(!tracker.is_overtaken_reply_expected(now));
    }

    #[test]
    fn repeated_truncated_and_changed_replies_are_violations() {
        let (mut tracker, mut recorder) = Default::default();
        let [repeated, truncated, mut changed] =
            [(); 3].map(|()| create_reply(&mut tracker, &mut recorder));
        tracker.verify_reply(&repeated, &mut recorder).unwrap();
        changed[23] ^= 1;
        for reply in [&repeated[..], &truncated[..23], &changed, &[0; 11]] {
            assert!(
                tracker.verify_reply(reply, &mut recorder).is_err(),
                "{reply:?}"
            );
        }
    }
}
