//! The router's control thread: membership, signals and shutdown.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quic_handoff_config::{
    ReplyMode, RouterConfig, RoutingKeyrings, find_state_directory, is_local_address,
};
use quic_handoff_fast_path::ForwardingTable;
use quic_handoff_io::{
    Poller, ReceiveBatch, RegistryFile, UdpSocket, Waker, notify_supervisor, read_clock,
    send_heartbeats,
};
use quic_handoff_membership::{
    EvictionConfig, JoinStatus, MemberInfo, Membership, MembershipConfig, RegistryConfig,
};
use quic_handoff_routing::{Endpoint, MemberState, MemberTable, Role};
use quic_handoff_types::{Instant, Random, timing};
use signal_hook::consts::SIGHUP;

use super::shared::Shared;
use crate::Counter;
use crate::active_workers::ActiveWorkers;
use crate::drain::{BalancerView, RouterDrain, has_node};
use crate::stop::{BalancerTimeoutError, StopTimer, Traffic};

const BATCH_SIZE: usize = 32;
/// The most batches that one iteration reads, so that a flood cannot suppress heartbeats.
const MAX_BATCHES: usize = 64;
/// The time that systemd is asked to allow after `drain.balancer_timeout`.
const STOP_TIMEOUT_MARGIN: Duration = Duration::from_secs(15);

pub(super) struct ControlThread<'a> {
    config: &'a RouterConfig,
    shared: Arc<Shared>,
    membership: Membership,
    /// It precedes `socket`, so that its last write ends before a successor can bind the address.
    registry_file: Option<RegistryFile>,
    socket: UdpSocket,
    poller: Poller,
    batch: ReceiveBatch,
    is_reload_requested: Arc<AtomicBool>,
    stop_timer: StopTimer,
    drain: RouterDrain,
    /// The latest results of `find_router_on_same_sockets`, which makes system calls, and of `find_alternative`.
    shares_sockets: bool,
    has_alternative: bool,
    next_alternative_check: Instant,
    active_workers: ActiveWorkers,
    has_draining_node: bool,
    forwarding_table: Option<ForwardingTable>,
}

impl<'a> ControlThread<'a> {
    /// Installs the handler of SIGHUP. `socket` is for heartbeats.
    pub(super) fn new(
        config: &'a RouterConfig,
        keyrings: &RoutingKeyrings,
        endpoint: Endpoint,
        (socket, poller): (UdpSocket, Poller),
        shared: Arc<Shared>,
        random: &mut Random,
    ) -> io::Result<Self> {
        let is_reload_requested = Arc::<AtomicBool>::default();
        signal_hook::flag::register(SIGHUP, is_reload_requested.clone())?;
        let mut membership = create_membership(config, keyrings, endpoint, random)?;
        let is_interim = shared.lifecycle.is_interim;
        let open_file = || {
            let name = format!(
                "{}-router-{}.registry",
                config.site.name, config.site.address
            );
            let path = find_state_directory(&config.keyring)?.join(name);
            RegistryFile::open(path, None, poller.waker())
        };
        let (registry_file, storage) = (!is_interim).then(open_file).transpose()?.unzip();
        membership.configure_registry(RegistryConfig {
            storage: storage.unwrap_or_default(),
            is_interim,
            uses_groups: false,
            eviction: EvictionConfig {
                timeout: config.site.eviction_timeout,
                ..EvictionConfig::default()
            },
        });
        Ok(Self {
            config,
            active_workers: ActiveWorkers::new(read_clock(), endpoint.worker_count),
            has_draining_node: false,
            forwarding_table: (shared.fast_path.clone())
                .filter(|_| config.service.mode == ReplyMode::Direct)
                .map(|fast_path| ForwardingTable::new(fast_path, config.site.mtu)),
            shared,
            membership,
            registry_file,
            socket,
            poller,
            batch: ReceiveBatch::new(BATCH_SIZE, ReceiveBatch::MAX_SLOT_SIZE),
            is_reload_requested,
            stop_timer: StopTimer::new(config.drain),
            drain: RouterDrain::new(config.labels.clone(), config.drain.balancer_quiet_period),
            shares_sockets: false,
            has_alternative: false,
            next_alternative_check: Instant::default(),
        })
    }

