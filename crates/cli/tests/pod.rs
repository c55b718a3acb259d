//! Runs the commands of `deploy/kubernetes/node.yaml` with its container's privileges.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use quic_handoff_cluster::{ClusterOptions, SiteLayout, spawn_dependent_process};
use quic_handoff_config::{ReplyMode, export_config};

const MANIFEST: &str = include_str!("../../../deploy/kubernetes/node.yaml");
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

fn create_container_command(arguments: &[&str], directory: &Path) -> Command {
    let capabilities = read_lists("add")[0].join(",+").to_lowercase();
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
            .map(|it| it.replace("/etc/quic-handoff", directory)),
    );
    command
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
        let output = create_container_command(&probe[1..], &installed).output();
        output.unwrap().status.success()
    };
    assert_eq!(probes.len(), 2);
    assert!(!probes.iter().any(run_probe));
    let command = create_container_command(&read_lists("args")[0], &installed);
    let mut node = spawn_dependent_process(command).unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while !probes.iter().all(run_probe) {
        assert_eq!(node.try_wait().unwrap(), None);
        assert!(Instant::now() < deadline, "a probe still fails");
    }
    node.kill().unwrap();
    node.wait().unwrap();
}
