//! Whether a patched node must still be a target for the others.

use serde_json::json;

use crate::support::*;

/// Node 1 loses the service address of the clients at its next start. Node 3 is cordoned and empty.
fn prepare_incompatible_patch() -> (TestSite, quic_handoff_load::Generator) {
    let mut site = TestSite::start_with(
        3,
        |options| options.mode = quic_handoff_config::ReplyMode::Direct,
        |layout| {
            let address = (
                std::net::Ipv6Addr::LOCALHOST,
                layout.nodes[0].service.addresses[0].port(),
            );
            layout.routers[0].service.addresses.push(address.into());
            (layout.nodes.iter_mut()).for_each(|node| node.service.addresses.push(address.into()));
        },
    );
    let mut options = create_client_options(&site.describe(), 40);
    options.server_address = site.layout.nodes[0].service.addresses.pop().unwrap();
    site.cordon(2).unwrap();
    let clients = connect_clients(options);
    site.layout.write_configs().unwrap();
    wait_until_heartbeats_show_clients(&site, 2);
    (site, clients)
}

#[test]
fn rollout_stops_if_a_patched_node_is_no_longer_a_target() {
    let (mut site, clients) = prepare_incompatible_patch();
    let outcome = (site.run_rollout("true", "--allow-handshake-changes"))
        .expect_failure(1, &["no longer a target", "[::1]"]);
    assert_eq!(outcome.parse_json()["remaining"], json!([1, 2, 3]));
    verify_clients(clients);
}

#[test]
fn rollout_that_may_close_connections_accepts_an_incompatible_patch() {
    let (mut site, _clients) = prepare_incompatible_patch();
    site.undrain(2).unwrap();
    let outcome = site.run_rollout(
        "true",
        "--on-timeout close --allow-handshake-changes --skip 3",
    );
    assert_eq!(
        outcome.expect_success().parse_json()["patched"],
        json!([1, 2])
    );
}

#[test]
fn rollout_accepts_a_patched_node_that_is_full() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients_to_node(2, 10);
    site.layout.nodes[0].limits.max_connections = 1;
    site.layout.write_configs().unwrap();
    let directory = site.directory().to_owned();
    let script = "touch waiting; until test -e continue; do sleep 0.05; done";
    wait_until_heartbeats_show_clients(&site, 3);
    let mut command =
        create_command(["rollout", "--skip", "2", "--config", "admin.toml", "--exec"]);
    command
        .arg(format!("{script}; test $QUIC_HANDOFF_SERVER_ID = 1"))
        .current_dir(&directory);
    let rollout = std::thread::spawn(|| run_to_completion(command));
    wait_until("the command has started", || {
        directory.join("waiting").exists()
    });
    site.restart_node(0).unwrap();
    let last_client = site.connect_clients_to_node(0, 1);
    wait_until_heartbeats_show_clients(&site, 1);
    std::fs::write(directory.join("continue"), "").unwrap();
    let outcome = rollout.join().unwrap();
    outcome.expect_failure(1, &["node 1: serving again", "node 3: the command ended"]);
    verify_clients(clients);
    verify_clients(last_client);
}

fn wait_until_heartbeats_show_clients(site: &TestSite, server_id: u16) {
    let has_clients = |it: &quic_handoff_admin::MemberStatus| {
        it.server_id == Some(quic_handoff_types::ServerId(server_id)) && it.connections > 0
    };
    wait_until("every node knows of the clients", || {
        (0..3).all(|index| {
            let members = site.connect_admin(index).unwrap().list_members().unwrap();
            members.iter().any(has_clients)
        })
    });
}
