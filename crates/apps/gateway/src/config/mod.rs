//! The gateway's settings in a node's configuration, and the connector's configuration file.

mod authorization;
mod backend_range;
mod connector;
mod connector_entry;
mod dynamic_connectors;
mod http_route;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_config::{ApplicationConfig, NodeConfig};
use quic_handoff_http3::validate_origin;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use authorization::AuthorizationSettings;
pub use backend_range::BackendRange;
pub(crate) use backend_range::is_allowed;
pub use connector::ConnectorConfig;
pub use connector_entry::ConnectorEntry;
pub use dynamic_connectors::DynamicConnectors;
pub use http_route::HttpRoute;
pub(crate) use http_route::select_route;

const DEFAULT_CONNECTOR: &str = "default";
const MIN_RESUME_TIMEOUT: Duration = Duration::from_millis(500);

/// The `[application.settings]` section of a node that runs the gateway.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    /// The ALPN protocols of native QUIC clients.
    pub protocols: Vec<String>,
    /// The connectors that a route can name.
    #[serde(default)]
    #[schemars(with = "Vec<connector_entry::EntryText>")]
    pub connectors: Vec<ConnectorEntry>,
    /// Further connectors, which the callback names by their addresses.
    pub dynamic_connectors: Option<DynamicConnectors>,
    /// The route of every connection. Set either this or `authorization`.
    pub route: Option<Route>,
    /// The callback that decides each connection's route.
    pub authorization: Option<AuthorizationSettings>,
    /// The backends of HTTP/3 requests. Neither `authorization` nor the origins apply to them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub http_routes: Vec<HttpRoute>,
    /// The only web origins, such as `https://play.example`, whose pages may open a session.
    pub allowed_origins: Option<Vec<String>>,
    /// Lets every page open a session. Use it only if the callback checks the origin or a token.
    ///
    /// It is off because any site that a user visits could then reach the backend from that user's network
    /// (`journal/safe-defaults.md`).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schemars(!skip_serializing_if)]
    pub allow_any_origin: bool,
    /// How long a connector can be unreachable before its clients are closed.
    #[serde(
        default = "get_default_timeout",
        with = "quic_handoff_config::duration"
    )]
    #[schemars(with = "String")]
    pub resume_timeout: Duration,
}

/// Where a connection's streams and datagrams go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// The name of the connector, or the address of a dynamic one.
    pub connector: String,
    /// The TCP address for streams, as the connector reaches it.
    pub backend: SocketAddr,
    /// The UDP address for datagrams. Defaults to `backend`.
    pub datagram_backend: Option<SocketAddr>,
    /// The player ID for the PROXY header, at most 255 bytes.
    pub player_id: Option<String>,
    /// Whether TCP connections and datagrams start with a PROXY v2 header.
    #[serde(default)]
    pub proxy_protocol: bool,
}

impl Route {
    /// A route without a PROXY header.
    pub fn new(connector: &str, backend: SocketAddr) -> Self {
        Self {
            connector: connector.to_owned(),
            backend,
            datagram_backend: None,
            player_id: None,
            proxy_protocol: false,
        }
    }
}

fn get_default_timeout() -> Duration {
    Duration::from_secs(5)
}

impl GatewaySettings {
    /// Settings that send every client of `protocol` through one connector to `backend`.
    pub fn with_static_route(protocol: &str, connector: SocketAddr, backend: SocketAddr) -> Self {
        Self {
            route: Some(Route::new(DEFAULT_CONNECTOR, backend)),
            ..Self::with_connector(protocol, connector)
        }
    }

    /// Settings with one connector, which need a route to be valid.
    pub fn with_connector(protocol: &str, connector: SocketAddr) -> Self {
        Self {
            protocols: vec![protocol.to_owned()],
            route: None,
            connectors: vec![ConnectorEntry {
                name: DEFAULT_CONNECTOR.to_owned(),
                address: connector,
                host: None,
                allowed_backends: Vec::new(),
            }],
            dynamic_connectors: None,
            authorization: None,
            http_routes: Vec::new(),
            allowed_origins: None,
            allow_any_origin: false,
            resume_timeout: get_default_timeout(),
        }
    }

    /// Reads and validates the `[application.settings]` of `config`, and the file that they name.
    pub fn from_node_config(config: &NodeConfig) -> Result<Self> {
        let settings: Self = config.application.settings.clone().try_into()?;
        settings.validate()?;
        if let Some(authorization) = &settings.authorization {
            authorization.load_root_certificates()?;
        }
        Ok(settings)
    }

    /// Validates the settings, and converts them to a node's `[application]` section.
    pub fn to_application_config(&self) -> Result<ApplicationConfig> {
        self.validate()?;
        Ok(ApplicationConfig {
            name: "gateway".to_owned(),
            settings: toml::Table::try_from(self)?,
        })
    }

