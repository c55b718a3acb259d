//! Rotation of keys and certificates under load.

use std::path::Path;
use std::time::{Duration, SystemTime};

use quic_handoff_cluster::PortRange;
use quic_handoff_config::{Role, RoutingKeyrings, SiteKeyring};
use quic_handoff_routing::IdFormat;
use quic_handoff_types::ServerId;

use crate::support::*;

fn run_keys(site: &TestSite, words: &str) -> Outcome {
    run_in_directory(site.directory(), &format!("keys {words} --dir ."))
}

fn read_keyring(directory: &Path) -> String {
    std::fs::read_to_string(directory.join("keyring.toml")).unwrap()
}

#[track_caller]
fn expect_refusal(site: &TestSite, words: &str, expected_reason: &str) {
    let old_keyring = read_keyring(site.directory());
    // Another reason can come first, until heartbeats have reported the latest reload.
    wait_until(
        &format!("`keys {words}` reports {expected_reason:?}"),
        || {
            let outcome = run_keys(site, &format!("{words} --timeout 0s"));
            outcome
                .expect_failure(1, &["nothing was changed"])
                .stderr
                .contains(expected_reason)
        },
    );
    assert!(read_keyring(site.directory()) == old_keyring);
}

fn reload_router(site: &mut TestSite) {
    let count_reloads = |site: &TestSite| {
        let log = std::fs::read_to_string(site.routers[0].log_path()).unwrap();
        log.matches("reloaded").count()
    };
    let reload_count = count_reloads(site);
    site.routers[0].reload().unwrap();
    wait_until("the router has reloaded", || {
        count_reloads(site) > reload_count
    });
}

