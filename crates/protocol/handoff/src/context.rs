//! What the source and the target of one endpoint share.

use std::time::Duration;

use quic_handoff_health::HealthMonitor;
use quic_handoff_locator::OwnerCache;
use quic_handoff_peer::{Peer, PeerChannel, Route, list_routes};
use quic_handoff_types::{Instant, Random, WorkerId};

use crate::capacity::Capacity;
use crate::config::{Config, GroupPriority};
use crate::host::{HandoffHost, Transition};
use crate::message::Message;
use crate::statistics::Statistics;

/// The state that every part of an endpoint uses.
pub(crate) struct Shared {
    pub local: WorkerId,
    pub config: Config,
    pub statistics: Statistics,
    pub capacity: Capacity,
    /// A drain that ended sooner would only wait for routers.
    pub drain_duration: Duration,
    /// Neither that nor [`Config::drain_duration`] delays a handoff beyond this time.
    pub pace_deadline: Instant,
    pub group_priority: GroupPriority,
}

/// The arguments of one call into an endpoint.
pub(crate) struct Context<'a, H> {
    pub now: Instant,
    pub host: &'a mut H,
    pub shared: &'a mut Shared,
    pub random: &'a mut Random,
    pub channel: &'a mut PeerChannel,
    pub owners: &'a mut OwnerCache,
    pub health: &'a mut HealthMonitor,
}

impl<H: HandoffHost> Context<'_, H> {
    /// Advances `now` to a fresh clock reading, and returns it.
    pub fn refresh_clock(&mut self) -> Instant {
        self.now = self.now.max(self.host.read_clock());
        self.now
    }

    /// When to stop working on batches that have been runnable since `runnable_at`. The time grows
    /// with their wait, so that an overloaded worker still gives half of its time to handoffs.
    pub fn compute_work_deadline(&mut self, runnable_at: Instant) -> Instant {
        const MAX_WORK_TIME: Duration = Duration::from_millis(5);
        let now = self.refresh_clock();
        let waited_for = (now - runnable_at).min(MAX_WORK_TIME);
        now + waited_for.max(self.shared.config.batch_cpu_time)
    }

    pub fn send(&mut self, peer: Peer, route: Route, message: &Message<'_>) {
        self.channel.send(peer, route, message, self.host);
    }

    /// Sends `message` by every route of repetition number `attempt`.
    pub fn send_attempt(&mut self, peer: Peer, attempt: u8, message: &Message<'_>) {
        for route in list_routes(attempt) {
            let transition = match *message {
                Message::Ready { preparation, .. } => Some(Transition::Prepared(preparation)),
                Message::Done(done) => Some(Transition::Activated(done.preparation)),
                _ => None,
            };
            if !transition.is_some_and(|it| self.host.hold_message(it, (peer, route), message)) {
                self.send(peer, route, message);
            }
        }
    }
}
