//! A running node, and the program's wait for its events.

use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quic_handoff::{Descriptor, NodeHandle};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::bridge::Bridge;
use crate::event::{Event, EventType};
use crate::hub::SharedHub;

/// A `qh_node`.
pub(crate) struct Node {
    pub(crate) hub: Arc<SharedHub>,
    pub(crate) handle: NodeHandle,
    /// Keeps the data of the latest event valid.
    event_data: Mutex<Bytes>,
    /// Waits for the node's end, and reports it.
    exit_thread: Option<JoinHandle<()>>,
}

impl Node {
    pub(crate) fn start(
        config_path: &Path,
        descriptor: Descriptor,
        uses_groups: bool,
    ) -> Result<Self, quic_handoff::Error> {
        quic_handoff::install_default_subscriber()?;
        let hub = Arc::new(SharedHub::new(descriptor.state_version)?);
        let (worker_hub, exit_hub) = (hub.clone(), hub.clone());
        let node = quic_handoff::Node::start(config_path, move |context| {
            Ok(Bridge::new(
                context,
                worker_hub.clone(),
                descriptor.clone(),
                uses_groups,
            ))
        })?;
        let handle = node.handle();
        let report_exit = move || {
            let mut event = Event::new(EventType::Stopped, 0, 0);
            if let Err(error) = node.wait() {
                (event.code, event.data) = (1, error.to_string().into());
            }
            exit_hub.update(|hub| hub.push_event(event));
        };
        let exit_thread = thread::Builder::new()
            .name("exit".into())
            .spawn(report_exit)?;
        Ok(Self {
            hub,
            handle,
            event_data: Mutex::default(),
            exit_thread: Some(exit_thread),
        })
    }

    pub(crate) fn poll(&self, timeout: Duration) -> Event {
        let event = (self.hub.take_event()).or_else(|| self.wait_for_event(timeout));
        let event = event.unwrap_or_default();
        *self
            .event_data
            .lock()
            .unwrap_or_else(PoisonError::into_inner) = event.data.clone();
        event
    }

    fn wait_for_event(&self, timeout: Duration) -> Option<Event> {
        let start_time = Instant::now();
        loop {
            let rest = Timespec::try_from(timeout.checked_sub(start_time.elapsed())?).ok();
            let descriptors = &mut [PollFd::new(&self.hub.descriptor, PollFlags::IN)];
            rustix::event::poll(descriptors, rest.as_ref()).ok()?;
            if let Some(event) = self.hub.take_event() {
                return Some(event);
            }
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.handle.abort();
        self.exit_thread.take().map(JoinHandle::join);
    }
}
