//! The event queue, which defines virtual time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;

use quic_handoff_routing::Incarnation;
use quic_handoff_types::Instant;

use crate::gateway::{Link, LinkMessage};
use crate::node::ControlInput;
use crate::{Action, Member};

/// Something that runs when it has input or a timer fires.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Thread {
    Control(u16),
    Worker(u16, u8),
    Router(u8),
    Client(usize),
}

pub(crate) struct Datagram {
    pub sender: Member,
    /// A member's socket or a client.
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

pub(crate) enum Event {
    Wake(Thread),
    /// A datagram leaves its sender's network interface.
    Depart(Datagram),
    /// The neighbor that a datagram of the worker with this index has waited for is resolved.
    ResolveNeighbor(u8, Datagram),
    /// A datagram reaches the network interface of a member, which may queue it.
    ReachInterface(Member, Datagram),
    Arrive(Datagram),
    /// A client's datagram reaches the service address.
    Enter(SocketAddr, Vec<u8>),
    /// Input for the control thread of a node, if that process still runs.
    Control(u16, Incarnation, ControlInput),
    Dial {
        dialer: u16,
        incarnation: Incarnation,
        peer: u16,
        deadline: Instant,
    },
    Perform(Action),
    Restart(Member),
    Rebind(usize),
    ReachConnector(Link, LinkMessage),
    ReachGateway(Link, LinkMessage),
    /// The connector looks for dead nodes.
    CheckLinks,
    CheckHealth,
    SetBalancerTargets(Vec<u16>),
}

/// Events at one instant run in the order in which they were scheduled.
#[derive(Default)]
pub(crate) struct EventQueue {
    /// The time, the order of scheduling, and an index into `slots`.
    heap: BinaryHeap<Reverse<(Instant, u64, usize)>>,
    slots: Vec<Option<Event>>,
    free_slots: Vec<usize>,
    scheduled_count: u64,
}

impl EventQueue {
    pub(crate) fn schedule(&mut self, time: Instant, event: Event) {
        let index = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[index] = Some(event);
        self.scheduled_count += 1;
        self.heap.push(Reverse((time, self.scheduled_count, index)));
    }

    /// Removes the first event, unless it is later than `deadline`.
    pub(crate) fn pop_until(&mut self, deadline: Instant) -> Option<(Instant, Event)> {
        loop {
            self.heap
                .peek()
                .filter(|Reverse((time, ..))| *time <= deadline)?;
            let Reverse((time, _, index)) = self.heap.pop()?;
            self.free_slots.push(index);
            if let Some(event) = self.slots[index].take() {
                return Some((time, event));
            }
        }
    }

    /// Cancels the datagrams that have not left `member`: those in its transmit queue, and those
    /// that a worker which is paused in mid-call has scheduled.
    pub(crate) fn cancel_departures(&mut self, member: Member) {
        for slot in &mut self.slots {
            slot.take_if(
                |event| matches!(event, Event::Depart(datagram) | Event::ResolveNeighbor(_, datagram) if datagram.sender == member),
            );
        }
    }
}

/// The next wake-up of one thread. An event for a superseded wake-up stays queued and is ignored.
pub(crate) struct Timer {
    thread: Thread,
    deadline: Instant,
}

impl Timer {
    pub(crate) fn new(thread: Thread) -> Self {
        Self {
            thread,
            deadline: Instant::NEVER,
        }
    }

    /// Wakes the thread at `time`, unless it wakes earlier.
    pub(crate) fn wake_by(&mut self, time: Instant, queue: &mut EventQueue) {
        if time < self.deadline {
            self.deadline = time;
            queue.schedule(time, Event::Wake(self.thread));
        }
    }

    /// Whether the thread runs now. If it is due but cannot run before `runnable_time`, it wakes then.
    pub(crate) fn fire(
        &mut self,
        now: Instant,
        runnable_time: Instant,
        queue: &mut EventQueue,
    ) -> bool {
        if self.deadline != now {
            return false;
        }
        self.deadline = Instant::NEVER;
        if runnable_time > now {
            self.wake_by(runnable_time, queue);
        }
        runnable_time <= now
    }
}
