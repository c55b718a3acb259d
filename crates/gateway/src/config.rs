//! The gateway's settings in a node's configuration, and the connector's configuration file.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_config::{
    ApplicationConfig, ConfigFile, NodeConfig, SiteCredentialFiles, load_config, read_certificates,
};
use serde::{Deserialize, Serialize};
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts};

const MAX_FIRST_MESSAGE_SIZE: usize = 16 << 10;
const MIN_RESUME_TIMEOUT: Duration = Duration::from_millis(500);

/// The `[application.settings]` section of a node that runs the gateway.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewaySettings {
    /// The ALPN protocols of native QUIC clients.
    pub protocols: Vec<String>,
    /// The connectors that a route can name.
    pub connectors: Vec<ConnectorEntry>,
    /// The route of every connection. Set either this or `authorization`.
    pub route: Option<Route>,
    /// The callback that decides each connection's route.
    pub authorization: Option<AuthorizationSettings>,
    /// The web origins, such as `https://play.example`, whose pages may open a session. Without the
    /// key, the route or the callback alone decides.
    pub allowed_origins: Option<Vec<String>>,
    /// How long a connector can be unreachable before its clients' connections are closed.
    #[serde(default = "get_default_timeout", with = "humantime_serde")]
    pub resume_timeout: Duration,
}

/// A connector, as nodes know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorEntry {
    /// The name that routes use. It must be the same on every node.
    pub name: String,
    /// The connector's `address`.
    pub address: SocketAddr,
    /// The backends that the authorization callback can select through this connector.
    #[serde(default)]
    pub allowed_backends: Vec<BackendRange>,
}

/// Where a connection's streams and datagrams go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// The name of the connector.
    pub connector: String,
    /// The TCP address for streams, as the connector reaches it.
    pub backend: SocketAddr,
    /// The UDP address for datagrams. Defaults to `backend`.
    pub datagram_backend: Option<SocketAddr>,
    /// The player ID for the PROXY header, at most 255 bytes.
    pub player_id: Option<String>,
    /// Whether each TCP connection and each datagram starts with a PROXY protocol v2 header.
    #[serde(default)]
    pub proxy_protocol: bool,
}

/// The HTTP callback that authorizes each connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuthorizationSettings {
    /// The `http` or `https` URL that gets a POST request.
    pub url: String,
    /// The absolute path of the CA certificate for an `https` URL. Defaults to the public CAs.
    pub ca_certificate: Option<PathBuf>,
    /// The time limit for the client's first message, and then for the callback.
    #[serde(default = "get_default_timeout", with = "humantime_serde")]
    pub timeout: Duration,
    /// If above 0, a native client's stream 0 starts with a 2-byte length and a message of at
    /// most this many bytes, which goes to the callback and not to the backend.
    #[serde(default)]
    pub max_first_message_size: usize,
}

fn get_default_timeout() -> Duration {
    Duration::from_secs(5)
}

impl GatewaySettings {
    /// Settings that send every client of `protocol` through one connector to `backend`.
    pub fn with_static_route(protocol: &str, connector: SocketAddr, backend: SocketAddr) -> Self {
        let name = "default".to_owned();
        Self {
            protocols: vec![protocol.to_owned()],
            route: Some(Route {
                connector: name.clone(),
                backend,
                datagram_backend: None,
                player_id: None,
                proxy_protocol: false,
            }),
            connectors: vec![ConnectorEntry {
                name,
                address: connector,
                allowed_backends: Vec::new(),
            }],
            authorization: None,
            allowed_origins: None,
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
            !self.connectors.is_empty(),
            "connectors = [] must list at least one connector"
        );
        for (index, entry) in self.connectors.iter().enumerate() {
            ensure!(
                self.find_connector(&entry.name) == Some(index),
                "connectors has the name {:?} twice",
                entry.name
            );
            ensure!(
                !entry.address.ip().is_unspecified() && entry.address.port() > 0,
                "connector {:?} has the address {}, which a node cannot connect to",
                entry.name,
                entry.address
            );
        }
        for origin in self.allowed_origins.iter().flatten() {
            ensure!(
                is_serialized_origin(origin),
                "allowed_origins has {origin:?}, but a browser sends SCHEME://HOST or SCHEME://HOST:PORT, \
                 in lowercase, with no path, wildcard or default port"
            );
        }
        validate_resume_timeout(self.resume_timeout)?;
        match (&self.route, &self.authorization) {
            (Some(route), None) => self
                .check_route(route)
                .map(drop)
                .context("route is invalid"),
            (None, Some(authorization)) => authorization.validate(),
            _ => bail!("set exactly one of route and authorization"),
        }
    }

