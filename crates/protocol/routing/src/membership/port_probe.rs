//! Tests whether other members reach a port that no member announces yet.
//!
//! Every release answers a discovery message at the site address that it names, and records no member.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use prost::Message;
use quic_handoff_types::{Instant, Random};

use super::message::{Announcement, Heartbeat};
use super::{MemberInfo, Membership, Role};
use crate::{Channel, Endpoint, Incarnation, RecordKind, SiteKeyring, SiteReceiver};

/// The members whose answers have arrived at one address.
pub struct PortProbe {
    endpoint: Endpoint,
    receiver: SiteReceiver,
    answers: BTreeSet<Incarnation>,
}

impl PortProbe {
    /// A probe of `address`, as the other members know it.
    pub fn new(address: SocketAddr, keyring: Arc<SiteKeyring>, random: &mut Random) -> Self {
        let incarnation = Incarnation::generate(random);
        Self {
            endpoint: Endpoint {
                site_address: address,
                incarnation,
                worker_count: 1,
            },
            receiver: SiteReceiver::new_control(keyring, incarnation),
            answers: BTreeSet::new(),
        }
    }

    /// The address that it tests.
    pub fn address(&self) -> SocketAddr {
        self.endpoint.site_address
    }

    /// Handles a datagram from the socket of that address, and ignores any but an answer.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) {
        let Ok(mut records) = self.receiver.open(now, datagram) else {
            return;
        };
        while let Some((header, payload)) = records.next_record() {
            if header.kind == RecordKind::Membership
                && let Ok(heartbeat) = Heartbeat::decode(&*payload)
                && let Some(sender) = heartbeat.sender.and_then(Announcement::into_info)
            {
                self.answers.insert(sender.endpoint.incarnation);
            }
        }
    }

    /// Whether `member` reaches the address.
    pub fn has_answer(&self, member: &Endpoint) -> bool {
        self.answers.contains(&member.incarnation)
    }

    /// How many members have answered.
    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }
}

impl Membership {
    /// Makes the next [`flush`](Self::flush) ask `member` for a datagram to the address of `probe`.
    pub fn send_port_probe(&mut self, probe: &PortProbe, member: &Endpoint) {
        let sender = MemberInfo::new(Role::Router, probe.endpoint);
        let heartbeat = Heartbeat {
            sender: Some(Announcement::from_contact(&sender)),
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
    }
}
