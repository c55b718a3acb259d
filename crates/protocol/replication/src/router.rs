//! A router worker's part: it is a witness, it redirects a replaced owner's connection IDs, and it drops
//! that owner's replies.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_routing::{Incarnation, MemberState, MemberTable, SessionTerm};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, WorkerId, timing};
use rustc_hash::FxHashMap;

use crate::control::{Address, ControlMessage, ControlOutput, Fence};
use crate::witness::Witness;

/// A process that returns later than this is not fenced. It still sends nothing uncommitted.
const FENCE_LIFETIME: Duration = Duration::from_secs(3_600);
/// By then every reachable client has its successor's IDs, and the others' packets are looked up.
const REDIRECT_LIFETIME: Duration = timing::HANDOFF_RECORD_LIFETIME;

/// Asks a router worker to send the client packets that `owner` has got since `start` to its successor.
#[derive(Clone, Copy, Debug)]
pub struct Replay {
    /// The replaced worker.
    pub owner: WorkerId,
    /// The time of the earliest packet.
    pub start: Instant,
}

/// What one router worker knows about takeovers. It is empty on a site without them.
pub struct RouterTakeovers {
    witness: Witness,
    /// When each fence expires.
    fences: BTreeMap<SessionTerm, Instant>,
    redirects: FxHashMap<WorkerId, (Fence, Instant)>,
    replays: Vec<Replay>,
    next_expiry: Instant,
}

impl RouterTakeovers {
    /// Creates the state of a worker of the router process `incarnation`.
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            witness: Witness::new(incarnation),
            fences: BTreeMap::new(),
            redirects: FxHashMap::default(),
            replays: Vec::new(),
            next_expiry: Instant::NEVER,
        }
    }

    /// Handles a message of [`ControlOutput`]. Returns `None` if it is malformed or not for a router.
    pub fn handle_message(
        &mut self,
        now: Instant,
        message: &[u8],
        table: &MemberTable,
        output: &mut impl ControlOutput,
    ) -> Option<()> {
        match ControlMessage::decode(message)? {
            ControlMessage::VoteRequest(request) => {
                self.witness.handle_request(now, request, output)
            }
            ControlMessage::ProbeAnswer(request) => {
                self.witness.handle_probe_answer(request, output)
            }
            ControlMessage::Fence {
                fence,
                router,
                reply_to,
                replay_duration,
            } => {
                self.add_fence(now, fence, replay_duration);
                reply_to.send(&ControlMessage::FenceAck { fence, router }, output);
            }
            ControlMessage::OutcomeQuery(query) => {
                if let Some((fence, _)) = self.redirects.get(&query.target)
                    && let Some(node) = table.get_node(fence.successor.id.server_id)
                {
                    let successor = Address {
                        endpoint: node.endpoint,
                        worker_index: fence.successor.id.index,
                    };
                    successor.send(&ControlMessage::OutcomeQuery(query), output);
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn add_fence(&mut self, now: Instant, fence: Fence, replay_duration: Duration) {
        if (self.fences.insert(fence.term, now + FENCE_LIFETIME)).is_some() {
            return;
        }
        self.replays.push(Replay {
            owner: fence.owner.id,
            start: now - replay_duration.min(timing::MAX_STALL),
        });
        for (earlier, _) in self.redirects.values_mut() {
            if earlier.successor == fence.owner {
                earlier.successor = fence.successor;
            }
        }
        (self.redirects).insert(fence.owner.id, (fence, now + REDIRECT_LIFETIME));
        self.next_expiry = self.next_expiry.min(now + REDIRECT_LIFETIME);
    }

    /// The replay that a new fence asks for. Call it after each message.
    pub fn pop_replay(&mut self) -> Option<Replay> {
        self.replays.pop()
    }

    /// The worker that has taken over the connections of `issuer`, if `table` can route to it.
    #[inline]
    pub fn find_successor(&self, issuer: WorkerId, table: &MemberTable) -> Option<WorkerId> {
        if self.redirects.is_empty() {
            return None;
        }
        let (fence, _) = self.redirects.get(&issuer)?;
        let has_restarted = (table.get_node(issuer.server_id))
            .is_some_and(|node| node.endpoint.incarnation != fence.owner.incarnation);
        let node = table.get_node(fence.successor.id.server_id)?;
        let is_routable = node.endpoint.incarnation == fence.successor.incarnation
            && node.state != MemberState::Drained;
        (is_routable && !has_restarted).then_some(fence.successor.id)
    }

    /// Whether the replies of the session `session_id` may leave. A replaced owner that starts another
    /// term serves again, which ends its redirect.
    #[inline]
    pub fn admit_session(&mut self, session_id: u64) -> bool {
        if self.fences.is_empty() || Mutation::SkipRouterFence.is_active() {
            return true;
        }
        (self.redirects).retain(|_, (fence, _)| !fence.term.to_next().contains(session_id));
        let mut earlier = self.fences.range(..=SessionTerm::starting_at(session_id));
        (earlier.next_back()).is_none_or(|(term, _)| !term.contains(session_id))
    }

    /// The terms whose replies may not leave.
    pub fn list_fenced_terms(&self) -> impl Iterator<Item = SessionTerm> {
        self.fences.keys().copied()
    }

    /// Probes suspected owners, and removes what has expired. Call it after the received messages.
    #[inline]
    pub fn poll(&mut self, now: Instant, output: &mut impl ControlOutput) {
        self.witness.poll(now, output);
        if now >= self.next_expiry {
            self.fences.retain(|_, expiry| now < *expiry);
            self.redirects.retain(|_, (_, expiry)| now < *expiry);
            let expiries = (self.redirects.values().map(|it| &it.1)).chain(self.fences.values());
            self.next_expiry = expiries.min().copied().unwrap_or(Instant::NEVER);
        }
    }

    /// When [`Self::poll`] is due.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.witness.next_timeout().min(self.next_expiry)
    }
}
