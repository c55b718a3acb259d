//! Which connections may move to another worker of the same node, to balance the load.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::{Candidate, MoveReason, MoveRequest, SourceHost};
use quic_handoff_types::{ConnectionKey, Instant, WorkerId, timing};

use super::Worker;
use crate::connections::{ApplicationSession, Entry, Phase};
use crate::output::Output;

/// A larger connection stays, because saving it delays every other connection of both workers.
const MAX_SNAPSHOT_SIZE: usize = 32 << 10;
/// A drain recalls a connection only from the worker that it gave it to. It may do so while its node
/// is draining, or for this long after its latest handoff if it has a limit.
const MIN_TIME_SINCE_ARRIVAL: Duration = Duration::from_secs(15);

impl<A: Application> Worker<A> {
    /// Returns a test of whether a connection may move at `now`.
    pub(super) fn build_move_filter(&self, now: Instant) -> impl Fn(&Entry<A::State>) -> bool {
        let arrival_time = self.protocols.handoff.statistics().remote_activation_time;
        let may_get_recall = arrival_time.is_some_and(|it| now < it + MIN_TIME_SINCE_ARRIVAL)
            || self.core.egress.is_any_node_draining();
        move |Entry { metadata, phase }| {
            let Phase::Running(connection, ApplicationSession::Established(_)) = phase else {
                return false;
            };
            // The kernel chooses a service socket by the client's address, wherever the connection is.
            let ingress = (metadata.reply_route).get_ingress(connection.client_address());
            (self.is_steered_by_id || ingress.is_some())
                && !(may_get_recall && self.transfers.owner_history.has_other_owner(metadata.key))
                && !connection.is_rotating_connection_ids()
                && (metadata.epoch == 0 || connection.get_client_response(now).is_confirmed)
        }
    }

    /// Whether the connection `key` can freeze soon, and has a small snapshot.
    pub(super) fn is_cheap_to_move(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        output: &mut impl Output,
    ) -> bool {
        let candidate = self.borrow_protocols(now, output).1.check_candidate(key);
        matches!(candidate, Candidate::Movable { snapshot_size } | Candidate::Busy { snapshot_size } if snapshot_size <= MAX_SNAPSHOT_SIZE)
    }

    /// Queues the moves of the units `keys` to the node's worker `index`. They expire with the load
    /// samples that have called for them.
    pub(super) fn move_to_worker(&mut self, now: Instant, index: usize, keys: &[ConnectionKey]) {
        for &unit in keys {
            self.protocols.handoff.request_move(MoveRequest {
                unit,
                reason: MoveReason::Balance,
                destination: WorkerId {
                    index: index as u8,
                    ..self.core.id
                },
                deadline: now + timing::LOAD_WINDOW,
            });
        }
    }
}