    /// Whether a page of `origin` may open a session.
    pub(crate) fn allows_origin(&self, origin: &str) -> bool {
        (self.allowed_origins.as_ref())
            .is_none_or(|origins| origins.iter().any(|allowed| allowed == origin))
    }

    pub(crate) fn find_connector(&self, name: &str) -> Option<usize> {
        self.connectors.iter().position(|entry| entry.name == name)
    }

    /// The index of the route's connector. A route from the callback must be on the allowlist.
    pub(crate) fn check_route(&self, route: &Route) -> Result<usize> {
        let name = &route.connector;
        let index = self
            .find_connector(name)
            .with_context(|| format!("connector {name:?} is not in connectors"))?;
        let player_id_length = route.player_id.as_ref().map_or(0, String::len);
        ensure!(
            player_id_length <= 255,
            "player_id has {player_id_length} bytes, above the limit of 255"
        );
        if self.authorization.is_some() {
            for backend in [route.backend].into_iter().chain(route.datagram_backend) {
                ensure!(
                    is_allowed(&self.connectors[index].allowed_backends, backend),
                    "backend {backend} is not in the allowed_backends of connector {name:?}"
                );
            }
        }
        Ok(index)
    }
}

/// Whether a browser can send `text` as its Origin header
/// ([RFC 6454 §6.2](https://www.rfc-editor.org/rfc/rfc6454#section-6.2)).
fn is_serialized_origin(text: &str) -> bool {
    let serialize = |uri: Uri| {
        let (scheme, host) = (uri.scheme_str()?, uri.host()?);
        Some(match (scheme, uri.port_u16()) {
            (_, None) | ("http", Some(80)) | ("https", Some(443)) => format!("{scheme}://{host}"),
            (_, Some(port)) => format!("{scheme}://{host}:{port}"),
        })
    };
    let origin = text.to_lowercase().parse().ok().and_then(serialize);
    origin.as_deref() == Some(text) && !text.contains('*')
}

impl AuthorizationSettings {
    /// The CAs that may issue the certificate of an `https` URL.
    pub(crate) fn load_root_certificates(&self) -> Result<RootCerts> {
        let Some(path) = &self.ca_certificate else {
            return Ok(RootCerts::WebPki);
        };
        let certificates = read_certificates(path).context("key authorization.ca_certificate")?;
        let certificates = certificates.iter();
        Ok((certificates.map(|der| Certificate::from_der(der).to_owned())).into())
    }

    /// No message quotes `url`, which may hold a password or an API key.
    fn validate(&self) -> Result<()> {
        let uri: Uri = (self.url.parse()).context("authorization.url is not a valid URL")?;
        let scheme = uri.scheme_str().unwrap_or_default();
        ensure!(
            matches!(scheme, "http" | "https"),
            "authorization.url has the scheme {scheme:?}, but must start with http:// or https://"
        );
        if let Some(path) = &self.ca_certificate {
            ensure!(
                scheme == "https",
                "authorization.ca_certificate needs an https URL, but authorization.url starts with http://"
            );
            ensure!(
                path.is_absolute(),
                "authorization.ca_certificate = {path:?} must be an absolute path"
            );
        }
        ensure!(
            !self.timeout.is_zero(),
            "authorization.timeout = 0s must be above 0"
        );
        ensure!(
            self.max_first_message_size <= MAX_FIRST_MESSAGE_SIZE,
            "authorization.max_first_message_size = {} must be at most {MAX_FIRST_MESSAGE_SIZE}",
            self.max_first_message_size
        );
        Ok(())
    }
}

