//! Connects the failure detector and the registry: the leader registers what it hears, and every member
//! adds the registered processes and their evictions to its process table.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_registry::{Member, ProcessRecord, Registry, RegistryConfig, SiteView};
use quic_handoff_routing::{Endpoint, Incarnation, MemberState, Role};
use quic_handoff_types::Instant;

use super::message::Message;
use super::process_table::{Process, ProcessTable};
use super::{Peers, is_answering};
use crate::{JoinStatus, MemberInfo, Membership, Peer};

/// A registered process that the member has never heard enters its process table after this many ticks.
/// After a whole site has lost power, successors replace most earlier processes sooner, without survivor queries.
const UNHEARD_TICKS: u64 = 100;
/// The registry has no start times. A process that the member has never heard counts as this much older.
const UNHEARD_SENIORITY: Duration = Duration::from_secs(3600);
/// The most ticks for which a voter that is leaving waits for its replacement.
const VOTE_HANDOVER_TICKS: u64 = 20;

#[derive(Default)]
pub(super) struct RegistryLink {
    /// The [`Registry::revision`] that the process table includes.
    revision: u64,
    /// The active processes of the registry that the process table lacks.
    unheard: BTreeMap<Incarnation, UnheardProcess>,
    /// The revision and the process table's digest at the latest write of their differences.
    stored_versions: (u64, u64),
    has_legacy_node: bool,
    /// The latest tick at which the local member was neither draining nor drained.
    serving_tick: u64,
}

struct UnheardProcess {
    record: ProcessRecord,
    first_tick: u64,
    /// Whether another process has answered at its site address.
    is_replaced: bool,
}

impl RegistryLink {
    /// The registered processes that may hold connections, and that the process table lacks.
    pub(super) fn iter_unheard(&self) -> impl Iterator<Item = &ProcessRecord> {
        let unheard = self.unheard.values().filter(|it| !it.is_replaced);
        unheard.map(|it| &it.record)
    }

    pub(super) fn has_unheard_process(&self) -> bool {
        self.iter_unheard().next().is_some()
    }
}

/// The parts of a [`Membership`] that its registry reads.
struct View<'a> {
    local: &'a MemberInfo,
    peers: &'a Peers,
    process_table: &'a ProcessTable,
    link: &'a RegistryLink,
    seeds: &'a [std::net::SocketAddr],
    is_seed: bool,
}

impl SiteView for View<'_> {
    fn list_members(&self) -> Vec<Member> {
        let live = (self.peers.values()).filter(|peer| peer.has_joined() && peer.is_live());
        (live.map(|peer| &peer.info).chain([self.local]))
            .map(|info| Member {
                endpoint: info.endpoint,
                role: info.role,
                state: info.state,
                zone_hash: quic_handoff_routing::hash_bytes(info.location.zone.as_bytes()),
                advertisement: info.registry,
            })
            .collect()
    }

    fn list_processes(&self) -> Vec<ProcessRecord> {
        let describe = |process: &Process| {
            let peer = self.peers.get(&process.endpoint.site_address);
            let info = (peer.map(|peer| &peer.info).into_iter().chain([self.local]))
                .find(|info| info.endpoint.incarnation == process.incarnation());
            let mut record = ProcessRecord::new(process.server_id, process.endpoint);
            (record.state_version, record.is_drained) = (process.state_version, process.is_drained);
            record.is_dead = process.is_dead;
            if let Some((info, advertisement)) = info.and_then(|it| Some((it, it.registry?))) {
                record.set_advertisement(info.endpoint.worker_count, &advertisement);
            }
            record
        };
        self.process_table.iter().map(describe).collect()
    }

    fn has_silent_node(&self) -> bool {
        let is_silent = |process: &Process| {
            process.is_active()
                && process.incarnation() != self.local.endpoint.incarnation
                && !is_answering(self.peers, &process.endpoint)
        };
        self.link.has_unheard_process() || self.process_table.iter().any(is_silent)
    }

    fn has_most_seeds(&self) -> bool {
        let is_heard = |seed: &&_| self.peers.get(*seed).is_some_and(Peer::is_heard);
        let local_count = usize::from(self.is_seed);
        2 * (self.seeds.iter().filter(is_heard).count() + local_count)
            > self.seeds.len() + local_count
    }
}

impl Membership {
    /// Replaces the registry's settings. Call it before the first timeout.
    pub fn configure_registry(&mut self, config: RegistryConfig) {
        self.registry = Registry::new(
            self.start_time,
            self.local.endpoint,
            self.local.role,
            config,
        );
        self.local.registry = Some(self.registry.advertisement());
        self.merge_registered_processes(self.start_time);
        self.resolve_unheard_processes(self.start_time);
    }

    /// The member's part of the registry.
    pub fn registry(&self) -> &Registry {
        &self.registry
    }

    /// The same, for its writes and its reloaded settings. Call [`poll_table`](Self::poll_table) afterwards.
    pub fn registry_mut(&mut self) -> &mut Registry {
        &mut self.registry
    }

