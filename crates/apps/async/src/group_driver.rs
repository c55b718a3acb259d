//! Runs a [`Group`] as a group of the node: its load, joins, ticks, stores and pause.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::panic::resume_unwind;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{self as node, ConnectionKey, RestoreError};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::pause::round_up;
use crate::saved_state::encode_value;
use crate::session::{Command, Membership};
use crate::tasks::Failure;
use crate::{Group, GroupHandle, Result, Server, Session, SessionState};

/// Only its own timer reaches a group, so it checks a running load or store, and its members'
/// handlers during a pause, at this interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// Older ticks are skipped.
const MAX_TICK_DELAY: Duration = Duration::from_secs(1);

type NodeMembers<'a, S> = dyn node::Members<SessionState<S>> + 'a;
/// Receives the result of a load, which has the state, or of a store.
type ResultSlot<G> = Rc<Cell<Option<Result<Option<G>, Failure>>>>;

pub(crate) struct GroupDriver<S: Server> {
    context: Rc<Context<S>>,
    handle: Rc<GroupHandle<S>>,
    saved: SavedGroup,
    /// The connections that wait for the load.
    joining_sessions: Vec<Rc<Session<S>>>,
    /// Present while a load or store runs.
    task_result: Option<ResultSlot<S::Group>>,
}

/// The part of a group that moves, beside its state. Its times are the group's ages.
#[derive(Default, Serialize, Deserialize)]
struct SavedGroup {
    /// The members that [`Group::join`] has admitted.
    member_keys: BTreeSet<ConnectionKey>,
    next_tick: Option<Duration>,
    next_store: Option<Duration>,
    /// When the group, which has no members, starts its last store.
    end_time: Option<Duration>,
    /// Whether that store is running, so that a takeover must repeat it.
    is_ending: bool,
}

impl<S: Server> GroupDriver<S> {
    pub(crate) fn create(context: Rc<Context<S>>) -> Self {
        Self::new(context, SavedGroup::default(), None)
    }

    pub(crate) fn restore(context: Rc<Context<S>>, bytes: &[u8]) -> Result<Self, RestoreError> {
        // An `Option` would not tell a missing state from one that is encoded as nil.
        let (mut saved, mut states): (SavedGroup, Vec<S::Group>) = rmp_serde::from_slice(bytes)?;
        if std::mem::take(&mut saved.is_ending) && saved.member_keys.is_empty() {
            saved.end_time.get_or_insert_default();
        }
        Ok(Self::new(context, saved, states.pop()))
    }

    fn new(context: Rc<Context<S>>, saved: SavedGroup, state: Option<S::Group>) -> Self {
        Self {
            context,
            handle: Rc::new(GroupHandle::new(state)),
            saved,
            joining_sessions: Vec::new(),
            task_result: None,
        }
    }

    /// Ends each callback.
    fn advance(&mut self, members: &mut NodeMembers<'_, S>) {
        let age = members.age();
        self.start_load();
        self.finish_task();
        if self.is_loaded() {
            self.admit_joining_sessions(age);
            self.start_store(age);
            self.finish_task();
        }
        let is_paused = self.handle.pause.pause.is_active(age);
        let check_time = (is_paused || self.task_result.is_some()).then(|| age + CHECK_INTERVAL);
        let store_time = [self.saved.next_store, self.saved.end_time].into_iter();
        let store_time = store_time.flatten().filter(|_| check_time.is_none());
        let deadlines = store_time.chain(check_time).chain(self.saved.next_tick);
        members.set_timer(deadlines.min().map(round_up));

        for key in self.context.dirty_keys.take() {
            let result = members.access(key, &mut |state, connection| {
                state.0.advance(connection, |_| {});
            });
            (self.context.dirty_keys.borrow_mut()).extend(result.is_err().then_some(key));
        }
        self.context.request_poll();
    }

    fn is_loaded(&self) -> bool {
        self.handle.state.borrow().is_some()
    }

