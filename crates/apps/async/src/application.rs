//! Runs a [`Server`] as the application of a worker.

use std::any::TypeId;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{
    self as node, Application, Bytes, Connection, ConnectionKey, Connections, Descriptor, Event,
    Instant, Metrics, Notice, Removal, RestoreError, WorkerContext,
};
use tokio::runtime::{Handle, RuntimeFlavor};

use crate::context::Context;
use crate::group_driver::GroupDriver;
use crate::saved_state::{
    apply_session_changes, restore_session, save_session, save_session_changes, save_session_pages,
};
use crate::session::{Membership, SavedSession};
use crate::tasks::{TaskSet, Tasks};
use crate::{Result, Server, Session};

/// Returns the argument of `run_node` or `run_program`, which gives each worker a clone of `server`.
///
/// Call it inside a multi-threaded tokio runtime, such as that of `#[tokio::main]`. Otherwise the
/// node fails to start.
pub fn create_factory<S: Server + Clone + Send + Sync>(
    server: S,
) -> impl Fn(WorkerContext) -> Result<AsyncApplication<S>> + Send + Sync + 'static {
    let runtime = Handle::try_current().ok();
    let runtime = runtime.filter(|runtime| runtime.runtime_flavor() == RuntimeFlavor::MultiThread);
    move |context| {
        let runtime = (runtime.clone())
            .ok_or("create_factory must be called inside a multi-threaded tokio runtime")?;
        Ok(AsyncApplication::new(context, runtime, server.clone()))
    }
}

/// The [`Application`] of one worker. Layers such as WebTransport and the test harness take it.
pub struct AsyncApplication<S: Server> {
    context: Rc<Context<S>>,
    task_set: TaskSet,
}

/// The [`Application::State`] of an [`AsyncApplication`].
pub struct SessionState<S: Server>(pub(crate) Rc<Session<S>>);

impl<S: Server> AsyncApplication<S> {
    /// Another thread must drive the timers and sockets of `runtime`.
    pub fn new(context: WorkerContext, runtime: Handle, server: S) -> Self {
        let limits = server.limits();
        let context = Context {
            server,
            limits,
            tasks: Rc::new(Tasks::new(runtime, limits.handler_timeout)),
            waker: context.waker,
            dirty_keys: Default::default(),
            is_poll_requested: Default::default(),
            has_standby: Default::default(),
        };
        Self {
            context: Rc::new(context),
            task_set: TaskSet::new(),
        }
    }

    fn create_state(&self, (state, saved): (S::State, SavedSession)) -> SessionState<S> {
        SessionState(Rc::new(Session::new(self.context.clone(), state, saved)))
    }

    fn advance(
        &self,
        SessionState(session): &SessionState<S>,
        connection: &mut dyn Connection,
        action: impl FnOnce(&Rc<Session<S>>, &mut dyn Connection),
    ) {
        session.advance(connection, |connection| action(session, connection));
        self.context.request_poll();
    }
}

impl<S: Server> Drop for AsyncApplication<S> {
    fn drop(&mut self) {
        self.context.tasks.drop_incoming();
    }
}

impl<S: Server> Application for AsyncApplication<S> {
    type State = SessionState<S>;

