//! Which nodes the first worker probes, and through which members.

use std::collections::BTreeMap;

use quic_handoff_health::{POLICY, ProbeStats};
use quic_handoff_membership::Membership;
use quic_handoff_routing::{MemberState, MemberTable, NodeEntry};
use quic_handoff_types::{Instant, ReplyMode, ServerId};
use quic_handoff_worker_messages::{ProbeRelay, ProbeStream, SiteCommand};

use crate::workers::Workers;

/// The most routers of one stream, and the most nodes, so that its cost does not grow with the site.
/// Each pair of a source and a target has other ones.
const MAX_RELAY_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct ProbeStreams {
    records: BTreeMap<ServerId, Record>,
    /// What the worker has last been told.
    streams: Vec<ProbeStream>,
    stream_count: u32,
}

struct Record {
    id: u32,
    node: NodeEntry,
    requested_at: Instant,
    min_probe_time: Instant,
    is_continuous: bool,
    stats: Option<Vec<ProbeStats>>,
}

impl ProbeStreams {
    /// Probes `node` until each worker has answered. A stream ends unless its request is repeated.
    pub(crate) fn request_check(&mut self, now: Instant, node: &NodeEntry) {
        let record = self.records.entry(node.server_id).or_insert_with(|| {
            self.stream_count = self.stream_count.wrapping_add(1);
            Record {
                id: self.stream_count,
                node: *node,
                requested_at: now,
                min_probe_time: Instant::default(),
                is_continuous: false,
                stats: None,
            }
        });
        record.requested_at = now;
    }

    /// Probes `node` continuously, and at once if its latest probes are from before `min_probe_time`.
    pub(crate) fn request_stream(
        &mut self,
        now: Instant,
        node: &NodeEntry,
        min_probe_time: Instant,
    ) {
        self.request_check(now, node);
        self.records.entry(node.server_id).and_modify(|record| {
            record.min_probe_time = record.min_probe_time.max(min_probe_time);
            record.is_continuous = true;
        });
    }

    pub(crate) fn get_stats(&self, server_id: ServerId) -> Option<&[ProbeStats]> {
        self.records.get(&server_id)?.stats.as_deref()
    }

    /// Each probed node, its statistics, and the time from which probes verify it.
    pub(crate) fn iter_streams(
        &self,
    ) -> impl Iterator<Item = (&NodeEntry, Option<&[ProbeStats]>, Instant)> {
        (self.records.values()).map(|it| (&it.node, it.stats.as_deref(), it.min_probe_time))
    }

    /// Makes the next drain probe its targets afresh.
    pub(crate) fn end_streams(&mut self) {
        self.records.clear();
    }

    /// Reads the worker's statistics, and ends the streams to processes that have left `table`.
    pub(crate) fn read_stats(&mut self, now: Instant, table: &MemberTable, workers: &Workers) {
        let status = workers.statuses().next();
        self.records.retain(|&server_id, record| {
            record.stats = status.and_then(|it| it.probes.get(&record.id).cloned());
            let node = (table.get_node(server_id)).filter(|it| it.endpoint == record.node.endpoint);
            record.node = *node.unwrap_or(&record.node);
            node.is_some() && now < record.requested_at + POLICY.max_drain_delay
        });
    }

    /// Tells the worker about any change. It must have got the table of `membership`.
    pub(crate) fn update_worker(
        &mut self,
        (local_id, reply_mode): (ServerId, ReplyMode),
        membership: &Membership,
        workers: &mut Workers,
    ) {
        if self.records.is_empty() && self.streams.is_empty() {
            return;
        }
        let table = membership.table();
        let routers = table.router_entries().iter().filter(|it| it.is_preferred);
        let mut routers = Vec::from_iter(routers.map(|it| ProbeRelay::Member(it.endpoint)));
        routers.dedup();
        // Behind a balancer every node passes client packets on.
        let has_balancer = reply_mode == ReplyMode::Direct
            && (routers.is_empty() || workers.get_last_service_packet().is_some());
        routers.extend((membership.list_unused_routers()).map(ProbeRelay::UnheardRouter));
        routers.sort_by_key(|relay| relay.get_endpoint().map(|it| it.site_address));
        let create_stream = |(&target, record): (&ServerId, &Record)| {
            let offset = (usize::from(local_id.0) + usize::from(target.0)) * MAX_RELAY_COUNT;
            let sample = routers.iter().cycle().skip(offset % routers.len().max(1));
            let mut relays =
                Vec::from_iter(sample.take(routers.len().min(MAX_RELAY_COUNT)).copied());
            if has_balancer {
                relays.push(ProbeRelay::Local);
                let nodes = list_serving_nodes(table, target).filter(|it| it.is_reachable);
                let nodes = nodes
                    .filter(|it| it.server_id != local_id)
                    .take(MAX_RELAY_COUNT);
                relays.extend(nodes.map(|node| ProbeRelay::Member(node.endpoint)));
            }
            ProbeStream {
                id: record.id,
                target,
                worker_count: record.node.endpoint.worker_count,
                relays,
                min_probe_time: record.min_probe_time,
                is_continuous: record.is_continuous,
            }
        };
        let streams = Vec::from_iter(self.records.iter().map(create_stream));
        if streams != self.streams {
            self.streams.clone_from(&streams);
            workers.send(0, SiteCommand::SetProbeStreams(streams));
        }
    }
}

/// The other serving nodes, from the one that follows `server_id`.
pub(crate) fn list_serving_nodes(
    table: &MemberTable,
    server_id: ServerId,
) -> impl Iterator<Item = &NodeEntry> {
    let position = table.nodes().partition_point(|it| it.server_id < server_id);
    let (earlier, later) = table.nodes().split_at(position);
    (later.iter().chain(earlier))
        .filter(move |node| node.server_id != server_id && node.state == MemberState::Serving)
}
