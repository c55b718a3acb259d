//! Starts a session's handlers, and applies their calls to the connection.

use std::panic::resume_unwind;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{Bytes, Connection, StreamId};

use crate::error_code::{HANDLER_TIMEOUT, REFUSED, REQUEST_FAILED};
use crate::pause::round_up;
use crate::session::{Command, ConnectionInfo, Membership};
use crate::tasks::{Failure, TaskId};
use crate::{ClientInfo, Result, Server, Session};

/// A timer that sets itself again without a delay would otherwise never return to the worker.
const MIN_TIMER_DELAY: Duration = Duration::from_millis(1);

impl<S: Server> Session<S> {
    /// Runs `action`, and then everything that the session can do now.
    pub(crate) fn advance(
        self: &Rc<Self>,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut dyn Connection),
    ) {
        self.is_dirty.set(true);
        self.info.set(ConnectionInfo {
            key: connection.key(),
            client_address: connection.client_address(),
            round_trip_time: connection.round_trip_time(),
        });
        self.context.has_standby.set(connection.has_standby());
        action(connection);
        while self.flush(connection) && self.start_next(connection) {}
        self.is_dirty.set(false);
    }

    /// Returns `false` if it has closed the connection.
    fn flush(&self, connection: &mut dyn Connection) -> bool {
        if let Some(payload) = self.panic.take() {
            resume_unwind(payload);
        }
        if self.is_group_changed.take() {
            // Only a callback of the group makes the node checkpoint it.
            connection.send_to_group(&[]);
        }
        let saved = &mut *self.saved.borrow_mut();
        for command in saved.commands.drain(..) {
            match command {
                Command::Admit => connection.admit(),
                Command::SendDatagram(datagram) => _ = connection.send_datagram(&[&datagram]),
                Command::SetTimer(delay) => {
                    let delay = delay.map(|delay| delay.max(MIN_TIMER_DELAY));
                    saved.timer = delay.map(|delay| connection.age().saturating_add(delay));
                }
                Command::LeaveGroup => {
                    saved.membership = Membership::None;
                    self.group.take();
                    connection.leave_group();
                }
                Command::Close(error_code, reason) => {
                    connection.close(error_code, &reason);
                    self.is_removed.set(true);
                }
            }
        }
        if !self.is_removed.get() {
            saved.streams.flush(connection);
        }
        !self.is_removed.get()
    }

    /// Starts a join or one handler. Returns whether a flush must follow.
    fn start_next(self: &Rc<Self>, connection: &mut dyn Connection) -> bool {
        if self.start_join(connection) {
            return true;
        }
        let age = connection.age();
        let can_start = self.can_start_handler(connection);
        let mut saved = self.saved.borrow_mut();
        if can_start && saved.timer.take_if(|deadline| *deadline <= age).is_some() {
            saved.running_timer_count += 1;
            drop(saved);
            self.start_task(Self::run_timer_handler);
            return true;
        }
        let (server, limits) = (&self.context.server, &self.context.limits);
        let streams = &mut saved.streams;
        if can_start
            && streams.count_readable() > 0
            && streams.reply_backlog <= limits.max_reply_backlog
        {
            let measure = |input: &[u8], is_finished| server.measure_request(input, is_finished);
            let request = streams.poll_request(connection, limits.max_request_length, &measure);
            drop(saved);
            if let Some((stream, request)) = request {
                self.start_task_once(connection, move |it, id| {
                    it.run_request_handler(id, stream, request)
                });
            }
            return true;
        }
        // Whatever ends the wait of an expired timer advances the session.
        let timer = saved.timer.filter(|&deadline| deadline > age);
        let deadline = timer.into_iter().chain(self.pause.pause.get_deadline(age));
        let deadline = deadline.min().map(round_up);
        if deadline != connection.timer() {
            connection.set_timer(deadline);
        }
        false
    }

    fn start_join(&self, connection: &mut dyn Connection) -> bool {
        let mut saved = self.saved.borrow_mut();
        let can_join = saved.membership != Membership::Joining && self.task_ids.borrow().is_empty();
        let Some(name) = saved.requested_group.take_if(|_| can_join) else {
            return false;
        };
        let result = connection.join_group(&name);
        if result.is_ok() {
            saved.membership = Membership::Joining;
            self.group.take();
        }
        drop(saved);
        if let Err(error) = result {
            self.report_join_failure(&error.to_string());
        }
        true
    }

    pub(crate) fn fail_join(&self, reason: &str) {
        self.update(|saved| saved.membership = Membership::None);
        self.report_join_failure(reason);
    }

    fn report_join_failure(&self, reason: &str) {
        let _guard = self.context.tasks.runtime.enter();
        self.context.server.handle_join_failure(self, reason);
    }

    fn can_start_handler(&self, connection: &dyn Connection) -> bool {
        let (saved, group) = (self.saved.borrow(), self.group.borrow().upgrade());
        let is_pause_suspended = !self.pause.has_been_stuck.get()
            && (group.as_ref()).is_some_and(|group| group.pause.is_suspended.get());
        // A restored member waits for the activation of its group.
        (saved.membership == Membership::None || group.is_some())
            && saved.requested_group.is_none()
            && self.task_ids.borrow().len() < self.context.limits.max_running_handlers
            && !connection.is_input_held()
            && (is_pause_suspended || !self.pause.pause.is_active(connection.age()))
    }

    pub(crate) fn start_accept(self: &Rc<Self>, connection: &mut dyn Connection) {
        connection.hold_input();
        self.saved.borrow_mut().is_accepting = true;
        let client = ClientInfo::new(connection);
        self.start_task_once(connection, |session, id| {
            session.run_accept_handler(id, client)
        });
    }

    /// Starts [`Server::handle_close`] if that is due.
    pub(crate) fn start_close_handler(self: &Rc<Self>) {
        if self.task_ids.borrow().is_empty() && self.needs_close_handler.take() {
            let session = self.clone();
            let future = async move { session.context.server.handle_close(&session).await };
            self.start_task(|session, id| session.spawn(id, future, |_, _| {}));
        }
    }

    fn register_task(&self) -> TaskId {
        let id = self.context.tasks.allocate_id();
        self.task_ids.borrow_mut().push(id);
        id
    }

    fn start_task(self: &Rc<Self>, start: impl FnOnce(&Rc<Self>, TaskId)) {
        start(self, self.register_task());
    }

    /// A standby would handle the same input again, unless it knows that the handler has started.
    fn start_task_once(
        self: &Rc<Self>,
        connection: &mut dyn Connection,
        start: impl FnOnce(&Rc<Self>, TaskId) + 'static,
    ) {
        if !self.context.has_standby.get() && self.uncommitted_tasks.borrow().is_empty() {
            return self.start_task(start);
        }
        (self.uncommitted_tasks.borrow_mut()).push_back((self.register_task(), Box::new(start)));
        connection.request_commit();
    }

    pub(crate) fn handle_commit(self: &Rc<Self>) {
        let task = (self.uncommitted_tasks.borrow_mut()).pop_front_if(|_| !self.is_removed.get());
        if let Some((id, start)) = task {
            start(self, id);
        }
    }

    pub(crate) fn drop_uncommitted_tasks(&self) {
        for (id, _) in self.uncommitted_tasks.take() {
            self.task_ids.borrow_mut().retain(|&other| other != id);
        }
    }

    fn run_accept_handler(self: &Rc<Self>, id: TaskId, client: ClientInfo) {
        let session = self.clone();
        let future = async move { session.context.server.accept(&session, client).await };
        self.spawn(id, future, |session, result| {
            if result.is_err() {
                session.close(REFUSED, "the server refused the connection");
            }
            session.update(|saved| {
                saved.is_accepting = false;
                // It precedes what the handler has sent.
                if !(saved.commands.iter()).any(|command| matches!(command, Command::Close(..))) {
                    saved.commands.insert(0, Command::Admit);
                }
            });
        });
    }

    fn run_request_handler(self: &Rc<Self>, id: TaskId, stream: StreamId, request: Bytes) {
        let session = self.clone();
        let future = async move {
            let server = &session.context.server;
            server.handle_request(&session, request).await
        };
        self.spawn(id, future, move |session, result| {
            session.update(|saved| saved.streams.finish_request(stream, result));
        });
    }

    fn run_timer_handler(self: &Rc<Self>, id: TaskId) {
        let session = self.clone();
        let future = async move { session.context.server.handle_timer(&session).await };
        self.spawn(id, future, |session, _| {
            session.update(|saved| saved.running_timer_count -= 1);
        });
    }

    /// `finish` gets the value of `future`, or an error code.
    fn spawn<T: 'static>(
        self: &Rc<Self>,
        id: TaskId,
        future: impl Future<Output = Result<T>> + 'static,
        finish: impl FnOnce(&Self, Result<T, u64>) + 'static,
    ) {
        let session = self.clone();
        (self.context.tasks).spawn(id, future, move |result, duration| {
            session.task_ids.borrow_mut().retain(|&other| other != id);
            if !matches!(result, Err(Failure::Timeout))
                && let Some(group) = session.group.borrow().upgrade()
            {
                group.pause.record_duration(duration);
            }
            match result {
                Ok(value) => finish(&session, Ok(value)),
                Err(Failure::Error(_)) => finish(&session, Err(REQUEST_FAILED)),
                Err(Failure::Timeout) => finish(&session, Err(HANDLER_TIMEOUT)),
                Err(Failure::Panic(payload)) => session.panic.set(Some(payload)),
            }
            session.mark_dirty();
            session.start_close_handler();
        });
    }
}
