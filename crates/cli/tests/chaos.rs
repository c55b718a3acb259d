//! The fault scenarios on real processes. Each test runs every variant of one scenario.
//!
//! They need `unshare`, `ip`, `tc`, `nft` and unprivileged user namespaces, and they check stalls,
//! so run them one at a time on a release build:
//!
//! ```text
//! cargo test --release -p quic-handoff-cli --features failpoints --test chaos -- --ignored --test-threads 1
//! ```
//!
//! Append `quick::` for the subset that CI runs.

use std::process::{Command, Stdio};

use serde_json::Value;

/// Runs `quic-handoff chaos`, requires that it passes, and returns the checker's counts.
fn run_chaos(arguments: &str) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_quic-handoff"))
        .args(["chaos", "--json"])
        .args(arguments.split(' '))
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    let summary = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "chaos {arguments}: {summary}");
    serde_json::from_str::<Value>(&summary).unwrap()["report"]["counts"].take()
}

fn assert_handoffs_keep_promises(arguments: &str) -> Value {
    let counts = run_chaos(arguments);
    assert_ne!(counts["owner_changes"], 0, "nothing moved: {counts}");
    counts
}

fn assert_nothing_is_lost(arguments: &str) {
    let counts = assert_handoffs_keep_promises(arguments);
    for name in ["lost_with_owner", "lost_in_doubt", "lost_joining"] {
        assert_eq!(counts[name], 0, "{counts}");
    }
}

macro_rules! declare_tests {
    ($($name:ident: $assertion:ident($arguments:expr);)*) => {$(
        #[test]
        #[ignore = "needs user namespaces, nftables, iproute2 and idle cores"]
        fn $name() {
            $assertion($arguments);
        }
    )*};
}

macro_rules! at_full_size {
    ($scenario:literal) => {
        concat!(
            "--connections 15000 --rate-scale 0.15 --scenario ",
            $scenario
        )
    };
}

declare_tests! {
    planned_drain_moves_15000_connections: assert_nothing_is_lost(at_full_size!("planned"));
    rooms_survive_a_pause_at_each_step: assert_handoffs_keep_promises("--rooms --scenario source-paused --scenario target-paused");
    rooms_end_whole_in_a_crash_at_each_step: assert_handoffs_keep_promises("--rooms --scenario source-killed --scenario target-killed");
    rooms_survive_a_cut_link_at_each_step: assert_nothing_is_lost("--rooms --scenario peer-link-cut");
    starved_target_stalls_no_connection: assert_nothing_is_lost(at_full_size!("starved-target"));
    slow_peer_link_stalls_no_connection: assert_nothing_is_lost(at_full_size!("slow-peer-link"));
    lossy_peer_link_stalls_no_connection: assert_nothing_is_lost(at_full_size!("lossy-peer-link"));
    drain_outlasts_timeout_of_first_dial: assert_nothing_is_lost("--scenario late-peer-link");
    routing_lag_of_2_seconds_drops_no_packet: assert_nothing_is_lost("--scenario routing-lag");
    backed_up_qdisc_leaves_one_sender: assert_nothing_is_lost("--scenario backed-up-queue");
    unresolved_neighbor_stalls_no_connection: assert_nothing_is_lost("--scenario unresolved-neighbor");
    interrupted_copy_keeps_every_promise: assert_handoffs_keep_promises("--scenario copy-interrupted");
    chained_handoffs_survive_lost_retirements: assert_nothing_is_lost("--scenario chained-handoffs");
    simultaneous_drains_lose_nothing: assert_nothing_is_lost("--scenario simultaneous-drains");
    drain_to_full_peers_is_refused: run_chaos("--scenario peers-full");
    misconfigured_target_is_not_used: assert_nothing_is_lost("--scenario target-misconfigured");
    target_whose_replies_are_dropped_loses_nothing:
        assert_nothing_is_lost(at_full_size!("target-replies-dropped"));
    in_place_upgrade_moves_15000_connections: assert_nothing_is_lost(at_full_size!("node-upgrade"));
    router_restart_loses_no_connection: assert_nothing_is_lost("--scenario router-killed");
    handshakes_and_closes_race_drain: assert_nothing_is_lost("--scenario connection-churn");
    open_handshakes_move: assert_nothing_is_lost("--scenario open-handshakes");
    bulk_transfers_do_not_delay_voice: assert_nothing_is_lost("--scenario bulk-beside-voice");
    unreachable_clients_survive_power_off: assert_nothing_is_lost("--scenario unreachable-clients");
    crash_of_a_former_owner_breaks_no_promise:
        assert_handoffs_keep_promises("--scenario former-owner-crashes");
    paused_connector_loses_nothing: assert_nothing_is_lost("--scenario connector-paused");
    connector_handover_loses_nothing: assert_nothing_is_lost("--scenario connector-handover");
    single_failure_loses_no_replicated_connection:
        assert_nothing_is_lost("--scenario takeover,witness-killed");
    kill_at_any_step_of_an_upgrade_loses_no_replicated_connection:
        assert_nothing_is_lost("--replication --scenario node-upgrade-killed");
    single_failure_loses_no_replicated_room: assert_nothing_is_lost("--rooms --scenario takeover");
    random_faults_break_no_promise: assert_handoffs_keep_promises("--scenario random-faults");
}

