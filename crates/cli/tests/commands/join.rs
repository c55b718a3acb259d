//! `token`, `join` and `remove` on running sites.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use quic_handoff::admin::{Client, SiteTls};
use quic_handoff_cluster::{Member, PortRange};
use quic_handoff_config::{AdminConfig, JoinToken, NodeConfig, count_site_ports, export_config};

use crate::registry::wait_for_voters;
use crate::rooms::{connect_members, select_rooms};
use crate::support::*;

/// A machine that has only the program.
pub struct Machine {
    pub directory: PathBuf,
    pub address: SocketAddr,
    metrics_address: SocketAddr,
    _ports: PortRange,
}

impl Machine {
    pub fn create(site: &TestSite, name: &str) -> Self {
        let mut ports = PortRange::reserve(count_site_ports(1) + 1).unwrap();
        Self {
            directory: site.directory().join(name),
            address: ports.take_address(count_site_ports(1)),
            metrics_address: ports.take_address(1),
            _ports: ports,
        }
    }

    pub fn join(&self, token: &str, options: &str) -> Outcome {
        let token_path = self.directory.with_extension("token");
        std::fs::write(&token_path, token).unwrap();
        let (address, metrics_address) = (self.address, self.metrics_address);
        let words = format!(
            "join --workers 1 --address {address} --metrics-address {metrics_address} {options}"
        );
        let mut command = create_command(words.split_whitespace());
        command.arg("--dir").arg(&self.directory);
        command.arg("--token-file").arg(token_path);
        run_to_completion(command)
    }

    pub fn start(&self, role: &'static str) -> Member {
        let config_path = self.directory.join(format!("{role}.toml"));
        let mut member = Member::new(&get_binary(), role, config_path);
        member.start().unwrap();
        member
    }

    fn list_files(&self) -> Vec<String> {
        let entries = self.directory.read_dir().unwrap();
        let mut names = Vec::from_iter(entries.map(|it| it.unwrap().file_name()));
        names.sort();
        Vec::from_iter(names.into_iter().map(|it| it.into_string().unwrap()))
    }
}

pub fn create_token(site: &TestSite, options: &str) -> String {
    let outcome = site.run_as_admin(&format!("token create {options}"));
    outcome.expect_success().stdout
}

pub fn wait_until_serving(site: &TestSite, address: SocketAddr) {
    wait_until("the new member serves", || {
        let status = site.run_as_admin("status --site --json").parse_json();
        let mut members = status["members"].as_array().unwrap().iter();
        members.any(|it| it["address"] == address.to_string() && it["state"] == "serving")
    });
}

fn wait_for_exit_code(member: &mut Member) -> Option<i32> {
    let mut status = None;
    wait_until("the member has exited", || {
        status = member.poll_exit();
        status.is_some()
    });
    status?.code()
}

fn connect_with_files(config_path: &Path, address: SocketAddr) -> Client {
    let credentials = AdminConfig::load(config_path).unwrap().load_credentials();
    Client::connect(&SiteTls::new(&credentials.unwrap()), address).unwrap()
}

