use std::path::Path;
use std::time::Duration;

use quic_handoff_config::{AnyConfig, ConfigError, NodeConfig};

use crate::{Fixture, assert_error_contains};

fn load_edited(
    fixture: &Fixture,
    edit: impl FnOnce(String) -> String,
) -> Result<NodeConfig, ConfigError> {
    let path = fixture.node_path.with_file_name("edited.toml");
    std::fs::write(
        &path,
        edit(std::fs::read_to_string(&fixture.node_path).unwrap()),
    )
    .unwrap();
    NodeConfig::load(&path)
}

#[test]
fn saved_file_has_relative_paths_and_loads_unchanged() {
    let fixture = Fixture::generate();
    let text = std::fs::read_to_string(&fixture.node_path).unwrap();
    assert!(text.contains("certificate = \"node-7.pem\""), "{text}");
    assert_eq!(NodeConfig::load(&fixture.node_path).unwrap(), fixture.node);
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let fixture = Fixture::generate();
    let config = load_edited(&fixture, |text| {
        format!("\u{feff}{}", text.replace('\n', "\r\n"))
    });
    assert_eq!(config.unwrap(), fixture.node);
}

#[test]
fn durations_have_units() {
    let fixture = Fixture::generate();
    let config = load_edited(&fixture, |text| {
        text + "[transport]\nidle_timeout = '1m 5s'"
    });
    assert_eq!(
        config.unwrap().transport.idle_timeout,
        Some(Duration::from_secs(65))
    );
    let result = load_edited(&fixture, |text| text + "[transport]\nidle_timeout = 5");
    assert_error_contains(
        result,
        &["transport.idle_timeout", "idle_timeout = 5", "duration"],
    );
}

#[test]
fn errors_name_the_file_the_key_and_the_value() {
    let fixture = Fixture::generate();
    for (original, replacement, expected) in [
        ("mtu = 1500", "mut = 1500", "key site.mut: unknown field"),
        (
            "mtu = 1500",
            "mtu = 500",
            "site.mtu = 500: must be between 1280",
        ),
        ("workers = 2", "workers = 0", "workers = 0"),
        ("workers = 2", "workers = ", "line 2"),
        ("workers = 2", "workers =\u{a0}2", "character U+00A0"),
        ("server_id = 7", "server_id = 70000", "`server_id = 70000`"),
        ("server_id = 7", "", "missing field `server_id`"),
        (":7000", ":65533", "need 5 consecutive ports"),
        (":7000", "", "key site.address"),
        ("127.0.0.1:7000", "0.0.0.0:7000", "site.advertised_address"),
        ("\"paris\"", "\"Paris 1\"", "site.name = \"Paris 1\""),
        ("\"relay\"", "\"dsr\"", "expected `relay` or `direct`"),
        (":443\"", ":443\", \"127.0.0.2:443\"", "one of each"),
        (
            "[[tls.",
            "[tls]\npreferred_cipher_suite = 'RC4'\n[[tls.",
            "TLS_AES_128_GCM_SHA256",
        ),
        (
            "[[tls.",
            "[tls]\nrequire_client_certificate = true\n[[tls.",
            "needs tls.client_ca",
        ),
        ("seeds = []", "seeds = ['[::1]:7000']", "address family"),
        (
            "seeds = []",
            "seeds = ['node-1']",
            "node-1.example.com:7000",
        ),
        ("timeout = \"30s\"", "timeout = 30", "such as \"300ms\""),
        ("timeout = \"30s\"", "timeout = '30'", "such as \"300ms\""),
    ] {
        let result = load_edited(&fixture, |text| text.replace(original, replacement));
        assert_error_contains(result, &["edited.toml", expected]);
    }
}

#[test]
fn endless_file_is_refused() {
    assert_error_contains(
        NodeConfig::load(Path::new("/dev/zero")),
        &["larger than the limit"],
    );
}

#[test]
fn empty_file_is_not_taken_for_any_kind() {
    assert_error_contains(
        AnyConfig::load(Path::new("/dev/null")),
        &["is not the configuration file"],
    );
}

#[test]
fn documented_default_of_drain_duration_is_valid() {
    let edit = |text| text + "\n[handoff]\ndrain_duration = \"0s\"\n";
    let config = load_edited(&Fixture::generate(), edit).unwrap();
    assert_eq!(config.handoff.drain_duration, Some(Duration::ZERO));
}

#[test]
fn balance_workers_is_a_valid_key() {
    let edit = |text| text + "\n[handoff]\nbalance_workers = true\n";
    let config = load_edited(&Fixture::generate(), edit).unwrap();
    assert_eq!(config.handoff.balance_workers, Some(true));
}