    /// The other registered processes that may hold connections, as far as the member knows.
    pub fn iter_registered_peers(&self) -> impl Iterator<Item = &ProcessRecord> {
        let (table, link) = (&self.deaths.process_table, &self.deaths.registry_link);
        self.registry.iter_processes().filter(|record| {
            let incarnation = record.endpoint.incarnation;
            let is_active = match table.get(incarnation) {
                Some(process) => process.is_active(),
                None => (link.unheard.get(&incarnation)).is_some_and(|it| !it.is_replaced),
            };
            is_active && incarnation != self.local.endpoint.incarnation
        })
    }

    /// Whether an operator has removed the member `info` from the site.
    pub(crate) fn is_member_removed(&self, info: &MemberInfo) -> bool {
        match info.role {
            Role::Node(server_id) => self.registry.is_node_removed(server_id),
            Role::Router => (self.registry.iter_removed_members())
                .any(|it| it == (Role::Router, info.endpoint.site_address)),
        }
    }

    /// Whether the local router has been removed. The copy on its disk may be from before its latest admission.
    pub fn is_local_router_removed(&self) -> bool {
        self.registry.has_synchronized() && self.is_member_removed(&self.local)
    }

    /// Whether a node of release 0.1.1 that may hold connections was known at the latest tick.
    pub fn has_legacy_node(&self) -> bool {
        self.deaths.registry_link.has_legacy_node
    }

    /// Whether the member is leaving, and another is about to take over its vote.
    pub fn is_handing_over_vote(&self, now: Instant) -> bool {
        let is_staying = |info: &MemberInfo| {
            matches!(info.state, MemberState::Serving | MemberState::Cordoned)
                && info.registry.is_some_and(|it| it.may_vote())
        };
        self.tick_count < self.deaths.registry_link.serving_tick + VOTE_HANDOVER_TICKS
            && !is_staying(&self.local)
            && self.registry.is_voter(now)
            && self.members().any(is_staying)
    }

    /// Replaces a registry that has lost its quorum with one whose first voter is the local member.
    pub fn recover_registry(&mut self, now: Instant) -> Result<(), String> {
        if let Some(leader) = self.registry.get_leader(now) {
            return Err(format!(
                "the registry has a quorum, and its leader is {leader}"
            ));
        }
        if self.join_status != JoinStatus::Joined || !self.registry.advertisement().may_vote() {
            return Err("the node has not joined its site, or is an interim node".into());
        }
        let (registry, view) = self.split_registry();
        registry.replace_registry(&view);
        Ok(())
    }

    /// The silent processes that the local node must run the fence command for. That is the task of the
    /// live node with the lowest address among those that have one, so that it needs no quorum.
    pub fn list_processes_to_fence(&self) -> Vec<ProcessRecord> {
        let address = self.local.endpoint.site_address;
        let can_fence = |info: &MemberInfo| info.registry.is_some_and(|it| it.can_fence);
        let has_precedence = |it: &MemberInfo| can_fence(it) && it.endpoint.site_address < address;
        if !can_fence(&self.local)
            || self.join_status != JoinStatus::Joined
            || self.members().any(has_precedence)
        {
            return Vec::new();
        }
        let is_live = |endpoint: &Endpoint| {
            (self.peers.get(&endpoint.site_address))
                .is_some_and(|it| it.is_live() || !it.is_resolved())
        };
        (self.deaths.process_table.iter())
            .filter(|it| self.is_silent(it) && !is_live(&it.endpoint))
            .map(|it| ProcessRecord::new(it.server_id, it.endpoint))
            .chain(
                (self.deaths.registry_link.iter_unheard().copied())
                    .filter(|it| !is_live(&it.endpoint)),
            )
            .collect()
    }

    /// Runs the registry, and applies its changes to the process table.
    pub(super) fn advance_registry(&mut self, now: Instant, is_tick: bool) {
        if self.join_status == JoinStatus::Joined {
            if is_tick {
                self.advance_registry_tick(now);
            } else if self.is_table_stale {
                self.registry.record_view_change();
            }
            let (registry, view) = self.split_registry();
            for (recipient, bytes) in registry.poll_messages(now, &view) {
                // A successor at that address could not read the message, and would suspect foreign keys.
                if (self.peers.get(&recipient.site_address))
                    .is_some_and(|it| it.is_resolved() && !it.is_heard() && !it.is_live())
                {
                    continue;
                }
                self.counters.sent_registry_messages += 1;
                let message = Message {
                    registry_message: Some(bytes),
                    ..Message::default()
                };
                self.deaths.outbox.push((vec![recipient], message));
            }
            self.send_death_messages(now);
            let advertisement = Some(self.registry.advertisement());
            if std::mem::replace(&mut self.local.registry, advertisement) != advertisement {
                self.send_full_heartbeats();
            }
        }
        let revision = self.registry.revision();
        let has_changed =
            std::mem::replace(&mut self.deaths.registry_link.revision, revision) != revision;
        if has_changed {
            self.merge_registered_processes(now);
        }
        if has_changed || is_tick || self.is_table_stale {
            self.resolve_unheard_processes(now);
        }
    }

