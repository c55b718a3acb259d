//! Each usual mistake gets a message that names its cause.

use std::net::{TcpListener, UdpSocket};
use std::time::{Duration, SystemTime};

use quic_handoff_config::{NodeConfig, Role, Validity, count_site_ports};
use quic_handoff_types::ServerId;

use crate::support::*;

fn prepare_site() -> TestSite {
    TestSite::prepare_with(2, |_| {}, |_| {})
}

fn wait_for_log(site: &TestSite, index: usize, fragment: &str) {
    wait_until(&format!("the log holds {fragment:?}"), || {
        let log = std::fs::read_to_string(site.nodes[index].log_path());
        log.is_ok_and(|log| log.contains(fragment))
    });
}

#[test]
fn port_in_use_is_named() {
    let site = prepare_site();
    let address = site.layout.nodes[0].site.address;
    let _listener = TcpListener::bind(address).unwrap();
    site.run_on_node(0, "node")
        .expect_failure(1, &[&address.to_string(), "in use", "another port"]);
    let _socket = UdpSocket::bind(site.service_address()).unwrap();
    run_with_config("router", site.routers[0].config_path())
        .expect_failure(1, &[&site.service_address().to_string(), "in use"]);
}

#[test]
fn misspelled_key_is_named_with_its_file_and_line() {
    let site = prepare_site();
    let path = site.nodes[0].config_path();
    let text = std::fs::read_to_string(path).unwrap();
    std::fs::write(path, text.replace("workers =", "wrokers =")).unwrap();
    for command in ["node", "config check", "drain"] {
        site.run_on_node(0, command)
            .expect_failure(1, &["node-1.toml: line 2", "`wrokers`", "`workers`"]);
    }
}

#[test]
fn unknown_application_is_named() {
    let site = TestSite::prepare_with(1, |options| options.application = "prob".into(), |_| {});
    site.run_on_node(0, "node")
        .expect_failure(1, &["application.name", "\"prob\"", "probe"]);
    // The file is valid for a program that was built on the library.
    let output = site.run_on_node(0, "config check").expect_success().stdout;
    assert!(
        output.contains("\"prob\" (not one of the built-in applications probe"),
        "{output}"
    );
}

#[test]
fn directory_in_place_of_a_private_key_is_named() {
    let site = TestSite::prepare_with(
        1,
        |_| {},
        |layout| layout.nodes[0].credentials.private_key.clear(),
    );
    site.run_on_node(0, "config check")
        .expect_failure(1, &["key credentials", "is a directory"]);
}

#[test]
fn expired_certificate_is_named() {
    let mut site = prepare_site();
    let hour = Duration::from_secs(3600);
    site.layout.files.validity = Validity {
        not_before: SystemTime::now() - 2 * hour,
        not_after: SystemTime::now() - hour,
    };
    site.layout
        .files
        .issue_credentials(Role::Node(ServerId(1)))
        .unwrap();
    for command in ["node", "config check"] {
        site.run_on_node(0, command)
            .expect_failure(1, &["node-1.pem", "expired at"]);
    }
}

#[test]
fn administrator_of_another_site_is_refused() {
    let site = TestSite::start(2);
    let node_address = site.layout.nodes[0].site.address;
    let other_site =
        TestSite::prepare_with(1, |_| {}, |layout| layout.admin.nodes = vec![node_address]);
    other_site
        .run_as_admin("drain --node 1")
        .expect_failure(1, &["certificate"]);
    assert!(site.get_status(0).unwrap().is_ready);
}

#[test]
fn unreachable_seed_is_reported() {
    let mut site = prepare_site();
    site.nodes[0].start().unwrap();
    wait_for_log(&site, 0, "site.seeds");
}

#[test]
fn duplicate_server_id_is_refused_at_join() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients_to_node(0, 10);
    site.nodes[2].kill().unwrap();
    site.layout.nodes[2].server_id = ServerId(1);
    site.layout.nodes[2].credentials = site.layout.nodes[0].credentials.clone();
    site.layout.write_configs().unwrap();
    site.nodes[2].start().unwrap();
    wait_until("the duplicate has exited", || !site.nodes[2].is_running());
    let error = site.nodes[2].check_running().unwrap_err().to_string();
    assert!(
        error.contains("exit status: 1") && error.contains("server_id"),
        "{error}"
    );
    assert_eq!(verify_clients(clients).moved_count, 0);
}

