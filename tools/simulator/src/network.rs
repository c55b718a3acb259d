//! Addresses, and the links between members.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use quic_handoff_routing::Channel;
use quic_handoff_types::{Instant, Random};
use rand::RngExt;

use crate::{LinkConditions, Member};

pub(crate) const LINK_DELAY: Duration = Duration::from_micros(100);
pub(crate) const SERVICE_ADDRESS: SocketAddr =
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);
const BASE_PORT: u16 = 4000;
const FIRST_CLIENT_PORT: u16 = 10_000;
/// A rate-limited link drops a datagram that would wait longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The Ethernet, IP and UDP headers.
const FRAME_OVERHEAD: u64 = 42;

/// The socket that has an address.
pub(crate) enum Socket {
    Member {
        member: Member,
        channel: Channel,
        worker_index: u8,
    },
    Client {
        index: usize,
        path: u32,
    },
}

pub(crate) fn get_site_address(member: Member) -> SocketAddr {
    let (subnet, [high, low]) = match member {
        Member::Node(server_id) => (0, server_id.to_be_bytes()),
        Member::Router(index) => (1, [0, index]),
    };
    ([10, subnet, high, low], BASE_PORT).into()
}

/// Every fourth client uses IPv6.
pub(crate) fn get_client_address(index: usize, path: u32) -> SocketAddr {
    let ip = match index % 4 {
        3 => IpAddr::V6(Ipv6Addr::from_bits(0x2001_0db8 << 96 | index as u128)),
        _ => IpAddr::V4(Ipv4Addr::from_bits(11 << 24 | index as u32)),
    };
    SocketAddr::new(ip, FIRST_CLIENT_PORT + path as u16)
}

pub(crate) fn resolve_address(address: SocketAddr) -> Socket {
    let bits = match address.ip() {
        IpAddr::V4(ip) => ip.to_bits(),
        IpAddr::V6(ip) => ip.to_bits() as u32,
    };
    if let Some(path) = address.port().checked_sub(FIRST_CLIENT_PORT) {
        return Socket::Client {
            index: (bits & 0x00ff_ffff) as usize,
            path: path.into(),
        };
    }
    let member = match bits >> 16 & 0xff {
        0 => Member::Node(bits as u16),
        _ => Member::Router(bits as u8),
    };
    let (channel, worker_index) = match (address.port() - BASE_PORT).checked_sub(1) {
        None => (Channel::Control, 0),
        Some(offset) if offset % 2 == 0 => (Channel::Tunnel, offset / 2),
        Some(offset) => (Channel::Handoff, offset / 2),
    };
    Socket::Member {
        member,
        channel,
        worker_index: worker_index as u8,
    }
}

/// How long a datagram of `length` bytes occupies a link.
pub(crate) fn compute_transmission_time(length: usize, kbit_s: u32) -> Duration {
    Duration::from_micros((length as u64 + FRAME_OVERHEAD) * 8000 / u64::from(kbit_s))
}

/// The delays of the copies of one datagram that arrive: none, one or two.
pub(crate) fn draw_delays(
    conditions: &LinkConditions,
    random: &mut Random,
) -> impl Iterator<Item = Duration> + use<> {
    let copy_count = if random.random_bool(conditions.loss_rate) {
        0
    } else {
        1 + usize::from(random.random_bool(conditions.duplication_rate))
    };
    let max_micros = conditions.jitter.as_micros() as u64;
    let delays: [_; 2] = std::array::from_fn(|_| {
        LINK_DELAY + conditions.delay + Duration::from_micros(random.random_range(0..=max_micros))
    });
    delays.into_iter().take(copy_count)
}

#[derive(Default)]
struct Impairment {
    conditions: LinkConditions,
    end_time: Instant,
    /// When the last queued datagram has been transmitted.
    idle_time: Instant,
}

/// The impaired links, by sender and receiver. All others are perfect.
#[derive(Default)]
pub(crate) struct Network {
    impairments: BTreeMap<(Member, Member), Impairment>,
    /// Applies to the links without an impairment of their own, which share its rate.
    site_impairment: Impairment,
}

impl Network {
    /// Replaces any earlier impairment of the link.
    pub(crate) fn impair_link(
        &mut self,
        link: (Member, Member),
        conditions: LinkConditions,
        end_time: Instant,
    ) {
        self.impairments.insert(
            link,
            Impairment {
                conditions,
                end_time,
                idle_time: Instant::default(),
            },
        );
    }

    pub(crate) fn impair_all_links(&mut self, conditions: LinkConditions, end_time: Instant) {
        self.site_impairment.conditions = conditions;
        self.site_impairment.end_time = end_time;
    }

    pub(crate) fn is_cut(&self, now: Instant, link: (Member, Member)) -> bool {
        (self.impairments.get(&link).into_iter())
            .chain([&self.site_impairment])
            .find(|impairment| now < impairment.end_time)
            .is_some_and(|impairment| impairment.conditions.loss_rate >= 1.0)
    }

    /// When the copies of a datagram of `length` bytes arrive.
    pub(crate) fn draw_arrival_times(
        &mut self,
        now: Instant,
        link: (Member, Member),
        length: usize,
        random: &mut Random,
    ) -> impl Iterator<Item = Instant> + use<> {
        let (mut conditions, mut start) = (LinkConditions::default(), now);
        if let Some(impairment) = (self.impairments.get_mut(&link).into_iter())
            .chain([&mut self.site_impairment])
            .find(|impairment| now < impairment.end_time)
        {
            conditions = impairment.conditions;
            if impairment.idle_time - now > MAX_QUEUE_DELAY {
                conditions = LinkConditions::CUT;
            } else if let Some(mbit_s) = conditions.mbit_s {
                start = impairment.idle_time.max(now)
                    + compute_transmission_time(length, mbit_s * 1000);
                impairment.idle_time = start;
            }
        }
        draw_delays(&conditions, random).map(move |delay| start + delay)
    }
}