    /// Adds the unheard processes that satisfy `is_selected` to the process table, as silent ones.
    pub(super) fn record_unheard_processes(
        &mut self,
        now: Instant,
        is_selected: impl Fn(&ProcessRecord) -> bool,
    ) {
        let unheard = &mut self.deaths.registry_link.unheard;
        let selected = unheard.extract_if(.., |_, it| !it.is_replaced && is_selected(&it.record));
        for record in selected.map(|it| it.1.record).collect::<Vec<_>>() {
            self.merge_record(now, &record);
        }
    }

    fn advance_registry_tick(&mut self, now: Instant) {
        let peers = self.peers.values().filter(|peer| peer.has_joined());
        let has_legacy_node = peers.clone().any(|Peer { info, .. }| {
            info.registry.is_none()
                && info.role != Role::Router
                && info.state != MemberState::Drained
        });
        let routers = (peers
            .map(|peer| &peer.info)
            .filter(|it| it.role == Role::Router))
        .filter_map(|info| info.registry);
        // A node of release 0.1.1 confirms no outage. And an evicted node restarts, which would end its drain.
        let is_empty = self.local.state == MemberState::Drained && !self.registry.may_hold_groups();
        (self.registry).update_eviction_timeout(now, routers, has_legacy_node || is_empty);
        let link = &mut self.deaths.registry_link;
        link.has_legacy_node = has_legacy_node;
        if matches!(
            self.local.state,
            MemberState::Serving | MemberState::Cordoned
        ) {
            link.serving_tick = self.tick_count;
        }
        let versions = (self.registry.revision(), self.process_digest);
        let is_store_due = self.registry.is_storage_tick()
            && std::mem::replace(&mut link.stored_versions, versions) != versions;
        if self.is_handing_over_vote(now) {
            self.registry.request_changes(now);
        }
        let (registry, view) = self.split_registry();
        if is_store_due {
            registry.store_unregistered_processes(&view);
        }
        registry.advance_tick(now, &view);
    }

    fn merge_registered_processes(&mut self, now: Instant) {
        let Self {
            deaths, registry, ..
        } = self;
        let (mut changes, earlier) = (
            Vec::new(),
            std::mem::take(&mut deaths.registry_link.unheard),
        );
        for &record in registry.iter_processes() {
            let incarnation = record.endpoint.incarnation;
            match deaths.process_table.get(incarnation) {
                Some(known) => changes.extend(
                    (!known.is_dead
                        && (record.is_dead || record.state_version > known.state_version))
                        .then_some(record),
                ),
                None if record.is_active() => {
                    let process = UnheardProcess {
                        record,
                        first_tick: (earlier.get(&incarnation))
                            .map_or(self.tick_count, |it| it.first_tick),
                        is_replaced: false,
                    };
                    deaths.registry_link.unheard.insert(incarnation, process);
                }
                None => {}
            }
        }
        deaths.has_work |= !earlier.is_empty();
        for record in changes {
            self.merge_record(now, &record);
        }
    }

    fn resolve_unheard_processes(&mut self, now: Instant) {
        let (deaths, local, tick) = (&mut self.deaths, &self.local, self.tick_count);
        let mut due = Vec::new();
        deaths.registry_link.unheard.retain(|&incarnation, it| {
            let address = it.record.endpoint.site_address;
            it.is_replaced |= address == local.endpoint.site_address
                || (self.peers.get(&address)).is_some_and(|peer| {
                    peer.is_heard() && peer.info.endpoint.incarnation != incarnation
                });
            // A copy from disk can list processes that have long gone.
            let is_due = tick >= it.first_tick + UNHEARD_TICKS && self.registry.has_synchronized();
            if is_due || Role::Node(it.record.server_id) == local.role {
                due.push(incarnation);
            }
            deaths.process_table.get(incarnation).is_none()
        });
        if !due.is_empty() {
            self.record_unheard_processes(now, |it| due.contains(&it.endpoint.incarnation));
        }
    }

    fn merge_record(&mut self, now: Instant, record: &ProcessRecord) {
        let process = Process {
            server_id: record.server_id,
            endpoint: record.endpoint,
            uptime: (now, now - self.start_time + UNHEARD_SENIORITY),
            state_version: record.state_version,
            is_drained: record.is_drained,
            drained_id_limit: 0,
            is_dead: record.is_dead,
            proof_age: None,
        };
        self.merge_process(now, process);
    }

    fn split_registry(&mut self) -> (&mut Registry, View<'_>) {
        let view = View {
            local: &self.local,
            peers: &self.peers,
            process_table: &self.deaths.process_table,
            link: &self.deaths.registry_link,
            seeds: &self.seeds,
            is_seed: self.join.is_seed,
        };
        (&mut self.registry, view)
    }
}
