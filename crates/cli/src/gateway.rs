//! The parts of `cluster up` and `init` that serve the gateway application.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use quic_handoff_config::{Role, SiteFiles, export_config};
use quic_handoff_gateway::{ConnectorConfig, DEFAULT_PROTOCOL, GatewaySettings, HttpRoute, Route};

/// The programs behind the gateway application.
#[derive(clap::Args)]
#[group(id = "backends", multiple = true)]
pub struct Backends {
    /// The TCP and UDP address of the gateway's backend, as its connector reaches it
    #[arg(long, value_name = "IP:PORT")]
    pub backend: Option<SocketAddr>,
    /// The same for an HTTP/1.1 server, which gets every HTTP/3 request
    #[arg(long, value_name = "IP:PORT")]
    http_backend: Option<SocketAddr>,
}

impl Backends {
    /// Refuses a backend that `application` would ignore.
    pub fn check_application(&self, application: &str) -> Result<()> {
        let option = self.backend.map_or("--http-backend", |_| "--backend");
        ensure!(
            self.list_addresses().is_empty() || application == "gateway",
            "{option} needs --application gateway, not {application:?}"
        );
        Ok(())
    }

    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        self.backend.into_iter().chain(self.http_backend).collect()
    }

    /// The settings of nodes that send every client through `connector` to these backends.
    pub fn create_settings(&self, connector: SocketAddr) -> GatewaySettings {
        let mut settings = GatewaySettings::with_connector(DEFAULT_PROTOCOL, connector);
        let name = &settings.connectors[0].name;
        settings.route = self.backend.map(|backend| Route::new(name, backend));
        (settings.http_routes).extend(self.http_backend.map(|it| HttpRoute::new(name, it)));
        settings
    }
}

/// Writes the directory of a connector at `address`.
pub fn export_connector(
    files: &SiteFiles,
    site_name: &str,
    address: SocketAddr,
    workers: u8,
    metrics_address: Option<SocketAddr>,
    backends: &Backends,
) -> Result<()> {
    let allowed_backends = backends.list_addresses().into_iter().map(Into::into);
    let credentials = files.issue_credentials(Role::Connector)?;
    let config = ConnectorConfig {
        workers,
        metrics_address,
        ..ConnectorConfig::new(site_name, address, allowed_backends.collect(), credentials)
    };
    let path = files.directory().join("connector/connector.toml");
    export_config(&config, &path)?;
    ConnectorConfig::load(&path)?;
    Ok(())
}