    fn start_load(&mut self) {
        if !self.is_loaded() && !self.joining_sessions.is_empty() && self.task_result.is_none() {
            let (context, name) = (self.context.clone(), self.handle.name());
            self.spawn(async move { S::Group::load(&context.server, &name).await.map(Some) });
        }
    }

    fn start_store(&mut self, age: Duration) {
        if self.task_result.is_some() || self.handle.pause.pause.is_active(age) {
            return;
        }
        let saved = &mut self.saved;
        if saved.end_time.take_if(|time| *time <= age).is_some() {
            (saved.next_tick, saved.next_store, saved.is_ending) = (None, None, true);
        } else if saved.next_store.is_some_and(|time| time <= age) {
            saved.next_store = S::Group::STORE_INTERVAL.map(|interval| age + interval);
        } else {
            return;
        }
        let (context, handle) = (self.context.clone(), self.handle.clone());
        self.spawn(async move {
            S::Group::store(&context.server, &handle).await?;
            Ok(None)
        });
    }

    fn spawn(&mut self, future: impl Future<Output = Result<Option<S::Group>>> + 'static) {
        let (slot, tasks) = (self.task_result.insert(Rc::default()), &self.context.tasks);
        let (slot, handle) = (slot.clone(), self.handle.clone());
        tasks.spawn(tasks.allocate_id(), future, move |result, duration| {
            handle.pause.record_duration(duration);
            slot.set(Some(result));
        });
    }

    fn finish_task(&mut self) {
        let Some(result) = self.task_result.as_ref().and_then(|slot| slot.take()) else {
            return;
        };
        (self.task_result, self.saved.is_ending) = (None, false);
        let cause = match result {
            Ok(None) => return,
            Ok(state) => return *self.handle.state.borrow_mut() = state,
            Err(Failure::Panic(payload)) => resume_unwind(payload),
            Err(Failure::Error(error)) => error.to_string(),
            Err(Failure::Timeout) => "handler_timeout has passed".to_owned(),
        };
        let (group, method) = (
            self.handle.name(),
            ["load", "store"][usize::from(self.is_loaded())],
        );
        tracing::warn!(?group, ?cause, "Group::{method} failed");
        if !self.is_loaded() {
            for session in self.joining_sessions.drain(..) {
                refuse_join(&session, "the group could not be loaded");
            }
        }
    }

    fn admit_joining_sessions(&mut self, age: Duration) {
        if self.joining_sessions.is_empty() {
            return;
        }
        let _guard = self.context.tasks.runtime.enter();
        for session in self.joining_sessions.drain(..) {
            let key = session.key();
            (self.handle.members.borrow_mut().sessions).insert(key, session.clone());
            match (self.handle).with_state(|state, members| state.join(members, &session)) {
                Ok(()) => {
                    self.saved.member_keys.insert(key);
                    session.group.replace(Rc::downgrade(&self.handle));
                    session.update(|saved| saved.membership = Membership::Member);
                }
                Err(error) => {
                    self.handle.members.borrow_mut().sessions.remove(&key);
                    refuse_join(&session, &error.to_string());
                }
            }
        }
        let saved = &mut self.saved;
        let schedule = |interval: Option<Duration>| Some(age + interval?);
        saved.next_tick = saved.next_tick.or(schedule(S::Group::TICK_INTERVAL));
        saved.next_store = saved.next_store.or(schedule(S::Group::STORE_INTERVAL));
        self.update_end_time(age);
    }

    fn update_end_time(&mut self, age: Duration) {
        let end_time = (self.saved.end_time).unwrap_or(age.saturating_add(S::Group::EMPTY_TIMEOUT));
        self.saved.end_time = self.saved.member_keys.is_empty().then_some(end_time);
    }

    /// Suspends the pause while a member's handler is stuck.
    fn check_handlers(&self) {
        let (pause, members) = (&self.handle.pause, self.handle.members.borrow());
        let (mut is_busy, mut is_suspended) = (self.task_result.is_some(), false);
        for session in members.iter() {
            if let Some(&id) = session.task_ids.borrow().first() {
                let is_stuck = pause.is_stuck(self.context.tasks.get_duration(id));
                (session.pause.has_been_stuck).update(|has_been| has_been || is_stuck);
                (is_busy, is_suspended) = (true, is_suspended || is_stuck);
            }
        }
        pause.is_busy.set(is_busy);
        if !pause.is_suspended.replace(is_suspended) && is_suspended {
            members.iter().for_each(Session::mark_dirty);
        }
    }
}

