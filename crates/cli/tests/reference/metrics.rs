//! `docs/metrics.md`, from the `/metrics` pages of a local site that runs the gateway.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quic_handoff_cluster::{Cluster, ClusterOptions, PortRange, SiteLayout};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway_tools::LocalConnector;

use crate::{check_page, format_summary};

const TIMEOUT: Duration = Duration::from_secs(60);

#[test]
fn metrics_page_is_current() {
    let directory = tempfile::tempdir().unwrap();
    let mut ports = PortRange::reserve(1).unwrap();
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_quic-handoff"), directory.path(), 1);
    let mut layout = SiteLayout::generate(&options).unwrap();
    let connector = LocalConnector::start(&mut layout, ports.take_address(1), 1).unwrap();
    layout.nodes[0].application = connector.settings.to_application_config().unwrap();
    let cluster = Cluster::launch(layout).unwrap();
    let connector_config = ConnectorConfig::load(connector.member.config_path()).unwrap();

    // A node has its application's metrics once a worker has reported them.
    let node_address = cluster.layout.nodes[0].metrics_address;
    let mut node = fetch_metrics(node_address, "application_connector_links");
    let is_gateway_metric =
        |name: &str| name.starts_with("application_") && name != "application_panics_total";
    let gateway = (node.extract_if(.., |name, _| is_gateway_metric(name))).collect();
    let router = fetch_metrics(cluster.layout.routers[0].metrics_address, "router_nodes");
    let connector = fetch_metrics(connector_config.metrics_address, "connector_sessions");
    let sections = [
        format_section("Node", "", &node),
        format_section("Router", "router_", &router),
        format_section("Gateway", "application_", &gateway),
        format_section("Connector", "connector_", &connector),
    ];
    check_page("metrics.md", &sections.concat());
}

/// Help texts by sample name, without `quic_handoff_` and with the names of the labels.
type HelpTexts = BTreeMap<String, String>;

fn fetch_metrics(address: Option<SocketAddr>, expected_name: &str) -> HelpTexts {
    let url = format!("http://{}/metrics", address.unwrap());
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let agent = ureq::Agent::from(ureq::config::Config::builder().proxy(None).build());
        let page = (agent.get(&url).call()).and_then(|it| it.into_body().read_to_string());
        match page {
            Ok(page) if page.contains(expected_name) => return parse_page(&page),
            _ => assert!(
                Instant::now() < deadline,
                "{url} lacks {expected_name}: {page:?}"
            ),
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Each metric has the lines HELP and TYPE, and then its samples.
fn parse_page(page: &str) -> HelpTexts {
    let parse_metric = |text: &str| {
        let mut lines = text.lines();
        let help = lines.next().unwrap().split_once(' ').unwrap().1;
        let sample = lines.nth(1).unwrap().strip_prefix("quic_handoff_").unwrap();
        let (name, labels) = sample.split_at(sample.find(['{', ' ']).unwrap());
        let label_names = labels.split(['{', ',']).filter_map(|it| it.split_once('='));
        let label_names: Vec<_> = label_names.map(|(name, _)| name).collect();
        let name = match name.strip_suffix("_sum") {
            Some(histogram_name) => format!("{histogram_name}_bucket{{le}}"),
            None if label_names.is_empty() => name.to_owned(),
            None => format!("{name}{{{}}}", label_names.join(",")),
        };
        (name, format_summary(help))
    };
    page.split("# HELP ").skip(1).map(parse_metric).collect()
}

fn format_section(title: &str, prefix: &str, help_texts: &HelpTexts) -> String {
    let mut text = format!("\n## {title}\n\nThe prefix is `quic_handoff_{prefix}`.\n\n");
    for (name, help) in help_texts {
        text += &format!("- `{}`: {help}\n", name.strip_prefix(prefix).unwrap());
    }
    text
}
