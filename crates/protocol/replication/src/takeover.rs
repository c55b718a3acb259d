//! What a standby does with the vote: it fences the owner at every router, and then runs its connections.

use quic_handoff_peer::{Priority, RetryTimer};
use quic_handoff_types::Instant;

use crate::context::{Context, Host};
use crate::control::{Address, ControlMessage, Fence};
use crate::timing::{ISOLATION_TIMEOUT, MIN_PROBE_DURATION};

pub(crate) struct Takeover<Store> {
    fence: Fence,
    /// The connections that do not run yet.
    pub store: Option<Store>,
    /// The router workers that have not acknowledged the fence, and whether each one's router is live.
    unfenced: Vec<(Address, bool)>,
    timer: RetryTimer,
    /// From this time on the connections run, whichever router is silent. It reads the fence before any
    /// reply when it resumes.
    fence_deadline: Instant,
    started_at: Instant,
}

impl<Store> Takeover<Store> {
    pub fn start<H: Host>(context: &mut Context<'_, H>, fence: Fence, store: Store) -> Self {
        let mut routers = context.host.members().router_entries().to_vec();
        routers.dedup_by_key(|it| it.endpoint);
        let unfenced = routers.iter().flat_map(|router| {
            (0..router.endpoint.worker_count).map(|worker_index| {
                let address = Address {
                    endpoint: router.endpoint,
                    worker_index,
                };
                (address, router.is_reachable)
            })
        });
        let timeout = context.channel.get_site_retry_timeout();
        let takeover = Self {
            fence,
            store: Some(store),
            unfenced: unfenced.collect(),
            timer: RetryTimer::start(context.now, timeout, Priority::Urgent),
            fence_deadline: context.now + MIN_PROBE_DURATION.max(3 * timeout),
            started_at: context.now,
        };
        takeover.send_fences(context);
        context.host.flush_messages();
        takeover
    }

    pub fn handle_fence_ack(&mut self, fence: Fence, router: Address) {
        if fence == self.fence {
            self.unfenced.retain(|(address, _)| *address != router);
        }
    }

    /// Whether the connections may send.
    pub fn is_fenced(&self, now: Instant) -> bool {
        now >= self.fence_deadline || self.unfenced.iter().all(|(_, is_live)| !is_live)
    }

    /// Returns whether anything is left to do.
    pub fn poll<H: Host<Store = Store>>(&mut self, context: &mut Context<'_, H>) -> bool {
        if self.is_fenced(context.now) {
            (self.store).take_if(|store| context.host.promote_replicas(store));
        }
        if self.timer.poll(context.now, context.host).is_some() {
            let routers = context.host.members().router_entries();
            (self.unfenced).retain(|(it, _)| routers.iter().any(|r| r.endpoint == it.endpoint));
            self.send_fences(context);
        }
        self.store.is_some()
            || !self.unfenced.is_empty() && context.now - self.started_at < ISOLATION_TIMEOUT
    }

    pub fn next_timeout(&self, now: Instant) -> Instant {
        match self.store {
            Some(_) if self.is_fenced(now) => now,
            Some(_) => self.timer.due_at.min(self.fence_deadline),
            None => self.timer.due_at,
        }
    }

    fn send_fences<H: Host>(&self, context: &mut Context<'_, H>) {
        let (fence, Some(reply_to)) = (self.fence, context.get_address()) else {
            return;
        };
        for &(router, _) in &self.unfenced {
            let message = ControlMessage::Fence {
                fence,
                router,
                reply_to,
            };
            router.send(&message, context.host);
        }
    }
}