#[test]
fn joined_machines_replace_every_member_without_a_lost_connection() {
    let mut site = TestSite::start(2);
    let clients = site.connect_clients(20);
    let admin_path = site.layout.admin_config_path();
    let admin_text = std::fs::read_to_string(&admin_path).unwrap();
    std::fs::write(&admin_path, format!("# Paris\n{admin_text}")).unwrap();
    let token = create_token(&site, "--uses 2");
    let machines = ["first", "second", "router"].map(|name| Machine::create(&site, name));
    let outcome = machines[0].join(&token, "--json --label rack=r12");
    assert_eq!(outcome.expect_success().parse_json()["server_id"], 1001);
    let secret_files = [
        "keyring.toml",
        "node-1001.key",
        "node-keyring.toml",
        "server.key",
    ];
    let mut expected_files = vec!["node-1001.pem", "node.toml", "server.pem", "site-ca.pem"];
    let marker = format!("local-1001-{}.started", machines[0].address);
    expected_files.push(&marker);
    expected_files.extend(secret_files);
    expected_files.sort();
    assert_eq!(machines[0].list_files(), expected_files);
    for name in secret_files {
        let metadata = machines[0].directory.join(name).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{name}");
    }
    let first = machines[0].start("node");
    wait_until_serving(&site, machines[0].address);
    let config = NodeConfig::load(first.config_path()).unwrap();
    assert_eq!(config.labels["rack"], "r12");
    assert!(!config.site.is_own_seed());

    for index in 0..2 {
        (site.run_as_admin(&format!("remove --node {}", index + 1))).expect_success();
        assert_eq!(wait_for_exit_code(&mut site.nodes[index]), Some(0));
    }
    let status = site.run_as_admin("status --node 1001 --json");
    assert_eq!(status.expect_success().parse_json()["connections"], 20);
    let admin_text = std::fs::read_to_string(&admin_path).unwrap();
    assert!(admin_text.starts_with("# Paris\n"), "{admin_text}");
    // The seeds in the node's file are removed, and so are not missing.
    for config_path in [&admin_path, first.config_path()] {
        let status = run_with_config("status --site --json", config_path).parse_json();
        assert_eq!(status["missing_nodes"], serde_json::json!([]), "{status}");
    }

    // A node that has joined admits the next ones.
    let seed_option = format!("--seed {}", machines[0].address);
    machines[1].join(&token, &seed_option).expect_success();
    let router_token = create_token(&site, "--role router");
    machines[2].join(&router_token, "").expect_success();
    assert_eq!(machines[2].list_files(), ["keyring.toml", "router.toml"]);
    let old_router = site.layout.routers[0].site.address;
    let remove_router = format!("remove --router {old_router}");
    (site.run_as_admin(&remove_router)).expect_failure(1, &["last router"]);
    let _members = [machines[1].start("node"), machines[2].start("router")];
    wait_until_serving(&site, machines[1].address);
    wait_until_serving(&site, machines[2].address);
    site.run_as_admin("drain --node 1001").expect_success();
    site.run_as_admin(&remove_router).expect_success();
    assert_eq!(wait_for_exit_code(&mut site.routers[0]), Some(0));
    verify_clients(clients);

    let keyring = std::fs::read_to_string(&config.keyring).unwrap();
    let secrets = keyring
        .split('"')
        .filter(|it| it.len() >= 32 && !it.contains(' '));
    for secret in secrets.chain([&token[100..140], "wrapping_key", "PRIVATE KEY"]) {
        assert!(
            ![&first, &site.nodes[0]]
                .iter()
                .any(|it| has_logged(it, secret))
        );
    }
}

fn run_concurrently(site: &TestSite, commands: &[String]) -> Vec<Outcome> {
    let path = &site.layout.admin_config_path();
    std::thread::scope(|scope| {
        let threads = (commands.iter()).map(|it| scope.spawn(move || run_with_config(it, path)));
        let threads = Vec::from_iter(threads);
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    })
}

#[test]
fn site_whose_seeds_are_removed_at_once_stays_reachable_and_has_rooms_after_a_restart() {
    let mut site = TestSite::start_with(3, select_rooms, |_| {});
    let machine = Machine::create(&site, "new");
    machine.join(&create_token(&site, ""), "").expect_success();
    let mut node = machine.start("node");
    wait_until_serving(&site, machine.address);
    site.run_as_admin("drain --node 1,2,3").expect_success();
    let commands = [1, 2, 3].map(|id| format!("remove --node {id}"));
    for (outcome, node) in run_concurrently(&site, &commands)
        .into_iter()
        .zip(&mut site.nodes)
    {
        outcome.expect_success();
        assert_eq!(wait_for_exit_code(node), Some(0));
    }
    let config = AdminConfig::load(&site.layout.admin_config_path()).unwrap();
    assert_eq!(config.nodes, [machine.address]);

    node.kill().unwrap();
    node.start().unwrap();
    wait_until("the node serves again", || {
        let outcome = site.run_as_admin("status --node 1001 --json");
        outcome.stdout.contains("\"is_ready\":true")
    });
    let members = connect_members(&site, 4, false);
    wait_until("a room has answered", || {
        members.get_progress().reply_count > 0
    });
    verify_clients(members);
}

