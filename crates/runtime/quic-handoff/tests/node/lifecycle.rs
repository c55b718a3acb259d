//! Starting, reloading and stopping.

use quic_handoff::admin::{DrainOptions, Request, Response};
use quic_handoff::{Error, Node, take_over_node};

use crate::support::{IdleApplication, TestSite, get_status, wait_until};

#[test]
fn stopped_node_releases_its_ports() {
    let site = TestSite::generate(1);
    drop(site.start_node(0, "idle"));
    let node = site.start_node(0, "idle");
    node.handle().start_shutdown();
    node.wait().unwrap();
    site.start_node(0, "idle");
}

#[test]
fn start_reports_a_failure_to_create_the_application() {
    let site = TestSite::generate(1);
    let result = Node::start(&site.layout.node_config_path(0), |context| {
        match context.worker_id.index {
            0 => Ok(IdleApplication {
                name: "idle",
                panics: false,
            }),
            _ => Err("no backend".into()),
        }
    });
    assert_eq!(
        result.err().unwrap().to_string(),
        "cannot create the application: no backend"
    );
    site.start_node(0, "idle");
}

#[test]
fn node_stops_when_one_worker_panics() {
    let site = TestSite::generate(1);
    let node = Node::start(&site.layout.node_config_path(0), |context| {
        Ok(IdleApplication {
            name: "idle",
            panics: context.worker_id.index == 1,
        })
    });
    assert!(matches!(node.unwrap().wait(), Err(Error::Panic("worker"))));
}

#[test]
fn reload_applies_all_of_a_file_or_nothing() {
    let mut site = TestSite::generate(1);
    let node = site.start_node(0, "idle");
    let initial_capacity = get_status(&node).capacity;
    site.layout.nodes[0].limits.max_connections = 77;
    site.layout.nodes[0].workers = 1;
    site.layout.write_configs().unwrap();
    assert!(matches!(
        node.handle().reload_config(),
        Err(Error::NeedsRestart("workers"))
    ));
    let status = get_status(&node);
    assert_eq!(
        (status.capacity, status.counters["failed_reloads"]),
        (initial_capacity, 1)
    );

    site.layout.nodes[0].workers = 2;
    site.layout.write_configs().unwrap();
    node.handle().reload_config().unwrap();
    assert_eq!(get_status(&node).capacity, 77);
}

#[test]
fn file_of_another_application_is_refused() {
    let site = TestSite::generate(1);
    let result = Node::start(&site.layout.node_config_path(0), |_| {
        Ok(IdleApplication {
            name: "idler",
            panics: false,
        })
    });
    assert_eq!(
        result.err().unwrap().to_string(),
        "application.name = \"idle\", but this program runs the application \"idler\""
    );
}

#[test]
fn node_joins_through_a_seed_that_is_a_host_name() {
    let mut site = TestSite::generate(2);
    let seed = format!("localhost:{}", site.get_address(0).port());
    site.layout.nodes[0].site.seeds.clear();
    site.layout.nodes[1].site.seeds = vec![seed.parse().unwrap()];
    site.layout.write_configs().unwrap();
    let nodes = [site.start_node(0, "idle"), site.start_node(1, "idle")];
    wait_until(|| get_status(&nodes[1]).node_count == 2);
}

#[test]
fn start_disables_core_dumps() {
    use rustix::process::{DumpableBehavior, Resource, dumpable_behavior, getrlimit};

    let site = TestSite::generate(1);
    let _node = site.start_node(0, "idle");
    assert_eq!(dumpable_behavior().unwrap(), DumpableBehavior::NotDumpable);
    assert_eq!(getrlimit(Resource::Core).maximum, Some(0));
}

#[test]
fn drain_is_refused_while_the_application_of_an_upgrade_starts() {
    let mut site = TestSite::generate(1);
    let mut ports = quic_handoff_cluster::PortRange::reserve(16).unwrap();
    site.layout.nodes[0].site.upgrade_port = Some(ports.take_address(16).port());
    site.layout.write_configs().unwrap();
    let node = site.start_node(0, "idle");
    let handle = node.handle();
    let start_drain = move || handle.handle_request(Request::StartDrain(DrainOptions::default()));
    let start_early_drain = start_drain.clone();
    let result = take_over_node::<IdleApplication>(&site.layout.node_config_path(0), move |_| {
        Err(format!("{:?}", start_early_drain()).into())
    });
    let message = result.unwrap_err().to_string();
    assert!(
        message.contains("an upgrade in place is in progress"),
        "{message}"
    );
    wait_until(|| matches!(start_drain(), Response::Progress(_)));
}