/// Six loopback addresses of a new network namespace take the role of machines.
#[test]
#[ignore = "needs user namespaces, nftables, iproute2 and idle cores"]
fn records_of_separate_machines_are_checked_together() {
    const SCRIPT: &str = r#"
        PATH=$PATH:/usr/sbin ip link set lo up mtu 1500
        "$0" chaos credentials credentials
        start_time=$(($(date +%s) + 3))
        machines=$(seq --format 127.0.1.%g --separator , 6)
        for index in $(seq 6); do
            "$0" chaos machine --scenario backed-up-queue --dir machine-$index \
                --machines $machines --address 127.0.1.$index --interface lo \
                --start-at $start_time --clock-uncertainty 0s --credentials credentials >&2 &
        done
        wait
        "$0" check --json machine-*/histories
    "#;
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new("unshare")
        .args(["--user", "--map-root-user", "--net", "sh", "-ec", SCRIPT])
        .arg(env!("CARGO_BIN_EXE_quic-handoff"))
        .current_dir(&directory)
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success(), "{report}");
    assert_ne!(report["counts"]["owner_changes"], 0);
}

#[test]
#[cfg(not(feature = "failpoints"))]
fn default_build_refuses_scenarios_that_need_failpoints() {
    let output = Command::new(env!("CARGO_BIN_EXE_quic-handoff"))
        .args(["chaos", "--scenario", "source-killed"])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("--features failpoints"));
}

#[cfg(feature = "failpoints")]
mod at_each_step {
    use super::*;

    declare_tests! {
        paused_source_races_key_updates: assert_handoffs_keep_promises("--scenario source-paused");
        killed_source_leaves_exact_prefixes: assert_handoffs_keep_promises("--scenario source-killed");
        target_failure_before_ready_leaves_connections_on_source:
            assert_handoffs_keep_promises("--scenario target-fails-before-ready");
        paused_target_breaks_no_promise: assert_handoffs_keep_promises("--scenario target-paused");
        killed_target_breaks_no_promise: assert_handoffs_keep_promises("--scenario target-killed");
        sigterm_after_ready_loses_nothing: assert_nothing_is_lost("--scenario target-terminated");
        cut_peer_link_loses_nothing: assert_nothing_is_lost("--scenario peer-link-cut");
        paused_connector_handover_loses_nothing:
            assert_nothing_is_lost("--scenario connector-handover-paused");
        killed_connector_handover_leaves_exact_prefixes:
            assert_handoffs_keep_promises("--scenario connector-handover-killed");
        process_killed_in_an_upgrade_breaks_no_promise:
            assert_handoffs_keep_promises("--scenario node-upgrade-killed");
        process_paused_in_an_upgrade_loses_nothing:
            assert_nothing_is_lost("--scenario node-upgrade-paused");
        isolated_node_breaks_no_promise: assert_handoffs_keep_promises("--scenario node-isolated");
    }
}

/// Small trials with fixed seeds, which fit on 2 cores.
mod quick {
    use super::*;

    macro_rules! one_small_trial {
        ($arguments:literal) => {
            concat!("--connections 200 --rate-scale 0.5 --trials 1 ", $arguments)
        };
    }

    declare_tests! {
        planned_drain_loses_nothing: assert_nothing_is_lost(one_small_trial!("--scenario planned"));
        planned_drain_of_rooms_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--rooms --scenario planned"));
        open_handshakes_move: assert_nothing_is_lost(one_small_trial!("--scenario open-handshakes"));
        backed_up_qdisc_leaves_one_sender:
            assert_nothing_is_lost(one_small_trial!("--scenario backed-up-queue"));
        target_whose_replies_are_dropped_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario target-replies-dropped"));
        paused_connector_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario connector-paused"));
        unreachable_clients_survive_restart:
            assert_nothing_is_lost(one_small_trial!("--scenario unreachable-clients --seed 1"));
    }

    #[cfg(feature = "failpoints")]
    declare_tests! {
        source_paused_before_commit_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario source-paused --seed 12"));
        target_paused_among_handshakes_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario handshake-faults --seed 10"));
        target_paused_after_release_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario target-paused --seed 11"));
        // The kill needs a second batch for one of three random targets. That target gets none with
        // a probability of up to 4% for 200 connections, and 0.0004% for 600.
        target_killed_after_ready_breaks_no_promise: assert_handoffs_keep_promises(
            "--connections 600 --rate-scale 0.5 --trials 1 --scenario target-killed --seed 2"
        );
        new_connector_paused_before_its_claim_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario connector-handover-paused --seed 29"));
        old_connector_killed_after_sending_its_state_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario connector-handover-killed --seed 3"));
        new_process_paused_in_an_upgrade_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario node-upgrade-paused --seed 25"));
        link_cut_before_commit_loses_nothing:
            assert_nothing_is_lost(one_small_trial!("--scenario peer-link-cut --seed 31"));
    }
}