    /// Runs until a graceful stop is complete, or until `has_worker_exited` returns true.
    pub(super) fn run(
        mut self,
        wakers: &[Waker],
        has_worker_exited: impl Fn() -> bool,
    ) -> anyhow::Result<()> {
        let (mut has_joined, mut is_receiving) = (false, self.shared.is_receiving());
        // A router that takes over has its predecessor's clients already.
        let is_successor = !is_receiving;
        loop {
            let timeout = self.membership.next_timeout() - read_clock();
            drop(self.poller.wait([&self.socket], timeout)?);
            let now = read_clock();
            self.receive_heartbeats(now)?;
            if let Some(file) = &self.registry_file {
                file.confirm_writes(self.membership.registry_mut());
            }
            self.membership.handle_timeout(now);
            if self.is_reload_requested.swap(false, Ordering::Relaxed) {
                self.reload_keyrings();
            }
            if let Some(result) = self
                .advance_stop(now)
                .or(has_worker_exited().then_some(Ok(())))
            {
                self.store_registry(true);
                self.shared.lifecycle.announce_successor();
                return Ok(result?);
            }
            let previous_table = self.membership.table().clone();
            if let Some(table) = self.membership.poll_table(now) {
                log_changes(&previous_table, &table);
                self.shared
                    .update_settings(|settings| settings.table = table);
                wakers.iter().for_each(Waker::wake);
            }
            if let Some(table) = &mut self.forwarding_table {
                table.update(&self.membership)?;
            }
            self.store_registry(false);
            self.update_active_workers(now, wakers);
            (self.membership).flush(now, |gso_batch| send_heartbeats(&self.socket, &gso_batch));
            let heartbeat_count = self.membership.counters().sent_datagrams;
            (self.shared.heartbeat_count).store(heartbeat_count, Ordering::Relaxed);
            if !has_joined && self.membership.join_status() == JoinStatus::Joined {
                has_joined = true;
                notify_supervisor("READY=1");
            }
            if !is_receiving
                && !self.stop_timer.is_stopping()
                && !self.membership.table().nodes().is_empty()
                && self.membership.is_state_applied_by_nodes()
            {
                (self.shared.lifecycle.is_receiving).store(true, Ordering::Relaxed);
            }
            if std::mem::replace(&mut is_receiving, self.shared.is_receiving()) != is_receiving {
                self.shared.update_settings(|_| {});
                wakers.iter().for_each(Waker::wake);
            }
            // The machine stays ready while another process takes this one's place.
            let is_ready = has_node(&self.membership)
                && (is_successor || self.drain.has_started())
                && !self.drain.is_withdrawn()
                && !self.membership.is_isolated()
                && (!self.stop_timer.is_stopping() || self.shared.is_replaced());
            self.shared.is_ready.store(is_ready, Ordering::Relaxed);
        }
    }

    fn store_registry(&mut self, is_last: bool) {
        if let Some(file) = &self.registry_file {
            file.start_write(self.membership.registry_mut(), is_last);
        }
    }

    /// The router announces the count as its capacity, and nodes reply through those workers.
    fn update_active_workers(&mut self, now: Instant, wakers: &[Waker]) {
        // Each moved client exchanges its connection IDs, so a drain adds packets within milliseconds.
        let has_draining_node = (self.membership.members())
            .any(|it| it.role != Role::Router && it.state == MemberState::Draining);
        if !std::mem::replace(&mut self.has_draining_node, has_draining_node) && has_draining_node {
            self.active_workers.double_count(now);
        }
        let is_behind = self.shared.has_backlog.swap(false, Ordering::Relaxed);
        let count = (self.active_workers).update(now, self.shared.sum_work(), is_behind);
        if let Some(fast_path) = &self.shared.fast_path {
            fast_path.set_active_worker_count(count * u8::from(self.shared.is_receiving()));
        }
        if u32::from(count) == self.membership.local().capacity {
            return;
        }
        tracing::debug!(count, "changed the number of active workers");
        self.membership.set_capacity(count.into());
        (self.shared).update_settings(|settings| settings.active_worker_count = count);
        wakers.iter().for_each(Waker::wake);
    }

    fn receive_heartbeats(&mut self, now: Instant) -> io::Result<()> {
        for _ in 0..MAX_BATCHES {
            self.batch.receive(&self.socket)?;
            for datagram in self.batch.iter_mut() {
                if let Err(error) = self.membership.handle_datagram(now, datagram.payload) {
                    self.membership.record_rejection(datagram.source, &error);
                    tracing::debug!(source = %datagram.source, %error, "rejected a heartbeat");
                }
            }
            if !self.batch.is_full() {
                break;
            }
        }
        Ok(())
    }

    fn reload_keyrings(&mut self) {
        let (path, current) = (&self.config.keyring, self.shared.get_keyrings());
        let check_keyrings = |next| current.check_replacement(&next, path).map(|()| next);
        match RoutingKeyrings::load(path).and_then(check_keyrings) {
            Ok(keyrings) => {
                if let Some(fast_path) = &self.shared.fast_path {
                    fast_path.set_keyring(&keyrings.connection_ids);
                }
                self.membership.set_keyring(keyrings.site.clone());
                self.membership
                    .set_keyring_fingerprints(keyrings.fingerprints);
                self.shared
                    .update_settings(|settings| settings.keyrings = keyrings);
                tracing::info!("reloaded the keyring");
            }
            Err(error) => {
                tracing::error!(%error, "cannot reload the keyring; the old keys stay in use")
            }
        }
    }

