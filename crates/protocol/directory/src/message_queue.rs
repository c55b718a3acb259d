//! Messages to a connection or a group on any worker, each handled at most once.
//!
//! A sender repeats one *attempt* to one worker until that answers, and the worker gives each
//! attempt one answer for good. Only the answer "not here" starts another attempt, so no record of
//! handled messages has to move with a receiver. The caller encrypts the messages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_peer::Backoff;
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};
use serde::{Deserialize, Serialize};

use crate::{Holder, NameHash, Process};

const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A drained node waits for its reports, and a search for a closed connection has no answer.
const DRAINED_MESSAGE_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_REPEAT_INTERVAL: Duration = Duration::from_millis(3);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(100);
/// How long a receiver's worker is remembered after its last message.
const LOCATION_LIFETIME: Duration = Duration::from_secs(2);
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The least that a message counts against [`MAX_QUEUED_BYTES`].
const MIN_MESSAGE_COST: usize = 1 << 10;

/// Whom a message is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recipient {
    /// A connection.
    Connection(ConnectionKey),
    /// A group.
    Group(NameHash),
}

/// What the owner of a [`MessageQueue`] must do.
#[derive(Debug, PartialEq, Eq)]
pub enum MessageAction {
    /// Look for the recipient, and pass its worker to [`MessageQueue::set_location`]. The flag says that
    /// the last location was wrong.
    Locate(Recipient, bool),
    /// Pass these bytes to that worker's [`MessageQueue::handle_message`].
    Send(WorkerId, Vec<u8>),
    /// Tell the application whether the message with this number was handled, if that is known.
    Report(u64, Option<bool>),
    /// Let the worker's drain move this group next, because a join waits for it.
    PrioritizeGroup(NameHash),
}

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Attempt {
        sender_incarnation: u64,
        receiver_incarnation: u64,
        number: u64,
        /// The sender has finished all attempts below this number.
        floor: u64,
        recipient: Recipient,
        payload: &'a [u8],
    },
    Answer {
        sender_incarnation: u64,
        number: u64,
        is_handled: bool,
    },
    /// A join waits for this group to leave a draining node. Earlier releases ignore it.
    PendingJoin(NameHash),
}

struct QueuedMessage {
    number: u64,
    payload: Vec<u8>,
    deadline: Instant,
}

/// The messages for one recipient. Only the first has an attempt, which keeps them in order.
struct Queue {
    messages: VecDeque<QueuedMessage>,
    location: Option<Holder>,
    was_location_wrong: bool,
    attempt: Option<u64>,
    repeat: Backoff,
}

/// What a worker has answered to one sender.
#[derive(Default)]
struct Answers {
    incarnation: u64,
    previous_incarnation: u64,
    floor: u64,
    by_number: BTreeMap<u64, bool>,
}

/// One worker's outgoing and incoming messages.
pub struct MessageQueue {
    incarnation: u64,
    queues: BTreeMap<Recipient, Queue>,
    /// Each queue, by the `due_at` of its `repeat`.
    schedule: BTreeSet<(Instant, Recipient)>,
    attempts: BTreeMap<u64, Recipient>,
    next_number: u64,
    /// `next_number` at the time that the node became drained.
    drained_number: Option<u64>,
    queued_bytes: usize,
    answers: BTreeMap<WorkerId, Answers>,
    actions: VecDeque<MessageAction>,
}

impl MessageQueue {
    /// The message queue of a worker of the process `incarnation`.
    pub fn new(incarnation: u64) -> Self {
        Self {
            incarnation,
            queues: BTreeMap::new(),
            schedule: BTreeSet::new(),
            attempts: BTreeMap::new(),
            next_number: 0,
            drained_number: None,
            queued_bytes: 0,
            answers: BTreeMap::new(),
            actions: VecDeque::new(),
        }
    }

    /// Whether every message has been reported, except those that a drained node has sent since.
    pub fn is_idle(&self) -> bool {
        let last_number = self.drained_number.unwrap_or(u64::MAX);
        let mut oldest = self.queues.values().filter_map(|it| it.messages.front());
        self.actions.is_empty()
            && (self.queued_bytes == 0 || oldest.all(|message| message.number > last_number))
    }

