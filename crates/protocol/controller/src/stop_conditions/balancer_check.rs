//! Tests that moved clients still reach their targets once a balancer has stopped using this node.
//!
//! Until then their packets may all have come through this node. No probe can take the balancer's way to
//! the other nodes, so the confirmed clients themselves are asked. Clients that fall silent before they
//! have confirmed may be in an outage of their own. They count only while a serving node gets no packet
//! from the balancer.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_health::POLICY;
use quic_handoff_routing::{Incarnation, MemberState};
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::ConfirmationCommand;

use crate::site_view::SiteView;
use crate::target_health::TargetHealth;
use crate::workers::Workers;

/// A peer is in use if it gets a packet this long after this node's last one. An outage of all clients
/// ends the packets of all nodes within that time.
const MIN_USE_DELAY: Duration = Duration::from_millis(300);
/// With fewer answering clients for each peer in use, a working peer may have none by chance.
const MIN_ANSWERS_PER_PEER: u64 = 4;
/// The peers' heartbeats cover [`MIN_USE_DELAY`] after this long.
const MIN_INGRESS_WAIT: Duration = Duration::from_secs(1);
/// A balancer may be about to use a node that has just started. It gets the clients' idle timeout
/// divided by this, and at most [`MAX_INGRESS_WAIT`].
const INGRESS_WAIT_DIVISOR: u32 = 4;
const MAX_INGRESS_WAIT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct BalancerCheck {
    /// When the node announced its drain, which the balancer follows.
    announcement_time: Instant,
    /// The start of the latest recheck.
    start_time: Option<Instant>,
    has_result: bool,
    peers: BTreeMap<Incarnation, PeerIngress>,
}

/// What a peer's latest heartbeat says about its sockets on the service address.
#[derive(Clone, Copy)]
struct PeerIngress {
    /// Identifies the heartbeat.
    uptime: Duration,
    heartbeat_time: Instant,
    last_packet: Instant,
}

impl BalancerCheck {
    pub(crate) fn start(&mut self, now: Instant, workers: &mut Workers) {
        self.announcement_time = now;
        if workers.get_last_service_packet().is_some() {
            workers.broadcast(ConfirmationCommand::RecordSilentClients);
        }
    }

    /// Returns whether a check has passed during which this node got no client packet from the
    /// balancer, and no connection moved. Fails with the reason for the drain's refusal.
    pub(crate) fn poll_result(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
        health: &TargetHealth,
    ) -> Result<bool, String> {
        let Some(last_packet) = workers.get_last_service_packet() else {
            return Ok(true);
        };
        let last_change = last_packet.max(workers.get_last_commit().unwrap_or_default());
        if self.start_time.is_none_or(|time| time <= last_change) {
            self.has_result = false;
            if workers.are_settled()
                && workers.oldest_sample_time() >= last_change + POLICY.min_answer_timeout
            {
                self.start_time = Some(now);
                workers.broadcast(ConfirmationCommand::RecheckClients(None));
            }
        } else {
            self.has_result |= workers.have_applied_commands() && workers.are_settled();
        }
        let counts = (workers.statuses()).map(|it| it.confirmations.recheck_counts);
        let (answered, silent) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let has_failed = silent >= POLICY.min_failure_count && answered == 0
            || silent >= POLICY.min_consecutive_failure_count && 2 * silent > answered;
        if self.has_result && has_failed {
            return Err(describe_silence(silent, silent + answered)
                + "; check that the other nodes receive on the service address");
        }
        let sample = self.has_result.then_some((answered, silent));
        Ok(self.check_ingress(now, site, workers, health, sample)? && self.has_result)
    }