fn reload_nodes(site: &TestSite) {
    for index in 0..site.nodes.len() {
        site.run_on_node(index, "reload").expect_success();
        // Members have different keyrings for a while.
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn apply_rotation_step(site: &mut TestSite, step: &str) {
    for purpose in ["site", "connection-id", "token"] {
        run_keys(site, &format!("{step} {purpose}")).expect_success();
    }
    reload_router(site);
    reload_nodes(site);
}

#[test]
fn connections_survive_a_rotation_of_every_key() {
    let mut site = TestSite::start(3);
    let old_clients = site.connect_clients(30);
    for step in ["add", "activate", "retire"] {
        apply_rotation_step(&mut site, step);
    }
    let keyring = SiteKeyring::load(&site.directory().join("keyring.toml")).unwrap();
    assert!(keyring.connection_id_keys.find_key(0).is_none());
    let new_clients = site.connect_clients(30);
    site.drain(0).unwrap();
    verify_clients(old_clients);
    verify_clients(new_clients);
}

#[test]
fn connection_id_key_is_kept_while_an_unreachable_client_has_an_old_id() {
    let mut site = TestSite::start_with(2, |options| options.workers = 2, |_| {});
    let clients = site.connect_clients_to_node(0, 20);
    apply_rotation_step(&mut site, "add");
    clients.set_blackhole(0..7, true);
    wait_until_packets_have_arrived();
    apply_rotation_step(&mut site, "activate");
    expect_refusal(&site, "retire connection-id", "old key: 7 on node 1\n");
    site.drain(0).unwrap();
    expect_refusal(&site, "retire connection-id", "old key: 7 on node 2\n");

    // From a new port, these clients get nothing until a packet with an old ID has been routed.
    clients.rebind(0..7);
    clients.set_blackhole(0..7, false);
    apply_rotation_step(&mut site, "retire");
    verify_clients(clients);
}

#[test]
fn step_is_refused_until_every_member_has_loaded_the_previous_one() {
    let mut site = TestSite::start(2);
    let router = format!("the router at {}", site.layout.routers[0].site.address);
    run_keys(&site, "add site").expect_success();
    expect_refusal(
        &site,
        "activate site",
        &format!("on node 1, node 2, {router};"),
    );
    reload_nodes(&site);
    expect_refusal(&site, "activate site", &format!("on {router};"));
    reload_router(&mut site);
    run_keys(&site, "activate site").expect_success();

    reload_router(&mut site);
    site.run_on_node(0, "reload").expect_success();
    expect_refusal(&site, "retire site", "on node 2;");
    site.nodes[1].kill().unwrap();
    let address = site.layout.nodes[1].site.address;
    expect_refusal(
        &site,
        "retire site",
        &format!("no live node is at {address};"),
    );
}

#[test]
fn add_accepts_a_keyring_whose_latest_steps_no_member_has_loaded() {
    let site = TestSite::start(1);
    for words in [
        "add site",
        "activate site --force",
        "add connection-id --timeout 0s",
    ] {
        run_keys(&site, words).expect_success();
    }
}

#[test]
fn add_refuses_a_keyring_from_before_a_rotation() {
    for purpose in ["site", "connection-id"] {
        let mut site = TestSite::start(1);
        let path = site.directory().join("keyring.toml");
        let backup = read_keyring(site.directory());
        for step in ["add", "activate", "retire"] {
            run_keys(&site, &format!("{step} {purpose}")).expect_success();
            reload_router(&mut site);
            reload_nodes(&site);
        }
        std::fs::write(path, backup).unwrap();
        for added_purpose in ["site", "connection-id"] {
            let words = format!("add {added_purpose}");
            expect_refusal(&site, &words, "no running member has the keys");
        }
        run_keys(&site, "add site --force").expect_success();
    }
}

fn create_stopped_site() -> (tempfile::TempDir, PortRange) {
    let directory = tempfile::tempdir().unwrap();
    let mut ports = PortRange::reserve(8).unwrap();
    let [node, router, service] = [3, 3, 1].map(|count| ports.take_address(count));
    let init = format!(
        "init --dir . --site paris --workers 1 --node {node} --router {router} --service-address {service}"
    );
    run_in_directory(directory.path(), &init).expect_success();
    (directory, ports)
}

#[test]
fn copies_follow_whatever_their_format_or_step() {
    let (directory, _ports) = create_stopped_site();
    let directory = directory.path();
    let original = format!("# Rotated every quarter.\n{}", read_keyring(directory));
    // The second run finds the state of an interrupted step: only the copies have changed.
    for _ in 0..2 {
        std::fs::write(
            directory.join("keyring.toml"),
            original.replace('\n', "\r\n"),
        )
        .unwrap();
        run_in_directory(directory, "keys add site --dir .").expect_success();
        for member in ["node-1", "router-1"] {
            assert!(read_keyring(&directory.join(member)) == read_keyring(directory));
        }
    }
}

#[test]
fn copy_with_unrelated_keys_is_named_and_nothing_changes() {
    let (directory, _ports) = create_stopped_site();
    let directory = directory.path();
    let unrelated = SiteKeyring::generate(Default::default());
    (unrelated.save(&directory.join("router-1/keyring.toml"))).unwrap();
    let read_keyrings = || [".", "node-1", "router-1"].map(|it| read_keyring(&directory.join(it)));
    let expected = read_keyrings();
    run_in_directory(directory, "keys add site --dir .")
        .expect_failure(1, &["router-1/keyring.toml", "nothing was changed"]);
    assert!(read_keyrings() == expected);
}

#[test]
fn activate_waits_for_a_paused_router_that_lacks_the_new_key() {
    let mut site = TestSite::start(2);
    run_keys(&site, "add site").expect_success();
    reload_nodes(&site);
    site.routers[0].pause().unwrap();
    wait_until("the nodes have dropped the router", || {
        (0..2).all(|index| site.get_status(index).unwrap().router_count == 0)
    });
    run_keys(&site, "activate site --timeout 1s").expect_failure(1, &["router", "is silent"]);
    site.routers[0].resume().unwrap();
    reload_router(&mut site);
    run_keys(&site, "activate site").expect_success();
}

#[test]
fn reload_refuses_a_keyring_from_before_a_rotation() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients(10);
    let old_keyring = read_keyring(site.directory());
    for step in ["add", "activate"] {
        apply_rotation_step(&mut site, step);
    }
    std::fs::write(site.directory().join("keyring.toml"), old_keyring).unwrap();
    site.run_on_node(0, "reload")
        .expect_failure(1, &["keyring.toml", "site_keys lacks the key"]);
    site.routers[0].reload().unwrap();
    wait_until("the router has refused the keyring", || {
        has_logged(&site.routers[0], "site_keys lacks the key")
    });
    verify_clients(clients);
}

#[test]
fn reload_refuses_a_keyring_that_activates_a_retired_key() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients(10);
    apply_rotation_step(&mut site, "add");
    let old_keyring = read_keyring(site.directory());
    for step in ["activate", "retire"] {
        apply_rotation_step(&mut site, step);
    }
    std::fs::write(site.directory().join("keyring.toml"), old_keyring).unwrap();
    site.run_on_node(0, "reload")
        .expect_failure(1, &["keyring.toml", "activates one that it has retired"]);
    verify_clients(clients);
}

