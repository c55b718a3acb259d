//! A connector process for a local cluster.

use std::net::SocketAddr;

use crate::DEFAULT_PROTOCOL;
use anyhow::Result;
use quic_handoff_cluster::{Member, PortRange, SiteLayout};
use quic_handoff_config::{Role, save_config};
use quic_handoff_gateway::{ConnectorConfig, GatewaySettings};

/// A connector on free loopback ports. Dropping it kills the process.
pub struct LocalConnector {
    /// The process.
    pub member: Member,
    /// The settings that send every client to the backend through this connector.
    pub settings: GatewaySettings,
    _ports: PortRange,
}

impl LocalConnector {
    /// Starts a connector with `worker_count` threads for `backend`, and makes the nodes of
    /// `layout` gateways to it. Call it before the cluster is launched.
    pub fn start(layout: &mut SiteLayout, backend: SocketAddr, worker_count: u8) -> Result<Self> {
        Self::start_with(layout, &[backend], worker_count, |address| {
            GatewaySettings::with_static_route(DEFAULT_PROTOCOL, address, backend)
        })
    }

    /// The same for several `backends`. `create_settings` gets the connector's address.
    pub fn start_with(
        layout: &mut SiteLayout,
        backends: &[SocketAddr],
        worker_count: u8,
        create_settings: impl FnOnce(SocketAddr) -> GatewaySettings,
    ) -> Result<Self> {
        let mut ports = PortRange::reserve(usize::from(worker_count) + 1)?;
        let address = ports.take_address(worker_count.into());
        let credentials = layout.files.issue_credentials(Role::Connector)?;
        let config = ConnectorConfig {
            workers: worker_count,
            metrics_address: Some(ports.take_address(1)),
            ..ConnectorConfig::new(
                &layout.admin.site_name,
                address,
                backends.iter().copied().map(Into::into).collect(),
                credentials,
            )
        };
        let path = layout.files.directory().join("connector.toml");
        save_config(&config, &path)?;
        let mut connector = Self {
            member: Member::new(&layout.binary, "connector", path),
            settings: create_settings(address),
            _ports: ports,
        };
        connector.member.start()?;
        connector.configure_nodes(layout)?;
        Ok(connector)
    }

    /// Gives [`Self::settings`] to the nodes of `layout`. Call it again after an edit.
    pub fn configure_nodes(&self, layout: &mut SiteLayout) -> Result<()> {
        let application = self.settings.to_application_config()?;
        layout
            .nodes
            .iter_mut()
            .for_each(|node| node.application = application.clone());
        Ok(())
    }
}
