//! Scenarios that need no failpoints.

use std::time::Duration;

use rand::RngExt;

use super::{Builder, DRAIN_DELAY, TARGET, milliseconds};
use crate::plan::NodeAction::{
    Drain, DropPackets, DropTcp, LimitRate, MoveConnections, PowerOff, Starve, Terminate,
    UnresolveRouters, Wait,
};
use crate::plan::{ClientAction, Directions, DrainOutcome, Peers, RouterAction, SOURCE, Script};

/// The idle timeout of clients that must survive heavy loss or a long absence.
const LONG_IDLE_TIMEOUT: Duration = milliseconds(30_000);

pub(super) fn drain_and_restart(builder: &mut Builder) {
    builder.add_source_drain(&[]);
    builder.restart_source_after_drain();
}

pub(super) fn terminate_source(builder: &mut Builder) {
    builder.add_script(SOURCE, [Wait(DRAIN_DELAY), Terminate]);
}

/// Sends everything to one target, with keep-alives that leave 800 ms of the idle timeout. Returns
/// a duration for the fault that outlasts the drain.
fn drain_to_single_target(builder: &mut Builder) -> Duration {
    builder.plan.traffic.keep_alive_interval = milliseconds(4200);
    let delay = builder.plan.traffic.keep_alive_interval - builder.estimate_drain_time() / 2;
    builder.add_drain(SOURCE, delay, &[TARGET], DrainOutcome::SafeToStop);
    delay + builder.estimate_drain_time() * 3 + milliseconds(1000)
}

pub(super) fn starve_target(builder: &mut Builder) {
    let duration = drain_to_single_target(builder);
    // The starved target must still be able to carry the traffic that it takes over.
    builder.plan.traffic.rate_scale /= 4.0;
    builder.add_script(TARGET, [Starve(duration)]);
}

pub(super) fn limit_peer_link(builder: &mut Builder) {
    let limit = LimitRate {
        peers: Peers::Node(TARGET),
        bits_per_second: 100_000_000,
        max_delay: milliseconds(50),
        duration: drain_to_single_target(builder),
    };
    builder.add_script(SOURCE, [limit]);
}

pub(super) fn lose_peer_packets(builder: &mut Builder) {
    let loss = DropPackets {
        peers: Peers::Node(TARGET),
        directions: Directions::Both,
        percent: builder.select_variant(&[1, 10]),
        duration: drain_to_single_target(builder),
    };
    builder.add_script(SOURCE, [loss]);
}

/// The cut outlasts the source's first attempt to set up the link.
pub(super) fn delay_peer_link(builder: &mut Builder) {
    let cut = DropTcp {
        peer: TARGET,
        duration: milliseconds(2000),
    };
    builder.add_script(SOURCE, [Wait(DRAIN_DELAY / 2), cut]);
    builder.add_source_drain(&[TARGET]);
}

pub(super) fn delay_routing(builder: &mut Builder) {
    builder.plan.routing_lag = milliseconds(2000);
    drain_and_restart(builder);
}

/// Only the replies are slowed, so a COMMIT that did not wait for them would overtake them.
pub(super) fn back_up_transmit_queue(builder: &mut Builder) {
    let plan = &builder.plan;
    let limit = LimitRate {
        peers: Peers::Routers,
        // About half of what the source sends.
        bits_per_second: (plan.connection_count as f64 * plan.traffic.rate_scale * 25_000.0) as u64,
        max_delay: milliseconds(builder.select_variant(&[30, 200])),
        duration: milliseconds(4000),
    };
    builder.add_script(SOURCE, [limit]);
    builder.add_drain(SOURCE, DRAIN_DELAY * 2, &[], DrainOutcome::SafeToStop);
}

/// The fault ends before the drain starts, and leaves packets in the source's kernel. The source
/// must serve its clients at full speed until it can move them.
pub(super) fn unresolve_neighbor(builder: &mut Builder) {
    builder.add_script(SOURCE, [UnresolveRouters(milliseconds(30))]);
    builder.add_drain(SOURCE, DRAIN_DELAY * 3, &[], DrainOutcome::SafeToStop);
}

pub(super) fn chain_handoffs(builder: &mut Builder) {
    builder.plan.traffic.classes = include_str!("../../workloads/lossy.toml");
    builder.plan.traffic.idle_timeout = LONG_IDLE_TIMEOUT;
    let last_owner = builder.select_variant(&[3, SOURCE]);
    // Unlike a drain, a move leaves the source able to be a target again.
    builder.add_script(
        SOURCE,
        [Wait(DRAIN_DELAY), MoveConnections { target: TARGET }],
    );
    let delay = DRAIN_DELAY + builder.estimate_drain_time();
    let drain = Drain {
        targets: vec![last_owner],
        expected: DrainOutcome::SafeToStop,
    };
    builder.add_script(TARGET, [Wait(delay), drain, PowerOff]);
}

pub(super) fn drain_simultaneously(builder: &mut Builder) {
    builder.add_source_drain(&[]);
    for server_id in TARGET..=builder.select_variant(&[2, 3]) {
        let delay = builder
            .estimate_drain_time()
            .mul_f64(builder.random.random_range(0.0..0.3));
        builder.add_drain(
            server_id,
            DRAIN_DELAY + delay,
            &[],
            DrainOutcome::SafeToStop,
        );
    }
}

pub(super) fn fill_peers(builder: &mut Builder) {
    builder.plan.peer_capacity = Some(1);
    builder.add_drain(SOURCE, DRAIN_DELAY, &[], DrainOutcome::Refused);
}

pub(super) fn kill_router(builder: &mut Builder) {
    builder.plan.router_count = builder.select_variant(&[1, 2]);
    builder.add_source_drain(&[]);
    let delay = builder
        .estimate_drain_time()
        .mul_f64(builder.random.random_range(0.0..0.5));
    let downtime = milliseconds(builder.random.random_range(0..=1000));
    let actions = vec![
        RouterAction::Wait(DRAIN_DELAY + delay),
        RouterAction::Restart(downtime),
    ];
    builder.plan.scripts.push(Script::Router(actions));
}

pub(super) fn pause_connector(builder: &mut Builder) {
    builder.plan.uses_gateway = true;
    builder.add_source_drain(&[]);
    builder.plan.scripts.push(Script::PauseConnector {
        delay: DRAIN_DELAY + builder.estimate_drain_time() / 10,
        duration: milliseconds(1000),
    });
}

pub(super) fn churn_connections(builder: &mut Builder) {
    builder.plan.traffic.mean_lifetime /= 30;
    drain_and_restart(builder);
}

pub(super) fn add_bulk_transfers(builder: &mut Builder) {
    builder.plan.traffic.classes = include_str!("../../workloads/bulk-beside-voice.toml");
    builder.add_drain(SOURCE, DRAIN_DELAY * 4, &[], DrainOutcome::SafeToStop);
}

pub(super) fn disconnect_clients(builder: &mut Builder) {
    builder.plan.traffic.classes = include_str!("../../workloads/lossy.toml");
    builder.plan.traffic.idle_timeout = LONG_IDLE_TIMEOUT;
    builder.add_source_drain(&[]);
    if builder.select_variant(&[false, true]) {
        builder.restart_source_after_drain();
    }
    let absence = milliseconds(4000) + builder.estimate_drain_time();
    builder
        .plan
        .scripts
        .push(Script::Clients(vec![ClientAction::Disappear(absence)]));
}