    /// Returns the result of the stop when the process should exit.
    fn advance_stop(&mut self, now: Instant) -> Option<Result<(), BalancerTimeoutError>> {
        let sum_counters =
            |counters: &[Counter]| counters.iter().map(|&it| self.shared.sum_counter(it)).sum();
        let client_packet_count = sum_counters(&[Counter::WithSiteId, Counter::RoutedInKernel]);
        let other_count =
            sum_counters(&[Counter::RoutedByHash, Counter::Replied, Counter::Relayed]);
        let traffic = Traffic {
            client_packet_count,
            forwarded_count: client_packet_count + other_count,
            peer_packet: self.membership.get_latest_peer_packet(),
        };
        self.stop_timer.record_traffic(now, traffic);
        if let Some(time) = self.stop_timer.get_last_packet() {
            self.membership.set_service_idle_duration(now - time);
        }
        let lifecycle = &self.shared.lifecycle;
        lifecycle.check_successor();
        let is_removed = self.membership.is_local_router_removed();
        let is_stopping = is_removed
            || lifecycle.is_stop_requested.load(Ordering::Relaxed)
            || self.shared.is_replaced();
        let is_leaving = is_stopping || self.membership.local().state != MemberState::Serving;
        if is_leaving && now >= self.next_alternative_check {
            self.next_alternative_check = now + timing::HEARTBEAT_INTERVAL;
            self.shares_sockets = self.find_router_on_same_sockets();
            self.has_alternative = self.find_alternative();
        }
        let balancer = BalancerView {
            is_health_checked: self.shared.is_health_checked(now),
            has_clients: self.stop_timer.has_clients() && !(is_leaving && self.shares_sockets),
        };
        (self.drain).poll(now, &mut self.membership, balancer, is_stopping);
        if !is_stopping {
            self.stop_timer.cancel_stop();
            return None;
        }
        if !self.stop_timer.is_stopping() {
            let timeout = self.config.drain.balancer_timeout;
            tracing::info!(
                ?timeout,
                is_removed,
                "stopping once no balancer uses this router; a second SIGINT stops it at once"
            );
            // The old process may stay if the interim router stops.
            if !self.shared.is_replaced() && !lifecycle.is_interim {
                let micros = (timeout + STOP_TIMEOUT_MARGIN).as_micros();
                notify_supervisor("STOPPING=1");
                notify_supervisor(&format!("EXTEND_TIMEOUT_USEC={micros}"));
            }
            self.stop_timer.start_stop(now);
        }
        let is_announced = self.membership.is_state_applied_by_nodes()
            && !self.membership.is_handing_over_vote(now);
        (self.stop_timer).poll_exit(now, self.has_alternative, is_announced)
    }

    /// Whether the clients of this router need a balancer to move them to another one.
    fn find_alternative(&self) -> bool {
        // One that falls silent during the wait may only be paused.
        let has_lost_router =
            self.has_alternative && self.membership.list_unused_routers().next().is_some();
        self.shared.is_receiving()
            && has_node(&self.membership)
            && (self.iter_serving_routers().next().is_some() || has_lost_router)
            && !self.shares_sockets
    }

    /// The kernel moves this router's clients to such a router at once when it exits.
    fn find_router_on_same_sockets(&self) -> bool {
        self.iter_serving_routers().any(|router| {
            let mut addresses = self.config.service.addresses.iter();
            addresses.all(|it| router.service_addresses.contains(it))
                && is_local_address(router.endpoint.site_address).unwrap_or(false)
        })
    }

    fn iter_serving_routers(&self) -> impl Iterator<Item = &MemberInfo> {
        (self.membership.members())
            .filter(|it| it.role == Role::Router && it.state == MemberState::Serving)
    }
}

pub(super) fn create_membership(
    config: &RouterConfig,
    keyrings: &RoutingKeyrings,
    endpoint: Endpoint,
    random: &mut Random,
) -> io::Result<Membership> {
    let membership_config = MembershipConfig {
        local: MemberInfo {
            capacity: endpoint.worker_count.into(),
            keyring_fingerprints: keyrings.fingerprints,
            service_addresses: config.service.addresses.clone(),
            location: quic_handoff_membership::Location::from_labels(&config.labels),
            ..MemberInfo::new(Role::Router, endpoint)
        },
        seeds: config.site.resolve_seeds()?,
        keyring: keyrings.site.clone(),
        site_mtu: config.site.mtu,
        routing_lag: config.routing_lag,
    };
    Ok(Membership::new(membership_config, read_clock(), random))
}

fn log_changes(previous: &MemberTable, current: &MemberTable) {
    for node in current
        .nodes()
        .iter()
        .filter(|&node| previous.get_node(node.server_id) != Some(node))
    {
        tracing::info!(server_id = %node.server_id, state = %node.state, "applied a node's state");
    }
    for node in previous
        .nodes()
        .iter()
        .filter(|node| current.get_node(node.server_id).is_none())
    {
        tracing::info!(server_id = %node.server_id, state = %node.state, "removed an unreachable node");
    }
}
