//! The routers' part of a drain.

use std::time::Duration;

use anyhow::Result;
use quic_handoff_admin::{DrainPhase, DrainProgress, NodeState, RouterAction, RouterStatus};

use super::Arguments;
use crate::output::print_progress;
use crate::routers::{RouterRelay, describe_router};

/// Drains `routers`, and adds the result to that of the nodes, `total`.
pub fn drain_routers(
    arguments: &Arguments,
    relay: &mut RouterRelay,
    routers: &mut [RouterStatus],
    total: &mut DrainProgress,
) -> Result<()> {
    let action = match arguments.hold {
        true => RouterAction::Hold(arguments.reason.clone().unwrap_or_default()),
        false => RouterAction::Drain,
    };
    for router in routers.iter_mut() {
        relay.apply_action(router, action.clone())?;
    }
    relay.wait_for_holds(routers)?;
    // The operator withdraws the route of such a router, and needs this command to end first.
    let awaits_operator = |router: &RouterStatus| {
        !arguments.nodes.has_only_routers() && router.awaits_balancer && !router.is_health_checked
    };
    let is_done =
        |router: &RouterStatus| router.state == NodeState::Drained || awaits_operator(router);
    let is_cancelled = |router: &RouterStatus| router.state == NodeState::Serving;
    let timeout = match arguments.detach {
        true => Duration::ZERO,
        false => arguments.deadline.get_router_timeout(),
    };
    relay.wait_until(routers, timeout, |it| is_done(it) || is_cancelled(it))?;
    for router in routers.iter() {
        print_progress(describe_router(router));
        if !is_done(router) && !arguments.detach {
            total.reasons.push(describe_router(router));
        }
    }
    if !routers.iter().all(is_done) {
        total.safe_to_stop_ms = None;
        total.phase = if routers.iter().any(is_cancelled) {
            DrainPhase::Cancelled
        } else if arguments.detach {
            DrainPhase::WaitingForRouters
        } else {
            DrainPhase::TimedOut
        };
    }
    Ok(())
}