    fn describe(&self) -> Descriptor {
        self.context.server.describe()
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> Self::State {
        let state = self.create_state(Default::default());
        self.advance(&state, connection, Session::start_accept);
        state
    }

    fn handle_event(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        self.advance(state, connection, |session, _| match event {
            Event::Datagram(_) if session.is_removed.get() => {}
            Event::Datagram(datagram) => {
                let _guard = self.context.tasks.runtime.enter();
                self.context.server.handle_datagram(session, datagram);
            }
            Event::Readable(stream) => session.saved.borrow_mut().streams.mark_readable(stream),
            Event::Writable(stream) | Event::Stopped { stream, .. } => {
                session.saved.borrow_mut().streams.mark_writable(stream);
            }
            _ => {}
        });
    }

    fn poll(&mut self, connections: &mut dyn Connections<Self::State>) -> Instant {
        let context = &self.context;
        (context.tasks).poll(connections.now(), &mut self.task_set, &context.waker);
        for key in context.dirty_keys.take() {
            // `activate` advances a frozen session.
            let _ = connections.access(key, &mut |state, connection| {
                state.0.advance(connection, |_| {});
            });
        }
        context.is_poll_requested.set(false);
        match context.needs_poll() {
            true => connections.now(),
            false => context.tasks.next_timeout(),
        }
    }

    fn save(&self, state: &Self::State, output: &mut Vec<u8>) {
        save_session(&state.0, output);
    }

    fn save_pages(&self, state: &Self::State) -> Option<Vec<Bytes>> {
        save_session_pages(&state.0)
    }

    fn restore(&self, _version: u32, bytes: &[u8]) -> Result<Self::State, RestoreError> {
        Ok(self.create_state(restore_session(bytes, Bytes::copy_from_slice)?))
    }

    fn restore_pages(&self, _version: u32, bytes: Bytes) -> Result<Self::State, RestoreError> {
        Ok(self.create_state(restore_session(&bytes, |output| bytes.slice_ref(output))?))
    }

    fn estimate_state_size(&self, state: &Self::State) -> usize {
        state.0.saved.borrow().streams.estimate_size()
    }

    fn activate(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        self.advance(state, connection, |session, _| {
            let mut saved = session.saved.borrow_mut();
            saved.interrupt_handlers();
            saved.streams.mark_all_writable();
        });
    }

    fn can_freeze(&self, SessionState(session): &Self::State) -> bool {
        let panic = session.panic.take();
        let has_panicked = panic.is_some();
        session.panic.set(panic);
        session.task_ids.borrow().is_empty() && !has_panicked
    }

    fn prepare_freeze(&mut self, state: &mut Self::State, _: &mut dyn Connection) {
        state.0.pause.pause.start();
    }

    fn cancel_freeze(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        self.advance(state, connection, |session, connection| {
            let group = session.group.borrow().upgrade();
            let is_busy = !session.task_ids.borrow().is_empty()
                || group.is_some_and(|group| group.pause.is_busy.get());
            session.pause.pause.cancel(connection.age(), is_busy);
        });
    }

    /// The replies can no longer be sent, and must not hold back the remaining requests.
    fn handle_close(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        self.advance(state, connection, |session, _| {
            session.saved.borrow_mut().streams.mark_all_writable();
        });
    }

    fn count_pending_input(&self, SessionState(session): &Self::State) -> usize {
        session.task_ids.borrow().len() + session.saved.borrow().streams.count_readable()
    }

    fn is_input_backpressured(&self, SessionState(session): &Self::State) -> bool {
        !session.is_removed.get() && !session.task_ids.borrow().is_empty()
    }

    /// A request may wait for a join, a load and another handler.
    fn unread_input_timeout(&self) -> Duration {
        (self.context.limits.handler_timeout.saturating_mul(3)).max(Duration::from_secs(20))
    }

    fn remove(&mut self, _: ConnectionKey, SessionState(session): Self::State, removal: Removal) {
        session.is_removed.set(true);
        session.saved.take();
        session.drop_uncommitted_tasks();
        session.needs_close_handler.set(removal != Removal::Moved);
        session.start_close_handler();
        self.context.request_poll();
    }

    fn is_idle(&self) -> bool {
        self.context.tasks.count_running() == 0
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        let tasks = &self.context.tasks;
        let running_count = tasks.count_running() as u64;
        metrics.add_gauge(
            "running_handlers",
            "Handlers that await",
            &[],
            running_count,
        );
        for (cause, count) in [
            ("error", &tasks.error_count),
            ("timeout", &tasks.timeout_count),
        ] {
            let (help, labels) = ("Handlers that have failed", [("cause", cause)]);
            metrics.add_counter("failed_handlers", help, &labels, count.get());
        }
    }

    fn save_changes(&self, state: &mut Self::State, output: &mut Vec<u8>) -> bool {
        save_session_changes(&state.0, output);
        true
    }

    fn apply_changes(
        &self,
        state: &mut Self::State,
        _version: u32,
        bytes: &[u8],
    ) -> Result<(), RestoreError> {
        apply_session_changes(&state.0, bytes)
    }

    fn uses_groups(&self) -> bool {
        TypeId::of::<S::Group>() != TypeId::of::<()>()
    }

    fn create_group(&mut self, _name: &str) -> Result<Box<dyn node::Group<Self::State>>, String> {
        Ok(Box::new(GroupDriver::create(self.context.clone())))
    }

    fn restore_group(
        &self,
        _version: u32,
        bytes: &[u8],
    ) -> Result<Box<dyn node::Group<Self::State>>, RestoreError> {
        Ok(Box::new(GroupDriver::restore(self.context.clone(), bytes)?))
    }

    fn handle_notice(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        self.advance(state, connection, |session, _| match notice {
            Notice::JoinFailed(error) => session.fail_join(&error.to_string()),
            Notice::Committed => session.handle_commit(),
            Notice::Left => session.update(|saved| {
                if saved.membership == Membership::Member {
                    saved.membership = Membership::None;
                }
            }),
            _ => {}
        });
    }
}