#[test]
fn simultaneous_removals_leave_a_router() {
    let site = TestSite::start_with(2, |options| options.router_count = 2, |_| {});
    let clients = site.connect_clients(10);
    let commands = (site.layout.routers.iter())
        .map(|router| format!("remove --timeout 2s --router {}", router.site.address));
    let outcomes = run_concurrently(&site, &Vec::from_iter(commands));
    assert!(
        outcomes.iter().any(|it| !it.stdout.contains("is removed")),
        "{outcomes:?}"
    );
    verify_clients(clients);
}

#[test]
fn removed_node_loses_its_access_and_does_not_start_again() {
    let mut site = TestSite::start(3);
    let (config_path, address) = (
        site.layout.node_config_path(2),
        site.layout.nodes[0].site.address,
    );
    let mut earlier_client = connect_with_files(&config_path, address);
    earlier_client.get_status().unwrap();
    (site.run_as_admin("remove --node 9")).expect_failure(1, &["does not know node 9"]);
    wait_for_voters(&site, 0, 4);
    site.nodes[2].kill().unwrap();
    wait_until("node 3 is silent", || {
        (0..2).all(|index| site.get_status(index).unwrap().node_count == 2)
    });
    (site.run_as_admin("remove --node 3")).expect_failure(1, &["is silent", "declare-dead"]);
    site.run_on_node(2, "report-exit").expect_success();
    for _ in 0..2 {
        site.run_as_admin("remove --node 3").expect_success();
    }
    for mut client in [earlier_client, connect_with_files(&config_path, address)] {
        wait_until("node 1 refuses the certificate", || {
            (client.get_status()).is_err_and(|it| it.to_string().contains("is revoked"))
        });
    }
    site.nodes[2].start().unwrap();
    assert_eq!(wait_for_exit_code(&mut site.nodes[2]), Some(1));
    assert!(has_logged(
        &site.nodes[2],
        "node 3 has been removed from its site"
    ));
}

/// While node 2 is patched, a machine joins, and the patched node 1 and the unpatched node 4 are removed.
#[test]
fn rollout_tolerates_a_join_and_removals() {
    let mut site = TestSite::start(4);
    let clients = site.connect_clients(20);
    let (machine, token) = (Machine::create(&site, "new"), create_token(&site, ""));
    let (directory, admin_path) = (site.directory().to_owned(), site.layout.admin_config_path());
    let precondition = "touch at-$QUIC_HANDOFF_SERVER_ID && \
        while [ $QUIC_HANDOFF_SERVER_ID = 2 ] && [ ! -e changed ]; do sleep 0.05; done";
    std::thread::scope(|scope| {
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        // A child process ends with the thread that has started it.
        scope.spawn(move || {
            wait_until("the rollout is at node 2", || {
                directory.join("at-2").exists()
            });
            machine.join(&token, "").expect_success();
            let _member = machine.start("node");
            let outcomes =
                [1, 4].map(|id| run_with_config(&format!("remove --node {id}"), &admin_path));
            std::fs::write(directory.join("changed"), "").unwrap();
            outcomes
                .into_iter()
                .for_each(|it| drop(it.expect_success()));
            let _ = receiver.recv();
        });
        let report = site
            .run_rollout(precondition, "--max-unavailable 1")
            .expect_success();
        assert!(site.directory().join("at-3").exists(), "{report:?}");
        site.run_as_admin("status --node 1001").expect_success();
        verify_clients(clients);
        drop(sender);
    });
}

