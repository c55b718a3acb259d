//! A connection, as its handlers see it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::{Rc, Weak};
use std::time::Duration;

use quic_handoff_application::{Bytes, ConnectionKey};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::pause::SessionPause;
use crate::streams::Streams;
use crate::tasks::{PanicPayload, TaskId};
use crate::{GroupHandle, Members, Result, Server, error_code};

/// One connection. What its methods send is queued, and moves with the connection.
pub struct Session<S: Server> {
    pub(crate) context: Rc<Context<S>>,
    pub(crate) state: RefCell<S::State>,
    pub(crate) saved: RefCell<SavedSession>,
    pub(crate) info: Cell<ConnectionInfo>,
    pub(crate) group: RefCell<Weak<GroupHandle<S>>>,
    /// The running handlers, the oldest first.
    pub(crate) task_ids: RefCell<Vec<TaskId>>,
    /// Those of them that start once the standby knows of them, in the order of their commits.
    pub(crate) uncommitted_tasks: RefCell<VecDeque<(TaskId, StartTask<S>)>>,
    /// Whether the standby has to get the state of the session's group.
    pub(crate) is_group_changed: Cell<bool>,
    pub(crate) pause: SessionPause,
    /// Whether the session is in [`Context::dirty_keys`], or is being advanced.
    pub(crate) is_dirty: Cell<bool>,
    /// Whether the connection has ended, and [`Server::handle_close`] has yet to start.
    pub(crate) needs_close_handler: Cell<bool>,
    pub(crate) is_removed: Cell<bool>,
    /// A handler's panic, which is resumed inside the connection's next callback.
    pub(crate) panic: Cell<Option<PanicPayload>>,
}

pub(crate) type StartTask<S> = Box<dyn FnOnce(&Rc<Session<S>>, TaskId)>;

/// The part of a session that moves, beside the server's state.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SavedSession {
    pub(crate) streams: Streams,
    pub(crate) commands: Vec<Command>,
    pub(crate) membership: Membership,
    /// A join that starts once no handler runs, because it may move the connection.
    pub(crate) requested_group: Option<String>,
    /// The connection's age at which [`Server::handle_timer`] is due.
    pub(crate) timer: Option<Duration>,
    pub(crate) is_accepting: bool,
    pub(crate) running_timer_count: usize,
}

impl SavedSession {
    /// Handles the loss of the running handlers. Only the state of a takeover has any.
    pub(crate) fn interrupt_handlers(&mut self) {
        self.streams.interrupt_requests();
        if std::mem::take(&mut self.running_timer_count) > 0 {
            self.timer.get_or_insert_default();
        }
        if std::mem::take(&mut self.is_accepting) {
            let reason = "the connection's node has failed".to_owned();
            self.commands = vec![Command::Close(error_code::INTERRUPTED, reason)];
        }
    }
}

/// A call that waits for access to the connection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Command {
    Admit,
    SendDatagram(Bytes),
    SetTimer(Option<Duration>),
    LeaveGroup,
    Close(u64, String),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Membership {
    #[default]
    None,
    Joining,
    Member,
}

/// The connection's values at its latest callback.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionInfo {
    pub(crate) key: ConnectionKey,
    pub(crate) client_address: SocketAddr,
    pub(crate) round_trip_time: Duration,
}

impl<S: Server> Session<S> {
    pub(crate) fn new(context: Rc<Context<S>>, state: S::State, saved: SavedSession) -> Self {
        Self {
            context,
            state: RefCell::new(state),
            saved: RefCell::new(saved),
            info: Cell::new(ConnectionInfo {
                key: ConnectionKey::from_bits(0),
                client_address: (Ipv4Addr::UNSPECIFIED, 0).into(),
                round_trip_time: Duration::ZERO,
            }),
            group: RefCell::default(),
            task_ids: RefCell::default(),
            uncommitted_tasks: RefCell::default(),
            is_group_changed: Cell::default(),
            pause: SessionPause::default(),
            // Its first callback advances it.
            is_dirty: Cell::new(true),
            needs_close_handler: Cell::default(),
            is_removed: Cell::default(),
            panic: Cell::default(),
        }
    }

