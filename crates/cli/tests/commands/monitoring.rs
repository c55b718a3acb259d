//! What an operator's monitoring shows.

use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};

use quic_handoff_cluster::{PortRange, spawn_dependent_process};
use serde_json::{Value, json};

use crate::registry::wait_for_voters;
use crate::support::{
    TIMEOUT, TestSite, fetch_http, run_to_completion, verify_clients, wait_until,
};

/// A server that scrapes a site, and evaluates the shipped alerts.
struct Prometheus {
    process: Child,
    address: SocketAddr,
    targets: Vec<SocketAddr>,
    _ports: PortRange,
}

impl Prometheus {
    fn start(site: &TestSite) -> Self {
        let nodes = site.layout.nodes.iter().map(|node| node.metrics_address);
        let routers = site.layout.routers.iter().map(|it| it.metrics_address);
        let targets: Vec<_> = nodes.chain(routers).map(Option::unwrap).collect();
        let config = json!({
            "global": { "scrape_interval": "200ms", "evaluation_interval": "200ms" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{ "job_name": "site", "static_configs": [{ "targets": targets }] }],
        });
        std::fs::write(site.directory().join("prometheus.yml"), config.to_string()).unwrap();
        // `promtool test rules` checks how long each condition must last.
        let rules =
            include_str!("../../../../deploy/prometheus/alerts.yml").replace(" for: ", " # for: ");
        std::fs::write(site.directory().join("alerts.yml"), rules).unwrap();
        let mut ports = PortRange::reserve(1).unwrap();
        let address = ports.take_address(1);
        let mut command = Command::new("prometheus");
        command.current_dir(site.directory()).stderr(Stdio::null());
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]);
        command.arg(format!("--web.listen-address={address}"));
        let prometheus = Self {
            process: spawn_dependent_process(command).unwrap(),
            address,
            targets,
            _ports: ports,
        };
        wait_until("every member is scraped", || {
            prometheus.evaluate_query("sum(up)") == Some(vec![prometheus.targets.len() as f64])
        });
        prometheus
    }

    fn evaluate_query(&self, query: &str) -> Option<Vec<f64>> {
        let mut command = Command::new("promtool");
        command.args(["query", "instant", "-o", "json"]);
        command.arg(format!("http://{}", self.address)).arg(query);
        let samples: Vec<Value> = serde_json::from_str(&run_to_completion(command).stdout).ok()?;
        samples
            .iter()
            .map(|sample| sample["value"][1].as_str()?.parse().ok())
            .collect()
    }

    fn is_firing(&self, name: &str) -> Option<bool> {
        let query = format!("ALERTS{{alertname='QuicHandoff{name}', alertstate='firing'}}");
        Some(!self.evaluate_query(&query)?.is_empty())
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn site_status_shows_a_dead_node() {
    let mut site = TestSite::start(2);
    let address = site.layout.nodes[1].site.address.to_string();
    site.nodes[1].kill().unwrap();
    wait_until("the site has noticed the death", || {
        site.get_status(0).unwrap().node_count == 1
    });
    let status = site.run_as_admin("status --site --json").parse_json();
    assert_eq!(status["absent_nodes"], json!([address]));
    wait_until("the table lists node 2 as silent", || {
        let table = site.run_as_admin("status --site").stdout;
        let row = table.lines().find(|line| line.contains(&address));
        row.is_some_and(|row| row.starts_with("node 2") && row.contains("silent"))
    });
}

#[test]
#[ignore = "needs prometheus, promtool and the Python package prometheus-client"]
fn prometheus_evaluates_every_query_of_the_dashboard() {
    let site = TestSite::start(2);
    let prometheus = Prometheus::start(&site);
    let evaluate_query = |query: &str| prometheus.evaluate_query(query);
    let clients = site.connect_clients_to_node(0, 20);
    site.run_on_node(0, "drain").expect_success();
    wait_until("the drain is scraped", || {
        evaluate_query("sum(quic_handoff_freeze_seconds_count) >= 20")
            .is_some_and(|values| !values.is_empty())
    });
    let dashboard: Value =
        serde_json::from_str(include_str!("../../../../deploy/grafana-dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    for target in panels.flat_map(|panel| panel["targets"].as_array().into_iter().flatten()) {
        let query = (target["expr"].as_str().unwrap())
            .replace("$job", "site")
            .replace("$instance", ".*")
            .replace("$__rate_interval", "5m");
        let values = evaluate_query(&query).unwrap_or_else(|| panic!("{query} is invalid"));
        assert!(
            values.iter().all(|value| value.is_finite()),
            "{query} gives {values:?}"
        );
        assert!(
            query.ends_with("> 0") || !values.is_empty(),
            "{query} gives no value"
        );
    }

    // The server tolerates pages that the OpenMetrics specification forbids. This parser does not.
    for &target in &prometheus.targets {
        let response = fetch_http(target, "/metrics");
        let mut command = Command::new("python3");
        command.args([
            "-c",
            "import sys; from prometheus_client.openmetrics import parser\n\
             assert list(parser.text_string_to_metric_families(sys.argv[1]))",
            response.split_once("\r\n\r\n").unwrap().1,
        ]);
        run_to_completion(command).expect_success();
    }
    verify_clients(clients);
}

#[test]
#[ignore = "needs prometheus and promtool"]
fn alerts_and_the_check_agree_on_drain_capacity_routers_and_the_quorum() {
    let set_limits = |layout: &mut quic_handoff_cluster::SiteLayout| {
        (layout.nodes.iter_mut()).for_each(|node| node.limits.max_connections = 20)
    };
    let mut site = TestSite::start_with(2, |_| {}, set_limits);
    wait_for_voters(&site, 0, 3);
    let prometheus = Prometheus::start(&site);
    let problems = [
        ("NoDrainCapacity", "could not be drained"),
        ("NoRouter", "no router is live"),
        ("NoQuorum", "has no quorum"),
    ];
    let wait_for_problems = |site: &TestSite, expected: [bool; 3]| {
        wait_until(&format!("the problems are {expected:?}"), || {
            let message = site.run_on_node(0, "status --site --check").stderr;
            (problems.iter().zip(expected)).all(|(&(alert, text), is_expected)| {
                prometheus.is_firing(alert) == Some(is_expected)
                    && message.contains(text) == is_expected
            })
        })
    };
    wait_for_problems(&site, [false; 3]);
    let clients = [0, 1].map(|index| site.connect_clients_to_node(index, 12));
    wait_for_problems(&site, [true, false, false]);
    clients.into_iter().for_each(|it| drop(verify_clients(it)));
    // A router that has announced its stop is not silent.
    site.routers[0].terminate(TIMEOUT).unwrap();
    wait_for_problems(&site, [false, true, false]);
    site.nodes[1].kill().unwrap();
    wait_for_problems(&site, [true; 3]);
}
