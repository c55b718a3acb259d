//! A node's metrics, for Prometheus and for `status`. `docs/metrics.md` lists them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use prometheus_client::encoding::text;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::{MetricType, info::Info};
use prometheus_client::registry::Registry;
use quic_handoff_admin::NodeState;
use quic_handoff_controller::{Controller, DrainTotals};
use quic_handoff_handoff::{Distribution, Refusal};
use quic_handoff_routing::Role;
use quic_handoff_types::{Cost, Purpose};
use quic_handoff_worker_messages::{ReplicationStatus, Status};

use crate::application_metrics::register_application_metrics;
use crate::shared::Shared;
use crate::worker::SocketCounters;

/// Upper bounds in microseconds, with one at each target and at the promise of 300 ms.
const FREEZE_BUCKETS: &[u64] = &[
    250, 500, 1_000, 2_000, 5_000, 10_000, 20_000, 50_000, 100_000, 300_000, 1_000_000,
];
const SNAPSHOT_BUCKETS: &[u64] = &[
    512,
    1 << 10,
    2 << 10,
    4 << 10,
    16 << 10,
    64 << 10,
    1 << 20,
    16 << 20,
];

/// The values at one instant. The control thread collects them, and the caller's thread encodes.
pub(crate) struct Metrics {
    counters: Vec<Metric>,
    gauges: Vec<Metric>,
    drains: DrainTotals,
    pub(crate) application: crate::Metrics,
    build_labels: Vec<(&'static str, String)>,
}

struct Metric {
    name: &'static str,
    help: &'static str,
    /// The name of its only label, if it has one.
    label: Option<&'static str>,
    /// Each value, after the value of the label.
    samples: Vec<(&'static str, u64)>,
}

impl Metric {
    fn new(name: &'static str, help: &'static str, value: u64) -> Self {
        Self {
            name,
            help,
            label: None,
            samples: vec![("", value)],
        }
    }

    fn with_label(
        name: &'static str,
        help: &'static str,
        label: &'static str,
        samples: impl Into<Vec<(&'static str, u64)>>,
    ) -> Self {
        Self {
            name,
            help,
            label: Some(label),
            samples: samples.into(),
        }
    }

    /// Calls `set_value` on each member of a new family, and registers the family.
    fn register<
        M: Default + prometheus_client::registry::Metric + prometheus_client::metrics::TypedMetric,
    >(
        &self,
        registry: &mut Registry,
        set_value: impl Fn(&M, u64),
    ) {
        let Some(label) = self.label else {
            let metric = M::default();
            set_value(&metric, self.samples[0].1);
            return registry.register(self.name, self.help, metric);
        };
        let family = Family::<[(&str, &str); 1], M>::default();
        for &(label_value, value) in &self.samples {
            set_value(&family.get_or_create(&[(label, label_value)]), value);
        }
        registry.register(self.name, self.help, family);
    }
}

impl Metrics {
    pub(crate) fn collect(
        controller: &Controller,
        sockets: &[SocketCounters],
        worker_application_metrics: &[crate::Metrics],
        rejected_heartbeat_count: u64,
        shared: &Shared,
    ) -> Self {
        let drains = controller.sum_drains();
        let mut counters = collect_connection_counters(controller, &drains);
        counters.extend(collect_packet_counters(controller, sockets));
        counters.extend(collect_replication_counters(controller));
        counters.push(Metric::new(
            "failed_reloads",
            "Reloads that left the previous configuration in force",
            shared.failed_reload_count.load(Ordering::Relaxed),
        ));
        let heartbeats = controller.membership().counters();
        counters.extend([
            Metric::with_label(
                "heartbeat_datagrams",
                "Datagrams on the heartbeat socket",
                "event",
                [
                    ("sent", heartbeats.sent_datagrams),
                    ("received", heartbeats.received_datagrams),
                    ("rejected", rejected_heartbeat_count),
                ],
            ),
            Metric::with_label(
                "heartbeat_bytes",
                "UDP payload bytes on the heartbeat socket",
                "event",
                [
                    ("sent", heartbeats.sent_bytes),
                    ("received", heartbeats.received_bytes),
                ],
            ),
        ]);
        let mut application = crate::Metrics::default();
        for metrics in worker_application_metrics {
            application.merge(metrics);
        }
        let build_labels = vec![
            (
                "server_id",
                shared.get_settings().config.server_id.to_string(),
            ),
            ("release", shared.hello.capabilities.release.clone()),
            (
                "application_version",
                shared.application_version.clone().unwrap_or_default(),
            ),
            ("application", shared.application.name.clone()),
        ];
        Self {
            counters,
            gauges: collect_gauges(controller, shared),
            drains,
            application,
            build_labels,
        }
    }

