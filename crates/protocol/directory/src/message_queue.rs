//! Messages to a connection or a group on any worker, each handled at most once.
//!
//! A sender repeats one *attempt* to one worker until that answers, and the worker gives each
//! attempt one answer for good. Only the answer "not here" starts another attempt, so no record of
//! handled messages has to move with a receiver. The caller encrypts the messages.
//!
//! Several attempts for one recipient can be in flight. Each names the previous one, and is handled only
//! if that was. So they stay in order, and one "not here" ends all later ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_peer::{MIN_RETRY_TIMEOUT, PeerChannel, Priority, RetryTimer};
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};
use serde::{Deserialize, Serialize};

use crate::{Holder, NameHash, Process};

const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// A drained node waits for its reports, and a search for a closed connection has no answer.
const DRAINED_MESSAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a receiver's worker is remembered after its last message.
const LOCATION_LIFETIME: Duration = Duration::from_secs(2);
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// The least that a message counts against [`MAX_QUEUED_BYTES`].
const MIN_MESSAGE_COST: usize = 1 << 10;
/// With this many attempts in flight, a worker starts only the first of each recipient.
const MAX_PIPELINED_COUNT: usize = 256;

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
    /// The same, if the recovery budget allows it.
    Retransmit(WorkerId, Vec<u8>),
    /// Tell the application whether the message with this number was handled, if that is known.
    Report(u64, Option<bool>),
    /// Let the worker's drain move this group next, because a join waits for it.
    PrioritizeGroup(NameHash),
}

