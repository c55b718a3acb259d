//! Tests whether other members reach ports that no member announces yet.
//!
//! A member answers a discovery message at the site address that it names, and records no member.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use quic_handoff_routing::{
    Channel, Endpoint, Incarnation, MemberState, RecordKind, Role, SiteKeyring, SiteReceiver,
};
use quic_handoff_types::{Instant, Random};

use super::message::{Announcement, Heartbeat};
use super::{MemberInfo, Membership, TICK};

/// A port is blocked if no further answer arrives for this long. A paused member is unreachable earlier.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONGESTED_EXTENSION: Duration = Duration::from_secs(10);
/// The most probes of one port in each round. Their answers fit in a socket buffer of the default size.
const MAX_PROBES_PER_ROUND: usize = 128;
/// After this many ticks, the members that have not answered count as unreachable.
const CONTACT_TIMEOUT_TICKS: u64 = 20;

/// Asks each member that would send to some ports for one datagram to each.
#[derive(Default)]
pub struct PortCheck {
    probes: Vec<Probe>,
    round_time: Instant,
    deadline: Option<Instant>,
    /// The time of the rounds under congestion, which prove nothing.
    extension: Duration,
}

struct Probe {
    endpoint: Endpoint,
    includes_routers: bool,
    receiver: SiteReceiver,
    answers: BTreeSet<Incarnation>,
}

/// A port that a member does not reach.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the member at {sender} does not reach UDP address {address}, which one of the `workers` needs; open that port to the site"
)]
pub struct BlockedPort {
    sender: SocketAddr,
    address: SocketAddr,
}

impl PortCheck {
    /// Adds a port that every node must reach at `address`, and every router if `includes_routers` is set.
    pub fn add_port(
        &mut self,
        address: SocketAddr,
        includes_routers: bool,
        keyring: Arc<SiteKeyring>,
        random: &mut Random,
    ) {
        let incarnation = Incarnation::generate(random);
        self.probes.push(Probe {
            endpoint: Endpoint {
                site_address: address,
                incarnation,
                worker_count: 1,
            },
            includes_routers,
            receiver: SiteReceiver::new_control(keyring, incarnation),
            answers: BTreeSet::new(),
        });
    }

    /// Handles a datagram for the port that was added at `index`, and ignores any but an answer.
    pub fn handle_datagram(&mut self, now: Instant, index: usize, datagram: &mut [u8]) {
        let probe = &mut self.probes[index];
        let Ok(mut records) = probe.receiver.open(now, datagram) else {
            return;
        };
        while let Some((header, payload)) = records.next_record() {
            if header.kind == RecordKind::Membership
                && let Ok(heartbeat) = Heartbeat::decode(&*payload)
                && let Some(sender) = heartbeat.sender.and_then(Announcement::into_info)
                && probe.answers.insert(sender.endpoint.incarnation)
            {
                self.deadline = Some(now + ANSWER_TIMEOUT);
            }
        }
    }

    /// Queues the probes that are due in `membership`, and returns the result once there is one.
    pub fn poll(
        &mut self,
        now: Instant,
        membership: &mut Membership,
    ) -> Option<Result<(), BlockedPort>> {
        if !membership.has_contacted_members() {
            return None;
        }
        let Some(blocked_port) = self.probes.iter().find_map(|probe| {
            let sender = probe.iter_missing_senders(membership).next()?.site_address;
            let address = probe.endpoint.site_address;
            Some(BlockedPort { sender, address })
        }) else {
            return Some(Ok(()));
        };
        if now < self.round_time {
            return None;
        }
        // After a pause of this process, one more round gets its answers.
        if membership.network.is_congested() {
            self.extension += TICK.min(MAX_CONGESTED_EXTENSION - self.extension);
        }
        if self.round_time >= *self.deadline.get_or_insert(now + ANSWER_TIMEOUT) + self.extension {
            return Some(Err(blocked_port));
        }
        self.round_time = now + TICK;
        for probe in &self.probes {
            let senders = probe.iter_missing_senders(membership);
            for sender in senders.take(MAX_PROBES_PER_ROUND).collect::<Vec<_>>() {
                membership.push_port_probe(probe.endpoint, &sender);
            }
        }
        None
    }
}

impl Probe {
    fn iter_missing_senders(&self, membership: &Membership) -> impl Iterator<Item = Endpoint> {
        (membership.peers.values())
            .filter(|peer| peer.has_joined() && peer.is_reachable())
            .map(|peer| &peer.info)
            .filter(|it| it.state != MemberState::Drained)
            .filter(|it| it.role != Role::Router || self.includes_routers)
            .map(|it| it.endpoint)
            .filter(|it| !self.answers.contains(&it.incarnation))
    }
}

impl Membership {
    fn push_port_probe(&mut self, port: Endpoint, member: &Endpoint) {
        let heartbeat = Heartbeat {
            sender: Some(Announcement::from_contact(&MemberInfo::new(
                Role::Router,
                port,
            ))),
            requests_reply: true,
            ..Heartbeat::default()
        };
        let mut destination = member.get_destination(0, Channel::Control);
        destination.incarnation = Incarnation::UNKNOWN;
        self.push_heartbeat(&destination, &heartbeat);
    }

    /// Whether each member of a member list has answered, or has failed to answer its first probes.
    pub fn has_contacted_members(&self) -> bool {
        let mut peers = self.peers.values();
        self.has_member_list && peers.all(|peer| peer.is_reachable() || peer.is_failed())
            || self.tick_count > CONTACT_TIMEOUT_TICKS
    }
}
