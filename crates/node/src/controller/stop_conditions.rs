//! When a node without connections is safe to stop.

use std::time::Duration;

use quic_handoff_types::Instant;

use super::site_view::SiteView;
use super::workers::Workers;
use crate::ReplyMode;

/// How long the tunnel must be silent after every member has acknowledged the `Drained` state. It
/// covers packets that were routed by the previous table and are still in flight.
const TUNNEL_QUIET_PERIOD: Duration = Duration::from_millis(20);

/// Why the emptied node is not yet safe to stop, if it is not.
pub(super) fn find_unmet_stop_condition(
    drain_start_time: Instant,
    acknowledgement_time: Option<Instant>,
    site: &SiteView,
    workers: &Workers,
) -> Option<&'static str> {
    let Some(acknowledgement_time) = acknowledgement_time else {
        return Some("a router or a node has not acknowledged that this node is drained");
    };
    let sample_time = workers.oldest_sample_time();
    let last_tunnel_packet = workers
        .statuses()
        .filter_map(|status| status.last_tunnel_packet)
        .max();
    let last_service_packet = workers
        .statuses()
        .filter_map(|status| status.last_service_packet)
        .max();
    let has_balancer = site.reply_mode == ReplyMode::Direct
        && (last_service_packet.is_some() || !site.has_router());
    let balancer_quiet_start = last_service_packet
        .unwrap_or_default()
        .max(drain_start_time);
    if has_balancer && sample_time < balancer_quiet_start + site.policy.balancer_quiet_period {
        Some("the balancer still sends client packets to this node; check that it follows /ready")
    } else if sample_time
        < last_tunnel_packet
            .unwrap_or_default()
            .max(acknowledgement_time)
            + TUNNEL_QUIET_PERIOD
    {
        Some("routers or peers still send client packets to this node")
    } else if !workers.are_empty() {
        Some("the node still holds packets")
    } else {
        None
    }
}
