//! State that several connections share, as handlers see it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{Bytes, ConnectionKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::pause::GroupPause;
use crate::{Result, Server, Session};

/// A match, lobby or channel. It runs on one worker with all its members, and moves with them. At
/// most one group of a name runs in a site. A panic in a method closes the members and ends the group.
pub trait Group<S: Server>: Serialize + DeserializeOwned + 'static {
    /// The period of [`tick`](Self::tick).
    const TICK_INTERVAL: Option<Duration> = None;
    /// The time from the start of one [`store`](Self::store) to that of the next.
    const STORE_INTERVAL: Option<Duration> = None;
    /// How long the group runs without members, so that they can reconnect.
    const EMPTY_TIMEOUT: Duration = Duration::ZERO;

    /// Creates the group `name`, which no node holds. An error fails the waiting joins.
    fn load(server: &S, name: &str) -> impl Future<Output = Result<Self>>;

    /// Runs at each [`STORE_INTERVAL`](Self::STORE_INTERVAL), and before the group ends. The name's
    /// next [`load`](Self::load) starts after it has returned.
    fn store(_server: &S, _group: &GroupHandle<S>) -> impl Future<Output = Result<()>> {
        async { Ok(()) }
    }

    /// Admits `session`, which `members` already includes. The text of an error goes to
    /// [`Server::handle_join_failure`].
    fn join(&mut self, _members: &Members<S>, _session: &Session<S>) -> Result<()> {
        Ok(())
    }

    /// Notes that the member `key` has left or ended. `members` no longer includes it.
    fn leave(&mut self, _members: &Members<S>, _key: ConnectionKey) {}

    /// Runs at each [`TICK_INTERVAL`](Self::TICK_INTERVAL), also while a move waits for handlers.
    /// Ticks that a freeze has delayed follow it at once.
    fn tick(&mut self, _members: &Members<S>) {}
}

impl<S: Server> Group<S> for () {
    async fn load(_server: &S, _name: &str) -> Result<()> {
        Err("Server::Group is ()".into())
    }
}

/// A running group.
pub struct GroupHandle<S: Server> {
    /// It is `None` until [`Group::load`] has returned, and then no handler has this handle.
    pub(crate) state: RefCell<Option<S::Group>>,
    pub(crate) members: RefCell<Members<S>>,
    pub(crate) pause: GroupPause,
}

impl<S: Server> GroupHandle<S> {
    pub(crate) fn new(state: Option<S::Group>) -> Self {
        let members = Members {
            name: String::new(),
            sessions: BTreeMap::new(),
        };
        Self {
            state: RefCell::new(state),
            members: RefCell::new(members),
            pause: GroupPause::default(),
        }
    }

    /// The group's name.
    pub fn name(&self) -> String {
        self.members.borrow().name.clone()
    }

    /// Like [`Session::with_group`].
    pub fn with_state<T>(&self, action: impl FnOnce(&mut S::Group, &Members<S>) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let state = state.as_mut().expect("only a loaded group has handlers");
        action(state, &self.members.borrow())
    }
}

/// The members of a group.
pub struct Members<S: Server> {
    pub(crate) name: String,
    pub(crate) sessions: BTreeMap<ConnectionKey, Rc<Session<S>>>,
}

impl<S: Server> Members<S> {
    /// The group's name.
    pub fn group_name(&self) -> &str {
        &self.name
    }

    /// The members, in the order of their keys.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Session<S>> {
        self.sessions.values().map(|session| &**session)
    }

    /// The member `key`.
    pub fn get(&self, key: ConnectionKey) -> Option<&Session<S>> {
        self.sessions.get(&key).map(|session| &**session)
    }

    /// Calls [`Session::send_datagram`] for each member.
    pub fn send_datagram(&self, datagram: impl Into<Bytes>) {
        let datagram = datagram.into();
        (self.iter()).for_each(|session| session.send_datagram(datagram.clone()));
    }

    /// Calls [`Session::send`] for each member.
    pub fn send(&self, bytes: impl Into<Bytes>) {
        let bytes = bytes.into();
        self.iter().for_each(|session| session.send(bytes.clone()));
    }
}
