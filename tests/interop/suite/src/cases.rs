//! The cases, which are the same for every client. `tests/interop/README.md` describes them.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use interop_driver::Message;
use quic_handoff_config::{CipherSuite, NodeConfig};

use crate::capture::{Dissection, field};
use crate::handshakes;
use crate::process::wait_until;
use crate::proxy::Direction::{self, ToClient, ToServer};
use crate::proxy::Impairment;
use crate::resets;
use crate::scenario::Scenario;
use crate::takeovers;
use crate::traffic::{Tally, Workload};

const HANDOFF_COUNT: usize = 3;
/// The time for a client's key update to reach the owner.
const KEY_UPDATE_DELAY: Duration = Duration::from_millis(80);

pub struct Case {
    pub name: &'static str,
    /// The label of its row in the table.
    pub title: &'static str,
    pub configure_node: fn(&mut NodeConfig),
    pub workload: Workload,
    /// What each owner must serve before the connection moves on.
    pub quota: Tally,
    pub script: fn(&mut Scenario) -> Result<()>,
    /// Whether the script ends with a stateless reset, which the capture's checks would refuse.
    pub ends_with_reset: bool,
    /// Looks for evidence that the case happened.
    pub check_capture: fn(&Dissection) -> Result<()>,
}

const BASE: Case = Case {
    name: "",
    title: "",
    configure_node: |_| {},
    workload: Workload {
        request_length: 16 << 10,
        short_stream_count: 2,
        datagram_window: None,
    },
    quota: Tally {
        response_bytes: 128 << 10,
        short_streams: 3,
        ticks: 3,
        datagrams: 3,
    },
    script: |scenario| {
        scenario.connect()?;
        scenario.hand_off(HANDOFF_COUNT)
    },
    ends_with_reset: false,
    check_capture: |_| Ok(()),
};

macro_rules! define_cipher_case {
    ($name:literal, $title:literal, $suite:ident) => {
        Case {
            name: $name,
            title: $title,
            configure_node: |node| node.tls.preferred_cipher_suite = Some(CipherSuite::$suite),
            check_capture: |capture| check_cipher_suite(capture, CipherSuite::$suite),
            ..BASE
        }
    };
}

pub static CASES: [Case; 23] = [
    Case {
        name: "transfer",
        title: "transfer both ways",
        workload: Workload {
            request_length: 32 << 10,
            ..BASE.workload
        },
        quota: Tally {
            response_bytes: 1 << 20,
            ..BASE.quota
        },
        ..BASE
    },
    Case {
        name: "many_streams",
        title: "many streams",
        workload: Workload {
            short_stream_count: 60,
            ..BASE.workload
        },
        quota: Tally {
            short_streams: 250,
            ..BASE.quota
        },
        ..BASE
    },
    Case {
        name: "datagrams",
        title: "datagrams",
        workload: Workload {
            request_length: 100,
            datagram_window: Some(8),
            ..BASE.workload
        },
        quota: Tally {
            response_bytes: 1000,
            datagrams: 250,
            ..BASE.quota
        },
        ..BASE
    },
    define_cipher_case!("aes_128", "AES-128-GCM", Aes128Gcm),
    define_cipher_case!("aes_256", "AES-256-GCM", Aes256Gcm),
    define_cipher_case!("chacha20", "ChaCha20-Poly1305", ChaCha20Poly1305),
    Case {
        name: "client_key_update",
        title: "key update by the client",
        script: |scenario| run_key_updates(scenario, ToClient),
        check_capture: check_key_updates,
        ..BASE
    },
    Case {
        name: "server_key_update",
        title: "key update by the server",
        configure_node: |node| node.transport.key_update_interval = Some(100),
        script: |scenario| run_key_updates(scenario, ToServer),
        check_capture: check_key_updates,
        ..BASE
    },
    Case {
        name: "rebinding",
        title: "rebinding",
        script: run_rebindings,
        check_capture: |capture| {
            let count = capture.list_values(ToServer, field::PATH_RESPONSE).len();
            ensure!(
                count >= HANDOFF_COUNT,
                "the client sent {count} PATH_RESPONSE frames"
            );
            Ok(())
        },
        ..BASE
    },
    Case {
        name: "black_hole",
        title: "2 s black hole",
        script: run_black_hole,
        ..BASE
    },
    Case {
        name: "loss",
        title: "2% loss",
        script: run_with_loss,
        ..BASE
    },
    Case {
        name: "retry",
        title: "Retry",
        configure_node: |node| node.limits.retry_threshold = Some(0),
        check_capture: |capture| {
            let issued = capture.list_values(ToClient, field::RETRY_TOKEN);
            let returned = capture.list_values(ToServer, field::TOKEN);
            ensure!(
                issued.iter().any(|token| returned.contains(token)),
                "the client returned no Retry token"
            );
            Ok(())
        },
        ..BASE
    },
    Case {
        name: "resumption",
        title: "resumption",
        script: run_resumption,
        check_capture: |capture| {
            ensure!(
                !capture
                    .list_values(ToClient, field::SELECTED_TICKET)
                    .is_empty(),
                "no ServerHello accepted a ticket"
            );
            Ok(())
        },
        ..BASE
    },
    Case {
        name: "ten_handoffs",
        title: "ten handoffs in a row",
        quota: Tally {
            response_bytes: 1,
            short_streams: 1,
            ticks: 1,
            datagrams: 1,
        },
        script: |scenario| {
            scenario.connect()?;
            scenario.hand_off(10)
        },
        ..BASE
    },
    Case {
        name: "source_killed",
        title: "source killed",
        script: run_with_kills,
        ..BASE
    },
    Case {
        name: "idle",
        title: "idle connection",
        script: run_idle_connection,
        ..BASE
    },
    Case {
        name: "handshake_before_flight",
        title: "handshake, before the server's flight arrives",
        script: handshakes::move_before_server_flight,
        ..BASE
    },
    Case {
        name: "handshake_before_finished",
        title: "handshake, before the client's Finished arrives",
        script: handshakes::move_before_client_finished,
        ..BASE
    },
    Case {
        name: "takeover",
        title: "takeover of a dead owner",
        configure_node: |node| node.replication.enabled = true,
        script: takeovers::replace_dead_owner,
        ..BASE
    },
    Case {
        name: "takeover_in_key_updates",
        title: "takeover of a paused owner, with key updates",
        configure_node: |node| {
            node.replication.enabled = true;
            node.transport.key_update_interval = Some(100);
        },
        script: run_takeover_in_key_updates,
        check_capture: check_key_updates,
        ..BASE
    },
    Case {
        name: "reset",
        title: "reset after a crash",
        script: |scenario| resets::crash_owner(scenario, 0, Duration::ZERO),
        ends_with_reset: true,
        ..BASE
    },
    Case {
        name: "reset_after_handoff",
        title: "reset after a handoff and a crash",
        script: |scenario| resets::crash_owner(scenario, 1, resets::CRASH_DELAY),
        ends_with_reset: true,
        ..BASE
    },
    Case {
        name: "immediate_reset_after_handoff",
        title: "reset after a handoff and an immediate crash",
        script: |scenario| resets::crash_owner(scenario, 1, Duration::ZERO),
        ends_with_reset: true,
        ..BASE
    },
];

