//! Routes the requests that fetch the state and renew a lease, and the outage queries that replace them.

use std::time::Duration;

use quic_handoff_routing::{Endpoint, MemberState, Role};
use quic_handoff_types::Instant;

use crate::admission::MAX_CHANGES_PER_REQUEST;
use crate::follower::PageResult;
use crate::leader::count_ticks;
use crate::lease::{compute_renewal_interval, compute_silence_limit};
use crate::message::{Body, Contact, SyncRequest, SyncResponse};
use crate::state::MAX_RETIRED_COUNT;
use crate::{Member, Registry};

/// A router has no lease, so its requests are this many times rarer than a node's.
const ROUTER_INTERVAL_FACTOR: u64 = 2;
/// This many unanswered requests are repeated at the next tick, and later ones at the usual interval.
const FAST_ATTEMPT_COUNT: u32 = 3;

impl Registry {
    /// Fetches the changes now, unless a request is unanswered.
    pub fn request_changes(&mut self, now: Instant) {
        if let Some(leader) = (self.follower.leader).filter(|_| self.follower.attempt_count == 0) {
            self.send_request(now, leader);
        }
    }

    /// `members` may be empty while the leader answers.
    pub(crate) fn send_due_requests(&mut self, now: Instant, members: &[Member]) {
        let others: Vec<_> = (members.iter())
            .filter(|it| it.endpoint != self.local && it.advertisement.is_some())
            .collect();
        if self.tick_count >= self.follower.next_request_tick {
            let follower = &self.follower;
            let leader = self.find_replica_leader().or(follower.leader);
            let recipient = (leader.filter(|_| follower.attempt_count.is_multiple_of(2)))
                .or_else(|| follower.select_relay(&others, &mut self.random))
                .or(leader);
            if let Some(recipient) = recipient {
                self.send_request(now, recipient);
            }
        }
        if let Some(timeout) = self.advertisement.get_eviction_timeout()
            && self.advertisement.uses_groups
            && self.lease.is_in_outage(now, timeout)
            && now < self.get_lease().end
        {
            let is_counted = |member: &&Member| {
                let process = self.get_process(member.endpoint.incarnation);
                is_machine(member.role) && member.state != MemberState::Drained && process.is_some()
            };
            let nodes: Vec<_> = others.into_iter().filter(is_counted).collect();
            let count = self.count_required_confirmations();
            (self.lease).send_queries(now, timeout, count, &nodes, &mut self.outbox);
        }
    }

    pub(crate) fn send_request(&mut self, now: Instant, recipient: Endpoint) {
        let (id, version) = self.follower.get_cursor();
        let to_millis = |age: Duration| age.as_millis() as u64;
        let predecessors = (self.follower.copy.processes().values())
            .filter(|it| it.endpoint.site_address == self.local.site_address && !it.is_dead)
            .map(|it| it.endpoint.incarnation.0)
            .filter(|&incarnation| incarnation != self.local.incarnation.0);
        let request = SyncRequest {
            registry_id: id.0,
            version,
            send_time: now.as_micros(),
            lease_age_ms: to_millis(self.lease.compute_age(now)),
            confirmation_age_ms: self.lease.confirmed_at.map(|time| to_millis(now - time)),
            node_count: self.follower.copy.count_active_nodes() as u32,
            predecessors: predecessors.collect(),
            requester: None,
            hold: self.requested_hold.clone(),
            hold_key: (self.requested_hold.as_ref()).map_or(0, |_| self.get_hold_key()),
            changes: (self.requested_changes.iter().take(MAX_CHANGES_PER_REQUEST))
                .map(|it| it.0.clone())
                .collect(),
            is_in_directory: self.may_hold_groups,
        };
        self.outbox.push((recipient, Body::SyncRequest(request)));
        self.follower.attempt_count += 1;
        self.follower.next_request_tick = self.tick_count
            + match self.follower.attempt_count {
                ..=FAST_ATTEMPT_COUNT => 1,
                _ => self.compute_request_interval(),
            };
    }

    pub(crate) fn handle_request(
        &mut self,
        now: Instant,
        sender: Endpoint,
        mut request: SyncRequest,
    ) -> Option<()> {
        if let (Some(leader), Some(replica)) = (&mut self.leader, &self.replica) {
            let requester =
                (request.requester.as_ref()).map_or(Some(sender), Contact::to_endpoint)?;
            if let Some(mut response) = leader.answer_request(now, replica, &requester, &request) {
                response.requester = request.requester;
                self.outbox.push((sender, Body::SyncResponse(response)));
            }
        } else if request.requester.is_none()
            && let Some(leader) = (self.find_replica_leader()).or(self
                .follower
                .leader
                .filter(|_| self.follower.attempt_count <= 1))
            && ![sender.incarnation, self.local.incarnation].contains(&leader.incarnation)
        {
            request.requester = Some(Contact::new(&sender));
            self.outbox.push((leader, Body::SyncRequest(request)));
        }
        Some(())
    }

