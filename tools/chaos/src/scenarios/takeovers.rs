//! Single failures on a site with replication, where every node is an owner and a standby.

use rand::RngExt;

use super::{Builder, DRAIN_DELAY, TARGET, milliseconds};
use crate::plan::NodeAction::{CutPower, DropPackets, Kill, Pause, Start, Wait};
use crate::plan::{ClientAction, Directions, DrainOutcome, Peers, RouterAction, SOURCE, Script};

/// The failure strikes at a random time, which key updates precede by at most 30 ms.
pub(super) fn fail_node(builder: &mut Builder) {
    builder.plan.uses_replication = true;
    // The second is longer than the clients' idle timeout.
    let duration = milliseconds(builder.select_randomly(&[1300, 7000]));
    let isolation = DropPackets {
        peers: Peers::All,
        directions: Directions::Both,
        percent: 100,
        duration,
    };
    let fault = builder.select_variant(&[
        vec![Kill, Wait(duration), Start],
        vec![CutPower(duration), Start],
        vec![Pause(duration)],
        vec![isolation],
    ]);
    let (server_id, has_drain) =
        builder.select_variant(&[(SOURCE, false), (SOURCE, true), (TARGET, true)]);
    if has_drain {
        builder.add_drain(SOURCE, DRAIN_DELAY, &[], DrainOutcome::Any);
    }
    let fraction = builder.random.random_range(0.0..0.6);
    let delay = DRAIN_DELAY + builder.estimate_drain_time().mul_f64(fraction);
    builder.add_script(server_id, [vec![Wait(delay)], fault].concat());
    let update_delay = delay - milliseconds(builder.random.random_range(0..30));
    let actions = vec![ClientAction::Wait(update_delay), ClientAction::UpdateKeys];
    builder.plan.scripts.push(Script::Clients(actions));
}

/// A router's new process has none of its predecessor's votes, so each pair needs another witness.
pub(super) fn kill_witness(builder: &mut Builder) {
    builder.plan.uses_replication = true;
    let restart = RouterAction::Restart(milliseconds(300));
    builder.plan.scripts.push(Script::Router(vec![restart]));
    builder.add_script(SOURCE, [Wait(milliseconds(3500)), Kill]);
}
