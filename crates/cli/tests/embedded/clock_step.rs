//! A node's wall clock is corrected after its start. The nodes are processes, for `LD_PRELOAD`.

use std::process::Command;

use quic_handoff_cluster::{Cluster, ClusterOptions, SERVER_NAME, SiteLayout};
use tokio::net::UdpSocket;

use crate::quinn_endpoint::create_endpoint;

/// The wall clock is a minute ahead while the file `SKEW_PATH` exists.
const CLOCK_SOURCE: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("SKEW_PATH"), F_OK) == 0) time->tv_sec += 60;
    return result;
}
"#;

#[tokio::test]
async fn retry_token_is_valid_on_another_node_after_a_clock_step() {
    let directory = tempfile::tempdir().unwrap();
    let [source, library] = ["clock.c", "clock.so"].map(|name| directory.path().join(name));
    std::fs::write(&source, CLOCK_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler
        .args(["-shared", "-fPIC", "-o"])
        .args([&library, &source]);
    assert!(compiler.status().unwrap().success());
    let binary = env!("CARGO_BIN_EXE_quic-handoff");
    let options = ClusterOptions::new(binary, directory.path().join("site"), 2);
    let mut layout = SiteLayout::generate(&options).unwrap();
    for node in &mut layout.nodes {
        node.limits.retry_threshold = Some(0);
    }
    let mut cluster = Cluster::prepare(layout).unwrap();
    cluster.nodes[1].environment = vec![
        ("LD_PRELOAD".into(), library.into()),
        ("SKEW_PATH".into(), source.clone().into()),
    ];
    cluster.start_members().unwrap();
    cluster.wait_until_serving().unwrap();
    std::fs::remove_file(source).unwrap();
    cluster.cordon(1).unwrap();

    let relay = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let endpoint = create_endpoint(&cluster, quic_handoff_probe::PROTOCOL);
    let connecting = endpoint
        .connect(relay.local_addr().unwrap(), SERVER_NAME)
        .unwrap();
    let (client, server) = (endpoint.local_addr().unwrap(), cluster.service_address());
    let relay_packets = async {
        let (mut buffer, mut is_drained) = ([0; 2000], false);
        loop {
            let (length, sender) = relay.recv_from(&mut buffer).await.unwrap();
            // The first answer is the Retry of node 0.
            if sender == server && !std::mem::replace(&mut is_drained, true) {
                cluster.undrain(1).unwrap();
                cluster.drain(0).unwrap();
            }
            let receiver = if sender == server { client } else { server };
            relay.send_to(&buffer[..length], receiver).await.unwrap();
        }
    };
    tokio::select! {
        result = connecting => drop(result.unwrap()),
        () = relay_packets => {}
    }
}