    /// When [`poll_action`](Self::poll_action) has work. It can be in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        match self.schedule.first() {
            _ if !self.actions.is_empty() => Instant::default(),
            first => first.map_or(Instant::NEVER, |first| first.0),
        }
    }

    /// Queues a message and returns its number, or `None` if there is no room.
    pub fn push_message(
        &mut self,
        now: Instant,
        recipient: Recipient,
        payload: &[u8],
    ) -> Option<u64> {
        let queued_bytes = self.queued_bytes + payload.len().max(MIN_MESSAGE_COST);
        self.queued_bytes = Some(queued_bytes).filter(|bytes| *bytes <= MAX_QUEUED_BYTES)?;
        let number = self.draw_number();
        let queue = self.queues.entry(recipient).or_insert_with(|| Queue {
            messages: VecDeque::new(),
            location: None,
            was_location_wrong: false,
            attempt: None,
            repeat: start_backoff(now),
        });
        queue.messages.push_back(QueuedMessage {
            number,
            payload: payload.to_vec(),
            deadline: now + MESSAGE_TIMEOUT,
        });
        if queue.messages.len() == 1 {
            self.restart_queue(now, recipient);
        }
        Some(number)
    }

    /// Answers [`MessageAction::Locate`].
    pub fn set_location(&mut self, now: Instant, recipient: Recipient, location: Holder) {
        let queue = self.queues.get_mut(&recipient);
        let Some(queue) = queue.filter(|queue| queue.location.is_none()) else {
            return;
        };
        queue.location = Some(location);
        if !queue.was_location_wrong {
            self.restart_queue(now, recipient);
        }
    }

    /// The number of the latest message that waits for the location of `recipient`.
    pub fn get_unlocated_number(&self, recipient: Recipient) -> Option<u64> {
        let queue = (self.queues.get(&recipient)).filter(|queue| queue.location.is_none())?;
        Some(queue.messages.back()?.number)
    }

    /// Fails the messages up to `last_number`, after which `recipient` did not exist. It may have
    /// been created before the later ones.
    pub fn fail_unlocated(&mut self, recipient: Recipient, last_number: u64) {
        while let Some(queue) = self.queues.get(&recipient)
            && queue.location.is_none()
            && (queue.messages.front()).is_some_and(|it| it.number <= last_number)
        {
            self.finish_message(recipient, Some(false));
        }
    }

    /// Forgets each location for which `is_available` is false, because an attempt to a process
    /// that stops never gets an answer. An attempt that has started is repeated now instead.
    pub fn retain_locations(&mut self, now: Instant, is_available: impl Fn(Process) -> bool) {
        let mut recipients = Vec::new();
        for (&recipient, queue) in &mut self.queues {
            if queue.location.is_some_and(|it| !is_available(it.process)) {
                queue.location.take_if(|_| queue.attempt.is_none());
                recipients.push(recipient);
            }
        }
        (recipients.into_iter()).for_each(|recipient| self.restart_queue(now, recipient));
    }

    /// Sets whether this node is drained. It then waits only briefly for the queued messages, and not
    /// for later ones, which its application may send for as long as it runs.
    pub fn set_drained(&mut self, now: Instant, is_drained: bool) {
        if is_drained && self.drained_number.is_none() {
            for message in self.queues.values_mut().flat_map(|it| &mut it.messages) {
                message.deadline = message.deadline.min(now + DRAINED_MESSAGE_TIMEOUT);
            }
        }
        self.drained_number = is_drained.then(|| self.drained_number.unwrap_or(self.next_number));
    }

    /// Handles the bytes of a [`MessageAction::Send`] of `origin`, and returns an attempt that needs
    /// [`answer_attempt`](Self::answer_attempt) before the next call.
    pub fn handle_message(
        &mut self,
        now: Instant,
        origin: WorkerId,
        bytes: &[u8],
    ) -> Option<Incoming> {
        match postcard::from_bytes(bytes).ok()? {
            Message::Attempt {
                sender_incarnation,
                receiver_incarnation,
                number,
                floor,
                recipient,
                payload,
            } if receiver_incarnation == self.incarnation => {
                let answers = self.answers.entry(origin).or_default();
                if ![answers.incarnation, answers.previous_incarnation]
                    .contains(&sender_incarnation)
                {
                    *answers = Answers {
                        incarnation: sender_incarnation,
                        previous_incarnation: answers.incarnation,
                        ..Answers::default()
                    };
                }
                if sender_incarnation != answers.incarnation || number < answers.floor {
                    return None;
                }
                answers.floor = answers.floor.max(floor);
                answers.by_number = answers.by_number.split_off(&answers.floor);
                let incoming = Incoming {
                    recipient,
                    payload: payload.to_vec(),
                    origin,
                    sender_incarnation,
                    number,
                };
                let Some(&is_handled) = answers.by_number.get(&number) else {
                    return Some(incoming);
                };
                self.answer_attempt(&incoming, is_handled);
            }
            Message::Answer {
                sender_incarnation,
                number,
                is_handled,
            } if sender_incarnation == self.incarnation => {
                let recipient = self.attempts.remove(&number)?;
                let queue = self.queues.get_mut(&recipient)?;
                queue.attempt = None;
                queue.was_location_wrong = !is_handled;
                if is_handled {
                    self.finish_message(recipient, Some(true));
                    self.restart_queue(now, recipient);
                } else {
                    queue.location = None;
                    self.actions
                        .push_back(MessageAction::Locate(recipient, true));
                }
            }
            Message::PendingJoin(name) => {
                self.actions.push_back(MessageAction::PrioritizeGroup(name))
            }
            _ => {}
        }
        None
    }

    /// Tells `holder` once, without an answer, that a join waits for its group `name`.
    pub fn report_pending_join(&mut self, holder: WorkerId, name: NameHash) {
        let bytes = encode_message(&Message::PendingJoin(name));
        self.actions.push_back(MessageAction::Send(holder, bytes));
    }

    /// Says whether the recipient has handled `incoming`, or is not on this worker. While it is in
    /// a handoff there is no answer, and the sender repeats the attempt.
    pub fn answer_attempt(&mut self, incoming: &Incoming, is_handled: bool) {
        let answers = self.answers.entry(incoming.origin).or_default();
        answers.by_number.insert(incoming.number, is_handled);
        let answer = Message::Answer {
            sender_incarnation: incoming.sender_incarnation,
            number: incoming.number,
            is_handled,
        };
        (self.actions).push_back(MessageAction::Send(
            incoming.origin,
            encode_message(&answer),
        ));
    }

    /// The next thing to do.
    pub fn poll_action(&mut self, now: Instant) -> Option<MessageAction> {
        while self.actions.is_empty()
            && let Some(&(due_at, recipient)) = self.schedule.first()
            && due_at <= now
        {
            self.schedule.pop_first();
            self.advance_queue(now, recipient);
        }
        self.actions.pop_front()
    }

    fn advance_queue(&mut self, now: Instant, recipient: Recipient) -> Option<()> {
        let number = self.draw_number();
        let queue = self.queues.get_mut(&recipient)?;
        let Some(message) = queue.messages.front() else {
            self.queues.remove(&recipient);
            return None;
        };
        queue.repeat.poll(now);
        self.schedule.insert((queue.repeat.due_at, recipient));
        if now >= message.deadline {
            let result = queue.attempt.is_none().then_some(false);
            queue.location = None;
            self.finish_message(recipient, result);
            self.restart_queue(now, recipient);
        } else if let Some(holder) = queue.location {
            let number = *queue.attempt.get_or_insert(number);
            self.attempts.insert(number, recipient);
            let attempt = Message::Attempt {
                sender_incarnation: self.incarnation,
                receiver_incarnation: holder.process.incarnation,
                number,
                floor: *self.attempts.first_key_value()?.0,
                recipient,
                payload: &message.payload,
            };
            (self.actions).push_back(MessageAction::Send(holder.into(), encode_message(&attempt)));
        } else {
            self.actions
                .push_back(MessageAction::Locate(recipient, false));
        }
        Some(())
    }

    /// Makes the queue's first message due now. An empty queue only keeps its location for a while.
    fn restart_queue(&mut self, now: Instant, recipient: Recipient) {
        if let Some(queue) = self.queues.get_mut(&recipient) {
            self.schedule.remove(&(queue.repeat.due_at, recipient));
            queue.repeat = start_backoff(now);
            queue.repeat.due_at = now + LOCATION_LIFETIME * u32::from(queue.messages.is_empty());
            self.schedule.insert((queue.repeat.due_at, recipient));
        }
    }

    fn finish_message(&mut self, recipient: Recipient, result: Option<bool>) {
        if let Some(queue) = self.queues.get_mut(&recipient)
            && let Some(message) = queue.messages.pop_front()
        {
            (queue.attempt.take()).and_then(|number| self.attempts.remove(&number));
            self.queued_bytes -= message.payload.len().max(MIN_MESSAGE_COST);
            self.actions
                .push_back(MessageAction::Report(message.number, result));
        }
    }

    fn draw_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }
}

/// An attempt that has no answer yet.
pub struct Incoming {
    /// Whom it is for.
    pub recipient: Recipient,
    /// The application's message.
    pub payload: Vec<u8>,
    origin: WorkerId,
    sender_incarnation: u64,
    number: u64,
}

fn start_backoff(now: Instant) -> Backoff {
    Backoff::start(now, FIRST_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL)
}

fn encode_message(message: &Message<'_>) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector can grow")
}
