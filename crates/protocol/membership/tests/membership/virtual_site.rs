//! Members that exchange heartbeats in memory, in virtual time.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_membership::{
    EvictionConfig, MemberInfo, Membership, MembershipConfig, RegistryConfig, Storage,
};
use quic_handoff_routing::{Endpoint, Incarnation, NodeEntry, Role};
use quic_handoff_types::{Instant, Random, ServerId};
use rand::RngExt;

use crate::{create_random, create_site_keyring};

/// The time step, which is also the one-way delay.
const STEP: Duration = Duration::from_millis(1);

pub struct VirtualSite {
    pub members: Vec<Membership>,
    /// Members that neither run nor receive.
    pub stopped: HashSet<usize>,
    /// Pairs of sender and receiver whose datagrams are lost.
    pub cut_links: HashSet<(usize, usize)>,
    pub loss_rate: f64,
    /// Longer datagrams are lost.
    pub max_datagram_length: usize,
    pub routing_lag: Duration,
    /// The members with a lower index are the seeds of those that start later.
    pub seed_count: usize,
    /// What each member's next process finds. A write takes one step.
    pub disks: HashMap<usize, Storage>,
    pub eviction_timeout: Option<Duration>,
    pub now: Instant,
    site_mtu: usize,
    random: Random,
    pub in_flight: VecDeque<(usize, Vec<u8>)>,
    /// The sender of each datagram of `in_flight`, unless a test has changed that.
    senders: Vec<usize>,
}

pub fn get_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

impl VirtualSite {
    /// Starts nodes whose server IDs are their indexes, and then routers. Member 0 is the seed.
    pub fn start(node_count: usize, router_count: usize, routing_lag: Duration) -> Self {
        Self::start_with_mtu(node_count, router_count, routing_lag, 1500)
    }

    pub fn start_with_mtu(
        node_count: usize,
        router_count: usize,
        routing_lag: Duration,
        site_mtu: usize,
    ) -> Self {
        let mut site = Self {
            members: Vec::new(),
            stopped: HashSet::new(),
            cut_links: HashSet::new(),
            loss_rate: 0.0,
            max_datagram_length: usize::MAX,
            routing_lag,
            site_mtu,
            seed_count: 1,
            eviction_timeout: None,
            disks: HashMap::new(),
            now: Instant::default(),
            random: create_random(1),
            in_flight: VecDeque::new(),
            senders: Vec::new(),
        };
        for index in 0..node_count + router_count {
            let role = if index < node_count {
                Role::Node(ServerId(index as u16))
            } else {
                Role::Router
            };
            site.start_member(index, role);
            site.run_step();
        }
        site.run_until(Duration::from_secs(2) + routing_lag, |site| {
            site.members.iter().all(|member| {
                member.table().nodes().len() == node_count
                    && member.members().count() == site.members.len() - 1
                    && member.is_state_applied_by_routers()
            })
        });
        site
    }

    /// Starts a process at the address of `index`, which replaces any earlier one.
    pub fn start_member(&mut self, index: usize, role: Role) {
        self.start_member_with(index, role, |_| {});
    }

    pub fn start_member_with(
        &mut self,
        index: usize,
        role: Role,
        edit_info: impl FnOnce(&mut MemberInfo),
    ) {
        let incarnation = Incarnation::generate(&mut self.random);
        let mut config = MembershipConfig {
            local: MemberInfo::new(
                role,
                Endpoint {
                    site_address: get_address(index),
                    incarnation,
                    worker_count: 1,
                },
            ),
            seeds: (0..self.seed_count).map(get_address).collect(),
            keyring: create_site_keyring(0, &[]),
            site_mtu: self.site_mtu,
            routing_lag: if role == Role::Router {
                self.routing_lag
            } else {
                Duration::ZERO
            },
        };
        edit_info(&mut config.local);
        let mut member = Membership::new(config, self.now, &mut self.random);
        member.configure_registry(RegistryConfig {
            storage: self.disks.get(&index).cloned().unwrap_or(Storage::Empty),
            is_interim: role.server_id().is_some_and(ServerId::is_interim),
            uses_groups: role != Role::Router,
            eviction: EvictionConfig {
                timeout: self.eviction_timeout,
                ..EvictionConfig::default()
            },
        });
        match self.members.get_mut(index) {
            Some(previous) => *previous = member,
            None => self.members.push(member),
        }
        self.stopped.remove(&index);
    }