    pub(crate) fn handle_response(
        &mut self,
        now: Instant,
        sender: Endpoint,
        mut response: SyncResponse,
    ) -> Option<()> {
        if let Some(requester) = response.requester.take() {
            response.leader = Some(Contact::new(&sender));
            (self.outbox).push((requester.to_endpoint()?, Body::SyncResponse(response)));
            return Some(());
        }
        let leader = (response.leader.as_ref()).map_or(Some(sender), Contact::to_endpoint)?;
        let send_time = Instant::from_micros(response.send_time).min(now);
        let lease_start =
            send_time - Duration::from_millis(response.quorum_age_ms.min(u32::MAX.into()));
        let (previous_id, previous_version) = (self.follower.copy_id, self.follower.copy.version());
        let result = self.follower.handle_page(response);
        if result == PageResult::Ignored {
            return Some(());
        }
        (self.follower.leader, self.follower.attempt_count) = (Some(leader), 0);
        if (self.follower.copy_id, self.follower.copy.version()) != (previous_id, previous_version)
        {
            self.apply_copy_change();
        }
        if result == PageResult::Incomplete {
            self.send_request(now, leader);
            return Some(());
        }
        let is_registered = self.get_process(self.local.incarnation).is_some();
        self.lease.record_grant(now, lease_start, is_registered);
        self.founding.reset();
        self.follower.fetch_time = self.follower.fetch_time.max(send_time);
        self.forget_finished_changes();
        let hold = self.get_hold();
        if self
            .requested_hold
            .take_if(|it| it.reason == hold)
            .is_some()
        {
            self.writes.require_write();
        }
        self.follower.next_request_tick = self.tick_count + self.compute_request_interval();
        Some(())
    }

    pub(crate) fn answer_outage_query(&mut self, now: Instant, sender: Endpoint, number: u64) {
        let timeout = self.advertisement.get_eviction_timeout();
        // After the end of its lease this node may be evicted, and then no longer counts as silent.
        if is_machine(self.role)
            && now < self.get_lease().end
            && timeout.is_some_and(|it| self.lease.is_in_outage(now, it))
        {
            self.lease.confirmed_at = Some(now);
            (self.outbox).push((sender, Body::OutageConfirmation(number)));
        }
    }

    /// How many other nodes must be without a leader, so that the leader evicts none.
    pub(crate) fn count_required_confirmations(&self) -> usize {
        let limit = compute_silence_limit(self.follower.copy.count_active_nodes());
        limit + usize::from(!is_machine(self.role))
    }

    fn apply_copy_change(&mut self) {
        let (copy_id, copy) = (self.follower.copy_id, &self.follower.copy);
        // After this many changes, the records that would overrule the restored ones may be deleted.
        let has_all_changes = copy.version() < self.restored_version + MAX_RETIRED_COUNT as u64;
        self.restored_processes.retain(|incarnation, process| {
            let registered = copy.processes().get(incarnation);
            has_all_changes && registered.is_none_or(|it| process.supersedes(it))
        });
        (
            self.advertisement.registry_id,
            self.advertisement.has_lost_state,
        ) = (copy_id.0, false);
        if self
            .replica
            .as_ref()
            .is_some_and(|it| it.registry_id < copy_id)
        {
            self.set_replica(None);
        }
        self.revision += 1;
        self.writes.request_write();
    }

    /// The leader according to the local replica.
    fn find_replica_leader(&self) -> Option<Endpoint> {
        let replica = self.replica.as_ref()?;
        match self.leader {
            Some(_) => Some(self.local),
            None => replica.get_leader().filter(|_| replica.is_voter()),
        }
    }

    fn compute_request_interval(&self) -> u64 {
        let has_request = self.requested_hold.is_some() || !self.requested_changes.is_empty();
        if has_request && self.follower.attempt_count == 0 {
            return 1;
        }
        let timeout = self.advertisement.get_eviction_timeout();
        let ticks = count_ticks(compute_renewal_interval(timeout)) as u64;
        match self.role {
            Role::Node(_) => ticks,
            Role::Router => ticks * ROUTER_INTERVAL_FACTOR,
        }
    }
}

/// An interim node shares its node's machine, so it does not count as a further silent one.
fn is_machine(role: Role) -> bool {
    role.server_id().is_some_and(|id| !id.is_interim())
}