#[test]
fn joined_nodes_that_reach_only_each_other_create_no_second_registry() {
    let mut site = TestSite::start(1);
    let (machines, token) = (
        ["first", "second"].map(|it| Machine::create(&site, it)),
        create_token(&site, "--uses 2"),
    );
    for machine in &machines {
        machine.join(&token, "").expect_success();
    }
    site.iter_members()
        .for_each(|member| member.pause().unwrap());
    // As if the second had joined through the first, and both had then lost their state directories.
    let path = machines[1].directory.join("node.toml");
    let mut config = NodeConfig::load(&path).unwrap();
    config.site.seeds = vec![machines[0].address.into()];
    config.save(&path).unwrap();
    let members = machines.each_ref().map(|machine| machine.start("node"));
    wait_until("both have run for longer than a founder waits", || {
        let outcome = run_with_config("status --json", &path);
        let status = serde_json::from_str(&outcome.stdout).unwrap_or(serde_json::Value::Null);
        status["node_count"] == 2 && status["uptime_ms"].as_u64() > Some(4_000)
    });
    assert!(
        !members
            .iter()
            .any(|it| has_logged(it, "creating the site's registry"))
    );
}

#[test]
fn node_that_waits_for_a_paused_one_with_its_id_is_not_upgraded_in_place() {
    let mut site = TestSite::start(3);
    wait_for_voters(&site, 0, 4);
    let (machine, mut config) = (Machine::create(&site, "copy"), site.layout.nodes[2].clone());
    (config.site.address, config.metrics_address) = (machine.address, None);
    let path = machine.directory.join("node.toml");
    export_config(&config, &path).unwrap();
    site.nodes[2].pause().unwrap();
    let copy = machine.start("node");
    wait_until("the copy waits", || has_logged(&copy, "may only be paused"));
    run_with_config("upgrade", &path).expect_failure(1, &["restart it instead"]);
}

#[test]
fn wrong_token_gets_a_clear_error_and_a_local_mistake_takes_no_use() {
    let (site, other_site) = (TestSite::start(1), TestSite::start(1));
    let (machine, address) = (
        Machine::create(&site, "new"),
        site.layout.nodes[0].site.address,
    );
    let [token, revoked_token] = [(); 2].map(|()| create_token(&site, ""));
    let expired_token = create_token(&site, "--ttl 1s");
    let id = revoked_token.parse::<JoinToken>().unwrap().get_id();
    site.run_as_admin(&format!("token revoke {id}"))
        .expect_success();
    wait_until("the registry has deleted the expired token", || {
        let tokens = site.run_as_admin("token list --json").parse_json();
        tokens["tokens"].as_array().unwrap().len() == 1
    });
    for (text, reason) in [
        ("", "it is no join token"),
        (&token[..token.len() - 9], "truncated or damaged"),
        (&revoked_token, "the token has been revoked"),
        (&expired_token, "the token expired at"),
        (
            &create_token(&other_site, ""),
            "not a node of the token's site",
        ),
    ] {
        (machine.join(text, &format!("--seed {address}"))).expect_failure(1, &[reason]);
        assert_eq!(machine.list_files(), [""; 0]);
    }
    let credentials = token.parse::<JoinToken>().unwrap().load_credentials();
    let client = Client::connect(&SiteTls::new(&credentials.unwrap()), address);
    assert!(client.and_then(|mut it| it.get_status()).is_err());

    let option = format!("--advertised-address {address}");
    (machine.join(&token, &option)).expect_failure(1, &["a live member has the site address"]);
    let key_path = machine.directory.join("server.key");
    std::fs::write(&key_path, "another site's").unwrap();
    (machine.join(&token, "")).expect_failure(1, &["could be replaced"]);
    std::fs::remove_file(key_path).unwrap();

    machine.join(&token, "").expect_success();
    let outcome = machine.join("", "").expect_success();
    assert!(outcome.stdout.contains("node 1001 has already joined"));
    (Machine::create(&site, "late").join(&token, "")).expect_failure(1, &["the token is used up"]);
}