fn check_cipher_suite(capture: &Dissection, suite: CipherSuite) -> Result<()> {
    let mut selected = capture.list_values(ToClient, field::CIPHER_SUITE);
    selected.dedup();
    ensure!(
        selected == [format!("{:#06x}", suite as u16)],
        "the server selected {selected:?}"
    );
    Ok(())
}

fn check_key_updates(capture: &Dissection) -> Result<()> {
    for direction in Direction::BOTH {
        let mut phases = capture.list_values(direction, field::KEY_PHASE);
        phases.dedup();
        ensure!(
            phases.len() > HANDOFF_COUNT,
            "the key phases {direction:?} were {phases:?}"
        );
    }
    Ok(())
}

/// At each handoff a key update is in progress: the proxy holds its answer, which travels in
/// `answer_direction`.
fn run_key_updates(scenario: &mut Scenario, answer_direction: Direction) -> Result<()> {
    scenario.connect()?;
    for _ in 0..HANDOFF_COUNT {
        wait_until("a key update is in progress", || {
            scenario
                .proxy
                .set_impairment(&[answer_direction], Impairment::Hold)?;
            let is_in_progress = match answer_direction {
                ToClient => request_client_update(scenario)?,
                ToServer => is_server_update_unanswered(scenario)?,
            };
            if !is_in_progress {
                // The initiator needs acknowledgments before it may update.
                scenario
                    .proxy
                    .set_impairment(&[answer_direction], Impairment::None)?;
                std::thread::sleep(Duration::from_millis(rand::random_range(10..60)));
            }
            Ok(is_in_progress)
        })?;
        hand_off_and_release(scenario, answer_direction)?;
    }
    Ok(())
}

/// Returns whether an update has reached the owner.
fn request_client_update(scenario: &Scenario) -> Result<bool> {
    let before = scenario.inspect_transport()?;
    scenario.driver.send_command(Message::UpdateKeys);
    std::thread::sleep(KEY_UPDATE_DELAY);
    Ok(scenario.inspect_transport()?["keys"]["generation"] != before["keys"]["generation"])
}

/// An update waits for three probe timeouts, which the takeover's stall lengthens by a varying amount.
fn run_takeover_in_key_updates(scenario: &mut Scenario) -> Result<()> {
    takeovers::replace_paused_owner(scenario)?;
    // A standby also replaces an owner that has waited long for a core, so any node may have the connection.
    let mut indices = (0..scenario.cluster.nodes.len()).cycle();
    wait_until("the client has answered enough key updates", || {
        let snapshot = scenario.find_snapshot(indices.next().expect("the cycle never ends"))?;
        let generation = snapshot.and_then(|it| it["transport"]["keys"]["generation"].as_u64());
        Ok(generation > Some(HANDOFF_COUNT as u64))
    })
}

