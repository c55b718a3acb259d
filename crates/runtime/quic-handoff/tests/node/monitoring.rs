//! The HTTP endpoints, and the documents that describe them.

use std::io::{Read, Write};
use std::net::TcpStream;

use quic_handoff::admin::Request;

use crate::support::{TestSite, get_status};

fn get_page(site: &TestSite, path: &str) -> String {
    let mut connection = TcpStream::connect(site.layout.nodes[0].metrics_address.unwrap()).unwrap();
    connection
        .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
        .unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn cordoned_node_is_live_but_not_ready() {
    let site = TestSite::generate(1);
    let node = site.start_node(0, "idle");
    assert!(get_page(&site, "/ready").starts_with("HTTP/1.1 200"));
    node.handle().handle_request(Request::Cordon);
    assert!(get_page(&site, "/ready").starts_with("HTTP/1.1 503"));
    assert!(get_page(&site, "/live").starts_with("HTTP/1.1 200"));
    assert!(get_page(&site, "/metrics").contains("quic_handoff_state{state=\"cordoned\"} 1\n"));
}

#[test]
fn application_name_is_escaped_in_labels() {
    let site = TestSite::generate(1);
    let _node = site.start_node(0, "idle+a\"b\\c\nd");
    let page = get_page(&site, "/metrics");
    assert!(page.contains(r#"application="idle+a\"b\\c\nd"}"#), "{page}");
}

#[test]
fn manual_lists_every_metric_and_dashboard_uses_only_those() {
    let site = TestSite::generate(1);
    let _node = site.start_node(0, "idle");
    let page = get_page(&site, "/metrics");
    let manual = include_str!("../../../../../docs/metrics.md");
    let names: Vec<_> = page
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE quic_handoff_")?.split(' ').next())
        .filter(|name| !name.starts_with("application_"))
        .collect();
    assert!(names.contains(&"freeze_seconds"));
    for name in names {
        assert!(
            manual.contains(&format!("`{name}")),
            "{name} is not documented"
        );
    }
    for text in include_str!("../../../../../deploy/grafana-dashboard.json")
        .split("quic_handoff_")
        .skip(1)
    {
        let name = text.split(['{', ',']).next().unwrap();
        let is_exported = ['{', ' ']
            .iter()
            .any(|end| page.contains(&format!("\nquic_handoff_{name}{end}")));
        assert!(is_exported, "{name} is not exported");
    }
}

#[test]
fn histograms_end_with_an_infinite_bucket() {
    let site = TestSite::generate(1);
    let _node = site.start_node(0, "idle");
    let page = get_page(&site, "/metrics");
    assert_eq!(
        page.matches(" histogram\n").count(),
        page.matches("le=\"+Inf\"").count()
    );
    assert!(
        page.contains("quic_handoff_freeze_seconds_bucket{le=\"+Inf\"} 0\n"),
        "{page}"
    );
}

#[test]
fn application_metrics_are_summed_over_the_workers() {
    let site = TestSite::generate(1);
    let node = site.start_node(0, "idle");
    let status = get_status(&node);
    assert_eq!(status.application_version.as_deref(), Some("1.2.3"));
    assert_eq!(status.application_metrics["workers"], 2);
    let page = get_page(&site, "/metrics");
    for expected in [
        "\nquic_handoff_application_polls_total{label_1st_label=\"a\\\"b\"} 6\n",
        "# HELP quic_handoff_application_polls Line one\\nline two",
        "application_version=\"1.2.3\"",
    ] {
        assert!(page.contains(expected), "{expected} is not in {page}");
    }
}