    /// The counters, each named `name` or `name.label_value`.
    pub(crate) fn list_counters(&self) -> BTreeMap<String, u64> {
        let mut counters = BTreeMap::new();
        for Metric {
            name,
            label,
            samples,
            ..
        } in &self.counters
        {
            for &(label_value, value) in samples {
                counters.insert(
                    label.map_or_else(|| name.to_string(), |_| format!("{name}.{label_value}")),
                    value,
                );
            }
        }
        counters
    }

    /// The OpenMetrics text.
    pub(crate) fn encode(self) -> String {
        let mut registry = Registry::with_prefix("quic_handoff");
        registry.register("build", "The node's identity", Info::new(self.build_labels));
        for gauge in &self.gauges {
            gauge.register(&mut registry, |metric: &Gauge, value| {
                _ = metric.set(value as i64)
            });
        }
        for counter in &self.counters {
            counter.register(&mut registry, |metric: &Counter, value| {
                _ = metric.inc_by(value)
            });
        }
        let freeze_times = Buckets::new(&self.drains.freeze_times, FREEZE_BUCKETS, 1e6);
        registry.register(
            "freeze_seconds",
            "The time from a freeze on this node until the connection ran again",
            freeze_times,
        );
        let snapshot_sizes = Buckets::new(&self.drains.snapshot_sizes, SNAPSHOT_BUCKETS, 1.0);
        registry.register(
            "snapshot_bytes",
            "The size of each snapshot that left this node",
            snapshot_sizes,
        );
        register_application_metrics(&mut registry, &self.application);
        let mut body = String::new();
        text::encode(&mut body, &registry).expect("writing to a string cannot fail");
        body
    }
}

fn sum_statuses(controller: &Controller, get_value: impl Fn(&Status) -> u64) -> u64 {
    controller.worker_statuses().map(get_value).sum()
}

fn collect_replication_counters(controller: &Controller) -> [Metric; 3] {
    let sum = |get_value: fn(&ReplicationStatus) -> u64| {
        sum_statuses(controller, |status| get_value(&status.replication))
    };
    [
        Metric::new(
            "takeovers",
            "Connections that the node has taken over as a standby",
            sum(|it| it.takeover_count),
        ),
        Metric::new(
            "replication_log_bytes",
            "Bytes sent to standbys, without retransmissions",
            sum(|it| it.statistics.log_bytes),
        ),
        Metric::with_label(
            "replication_events",
            "Workers' suspicions of their partners, and changes of owner",
            "event",
            [
                ("standby_timeout", sum(|it| it.statistics.standby_timeouts)),
                ("owner_timeout", sum(|it| it.statistics.owner_timeouts)),
                ("promotion", sum(|it| it.statistics.promotions)),
                ("resignation", sum(|it| it.statistics.resignations)),
            ],
        ),
    ]
}

fn collect_gauges(controller: &Controller, shared: &Shared) -> Vec<Metric> {
    let sum = |get_value: fn(&Status) -> usize| {
        sum_statuses(controller, |status| get_value(status) as u64)
    };
    let states = [
        ("serving", NodeState::Serving),
        ("cordoned", NodeState::Cordoned),
        ("draining", NodeState::Draining),
        ("drained", NodeState::Drained),
    ];
    let membership = controller.membership();
    let router_count = membership
        .members()
        .filter(|member| member.role == Role::Router)
        .count() as u64;
    let node_count = membership.members().count() as u64 - router_count + 1;
    let settings = shared.get_settings();
    let to_unix_time = |time: SystemTime| {
        time.duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs()
    };
    let expiries = vec![
        ("site", to_unix_time(settings.site_certificate_expiry)),
        (
            "public",
            to_unix_time(settings.get_public_certificate_expiry()),
        ),
    ];
    let load = membership.local().measured_load.unwrap_or_default();
    let describe_resource = |name, help, index: usize, divisor: u64| {
        let amounts = [
            ("used", load.used),
            ("spare", load.spare),
            ("total", load.total),
        ];
        let is_limited = load.total.to_array()[index] < Cost::UNKNOWN_LIMIT;
        let samples = amounts.map(|(kind, cost)| (kind, cost.to_array()[index] / divisor));
        Metric::with_label(
            name,
            help,
            "kind",
            &samples[..if is_limited { 3 } else { 1 }],
        )
    };
    vec![
        describe_resource(
            "capacity_cpu_microcores",
            "CPU time, in millionths of a 3 GHz core",
            0,
            1_000,
        ),
        describe_resource(
            "capacity_bandwidth_bytes_per_second",
            "Bandwidth towards clients",
            1,
            1,
        ),
        describe_resource("capacity_memory_bytes", "Memory for connections", 2, 1),
        Metric::new(
            "overloaded",
            "1 while a worker is saturated and keeps its clients waiting",
            load.is_overloaded.into(),
        ),
        Metric::with_label(
            "state",
            "1 for the node's current state",
            "state",
            states.map(|(name, state)| (name, u64::from(state == controller.get_state()))),
        ),
        Metric::new(
            "connections",
            "Established connections that the node owns",
            sum(|status| status.connections.established_count),
        ),
        Metric::new(
            "protected_connections",
            "Connections that a standby would take over",
            sum(|status| status.replication.protected_count),
        ),
        Metric::new(
            "replicas",
            "Other nodes' connections and groups that this node would take over",
            sum(|status| status.replication.replica_count),
        ),
        Metric::new(
            "groups",
            "Groups on the node, in any state",
            sum(|status| status.groups.count),
        ),
        Metric::new(
            "handshakes",
            "Handshakes in progress",
            sum(|status| status.connections.handshake_count),
        ),
        Metric::new(
            "suspended_connections",
            "Connections that are frozen, committed or prepared",
            sum(|status| status.connections.suspended_count),
        ),
        Metric::new(
            "held_bytes",
            "Bytes of packets held for suspended connections",
            sum(|status| status.connections.held_bytes),
        ),
        Metric::with_label(
            "table_entries",
            "Entries in the tables that expire",
            "table",
            [
                (
                    "closing_connections",
                    sum(|status| status.connections.closing_count),
                ),
                (
                    "redirects",
                    sum(|status| status.transfers.table_sizes.redirects),
                ),
                (
                    "lookups",
                    sum(|status| status.transfers.table_sizes.lookups),
                ),
                ("links", sum(|status| status.transfers.table_sizes.links)),
                (
                    "outcomes",
                    sum(|status| status.transfers.table_sizes.outcomes),
                ),
            ],
        ),
        Metric::new(
            "connection_limit",
            "The most connections that the node admits",
            membership.local().capacity.into(),
        ),
        Metric::with_label(
            "members",
            "Live members of the site, this node included",
            "role",
            [("node", node_count), ("router", router_count)],
        ),
        Metric::new(
            "silent_nodes",
            "Nodes that are silent, and neither drained nor proven dead",
            membership.count_silent_nodes() as u64,
        ),
        Metric::new(
            "silent_routers",
            "Routers that have fallen silent within the last hour without announcing a stop",
            membership.list_silent_routers().count() as u64,
        ),
        Metric::new(
            "lacks_router",
            "1 if no router is live, although clients seem to need one",
            controller.lacks_router().into(),
        ),
        Metric::new(
            "has_drain_capacity",
            "1 if the serving peers could take this node's connections, or it is leaving",
            (controller.has_drain_capacity(quic_handoff_io::read_clock())).into(),
        ),
        Metric::new(
            "registry_has_quorum",
            "1 if the registry's leader has answered this node within 2 s",
            u64::from(
                membership
                    .registry()
                    .get_leader(quic_handoff_io::read_clock())
                    .is_some(),
            ),
        ),
        Metric::with_label(
            "certificate_expiry_timestamp_seconds",
            "When the certificate expires, or 0 if it is unusable",
            "certificate",
            expiries,
        ),
    ]
}

fn collect_connection_counters(controller: &Controller, drains: &DrainTotals) -> Vec<Metric> {
    let sum = |get_value: fn(&Status) -> u64| sum_statuses(controller, get_value);
    let refusals = Refusal::ALL.map(|reason| {
        (
            reason.name(),
            drains.refused_counts.get(&reason).copied().unwrap_or(0),
        )
    });
    vec![
        Metric::new(
            "accepted_connections",
            "Completed handshakes",
            sum(|status| status.counters.accepted_connections),
        ),
        Metric::new(
            "refused_connections",
            "Connection attempts that a limit refused",
            sum(|status| status.counters.refused_connections),
        ),
        Metric::with_label(
            "closed_connections",
            "Connections that ended on this node",
            "reason",
            [
                ("client", sum(|status| status.counters.closes.client)),
                ("server", sum(|status| status.counters.closes.server)),
                (
                    "idle_timeout",
                    sum(|status| status.counters.closes.idle_timeout),
                ),
                (
                    "transport_error",
                    sum(|status| status.counters.closes.transport_error),
                ),
                ("panic", sum(|status| status.counters.closes.panic)),
                (
                    "handshake_failure",
                    sum(|status| status.counters.closes.handshake_failure),
                ),
            ],
        ),
        Metric::new(
            "dropped_datagram_frames",
            "Application datagrams that a full queue or a smaller path MTU dropped",
            sum(|status| status.counters.dropped_datagram_frames),
        ),
        Metric::new(
            "expired_datagram_frames",
            "Application datagrams that expired before they could be sent",
            sum(|status| status.counters.expired_datagram_frames),
        ),
        Metric::new(
            "application_panics",
            "Panics of the application that had no connection to close",
            sum(|status| status.counters.application_panics),
        ),
        Metric::new(
            "abandoned_inputs",
            "Closed connections whose unread input was discarded after a timeout",
            sum(|status| status.counters.abandoned_inputs),
        ),
        Metric::with_label(
            "outgoing_handoffs",
            "Connections frozen on this node",
            "outcome",
            [
                ("moved", drains.moved_count),
                ("aborted", drains.aborted_count),
                ("lost", drains.lost_count),
            ],
        ),
        Metric::with_label(
            "incoming_handoffs",
            "Connections prepared on this node",
            "outcome",
            [
                ("activated", sum(|status| status.statistics.activated_count)),
                ("discarded", sum(|status| status.statistics.discarded_count)),
            ],
        ),
        Metric::with_label(
            "refused_handoffs",
            "Connections that a drain could not move",
            "reason",
            refusals,
        ),
        Metric::new(
            "copied_bytes",
            "Bytes of large connections sent to targets ahead of their snapshots",
            sum(|status| status.statistics.copied_bytes),
        ),
        Metric::new(
            "deferred_arrivals",
            "Idle connections that arrived without a packet to their clients",
            sum(|status| status.statistics.deferred_count),
        ),
        Metric::new(
            "compactions",
            "Idle connections that were stored as snapshots, here or on their arrival",
            sum(|status| status.counters.compactions + status.counters.compact_arrivals),
        ),
        Metric::new(
            "retransmitted_fragments",
            "OFFER fragments sent again",
            sum(|status| status.statistics.retransmitted_fragment_count),
        ),
        Metric::new(
            "lookups",
            "Searches of the site for a connection's owner",
            sum(|status| status.ingress.lookups.lookup_count),
        ),
        Metric::new(
            "failed_lookups",
            "Lookups that no node answered",
            sum(|status| status.ingress.lookups.failed_lookup_count),
        ),
    ]
}

fn collect_packet_counters(controller: &Controller, sockets: &[SocketCounters]) -> Vec<Metric> {
    let sum = |get_value: fn(&Status) -> u64| sum_statuses(controller, get_value);
    let sum_sockets = |get_value: fn(&SocketCounters) -> u64| sockets.iter().map(get_value).sum();
    let count_sent = |purpose| sum_statuses(controller, |it| it.counters.sent_by_purpose[purpose]);
    let heartbeat_count = controller.membership().counters().sent_datagrams;
    vec![
        Metric::with_label(
            "egress_messages",
            "Packets to clients, records to other members and heartbeats",
            "purpose",
            (Purpose::ALL.iter())
                .map(|&purpose| (purpose.name(), count_sent(purpose)))
                .chain([("heartbeat", heartbeat_count)])
                .collect::<Vec<_>>(),
        ),
        Metric::new(
            "sent_site_datagrams",
            "Datagrams to other members, with replies in relay mode",
            sum(|status| status.counters.sent_site_datagrams),
        ),
        Metric::new(
            "recovery_denials",
            "Probes, copies, retransmissions and queries that the recovery budget delayed or cancelled",
            sum(|status| status.counters.recovery_denials),
        ),
        Metric::with_label(
            "packets",
            "Datagrams from and to clients",
            "event",
            [
                ("received", sum(|status| status.counters.received_packets)),
                ("sent", sum(|status| status.counters.sent_packets)),
                ("held", sum(|status| status.counters.held_packets)),
                ("forwarded", sum(|status| status.counters.forwarded_packets)),
                (
                    "forward_retransmission",
                    sum(|status| status.counters.forward_retransmissions),
                ),
                (
                    "forward_timeout",
                    sum(|status| status.counters.forward_timeouts),
                ),
                (
                    "stateless_reset",
                    sum(|status| status.counters.stateless_resets),
                ),
                (
                    "stateless_response",
                    sum(|status| status.counters.stateless_responses),
                ),
            ],
        ),
        Metric::with_label(
            "dropped_packets",
            "Datagrams that the node or its kernel discarded",
            "reason",
            [
                ("invalid", sum(|status| status.counters.invalid_packets)),
                ("discarded", sum(|status| status.counters.discarded_packets)),
                (
                    "undeliverable",
                    sum(|status| status.counters.dropped_packets),
                ),
                ("overload", sum(|status| status.counters.shed_packets)),
                (
                    "lookup",
                    sum(|status| status.ingress.lookups.dropped_packet_count),
                ),
                (
                    "rejected_site_datagram",
                    sum(|status| status.counters.rejected_site_datagrams),
                ),
                (
                    "rejected_peer_message",
                    sum(|status| status.statistics.rejected_message_count),
                ),
                (
                    "receive_buffer",
                    sum_sockets(|socket| socket.receive_buffer_drops),
                ),
                ("send_queue", sum_sockets(|socket| socket.send_queue_drops)),
                ("send_error", sum_sockets(|socket| socket.send_error_drops)),
                ("above_mtu", sum_sockets(|socket| socket.oversize_drops)),
            ],
        ),
        Metric::with_label(
            "site_datagram_gaps",
            "Site datagrams that were skipped in the sequence, and those that then arrived late",
            "outcome",
            [
                ("skipped", sum(|it| it.counters.site_datagram_gaps.0)),
                ("late", sum(|it| it.counters.site_datagram_gaps.1)),
            ],
        ),
        Metric::new(
            "sent_datagrams",
            "UDP datagrams that the workers sent",
            sum_sockets(|socket| socket.sent_datagrams),
        ),
        Metric::with_label(
            "fast_path_packets",
            "Client packets that bypassed the kernel's IP and UDP layers",
            "direction",
            [
                (
                    "received",
                    sum_sockets(|socket| socket.fast_received_datagrams),
                ),
                ("sent", sum_sockets(|socket| socket.fast_sent_datagrams)),
            ],
        ),
        Metric::new(
            "sent_messages",
            "Messages passed to the kernel, where a GSO batch counts as one",
            sum_sockets(|socket| socket.sent_messages),
        ),
    ]
}

/// A [`Distribution`] as a Prometheus histogram.
#[derive(Debug)]
struct Buckets {
    sum: f64,
    count: u64,
    /// Each upper bound, with the count above the previous bound.
    buckets: Vec<(f64, u64)>,
}

impl Buckets {
    /// Values and `bounds` are divided by `divisor`.
    fn new(distribution: &Distribution, bounds: &[u64], divisor: f64) -> Self {
        let histogram = &distribution.0;
        let mut buckets: Vec<_> = bounds
            .iter()
            .map(|&bound| (bound as f64 / divisor, 0))
            .chain([(f64::INFINITY, 0)])
            .collect();
        for entry in histogram.iter_recorded() {
            buckets[bounds.partition_point(|&bound| bound < entry.value_iterated_to())].1 +=
                entry.count_at_value();
        }
        Self {
            sum: histogram.mean() * histogram.len() as f64 / divisor,
            count: histogram.len(),
            buckets,
        }
    }
}

impl EncodeMetric for Buckets {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        encoder.encode_histogram::<NoLabelSet>(self.sum, self.count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
