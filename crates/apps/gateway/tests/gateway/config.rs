//! Invalid settings are refused with their key and value.

use quic_handoff_gateway::{ConnectorConfig, GatewaySettings};

const SETTINGS: &str = r#"
protocols = ["game/1"]
connectors = [{ name = "a", address = "127.0.0.1:7400", allowed_backends = ["[::1]:7000-7099"] }]
route = { connector = "a", backend = "127.0.0.1:7000" }
"#;

const CONNECTOR: &str = r#"
site = "local"
address = "127.0.0.1:7400"
allowed_backends = ["127.0.0.1:7000"]
credentials = { ca_certificate = "ca.pem", certificate = "a.pem", private_key = "a.key" }
"#;

fn validate_settings(text: &str) -> anyhow::Result<()> {
    toml::from_str::<GatewaySettings>(text)?.validate()
}

#[test]
fn http_route_beside_a_callback_must_be_declared_public() {
    let create_settings = |extra_keys: &str| {
        let route = format!("connector = 'a', backend = '127.0.0.1:80'{extra_keys}");
        let keys = format!(
            "http_routes = [{{ {route} }}]\nauthorization = {{ url = 'http://localhost' }} #"
        );
        SETTINGS.replace("route =", &keys)
    };
    let message = validate_settings(&create_settings(""))
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("does not protect http_routes[0]"),
        "{message}"
    );
    validate_settings(&create_settings(", public = true")).unwrap();
}

#[test]
fn invalid_settings_are_refused() {
    validate_settings(SETTINGS).unwrap();
    for (from, to, expected) in [
        (r#"["game/1"]"#, "[]", "protocols = []"),
        (
            r#"connector = "a""#,
            r#"connector = "b""#,
            r#"connector "b" is not in connectors"#,
        ),
        ("7000-7099", "7000-6000", "[::1]:7000-6000"),
        (
            "route =",
            "# route =",
            "exactly one of route and authorization",
        ),
        (
            "route =",
            "resume_timeout = '1ms'\nroute =",
            "resume_timeout = 1ms",
        ),
        (
            "route =",
            "authorization = { url = 'ftp://user:password@localhost' } #",
            r#"the scheme "ftp""#,
        ),
        (
            "route =",
            "authorization = { url = 'http://localhost/?key=password', ca_certificate = '/ca.pem' } #",
            "needs an https URL",
        ),
        ("route =", "rout =", "unknown field `rout`"),
    ] {
        let message = format!(
            "{:#}",
            validate_settings(&SETTINGS.replace(from, to)).unwrap_err()
        );
        assert!(message.contains(expected), "{message}");
        assert!(!message.contains("password"), "{message}");
    }
}

#[test]
fn origin_that_no_browser_sends_is_refused() {
    let validate = |origin| validate_settings(&format!("{SETTINGS}allowed_origins = ['{origin}']"));
    for origin in [
        "https://play.example",
        "http://localhost:8000",
        "https://[::1]:80",
    ] {
        validate(origin).unwrap();
    }
    for origin in [
        "play.example",
        "https://play.example/",
        "https://Play.example",
        "https://play.example:443",
        "https://*.example",
        "*",
    ] {
        let message = validate(origin).unwrap_err().to_string();
        assert!(message.contains(&format!("has {origin:?}")), "{message}");
    }
}

#[test]
fn connector_file_is_validated_and_its_paths_are_relative_to_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("connector.toml");
    let load = |text: &str| {
        std::fs::write(&path, text).unwrap();
        ConnectorConfig::load(&path)
    };
    assert_eq!(
        load(CONNECTOR).unwrap().credentials.certificate,
        directory.path().join("a.pem")
    );
    for (from, to, expected) in [
        ("site =", "workers = 0\nsite =", "workers = 0"),
        (":7400\"", ":65535\"\nworkers = 2", "must leave 2 ports"),
        (r#"["127.0.0.1:7000"]"#, "[]", "allowed_backends = []"),
    ] {
        let message = format!("{:#}", load(&CONNECTOR.replace(from, to)).unwrap_err());
        assert!(
            message.contains(expected) && message.contains("connector.toml"),
            "{message}"
        );
    }
}