#[test]
fn keyring_with_another_id_format_is_no_replacement_and_does_not_match() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keyring.toml");
    let mut file = SiteKeyring::generate(IdFormat::Katran);
    let [old, new] = [IdFormat::Katran, IdFormat::Encrypted].map(|format| {
        file.connection_id_format = format;
        file.save(&path).unwrap();
        RoutingKeyrings::load(&path).unwrap()
    });
    let error = old.check_replacement(&new, &path).unwrap_err();
    assert!(
        error
            .to_string()
            .contains("connection_id_format has changed")
    );
    let is_compatible = old.fingerprints.is_compatible_with(&new.fingerprints);
    assert_eq!(is_compatible, Some(false));
}

#[test]
fn stopped_site_is_rotated_with_force_and_member_directories_follow() {
    let (directory, _ports) = create_stopped_site();
    let run = |words: &str| run_in_directory(directory.path(), words);
    let old_keyring = read_keyring(directory.path());
    let backup_directory = directory.path().join("backup");
    std::fs::create_dir(&backup_directory).unwrap();
    std::fs::write(backup_directory.join("keyring.toml"), &old_keyring).unwrap();

    run("keys add site --dir .").expect_success();
    run("keys activate site --dir . --timeout 0s")
        .expect_failure(1, &["no node of site paris answers", "--force"]);
    run("keys activate site --dir . --force").expect_success();
    for member in ["node-1", "router-1"] {
        let path = directory.path().join(member).join("keyring.toml");
        assert_eq!(SiteKeyring::load(&path).unwrap().site_keys.active, 1);
    }
    assert!(read_keyring(&backup_directory) == old_keyring);
}

#[test]
fn node_keeps_its_credentials_when_a_reload_fails() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 10);
    std::fs::write(site.directory().join("node-1.pem"), "truncated").unwrap();
    site.nodes[0].reload().unwrap();
    site.run_as_admin("reload --node 1")
        .expect_failure(1, &["node-1.pem", "no PEM certificate"]);
    site.drain(0).unwrap();

    run_in_directory(site.directory(), "certificate issue --dir . --role node-1").expect_success();
    site.run_as_admin("reload --node 1").expect_success();
    site.undrain(0).unwrap();
    assert_eq!(site.drain(1).unwrap().moved, 10);
    verify_clients(clients);
}

#[test]
fn expired_certificate_is_renewed_without_a_restart() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 10);
    wait_until("node 1 has loaded a certificate that soon expires", || {
        let files = &mut site.layout.files;
        files.validity.not_after = SystemTime::now() + Duration::from_secs(2);
        files.issue_credentials(Role::Node(ServerId(1))).unwrap();
        site.run_as_admin("reload --node 1").exit_code == Some(0)
    });
    wait_until("the certificate has expired", || {
        site.get_status(0).is_err()
    });
    run_in_directory(site.directory(), "certificate issue --dir . --role node-1").expect_success();
    site.run_on_node(0, "reload").expect_success();
    assert_eq!(site.drain(0).unwrap().moved, 10);
    verify_clients(clients);
}

#[test]
fn node_that_starts_with_other_connection_id_keys_exits() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 4);
    wait_until("node 1 announces its connections", || {
        let members = site.connect_admin(1).unwrap().list_members().unwrap();
        members.iter().any(|member| member.connections > 0)
    });
    site.drain(1).unwrap();
    site.nodes[1].kill().unwrap();
    let path = site.directory().join("keyring.toml");
    let mut keyring = SiteKeyring::load(&path).unwrap();
    keyring.connection_id_keys = SiteKeyring::generate(Default::default()).connection_id_keys;
    keyring.save(&path).unwrap();
    site.nodes[1].start().unwrap();
    wait_until("node 2 has exited", || !site.nodes[1].is_running());
    assert!(has_logged(
        &site.nodes[1],
        "copy the site's current keyring"
    ));
    verify_clients(clients);
}
