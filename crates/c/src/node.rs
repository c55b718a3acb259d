//! A running node, and the program's wait for its events.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quic_handoff::{Application, Descriptor, NodeHandle};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::bridge::Bridge;
use crate::event::{Event, EventType};
use crate::hub::SharedHub;

/// A `qh_node`.
pub(crate) struct Node {
    pub(crate) hub: Arc<SharedHub>,
    control: Arc<Mutex<Control>>,
    /// Keeps the data of the latest event valid.
    event_data: Mutex<Bytes>,
    /// Runs any takeover, waits for the node's end, and reports it.
    thread: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Control {
    /// It is `None` during a takeover.
    handle: Option<NodeHandle>,
    /// What the program has asked for meanwhile.
    stop: Option<fn(&NodeHandle)>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Control {
    fn set_handle(&mut self, handle: NodeHandle) {
        self.stop.inspect(|stop| stop(&handle));
        self.handle = Some(handle);
    }

    fn stop_node(&mut self, stop: fn(&NodeHandle)) {
        self.stop = Some(stop);
        self.handle.iter().for_each(stop);
    }
}

impl Node {
    /// A takeover needs the program's answers to save events, so it runs in the background.
    pub(crate) fn start<A: Application>(
        config_path: PathBuf,
        descriptor: Descriptor,
        uses_groups: bool,
        takes_over: bool,
        add_layer: impl Fn(Bridge) -> A + Clone + Send + Sync + 'static,
    ) -> Result<Self, quic_handoff::Error> {
        quic_handoff::install_default_subscriber()?;
        let hub = Arc::new(SharedHub::new(descriptor.state_version)?);
        let (worker_hub, control) = (hub.clone(), Arc::<Mutex<Control>>::default());
        let create_bridge = move |context| {
            let (hub, descriptor) = (worker_hub.clone(), descriptor.clone());
            Ok(add_layer(Bridge::new(
                context,
                hub,
                descriptor,
                uses_groups,
            )))
        };
        let start = || quic_handoff::Node::start(&config_path, create_bridge.clone());
        let node = (!takes_over).then(start).transpose()?;
        lock_mutex(&control).handle = node.as_ref().map(quic_handoff::Node::handle);
        let (thread_hub, thread_control) = (hub.clone(), control.clone());
        let run_node = move || {
            let is_stop_requested = || lock_mutex(&thread_control).stop.is_some();
            let take_over = || {
                quic_handoff::Node::take_over(&config_path, create_bridge, is_stop_requested)
                    .inspect(|node| lock_mutex(&thread_control).set_handle(node.handle()))
            };
            let mut event = Event::new(EventType::Stopped, 0, 0);
            if let Err(error) = node
                .map_or_else(take_over, Ok)
                .and_then(quic_handoff::Node::wait)
            {
                (event.code, event.data) = (1, error.to_string().into());
            }
            thread_hub.update(|hub| hub.push_event(event));
        };
        Ok(Self {
            hub,
            control,
            event_data: Mutex::default(),
            thread: Some(thread::Builder::new().name("node".into()).spawn(run_node)?),
        })
    }

    pub(crate) fn start_shutdown(&self) {
        lock_mutex(&self.control).stop_node(NodeHandle::start_shutdown);
    }

    pub(crate) fn reload_config(&self) -> Result<(), String> {
        let handle = lock_mutex(&self.control).handle.clone();
        let handle = handle.ok_or("the node has not finished its takeover")?;
        handle.reload_config().map_err(|error| error.to_string())
    }

    pub(crate) fn poll(&self, timeout: Duration) -> Event {
        let event = (self.hub.take_event()).or_else(|| self.wait_for_event(timeout));
        let event = event.unwrap_or_default();
        *lock_mutex(&self.event_data) = event.data.clone();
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
        lock_mutex(&self.control).stop_node(NodeHandle::abort);
        self.thread.take().map(JoinHandle::join);
    }
}
