//! Runs the commands of `deploy/kubernetes/node.yaml` with its container's privileges.

use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quic_handoff_cluster::{Cluster, ClusterOptions, SiteLayout, spawn_dependent_process};
use quic_handoff_config::{NodeConfig, ReplyMode, export_config};

const MANIFEST: &str = include_str!("../../../deploy/kubernetes/node.yaml");
const CLOUD_INIT: &str = include_str!("../../../deploy/cloud-init.yaml");
/// The order of the containers with an inline list of arguments.
const JOIN_CONTAINER: usize = 0;
const NODE_CONTAINER: usize = 1;
const BINARY: &str = env!("CARGO_BIN_EXE_quic-handoff");

/// The items of each inline list under `key`.
fn read_lists(key: &str) -> Vec<Vec<&'static str>> {
    let lines = MANIFEST.lines().map(str::trim);
    let lists = lines.filter_map(|line| {
        line.strip_prefix(key)?
            .strip_prefix(": [")?
            .strip_suffix(']')
    });
    lists.map(|list| list.split(", ").collect()).collect()
}

fn create_container_command(container: usize, arguments: &[&str], directory: &Path) -> Command {
    let capabilities = read_lists("add")[container].join(",+").to_lowercase();
    let mut command = Command::new("setpriv");
    command.args([
        "--no-new-privs",
        &format!("--bounding-set=-all,+{capabilities}"),
        BINARY,
    ]);
    let directory = directory.to_str().unwrap();
    command.args(
        arguments
            .iter()
            .map(|it| it.replace("/etc/quic-handoff", directory))
            .map(|it| it.replace("/run/quic-handoff-join/", &format!("{directory}."))),
    );
    command
}

fn run_join_container(directory: &Path) {
    let arguments = &read_lists("args")[JOIN_CONTAINER];
    let output = create_container_command(JOIN_CONTAINER, arguments, directory).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
}

/// The seed is at 127.0.0.2, so the route to it gives a new machine 127.0.0.1 with the same port.
#[test]
#[ignore = "needs root"]
fn new_pod_and_spot_machine_join_with_only_a_token() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        router_count: 0,
        mode: ReplyMode::Direct,
        ..ClusterOptions::new(BINARY, directory.path(), 1)
    };
    let mut layout = SiteLayout::generate(&options).unwrap();
    let expected_address = layout.nodes[0].site.address;
    let seed = SocketAddr::from(([127, 0, 0, 2], expected_address.port()));
    (layout.nodes[0].site.address, layout.nodes[0].site.seeds) = (seed, vec![seed.into()]);
    layout.admin.nodes = vec![seed];
    let cluster = Cluster::launch(layout).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["token", "create", "--uses", "2", "--config"]);
    let token = command.arg(cluster.layout.admin_config_path()).output();
    let [pod, spot] = ["pod", "spot"].map(|name| directory.path().join(name));
    std::fs::write(pod.with_extension("token"), token.unwrap().stdout).unwrap();
    std::fs::create_dir(&pod).unwrap();
    chown(&pod, Some(65532), Some(65532)).unwrap();

    run_join_container(&pod);
    let script = (CLOUD_INIT
        .lines()
        .last()
        .unwrap()
        .trim_start_matches([' ', '-']))
    .replace("print-join-token", "cat pod.token")
    .replace("quic-handoff join", &format!("{BINARY} join --dir spot"))
    .replace("systemctl", "true");
    let mut command = Command::new("sh");
    command.args(["-c", &script]).current_dir(directory.path());
    assert!(command.status().unwrap().success());

    for (path, server_id, owner) in [(pod, 1001, 65532), (spot, 1002, 0)] {
        let config = NodeConfig::load(&path.join("node.toml")).unwrap();
        assert_eq!(config.server_id.0, server_id);
        assert_eq!(config.site.address, expected_address);
        assert_eq!(
            config.credentials.private_key.metadata().unwrap().uid(),
            owner
        );
    }
}

#[test]
#[ignore = "needs root"]
fn pod_reads_the_installed_keys_and_its_probes_reach_the_metrics_address() {
    assert!(MANIFEST.contains("dnsPolicy: ClusterFirstWithHostNet"));
    let directory = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        router_count: 0,
        mode: ReplyMode::Direct,
        ..ClusterOptions::new(BINARY, directory.path(), 1)
    };
    let layout = SiteLayout::generate(&options).unwrap();
    let mut config = layout.nodes[0].clone();
    // Not the machine's primary address, which Kubernetes would probe.
    config
        .metrics_address
        .as_mut()
        .unwrap()
        .set_ip([127, 0, 0, 2].into());
    let installed = directory.path().join("installed");
    export_config(&config, &installed.join("node.toml")).unwrap();
    let chown = Command::new("chown")
        .args(["-R", "65532:65532"])
        .arg(&installed)
        .status();
    assert!(chown.unwrap().success());

    let probes = read_lists("command");
    let run_probe = |probe: &Vec<&str>| {
        let output = create_container_command(NODE_CONTAINER, &probe[1..], &installed).output();
        output.unwrap().status.success()
    };
    assert_eq!(probes.len(), 2);
    assert!(!probes.iter().any(run_probe));
    // The machine has its files, so it needs no token.
    run_join_container(&installed);
    let arguments = &read_lists("args")[NODE_CONTAINER];
    let command = create_container_command(NODE_CONTAINER, arguments, &installed);
    let mut node = spawn_dependent_process(command).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while !probes.iter().all(run_probe) {
        assert_eq!(node.try_wait().unwrap(), None);
        assert!(Instant::now() < deadline, "a probe still fails");
    }
    node.kill().unwrap();
    node.wait().unwrap();
}