fn refuse_join<S: Server>(session: &Session<S>, reason: &str) {
    session.update(|saved| saved.commands.push(Command::LeaveGroup));
    session.fail_join(reason);
}

impl<S: Server> node::Group<SessionState<S>> for GroupDriver<S> {
    fn join(&mut self, members: &mut NodeMembers<'_, S>, key: ConnectionKey) -> Result<(), String> {
        members
            .name()
            .clone_into(&mut self.handle.members.borrow_mut().name);
        let mut push = |state: &mut SessionState<S>, _: &mut dyn node::Connection| {
            self.joining_sessions.push(state.0.clone());
        };
        (members.access(key, &mut push)).map_err(|error| error.to_string())?;
        self.advance(members);
        Ok(())
    }

    fn leave(&mut self, members: &mut NodeMembers<'_, S>, key: ConnectionKey) {
        self.joining_sessions.retain(|session| session.key() != key);
        let session = self.handle.members.borrow_mut().sessions.remove(&key);
        if let Some(session) = session {
            session.group.take();
        }
        if self.saved.member_keys.remove(&key) {
            let _guard = self.context.tasks.runtime.enter();
            (self.handle).with_state(|state, members| state.leave(members, key));
            self.update_end_time(members.age());
        }
        self.advance(members);
    }

    /// A member has changed the group. The standby must get what that has sent to the others too.
    fn handle_message(
        &mut self,
        members: &mut NodeMembers<'_, S>,
        _: Option<ConnectionKey>,
        _: &[u8],
    ) {
        self.advance(members);
    }

    fn handle_timer(&mut self, members: &mut NodeMembers<'_, S>) {
        let age = members.age();
        if let (Some(time), Some(interval)) = (self.saved.next_tick, S::Group::TICK_INTERVAL)
            && time <= age
        {
            self.saved.next_tick = Some(time.max(age.saturating_sub(MAX_TICK_DELAY)) + interval);
            let _guard = self.context.tasks.runtime.enter();
            self.handle.with_state(S::Group::tick);
        }
        if self.handle.pause.pause.is_active(age) {
            self.check_handlers();
        }
        self.advance(members);
    }

    fn save(&self, output: &mut Vec<u8>) {
        encode_value(
            &(&self.saved, self.handle.state.borrow().as_slice()),
            output,
        );
    }

    fn activate(&mut self, members: &mut NodeMembers<'_, S>) {
        let own_members = &mut *self.handle.members.borrow_mut();
        members.name().clone_into(&mut own_members.name);
        members.access_all(&mut |SessionState(session), connection| {
            if self.saved.member_keys.contains(&connection.key()) {
                session.group.replace(Rc::downgrade(&self.handle));
                own_members
                    .sessions
                    .insert(connection.key(), session.clone());
                session.mark_dirty();
            } else if session.saved.borrow().membership == Membership::Joining {
                // A takeover has interrupted the load, which the group's timer starts again.
                self.joining_sessions.push(session.clone());
            }
        });
        self.context.request_poll();
    }

    fn can_freeze(&self) -> bool {
        self.task_result.is_none()
    }

    fn prepare_freeze(&mut self, members: &mut NodeMembers<'_, S>) {
        let pause = &self.handle.pause;
        if !pause.pause.is_active(members.age()) {
            pause.reset();
            (self.handle.members.borrow().iter()).for_each(|it| it.pause.has_been_stuck.set(false));
        }
        pause.pause.start();
        self.check_handlers();
        self.advance(members);
    }

    fn cancel_freeze(&mut self, members: &mut NodeMembers<'_, S>) {
        let pause = &self.handle.pause;
        pause.pause.cancel(members.age(), pause.is_busy.get());
        self.advance(members);
    }
}