    /// Checks the settings. The error names the key and its value.
    pub fn validate(&self) -> Result<()> {
        ensure!(
            !self.protocols.is_empty()
                && self
                    .protocols
                    .iter()
                    .all(|name| (1..=255).contains(&name.len())),
            "protocols = {:?} must list ALPN protocols of 1 to 255 bytes",
            self.protocols
        );
        ensure!(
            !self.connectors.is_empty() || self.dynamic_connectors.is_some(),
            "connectors = [] must list at least one connector"
        );
        if let Some(dynamic_connectors) = &self.dynamic_connectors {
            (dynamic_connectors.validate()).context("dynamic_connectors is invalid")?;
            ensure!(
                self.authorization.is_some(),
                "dynamic_connectors needs an authorization callback, which names them"
            );
        }
        for (index, entry) in self.connectors.iter().enumerate() {
            ensure!(
                self.find_connector(&entry.name) == Some(index),
                "connectors has the name {:?} twice",
                entry.name
            );
            ensure!(
                entry.host.is_some()
                    || !entry.address.ip().is_unspecified() && entry.address.port() > 0,
                "connector {:?} has the address {}, which a node cannot connect to",
                entry.name,
                entry.address
            );
        }
        for origin in self.allowed_origins.iter().flatten() {
            validate_origin(origin).map_err(anyhow::Error::msg)?;
        }
        ensure!(
            !self.allow_any_origin || self.allowed_origins.as_ref().is_none_or(Vec::is_empty),
            "allow_any_origin = true contradicts the list in allowed_origins; remove one of them"
        );
        validate_resume_timeout(self.resume_timeout)?;
        self.validate_http_routes()?;
        match (&self.route, &self.authorization) {
            (Some(route), None) => self
                .check_route(route, false)
                .map(drop)
                .context("route is invalid"),
            (None, Some(authorization)) => authorization.validate(),
            (None, None) if !self.http_routes.is_empty() => Ok(()),
            _ => bail!("set exactly one of route and authorization, or only http_routes"),
        }
    }

    fn validate_http_routes(&self) -> Result<()> {
        for (index, route) in self.http_routes.iter().enumerate() {
            (route.validate()).with_context(|| format!("http_routes[{index}] is invalid"))?;
            ensure!(
                self.find_connector(&route.connector).is_some(),
                "http_routes[{index}] has connector = {:?}, which is not in connectors",
                route.connector
            );
            ensure!(
                route.public || self.authorization.is_none(),
                "authorization does not protect http_routes[{index}]; set public = true in it if its backend authenticates requests itself"
            );
            ensure!(
                !self.http_routes[..index]
                    .iter()
                    .any(|it| it.is_duplicate_of(route)),
                "http_routes[{index}] has the host and the path_prefix {:?} of an earlier route",
                route.path_prefix
            );
        }
        Ok(())
    }

    /// Whether a page of `origin` may open a session.
    pub(crate) fn allows_origin(&self, origin: &str) -> bool {
        self.allow_any_origin
            || (self.allowed_origins.iter().flatten()).any(|allowed| allowed == origin)
    }

    pub(crate) fn find_connector(&self, name: &str) -> Option<usize> {
        self.connectors.iter().position(|entry| entry.name == name)
    }

    /// The address of the connector `name`, and the backends that the callback can select through it.
    pub(crate) fn resolve_connector(&self, name: &str) -> Result<(SocketAddr, &[BackendRange])> {
        if let Some(entry) = self.connectors.iter().find(|entry| entry.name == name) {
            return Ok((entry.address, &entry.allowed_backends));
        }
        let (Some(dynamic), Ok(address)) = (&self.dynamic_connectors, name.parse()) else {
            bail!("connector {name:?} is not in connectors");
        };
        ensure!(
            dynamic.contains(address),
            "connector {address} is not in dynamic_connectors.networks"
        );
        Ok((address, &dynamic.allowed_backends))
    }

    /// The address of the route's connector. A route from the callback must be on the allowlist.
    pub(crate) fn check_route(&self, route: &Route, is_from_callback: bool) -> Result<SocketAddr> {
        let name = &route.connector;
        let (address, allowed_backends) = self.resolve_connector(name)?;
        let player_id_length = route.player_id.as_ref().map_or(0, String::len);
        ensure!(
            player_id_length <= 255,
            "player_id has {player_id_length} bytes, above the limit of 255"
        );
        if is_from_callback {
            for backend in [route.backend].into_iter().chain(route.datagram_backend) {
                ensure!(
                    is_allowed(allowed_backends, backend),
                    "backend {backend} is not in the allowed_backends of connector {name:?}"
                );
            }
        }
        Ok(address)
    }
}

/// A shorter timeout could end a session in the middle of a handoff.
fn validate_resume_timeout(timeout: Duration) -> Result<()> {
    ensure!(
        timeout >= MIN_RESUME_TIMEOUT,
        "resume_timeout = {timeout:?} must be at least {MIN_RESUME_TIMEOUT:?}"
    );
    Ok(())
}
