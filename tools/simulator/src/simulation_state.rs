//! What all simulated processes share: time, events, the network, the triggers and the records.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_membership::{EvictionConfig, MemberInfo, MembershipConfig, RegistryConfig};
use quic_handoff_routing::{Endpoint, GsoBatch, Incarnation, Role};
use quic_handoff_types::{Instant, Random, ServerId};
use rand::SeedableRng;
use rustc_hash::FxHashMap;

use crate::capacity::Capacity;
use crate::credentials::CREDENTIALS;
use crate::disks::Disks;
use crate::events::{Datagram, Event, EventQueue};
use crate::id_rotation::IdRotation;
use crate::network::{Network, get_site_address};
use crate::node::MemoryStore;
use crate::recorder::Recorder;
use crate::traffic::TrafficMeter;
use crate::{Action, Member, Scenario, Trigger};

pub(crate) const SEED_NODES: [u16; 2] = [1, 2];

pub(crate) struct SimulationState<'a> {
    pub scenario: &'a Scenario,
    pub now: Instant,
    pub random: Random,
    pub queue: EventQueue,
    pub network: Network,
    pub capacity: Capacity,
    pub traffic: TrafficMeter,
    pub recorder: Recorder,
    /// The actions whose triggers have not fired.
    pub waiting_actions: Vec<(Trigger, Action)>,
    pub fired_actions: Vec<(Trigger, Action)>,
    pub first_server_key_update_time: Option<Instant>,
    /// The nodes whose direct replies reach no initial client.
    pub muted_nodes: Vec<u16>,
    /// The sender, the receiver and the first worker of each [`Action::BlockTunnel`].
    pub blocked_tunnels: Vec<(Member, Member, u8)>,
    /// The nodes of [`Action::BlockServiceAddress`].
    pub blocked_service_nodes: Vec<u16>,
    /// The nodes of [`Action::RemoveFromBalancer`].
    pub unused_nodes: Vec<u16>,
    /// With [`Scenario::has_router_nat`], the router of each client address.
    pub nat_routers: FxHashMap<SocketAddr, Member>,
    pub id_rotation: IdRotation,
    pub disks: Disks,
    /// The processes that were evicted while they ran.
    pub evicted_processes: BTreeSet<Incarnation>,
    pub generation_stores: BTreeMap<u16, Arc<MemoryStore>>,
    /// When the last scheduled action runs, or the last fault ends.
    pub activity_end_time: Instant,
}

impl<'a> SimulationState<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        Self {
            scenario,
            now: Instant::default(),
            random: Random::seed_from_u64(scenario.seed),
            queue: EventQueue::default(),
            network: Network::default(),
            capacity: Capacity::default(),
            traffic: TrafficMeter::default(),
            recorder: Recorder::new(scenario.checks_histories),
            waiting_actions: Vec::new(),
            fired_actions: Vec::new(),
            first_server_key_update_time: None,
            muted_nodes: scenario.unfit_node.iter().map(|unfit| unfit.0).collect(),
            blocked_tunnels: Vec::new(),
            blocked_service_nodes: Vec::new(),
            unused_nodes: Vec::new(),
            nat_routers: FxHashMap::default(),
            id_rotation: IdRotation::default(),
            disks: Disks::default(),
            evicted_processes: BTreeSet::new(),
            generation_stores: BTreeMap::new(),
            activity_end_time: Instant::default(),
        }
    }

    pub(crate) fn log(&mut self, message: fmt::Arguments<'_>) {
        self.recorder.log(self.now, message);
    }

    pub(crate) fn fork_random(&mut self) -> Random {
        Random::from_rng(&mut self.random)
    }

    pub(crate) fn schedule_action(&mut self, time: Instant, action: Action) {
        self.extend_activity(time);
        self.queue.schedule(time, Event::Perform(action));
    }

    pub(crate) fn extend_activity(&mut self, time: Instant) {
        self.activity_end_time = self.activity_end_time.max(time);
    }

    /// Schedules the waiting actions whose trigger `is_fired`, and returns them.
    pub(crate) fn fire_triggers(
        &mut self,
        time: Instant,
        mut is_fired: impl FnMut(&mut Trigger) -> bool,
    ) -> Vec<Action> {
        let fired = self
            .waiting_actions
            .extract_if(.., |(trigger, _)| is_fired(trigger));
        let actions: Vec<_> = fired
            .inspect(|entry| self.fired_actions.push(entry.clone()))
            .map(|(_, action)| action)
            .collect();
        for action in &actions {
            self.schedule_action(time, action.clone());
        }
        actions
    }

    pub(crate) fn send_datagram(
        &mut self,
        sender: Member,
        destination: SocketAddr,
        bytes: Vec<u8>,
    ) {
        let datagram = Datagram {
            sender,
            destination,
            bytes,
        };
        self.queue.schedule(self.now, Event::Depart(datagram));
    }

    pub(crate) fn send_batch(&mut self, sender: Member, gso_batch: GsoBatch<'_>) {
        for datagram in gso_batch.datagrams() {
            self.send_datagram(sender, gso_batch.address, datagram.to_vec());
        }
    }

    /// The registry's settings of a new process.
    pub(crate) fn create_registry_config(&mut self, member: Member) -> RegistryConfig {
        RegistryConfig {
            storage: self.disks.open_storage(member),
            is_interim: false,
            uses_groups: matches!(member, Member::Node(_)) && self.scenario.has_rooms(),
            eviction: EvictionConfig {
                timeout: self.scenario.eviction_timeout,
                ..EvictionConfig::default()
            },
        }
    }

    /// The membership settings of a new process.
    pub(crate) fn create_membership_config(
        &mut self,
        member: Member,
        worker_count: u8,
    ) -> MembershipConfig {
        let (role, routing_lag) = match member {
            Member::Node(server_id) => (Role::Node(ServerId(server_id)), Duration::ZERO),
            Member::Router(_) => (Role::Router, self.scenario.routing_lag),
        };
        let endpoint = Endpoint {
            site_address: get_site_address(member),
            incarnation: Incarnation::generate(&mut self.random),
            worker_count,
        };
        MembershipConfig {
            local: MemberInfo {
                location: self.scenario.get_location(member),
                ..MemberInfo::new(role, endpoint)
            },
            seeds: SEED_NODES
                .map(|server_id| get_site_address(Member::Node(server_id)))
                .into(),
            keyring: CREDENTIALS.site_keyring.clone(),
            site_mtu: self.scenario.site_mtu,
            routing_lag,
        }
    }
}