    /// Fails if the peers that get nothing from the balancer explain the clients that have fallen silent.
    /// Returns `false` while that is undecided. `sample` has the counts of a finished recheck. Without
    /// one it can fail while connections still move, so that the balancer returns before clients time out.
    pub(crate) fn check_ingress(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &Workers,
        health: &TargetHealth,
        sample: Option<(u64, u64)>,
    ) -> Result<bool, String> {
        let Some(last_packet) = (workers.get_last_service_packet())
            .filter(|&time| time > self.announcement_time || !site.has_router())
        else {
            return Ok(true);
        };
        self.record_heartbeats(now, site);
        let unconfirmed: u64 = (workers.statuses())
            .map(|status| status.confirmations.newly_silent_count)
            .sum();
        let confirmed = health.count_confirmed();
        let (answered, silent) = sample.unwrap_or((confirmed, 0));
        let silent_count = unconfirmed + silent;
        let estimate = unconfirmed + confirmed * silent / (answered + silent).max(1);
        let silent_share = estimate as f64 / (unconfirmed + confirmed).max(1) as f64;
        let min_silent_count = sample.map_or(POLICY.min_consecutive_failure_count, |_| {
            POLICY.min_failure_count
        });
        if silent_count < min_silent_count
            || silent_share * POLICY.tolerated_share_divisor as f64 <= 1.0
        {
            return Ok(true);
        }

        let departure_time = last_packet.max(self.announcement_time);
        let quiet_duration = workers.oldest_sample_time() - departure_time;
        if quiet_duration < MIN_USE_DELAY {
            return Ok(false);
        }
        let peers = self.list_peers(site, departure_time);
        let use_time = departure_time + MIN_USE_DELAY;
        let list_ingress = || peers.iter().filter_map(|(id, it)| Some((*id, (*it)?)));
        let used_count = (list_ingress().filter(|(_, it)| it.last_packet > use_time)).count();
        // If no peer is in use, only one whose packets had ended earlier rules out an outage of all clients.
        let unused_since = match used_count {
            0 => self.announcement_time,
            _ => departure_time,
        };
        let unused_ids: Vec<_> = list_ingress()
            .filter(|(_, it)| it.last_packet <= unused_since && it.heartbeat_time > use_time)
            .map(|(id, _)| id.to_string())
            .collect();
        let is_significant = match used_count {
            0 => unused_ids.len() == peers.len() && last_packet > self.announcement_time,
            _ => answered >= MIN_ANSWERS_PER_PEER * used_count as u64,
        };
        let unused_share = unused_ids.len() as f64 / peers.len().max(1) as f64;
        if unused_ids.is_empty() || !is_significant || 2.0 * silent_share <= unused_share {
            return Ok(used_count == peers.len() || quiet_duration >= MIN_INGRESS_WAIT);
        }
        let wait = health.find_min_idle_timeout().unwrap_or_default() / INGRESS_WAIT_DIVISOR;
        match quiet_duration < wait.clamp(MIN_INGRESS_WAIT, MAX_INGRESS_WAIT) {
            true => Ok(false),
            false => Err(format!(
                "{}, and nothing arrives on the service address of node {}; \
                 check the balancer, the routes and the firewall",
                describe_silence(estimate, unconfirmed + confirmed),
                unused_ids.join(", ")
            )),
        }
    }

    fn record_heartbeats(&mut self, now: Instant, site: &SiteView) {
        for (_, node) in site.iter_peers() {
            let incarnation = node.endpoint.incarnation;
            if let Some(idle_duration) = node.service_idle_duration
                && (self.peers.get(&incarnation)).is_none_or(|it| it.uptime < node.uptime)
            {
                let ingress = PeerIngress {
                    uptime: node.uptime,
                    heartbeat_time: now,
                    last_packet: now - idle_duration,
                };
                self.peers.insert(incarnation, ingress);
            }
        }
    }

    /// The peers that the balancer should use. Those that have announced no packet since
    /// `departure_time` are asked for another heartbeat.
    fn list_peers(
        &self,
        site: &mut SiteView,
        departure_time: Instant,
    ) -> Vec<(ServerId, Option<PeerIngress>)> {
        let nodes: Vec<_> = (site.iter_peers())
            .filter(|(_, node)| node.state == MemberState::Serving)
            // The two nodes of an upgrade in place share their machine's service address.
            .filter(|&(id, _)| site.membership.table().get_upgrade_peer(id).is_none())
            .map(|(id, node)| (id, node.endpoint))
            .collect();
        let mut peers = Vec::new();
        for (id, endpoint) in nodes {
            let ingress = self.peers.get(&endpoint.incarnation).copied();
            if ingress.is_some_and(|it| it.last_packet <= departure_time + MIN_USE_DELAY) {
                site.membership.request_heartbeat(endpoint.site_address);
            }
            peers.push((id, ingress));
        }
        peers
    }
}

fn describe_silence(silent_count: u64, client_count: u64) -> String {
    format!(
        "{silent_count} of {client_count} clients stopped answering when the balancer stopped using this node"
    )
}