#[test]
fn low_file_limit_is_named() {
    let mut site = TestSite::prepare_with(1, |options| options.workers = 16, |_| {});
    site.nodes[0].command_prefix = ["sh", "-c", "ulimit -n 24 && exec \"$@\"", "sh"]
        .map(Into::into)
        .into();
    site.nodes[0].start().unwrap();
    wait_for_log(&site, 0, "ulimit -n");
}

#[test]
fn test_sites_never_replace_an_existing_private_key() {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("server.key");
    std::fs::write(&key_path, "the only copy").unwrap();
    for command in ["cluster up --dir . --nodes 1", "chaos credentials ."] {
        run_in_directory(directory.path(), command).expect_failure(1, &["server.key"]);
        assert_eq!(directory.path().read_dir().unwrap().count(), 1);
        assert_eq!(std::fs::read(&key_path).unwrap(), b"the only copy");
    }
}

#[test]
fn guide_lists_the_ports_of_its_nodes_and_of_their_interim_nodes() {
    let guide = include_str!("../../../../docs/operations.md").replace("\\\n", "");
    let init = (guide.lines()).find_map(|line| line.strip_prefix("quic-handoff init "));
    let directory = tempfile::tempdir().unwrap();
    let words = format!("init {}", init.unwrap().replace('\'', ""));
    run_in_directory(directory.path(), &words).expect_success();

    let config = NodeConfig::load(&directory.path().join("site/node-1/node.toml")).unwrap();
    let interim = config.site.create_interim(config.workers).unwrap();
    let ports = [&config.site, &interim].map(|site| usize::from(site.address.port()));
    let ranges = ports.map(|port| {
        let last_port = port + count_site_ports(config.workers) - 1;
        format!("{port} to {last_port}")
    });
    let expected = format!(
        "UDP ports {} and {}, and TCP ports {} and {}",
        ranges[0], ranges[1], ports[0], ports[1]
    );
    assert!(guide.contains(&expected), "the guide lacks {expected:?}");
}

#[test]
fn init_writes_valid_files_and_never_replaces_them() {
    let directory = tempfile::tempdir().unwrap();
    let run = |words: &str| run_in_directory(directory.path(), words);
    let init = "init --dir site --site paris --node 127.0.0.1:7000 --router 127.0.0.1:7100 --service-address";
    run(&format!("{init} 0.0.0.0:443")).expect_failure(1, &["service.addresses = 0.0.0.0:443"]);
    run(&format!("{init} 127.0.0.1:443 --node 127.0.0.1:7008")).expect_failure(1, &["overlaps"]);
    run(&format!("{init} 127.0.0.1:443,[::1]:443")).expect_success();
    run(&format!("{init} 127.0.0.1:443")).expect_failure(1, &["not empty"]);
    run("cluster up --dir site --nodes 1").expect_failure(1, &["another site's keys"]);
    let indirect_init = init.replace("--dir site", "--dir missing/../site");
    run(&format!("{indirect_init} 127.0.0.1:443")).expect_failure(1, &["not empty"]);

    let site = directory.path().join("site");
    assert_eq!(site.join("router-1").read_dir().unwrap().count(), 2);
    assert!(!site.join("node-1/site-ca.key").exists());
    std::fs::rename(site.join("node-1"), directory.path().join("machine")).unwrap();
    for file in [
        "machine/node.toml",
        "site/router-1/router.toml",
        "site/admin.toml",
    ] {
        run(&format!("config check --config {file}")).expect_success();
    }
}

#[test]
fn health_check_passes_while_the_file_of_a_running_node_has_an_error() {
    let site = TestSite::start(1);
    let path = site.nodes[0].config_path();
    let text = std::fs::read_to_string(path).unwrap();
    for edited in [
        format!("retry_treshold = 512\n{text}"),
        format!("workers = \"unterminated\n{text}"),
        format!("{text}\n[limits\n"),
    ] {
        std::fs::write(path, edited).unwrap();
        site.run_on_node(0, "config check")
            .expect_failure(1, &["line "]);
        site.run_on_node(0, "health live").expect_success();
    }
}
