//! What the sessions and groups of one worker share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::Waker;

use quic_handoff_application::ConnectionKey;

use crate::Limits;
use crate::tasks::Tasks;

pub(crate) struct Context<S> {
    pub(crate) server: S,
    pub(crate) limits: Limits,
    pub(crate) tasks: Rc<Tasks>,
    pub(crate) waker: Waker,
    /// The sessions that have changed while their connection was not accessible.
    pub(crate) dirty_keys: RefCell<Vec<ConnectionKey>>,
    pub(crate) is_poll_requested: Cell<bool>,
    /// Whether the node replicates, as of the latest callback. It then must learn of each change.
    pub(crate) has_standby: Cell<bool>,
}

impl<S> Context<S> {
    pub(crate) fn needs_poll(&self) -> bool {
        self.tasks.has_incoming() || !self.dirty_keys.borrow().is_empty()
    }

    /// Ends a callback, which may have run after this iteration's poll.
    pub(crate) fn request_poll(&self) {
        if self.needs_poll() && !self.is_poll_requested.replace(true) {
            self.waker.wake_by_ref();
        }
    }
}