    /// The connection's identity, which is the same on every node.
    pub fn key(&self) -> ConnectionKey {
        self.info.get().key
    }

    /// The client's current address.
    pub fn client_address(&self) -> SocketAddr {
        self.info.get().client_address
    }

    /// The smoothed round-trip time.
    pub fn round_trip_time(&self) -> Duration {
        self.info.get().round_trip_time
    }

    /// Calls `action` with the connection's state.
    ///
    /// # Panics
    /// If it is called inside another `with_state` of this session.
    pub fn with_state<T>(&self, action: impl FnOnce(&mut S::State) -> T) -> T {
        if self.context.has_standby.get() {
            self.mark_dirty();
        }
        action(&mut self.state.borrow_mut())
    }

    /// Calls `action` with the state and the members of the connection's group. It fails outside a group.
    ///
    /// # Panics
    /// If it is called inside another `with_group`, or inside a synchronous method of the group.
    pub fn with_group<T>(&self, action: impl FnOnce(&mut S::Group, &Members<S>) -> T) -> Result<T> {
        if self.context.has_standby.get() {
            self.is_group_changed.set(true);
            self.mark_dirty();
        }
        let group = self.group.borrow().upgrade();
        Ok(group
            .ok_or("the connection is in no group")?
            .with_state(action))
    }

    /// Queues an unreliable datagram. One that is too long for the path is dropped.
    pub fn send_datagram(&self, datagram: impl Into<Bytes>) {
        self.update(|saved| saved.commands.push(Command::SendDatagram(datagram.into())));
    }

    /// Appends `bytes` to one unidirectional stream, which the first call opens and which never ends.
    pub fn send(&self, bytes: impl Into<Bytes>) {
        self.push(|streams| streams.push_ordered(bytes.into()));
    }

    /// Sends `bytes` as a unidirectional stream of their own.
    pub fn send_stream(&self, bytes: impl Into<Bytes>) {
        self.push(|streams| streams.push_stream(bytes.into()));
    }

    fn push(&self, action: impl FnOnce(&mut Streams)) {
        let limit = self.context.limits.max_push_backlog;
        if self.saved.borrow().streams.push_backlog > limit {
            let reason = format!("unread streams exceed max_push_backlog = {limit} bytes");
            return self.close(error_code::SLOW_CLIENT, &reason);
        }
        self.update(|saved| action(&mut saved.streams));
    }

    /// Calls [`Server::handle_timer`] once after `delay`, which is at least 1 ms, or cancels that. The timer moves too.
    pub fn set_timer(&self, delay: Option<Duration>) {
        self.update(|saved| saved.commands.push(Command::SetTimer(delay)));
    }

    /// Once the running handlers have returned, leaves any group and joins the group `name`, which is
    /// loaded if no node holds it. Further requests wait until [`Group::join`](crate::Group::join)
    /// or [`Server::handle_join_failure`] has run.
    pub fn join_group(&self, name: impl Into<String>) {
        self.update(|saved| saved.requested_group = Some(name.into()));
    }

    /// Leaves the group, or cancels a join.
    pub fn leave_group(&self) {
        self.update(|saved| {
            saved.requested_group = None;
            saved.commands.push(Command::LeaveGroup);
        });
    }

    /// Closes the connection. Unsent replies and waiting requests are discarded, and running
    /// handlers continue.
    pub fn close(&self, error_code: u64, reason: &str) {
        self.update(|saved| (saved.commands).push(Command::Close(error_code, reason.to_owned())));
    }

    pub(crate) fn update(&self, action: impl FnOnce(&mut SavedSession)) {
        if !self.is_removed.get() {
            action(&mut self.saved.borrow_mut());
            self.mark_dirty();
        }
    }

    pub(crate) fn mark_dirty(&self) {
        if !self.is_dirty.replace(true) {
            self.context.dirty_keys.borrow_mut().push(self.key());
        }
    }
}