fn is_server_update_unanswered(scenario: &Scenario) -> Result<bool> {
    let transport = scenario.inspect_transport()?;
    let first_received = transport.pointer("/keys/first_received");
    Ok(first_received
        .context("the snapshot has no first_received")?
        .is_null())
}

/// Moves the connection while the proxy holds the packets in `direction`, and then releases them.
fn hand_off_and_release(scenario: &mut Scenario, direction: Direction) -> Result<()> {
    scenario.silent_handoff_count += 1;
    let source = scenario.drain_owner()?;
    scenario
        .proxy
        .set_impairment(&[direction], Impairment::None)?;
    scenario.wait_for_new_owner()?;
    scenario.cluster.undrain(source).map(drop)
}

fn run_rebindings(scenario: &mut Scenario) -> Result<()> {
    let wait_for_path = |scenario: &Scenario, port: u16, is_validated: bool| {
        scenario.wait_for_transport(
            &format!("the path has port {port}, with is_validated = {is_validated}"),
            |transport| {
                let path = &transport["paths"]["active"];
                path["port"] == port && path["send_allowance"].is_null() == is_validated
            },
        )
    };
    scenario.connect()?;

    // The source validates the new port.
    let port = scenario.proxy.rebind(crate::proxy::MAPPED_IP_ADDRESS)?;
    wait_for_path(scenario, port, true)?;
    scenario.hand_off(1)?;

    // The source starts the validation of a new address, and the target finishes it.
    scenario
        .proxy
        .set_impairment(&[ToClient], Impairment::Hold)?;
    let port = scenario.proxy.rebind(Ipv4Addr::new(127, 0, 0, 2))?;
    wait_for_path(scenario, port, false)?;
    hand_off_and_release(scenario, ToClient)?;
    wait_for_path(scenario, port, true)?;

    // The target is the first to see the new address.
    scenario
        .proxy
        .set_impairment(&[ToServer], Impairment::Hold)?;
    let port = scenario.proxy.rebind(Ipv4Addr::new(127, 0, 0, 3))?;
    hand_off_and_release(scenario, ToServer)?;
    wait_for_path(scenario, port, true)
}

/// The client returns with the connection IDs of a node that no longer exists.
fn run_black_hole(scenario: &mut Scenario) -> Result<()> {
    scenario.connect()?;
    scenario
        .proxy
        .set_impairment(&Direction::BOTH, Impairment::Loss(1.0))?;
    scenario.silent_handoff_count += 1;
    scenario.drain_and_kill_owner()?;
    std::thread::sleep(Duration::from_secs(2));
    wait_for_losses(scenario, 1)?;
    scenario
        .proxy
        .set_impairment(&Direction::BOTH, Impairment::None)?;
    scenario.wait_for_new_owner()?;
    scenario.hand_off(1)
}

fn run_with_loss(scenario: &mut Scenario) -> Result<()> {
    scenario
        .proxy
        .set_impairment(&Direction::BOTH, Impairment::Loss(0.02))?;
    (BASE.script)(scenario)?;
    wait_for_losses(scenario, 10)
}

fn wait_for_losses(scenario: &Scenario, minimum: usize) -> Result<()> {
    wait_until("the proxy has dropped packets in both directions", || {
        Ok(scenario
            .proxy
            .lock_records()
            .loss_counts
            .iter()
            .all(|&count| count >= minimum))
    })
}

/// The node that issued the ticket is gone when the client presents it.
fn run_resumption(scenario: &mut Scenario) -> Result<()> {
    scenario.connect()?;
    scenario.drain_and_kill_owner()?;
    scenario.wait_for_new_owner()?;
    scenario.close()?;
    let owner = scenario.get_owner_index();
    wait_until("the node has removed the first connection", || {
        Ok(scenario.cluster.get_status(owner)?.connections == 0)
    })?;
    (BASE.script)(scenario)
}

fn run_with_kills(scenario: &mut Scenario) -> Result<()> {
    scenario.connect()?;
    for _ in 0..HANDOFF_COUNT {
        let source = scenario.drain_and_kill_owner()?;
        scenario.wait_for_new_owner()?;
        scenario.cluster.restart_node(source)?;
    }
    Ok(())
}

/// The connection moves right after its handshake, before it has carried any request.
fn run_idle_connection(scenario: &mut Scenario) -> Result<()> {
    scenario.driver.connect()?;
    for _ in 0..HANDOFF_COUNT {
        let index = scenario.find_serving_index()?;
        scenario.drain_node(index)?;
        scenario.cluster.restart_node(index)?;
    }
    scenario.driver.start_traffic();
    scenario.wait_for_new_owner()?;
    scenario.hand_off(1)
}