/// An IP address and a range of ports, written `10.0.0.5:7000` or `[::1]:7000-7099`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BackendRange {
    ip: IpAddr,
    first_port: u16,
    last_port: u16,
}

pub(crate) fn is_allowed(allowlist: &[BackendRange], backend: SocketAddr) -> bool {
    allowlist.iter().any(|range| {
        range.ip == backend.ip() && (range.first_port..=range.last_port).contains(&backend.port())
    })
}

impl From<SocketAddr> for BackendRange {
    fn from(address: SocketAddr) -> Self {
        Self {
            ip: address.ip(),
            first_port: address.port(),
            last_port: address.port(),
        }
    }
}

impl TryFrom<String> for BackendRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = || {
            let Some((first, last_port)) = text.split_once('-') else {
                return text.parse::<SocketAddr>().ok().map(Self::from);
            };
            let first = Self::from(first.parse::<SocketAddr>().ok()?);
            let last_port = last_port
                .parse()
                .ok()
                .filter(|port| *port >= first.first_port)?;
            Some(Self { last_port, ..first })
        };
        parse()
            .ok_or_else(|| format!("backend {text:?} must be IP:PORT or IP:FIRST_PORT-LAST_PORT"))
    }
}

impl fmt::Display for BackendRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        SocketAddr::new(self.ip, self.first_port).fmt(formatter)?;
        if self.last_port > self.first_port {
            write!(formatter, "-{}", self.last_port)?;
        }
        Ok(())
    }
}

impl From<BackendRange> for String {
    fn from(range: BackendRange) -> Self {
        range.to_string()
    }
}

/// A connector's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    /// The name of the site whose nodes can connect.
    pub site: String,
    /// Worker `i` listens on this port plus `i`, for both TCP and UDP.
    pub address: SocketAddr,
    /// The number of worker threads.
    #[serde(default = "get_default_worker_count")]
    pub workers: u8,
    /// The only backends that the connector opens sockets to.
    pub allowed_backends: Vec<BackendRange>,
    /// How long a session waits for a node before its backend connections are reset.
    #[serde(default = "get_default_timeout", with = "humantime_serde")]
    pub resume_timeout: Duration,
    /// A certificate with the role `connector`.
    pub credentials: SiteCredentialFiles,
}

fn get_default_worker_count() -> u8 {
    1
}

impl ConnectorConfig {
    /// A configuration with one worker and the default timeout.
    pub fn new(
        site: &str,
        address: SocketAddr,
        allowed_backends: Vec<BackendRange>,
        credentials: SiteCredentialFiles,
    ) -> Self {
        Self {
            site: site.to_owned(),
            address,
            workers: get_default_worker_count(),
            allowed_backends,
            resume_timeout: get_default_timeout(),
            credentials,
        }
    }

    /// Reads and validates the file. Relative paths start at its directory.
    pub fn load(path: &Path) -> Result<Self> {
        Ok(load_config(path)?)
    }

    pub(crate) fn check_values(&self) -> Result<()> {
        let (port, workers) = (self.address.port(), self.workers);
        ensure!(workers > 0, "workers = 0 must be at least 1");
        ensure!(
            port > 0 && port.checked_add(u16::from(workers) - 1).is_some(),
            "address = \"{}\" must leave {workers} ports between 1 and 65535",
            self.address
        );
        ensure!(
            !self.allowed_backends.is_empty(),
            "allowed_backends = [] must list at least one backend"
        );
        validate_resume_timeout(self.resume_timeout)
    }
}

impl ConfigFile for ConnectorConfig {
    fn collect_paths(&mut self) -> Vec<&mut PathBuf> {
        self.credentials.collect_paths().into()
    }

    fn validate(&self) -> Result<(), String> {
        self.check_values().map_err(|error| error.to_string())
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