#[derive(Serialize, Deserialize)]
struct Attempt<'a> {
    sender_incarnation: u64,
    receiver_incarnation: u64,
    number: u64,
    /// The sender has finished all attempts below this number.
    floor: u64,
    recipient: Recipient,
    payload: &'a [u8],
}

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    #[serde(borrow)]
    Attempt(Attempt<'a>),
    Answer {
        sender_incarnation: u64,
        number: u64,
        is_handled: bool,
    },
    /// A join waits for this group to leave a draining node.
    PendingJoin(NameHash),
    /// An attempt that follows the unanswered one with this number. Release 0.1.1 ignores it.
    NextAttempt(u64, #[serde(borrow)] Attempt<'a>),
}

struct QueuedMessage {
    number: u64,
    payload: Vec<u8>,
    deadline: Instant,
}

struct SentAttempt {
    number: u64,
    /// `None` if it has waited for the retransmission of an earlier attempt.
    sent_at: Option<Instant>,
    is_retransmitted: bool,
}

/// The messages for one recipient.
struct Queue {
    messages: VecDeque<QueuedMessage>,
    location: Option<Holder>,
    /// The latest answer, and who gave it.
    last_answer: Option<(Holder, bool)>,
    /// The unanswered attempts of the first messages.
    attempts: VecDeque<SentAttempt>,
    /// How many of those have been sent since the latest timeout.
    sent_count: usize,
    retry: RetryTimer,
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
    /// Each queue, by the `due_at` of its `retry`.
    schedule: BTreeSet<(Instant, Recipient)>,
    /// The queues that may be able to send without a timeout.
    ready: BTreeSet<Recipient>,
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
            ready: BTreeSet::new(),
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
            _ if !self.actions.is_empty() || !self.ready.is_empty() => Instant::default(),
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
            last_answer: None,
            attempts: VecDeque::new(),
            sent_count: 0,
            retry: RetryTimer::STOPPED,
        });
        queue.messages.push_back(QueuedMessage {
            number,
            payload: payload.to_vec(),
            deadline: now + MESSAGE_TIMEOUT,
        });
        if queue.messages.len() == 1 {
            self.restart_queue(recipient);
        }
        self.ready.insert(recipient);
        Some(number)
    }

    /// Answers [`MessageAction::Locate`].
    pub fn set_location(&mut self, recipient: Recipient, location: Holder) {
        let queue = self.queues.get_mut(&recipient);
        let Some(queue) = queue.filter(|queue| queue.location.is_none()) else {
            return;
        };
        queue.location = Some(location);
        // The worker that has just answered "not here" is asked again only at the next timeout.
        if queue.last_answer != Some((location, false)) {
            self.restart_queue(recipient);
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
    pub fn retain_locations(&mut self, is_available: impl Fn(Process) -> bool) {
        let mut recipients = Vec::new();
        for (&recipient, queue) in &mut self.queues {
            if queue.location.is_some_and(|it| !is_available(it.process)) {
                queue.location.take_if(|_| queue.attempts.is_empty());
                (queue.sent_count, queue.last_answer) = (0, None);
                recipients.push(recipient);
            }
        }
        (recipients.into_iter()).for_each(|recipient| self.restart_queue(recipient));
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
        channel: &mut PeerChannel,
    ) -> Option<Incoming> {
        match postcard::from_bytes(bytes).ok()? {
            Message::Attempt(attempt) => return self.handle_attempt(origin, &attempt, None),
            Message::NextAttempt(previous, attempt) => {
                return self.handle_attempt(origin, &attempt, Some(previous));
            }
            Message::Answer {
                sender_incarnation,
                number,
                is_handled,
            } if sender_incarnation == self.incarnation => {
                let recipient = *self.attempts.get(&number)?;
                let attempts = &self.queues.get(&recipient)?.attempts;
                let position = attempts.iter().position(|it| it.number == number)?;
                let SentAttempt {
                    sent_at,
                    is_retransmitted,
                    ..
                } = attempts[position];
                if let Some(sent_at) = sent_at {
                    channel.record_answer(now, origin.server_id, now - sent_at, is_retransmitted);
                }
                self.handle_answer(recipient, position, is_handled);
            }
            Message::Answer { .. } => {}
            Message::PendingJoin(name) => {
                self.actions.push_back(MessageAction::PrioritizeGroup(name))
            }
        }
        None
    }

    fn handle_attempt(
        &mut self,
        origin: WorkerId,
        attempt: &Attempt<'_>,
        previous_number: Option<u64>,
    ) -> Option<Incoming> {
        let (sender_incarnation, number) = (attempt.sender_incarnation, attempt.number);
        if attempt.receiver_incarnation != self.incarnation {
            return None;
        }
        let answers = self.answers.entry(origin).or_default();
        if ![answers.incarnation, answers.previous_incarnation].contains(&sender_incarnation) {
            *answers = Answers {
                incarnation: sender_incarnation,
                previous_incarnation: answers.incarnation,
                ..Answers::default()
            };
        }
        if sender_incarnation != answers.incarnation || number < answers.floor {
            return None;
        }
        answers.floor = answers.floor.max(attempt.floor);
        answers.by_number = answers.by_number.split_off(&answers.floor);
        let incoming = Incoming {
            recipient: attempt.recipient,
            payload: attempt.payload.to_vec(),
            origin,
            sender_incarnation,
            number,
        };
        let is_handled = match (answers.by_number.get(&number), previous_number) {
            (Some(&is_handled), _) => is_handled,
            (None, Some(previous)) if !*answers.by_number.get(&previous)? => false,
            (None, _) => return Some(incoming),
        };
        self.answer_attempt(&incoming, is_handled);
        None
    }

    /// Applies the answer to the attempt at `position` in the queue of `recipient`.
    fn handle_answer(
        &mut self,
        recipient: Recipient,
        position: usize,
        is_handled: bool,
    ) -> Option<()> {
        let queue = self.queues.get_mut(&recipient)?;
        queue.last_answer = Some((queue.location?, is_handled));
        if is_handled {
            (0..=position).for_each(|_| self.finish_message(recipient, Some(true)));
            self.restart_queue(recipient);
            return Some(());
        }
        for attempt in queue.attempts.drain(position..) {
            self.attempts.remove(&attempt.number);
        }
        queue.sent_count = queue.sent_count.min(position);
        if position == 0 {
            queue.location = None;
            (self.actions).push_back(MessageAction::Locate(recipient, true));
        }
        Some(())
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
    pub fn poll_action(&mut self, now: Instant, channel: &PeerChannel) -> Option<MessageAction> {
        while self.actions.is_empty() {
            if let Some(recipient) = self.ready.pop_first() {
                self.resume_queue(now, recipient, channel);
            } else {
                self.schedule.first().filter(|first| first.0 <= now)?;
                let (_, recipient) = self.schedule.pop_first()?;
                self.handle_timeout(now, recipient, channel);
            }
        }
        self.actions.pop_front()
    }

    /// Starts a stopped timer. An empty queue only keeps its location for a while.
    fn resume_queue(
        &mut self,
        now: Instant,
        recipient: Recipient,
        channel: &PeerChannel,
    ) -> Option<()> {
        let queue = self.queues.get_mut(&recipient)?;
        if queue.retry.due_at != Instant::NEVER {
            return self.send_attempts(now, recipient, channel);
        }
        queue.retry = match queue.location {
            Some(holder) => channel.start_request(now, holder.process.server_id, Priority::Query),
            None => RetryTimer::start(now, channel.get_site_retry_timeout(), Priority::Query),
        };
        if queue.messages.is_empty() {
            queue.retry.due_at = now + LOCATION_LIFETIME;
        }
        self.schedule.insert((queue.retry.due_at, recipient));
        self.advance_queue(now, recipient, channel)
    }

    fn handle_timeout(
        &mut self,
        now: Instant,
        recipient: Recipient,
        channel: &PeerChannel,
    ) -> Option<()> {
        let queue = self.queues.get_mut(&recipient)?;
        let Some(message) = queue.messages.front() else {
            return self.queues.remove(&recipient).map(drop);
        };
        queue.retry.advance(now);
        queue.retry.due_at = queue
            .retry
            .due_at
            .min(message.deadline.max(now + MIN_RETRY_TIMEOUT));
        queue.sent_count = 0;
        (queue.attempts.iter_mut().skip(1)).for_each(|attempt| attempt.sent_at = None);
        self.schedule.insert((queue.retry.due_at, recipient));
        self.advance_queue(now, recipient, channel)
    }

    /// Gives up on the first message, looks for its recipient, or sends it.
    fn advance_queue(
        &mut self,
        now: Instant,
        recipient: Recipient,
        channel: &PeerChannel,
    ) -> Option<()> {
        let queue = self.queues.get_mut(&recipient)?;
        if now >= queue.messages.front()?.deadline {
            let attempt_count = queue.attempts.len();
            (queue.location, queue.last_answer) = (None, None);
            for _ in 0..attempt_count.max(1) {
                self.finish_message(recipient, (attempt_count == 0).then_some(false));
            }
            self.restart_queue(recipient);
        } else if queue.location.is_none() {
            (self.actions).push_back(MessageAction::Locate(recipient, false));
        }
        self.send_attempts(now, recipient, channel)
    }

    /// Sends the first message. Further ones follow while the location answers in time, and the window has room.
    fn send_attempts(
        &mut self,
        now: Instant,
        recipient: Recipient,
        channel: &PeerChannel,
    ) -> Option<()> {
        let queue = self.queues.get_mut(&recipient)?;
        let holder = queue.location?;
        let server_id = holder.process.server_id;
        let can_pipeline = queue.last_answer == Some((holder, true))
            && queue.retry.attempt == 0
            && !channel.is_legacy(server_id);
        let window_size = channel.get_path(server_id).get_window_size();
        loop {
            let position = queue.sent_count;
            let payload = &queue.messages.get(position)?.payload;
            let is_new = position == queue.attempts.len();
            let has_room = position * payload.len().max(MIN_MESSAGE_COST) < window_size
                && (!is_new || self.attempts.len() < MAX_PIPELINED_COUNT);
            if position > 0 && !(can_pipeline && has_room) {
                return Some(());
            }
            if is_new {
                self.next_number += 1;
                self.attempts.insert(self.next_number, recipient);
                queue.attempts.push_back(SentAttempt {
                    number: self.next_number,
                    sent_at: Some(now),
                    is_retransmitted: false,
                });
            }
            queue.attempts[position].is_retransmitted = !is_new;
            queue.sent_count += 1;
            let attempt = Attempt {
                sender_incarnation: self.incarnation,
                receiver_incarnation: holder.process.incarnation,
                number: queue.attempts[position].number,
                floor: *self.attempts.first_key_value()?.0,
                recipient,
                payload,
            };
            let bytes = encode_message(&match position {
                0 => Message::Attempt(attempt),
                _ => Message::NextAttempt(queue.attempts[position - 1].number, attempt),
            });
            // What follows an answer is within the window, and so adds no load.
            self.actions
                .push_back(match is_new || queue.retry.attempt == 0 {
                    true => MessageAction::Send(holder.into(), bytes),
                    false => MessageAction::Retransmit(holder.into(), bytes),
                });
        }
    }

    /// Makes the queue's first message due now, with a new timer.
    fn restart_queue(&mut self, recipient: Recipient) {
        if let Some(queue) = self.queues.get_mut(&recipient) {
            self.schedule.remove(&(queue.retry.due_at, recipient));
            queue.retry = RetryTimer::STOPPED;
            self.ready.insert(recipient);
        }
    }

    fn finish_message(&mut self, recipient: Recipient, result: Option<bool>) {
        if let Some(queue) = self.queues.get_mut(&recipient)
            && let Some(message) = queue.messages.pop_front()
        {
            (queue.attempts.pop_front()).and_then(|it| self.attempts.remove(&it.number));
            queue.sent_count = queue.sent_count.saturating_sub(1);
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

fn encode_message(message: &Message<'_>) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector can grow")
}
