//! Keeps a handoff's outcome known although its source or its target fails.
//!
//! READY, COMMIT and DONE each leave only once the sender's standby has a note of them. So a target's
//! successor knows whether the batch was ever activated, and tells the source. A source's successor knows
//! which connections may have left, and asks the target before it runs them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_peer::{Payload, Peer, PeerChannel, PeerOutput, Route};
use quic_handoff_types::{ConnectionKey, Instant, WorkerId, timing};
use serde::{Deserialize, Serialize};

/// A source that has no outcome after this time has a fault of its own.
const RECENT_NOTE_LIFETIME: Duration = Duration::from_secs(1);

/// One preparation of one batch: its handoff ID, and the target's nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchId(pub u128, pub u128);

/// A step of a handoff, which a standby gets in one item with the connections' changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Note {
    /// The owner is a target, and is about to send READY or DONE.
    Incoming {
        /// The batch.
        batch: BatchId,
        /// The worker that it comes from.
        source: WorkerId,
        /// Whether its connections run.
        is_activated: bool,
    },
    /// The owner is a source, and is about to send COMMIT.
    Outgoing {
        /// The batch.
        batch: BatchId,
        /// The worker that it goes to.
        target: WorkerId,
        /// Its groups, and its connections without one.
        keys: Vec<ConnectionKey>,
    },
    /// The outgoing batch with this handoff ID has left for good, or runs on the owner again.
    Resolved(u128),
}

struct HeldMessage {
    peer: Peer,
    route: Route,
    plaintext: Vec<u8>,
}

impl Payload for HeldMessage {
    fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.plaintext);
    }
}

/// An owner's notes for its next entry, and the messages that wait for an entry's commit.
#[derive(Default)]
pub struct HandoffGate {
    notes: Vec<Note>,
    /// The notes of incoming batches in the latest entries, each with its time.
    recent_notes: VecDeque<(Instant, Note)>,
    /// Each with the index of its item, which is `u64::MAX` until that is written.
    messages: VecDeque<(u64, HeldMessage)>,
}

impl HandoffGate {
    /// Adds `note` to the next entry.
    pub fn add_note(&mut self, note: Note) {
        if self.notes.last() != Some(&note) {
            self.notes.push(note);
        }
    }

    /// Sends `message` to `peer` once the next entry is committed.
    pub fn hold_message(&mut self, peer: Peer, route: Route, message: &impl Payload) {
        let mut plaintext = Vec::new();
        message.encode(&mut plaintext);
        let message = HeldMessage {
            peer,
            route,
            plaintext,
        };
        self.messages.push_back((u64::MAX, message));
    }

    /// Whether the next entry has a note.
    pub fn has_notes(&self) -> bool {
        !self.notes.is_empty()
    }

    /// Whether frozen connections wait for the next entry.
    pub(crate) fn is_entry_awaited(&self) -> bool {
        (self.messages.back()).is_some_and(|(index, _)| *index == u64::MAX)
    }

    /// The notes of the entry that has the item index `index`.
    pub(crate) fn take_notes(&mut self, now: Instant, index: u64) -> Vec<Note> {
        let is_old = |it: &mut (Instant, _)| it.0 + RECENT_NOTE_LIFETIME <= now;
        while self.recent_notes.pop_front_if(is_old).is_some() {}
        let incoming = self
            .notes
            .iter()
            .filter(|it| matches!(it, Note::Incoming { .. }));
        (self.recent_notes).extend(incoming.map(|note| (now, note.clone())));
        let messages = self.messages.iter_mut().rev();
        (messages.take_while(|it| it.0 == u64::MAX)).for_each(|it| it.0 = index);
        std::mem::take(&mut self.notes)
    }

    /// Adds the recent notes to the next entry, for a replica that has started after them. A source may
    /// still wait for their outcomes.
    pub(crate) fn repeat_notes(&mut self) {
        (self.notes).extend(self.recent_notes.drain(..).map(|(_, note)| note));
    }

    /// Forgets the notes, because those of the next log would lack what happens until then.
    pub(crate) fn clear_notes(&mut self) {
        self.notes.clear();
        self.recent_notes.clear();
    }

    /// Sends the messages of the items up to `index`.
    pub(crate) fn release_messages(
        &mut self,
        index: u64,
        channel: &mut PeerChannel,
        output: &mut impl PeerOutput,
    ) {
        while let Some((_, message)) = self.messages.pop_front_if(|it| it.0 <= index) {
            channel.send(message.peer, message.route, &message, output);
        }
    }
}

/// What a standby knows of its owner's handoffs.
#[derive(Default)]
pub struct HandoffRecords {
    /// The source of each incoming batch, and whether the owner has activated it.
    pub incoming: BTreeMap<BatchId, (WorkerId, bool)>,
    /// When no source waits for each of those any more.
    expiries: VecDeque<(Instant, BatchId)>,
    /// The target and the keys of each outgoing batch that is in doubt.
    pub outgoing: BTreeMap<BatchId, (WorkerId, Vec<ConnectionKey>)>,
}

impl HandoffRecords {
    /// Records a note of the owner's log.
    pub fn apply_note(&mut self, now: Instant, note: Note) {
        match note {
            Note::Incoming {
                batch,
                source,
                is_activated,
            } => {
                let entry = self.incoming.entry(batch).or_insert_with(|| {
                    (self.expiries).push_back((now + timing::HANDOFF_RECORD_LIFETIME, batch));
                    (source, false)
                });
                entry.1 |= is_activated;
            }
            Note::Outgoing {
                batch,
                target,
                keys,
            } => drop(self.outgoing.insert(batch, (target, keys))),
            Note::Resolved(handoff_id) => self.outgoing.retain(|batch, _| batch.0 != handoff_id),
        }
    }

    /// Forgetting an incoming batch is always safe: its source then gets no answer.
    pub fn remove_expired(&mut self, now: Instant) {
        while let Some((_, batch)) = self.expiries.pop_front_if(|it| it.0 <= now) {
            self.incoming.remove(&batch);
        }
    }
}