    /// Sets the eviction timeout of the running members, and of those that start later.
    pub fn set_eviction_timeout(&mut self, timeout: Duration) {
        self.eviction_timeout = Some(timeout);
        for member in &mut self.members {
            member.registry_mut().set_eviction_config(EvictionConfig {
                timeout: Some(timeout),
                ..EvictionConfig::default()
            });
        }
    }

    /// Cuts every link between the members of `side` and the others.
    pub fn partition(&mut self, side: &[usize]) {
        for other in (0..self.members.len()).filter(|index| !side.contains(index)) {
            side.iter().for_each(|&index| self.cut_link(index, other));
        }
    }

    /// Cuts the link between two members in both directions.
    pub fn cut_link(&mut self, first: usize, second: usize) {
        self.cut_links.extend([(first, second), (second, first)]);
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_while_asserting(duration, |_| true);
    }

    /// The entry for node `index` in the table of member `observer`.
    pub fn get_entry(&self, observer: usize, index: usize) -> Option<&NodeEntry> {
        self.members[observer]
            .table()
            .get_node(ServerId(index as u16))
    }

    /// Returns how long `condition` took to become true.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now - start < timeout,
                "the condition is still false after {timeout:?}"
            );
            self.run_step();
        }
        self.now - start
    }

    #[track_caller]
    pub fn run_while_asserting(&mut self, duration: Duration, invariant: impl Fn(&Self) -> bool) {
        let start = self.now;
        while self.now - start < duration {
            self.run_step();
            assert!(
                invariant(self),
                "the invariant is false after {:?}",
                self.now - start
            );
        }
    }

    /// Stops member `index` for `duration`. Its datagrams wait for it, as in a socket buffer.
    pub fn pause_member(&mut self, index: usize, duration: Duration) {
        let (end_time, mut buffered) = (self.now + duration, VecDeque::new());
        self.stopped.insert(index);
        while self.now < end_time {
            buffered.extend(self.in_flight.iter().filter(|it| it.0 == index).cloned());
            self.run_step();
        }
        self.stopped.remove(&index);
        buffered.append(&mut self.in_flight);
        self.in_flight = buffered;
    }

    pub fn run_step(&mut self) {
        self.now += STEP;
        let has_senders = self.senders.len() == self.in_flight.len();
        let mut senders = std::mem::take(&mut self.senders).into_iter();
        for (index, mut datagram) in std::mem::take(&mut self.in_flight) {
            let sender = senders.next().filter(|_| has_senders);
            if let Some(member) = self
                .members
                .get_mut(index)
                .filter(|_| !self.stopped.contains(&index))
            {
                // Datagrams for an earlier incarnation are rejected.
                if let Err(error) = member.handle_datagram(self.now, &mut datagram)
                    && let Some(sender) = sender
                {
                    member.record_rejection(get_address(sender), &error);
                }
            }
        }
        for (index, member) in self.members.iter_mut().enumerate() {
            if self.stopped.contains(&index) {
                continue;
            }
            member.handle_timeout(self.now);
            if member.poll_report_requests().is_some() {
                for subject in member.list_open_report_requests() {
                    member.answer_report_request(self.now, subject, &Default::default());
                }
            }
            member.poll_table(self.now);
            if let Some(write) = member.registry_mut().poll_write(false) {
                self.disks.insert(index, Storage::Current(write.bytes));
                member.registry_mut().confirm_write(write.number);
            }
            member.flush(self.now, |gso_batch| {
                let receiver = usize::from(gso_batch.address.port());
                for datagram in gso_batch.datagrams() {
                    if !self.cut_links.contains(&(index, receiver))
                        && datagram.len() <= self.max_datagram_length
                        && !self.random.random_bool(self.loss_rate)
                    {
                        self.in_flight.push_back((receiver, datagram.to_vec()));
                        self.senders.push(index);
                    }
                }
            });
        }
    }
}
