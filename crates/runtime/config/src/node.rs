use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quic_handoff_types::ServerId;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, Validation, require, require_range};
use crate::file::{ConfigFile, load_config, save_config};
use crate::router::RouterDrainConfig;
use crate::site::get_default_worker_count;
use crate::{
    FastPathConfig, HandoffConfig, ReplyMode, Role, ServiceConfig, SiteConfig, SiteCredentialFiles,
    SiteCredentials, TlsConfig, TransportConfig, XdpConfig,
};

/// A node's configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// 1 to 65535, unique in the site, and named by the node's certificate.
    #[schemars(with = "u16")]
    pub server_id: ServerId,
    /// The number of worker threads, at most 255. The default is the number of cores.
    #[serde(default = "get_default_worker_count")]
    #[schemars(extend("default" = null))]
    pub workers: usize,
    /// The bandwidth that placement may fill. The default is the interface's speed.
    pub bandwidth_mbit_s: Option<u32>,
    /// Any names and values, such as `{ rack = "r12" }`, for `--select`. `zone` and `rack` also steer
    /// placement.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// The address that serves `/metrics`, `/ready` and `/live`.
    pub metrics_address: Option<SocketAddr>,
    /// The site keyring's file.
    ///
    /// See [`SiteKeyring`](crate::SiteKeyring).
    pub keyring: PathBuf,
    /// The node keyring's file.
    ///
    /// See [`NodeKeyring`](crate::NodeKeyring).
    pub node_keyring: PathBuf,
    /// How the node reaches the other members.
    pub site: SiteConfig,
    /// The node's identity within the site.
    pub credentials: SiteCredentialFiles,
    /// The addresses that clients connect to.
    pub service: ServiceConfig,
    /// The certificates that clients see.
    pub tls: TlsConfig,
    /// The application that serves the connections.
    pub application: ApplicationConfig,
    /// Admission limits.
    #[serde(default)]
    pub limits: LimitsConfig,
    /// Drain policy.
    #[serde(default)]
    pub drain: DrainConfig,
    /// Handoff protocol tuning.
    #[serde(default)]
    pub handoff: HandoffConfig,
    /// QUIC transport tuning.
    #[serde(default)]
    pub transport: TransportConfig,
    /// Standbys for the connections. Off by default.
    #[serde(default, skip_serializing_if = "ReplicationConfig::is_default")]
    pub replication: ReplicationConfig,
    /// Bypasses the kernel's IP and UDP layers. Off by default.
    #[serde(default)]
    pub fast_path: FastPathConfig,
    /// Sends replies through AF_XDP. Off by default.
    pub xdp: Option<XdpConfig>,
}

impl NodeConfig {
    /// Reads and validates the file. Paths in the result are absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_config(path)
    }

    /// Writes the file atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        save_config(self, path)
    }

    /// The name of one of the node's state files.
    pub fn format_state_file_name(&self, extension: &str) -> String {
        let (site, server_id) = (&self.site, self.server_id);
        format!("{}-{server_id}-{}.{extension}", site.name, site.address)
    }

    /// The file beside `config_path` whose presence tells the node that its site has a registry.
    pub fn get_marker_path(&self, config_path: &Path) -> PathBuf {
        config_path.with_file_name(self.format_state_file_name("started"))
    }

    /// Loads the site credentials, and checks that they are this node's.
    pub fn load_credentials(&self) -> Result<SiteCredentials, ConfigError> {
        SiteCredentials::load_for_role(
            &self.credentials,
            &self.site.name,
            Role::Node(self.server_id),
        )
    }
}

impl ConfigFile for NodeConfig {
    fn collect_paths(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.keyring, &mut self.node_keyring];
        paths.extend(self.credentials.collect_paths());
        paths.extend(self.tls.collect_paths());
        paths
    }

    fn validate(&self) -> Validation {
        require_range("server_id", self.server_id.0, 1, u16::MAX)?;
        require_range("bandwidth_mbit_s", self.bandwidth_mbit_s, 1, 10_000_000)?;
        self.site.validate(self.workers)?;
        self.service.validate()?;
        require(
            !self.tls.certificates.is_empty(),
            "tls.certificates",
            "[]",
            "must hold at least one certificate",
        )?;
        require(
            self.tls.require_client_certificate != Some(true) || self.tls.client_ca.is_some(),
            "tls.require_client_certificate",
            "true",
            "needs tls.client_ca",
        )?;
        require(
            self.xdp.is_none() || self.service.mode == ReplyMode::Direct,
            "service.mode",
            "\"relay\"",
            "must be \"direct\" if there is an [xdp] section",
        )?;
        require(
            !self.fast_path.enabled
                || self.service.mode == ReplyMode::Direct
                    && self.service.nodes_receive
                    && self.xdp.is_none(),
            "fast_path.enabled",
            "true",
            "needs service.mode = \"direct\", service.nodes_receive = true and no [xdp] section; in relay mode only routers use it",
        )?;
        self.limits.validate()?;
        self.drain.validate()?;
        self.handoff.validate()?;
        self.transport.validate()
    }
}

/// The `[application]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ApplicationConfig {
    /// `"probe"`, `"gateway"`, `"rooms"`, or the name in your own application's `Descriptor`.
    pub name: String,
    /// The application's own settings, which it validates.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    #[schemars(with = "BTreeMap<String, schemars::Schema>")]
    pub settings: toml::Table,
}

/// The `[replication]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicationConfig {
    /// Gives every connection a standby, so that it survives the loss of its node.
    ///
    /// It is off because it costs CPU time, bandwidth and delay: see `journal/replication-pairs.md`. Turn
    /// it on where a crash that ends all sessions costs more.
    pub enabled: bool,
}

impl ReplicationConfig {
    /// Release 0.1.1 rejects a file with this section, so a file gets it only when it is used.
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// The `[limits]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsConfig {
    /// The most connections on the node, those received by handoff included.
    pub max_connections: usize,
    /// With this many open handshakes on a worker, clients without a token get Retry. At most 2048.
    #[schemars(extend("default" = 1024))]
    pub retry_threshold: Option<usize>,
    /// The most connections that one IPv4 address or IPv6 /64 may open. The default applies only once the
    /// node is 80% full, so that clients behind a NAT are not refused.
    ///
    /// See [`Self::get_fixed_address_limit`].
    pub max_connections_per_address: usize,
    /// The highest rate of handshakes, and the largest burst. Retry starts at half of it, and the excess
    /// waits.
    pub max_handshakes_per_second: u32,
}

impl Default for LimitsConfig {
    fn default() -> Self {
        Self {
            max_connections: 100_000,
            retry_threshold: None,
            max_connections_per_address: 1_000,
            max_handshakes_per_second: 10_000,
        }
    }
}

impl LimitsConfig {
    /// `max_connections_per_address`, if the operator has chosen it. `init` writes the default
    /// into every file, so that value counts as not chosen.
    pub fn get_fixed_address_limit(&self) -> Option<usize> {
        let limit = self.max_connections_per_address;
        (limit != Self::default().max_connections_per_address).then_some(limit)
    }

    fn validate(&self) -> Validation {
        let largest = 100_000_000;
        require_range("limits.retry_threshold", self.retry_threshold, 0, 2048)?;
        require_range("limits.max_connections", self.max_connections, 1, largest)?;
        require_range(
            "limits.max_connections_per_address",
            self.max_connections_per_address,
            1,
            largest,
        )?;
        require_range(
            "limits.max_handshakes_per_second",
            self.max_handshakes_per_second,
            1,
            10_000_000,
        )
    }
}

/// The `[drain]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct DrainConfig {
    /// A drain that would leave fewer serving nodes is refused.
    pub min_serving_nodes: usize,
    /// The deadline of the drain that SIGTERM starts, which then closes the remaining connections.
    #[serde(with = "crate::duration")]
    #[schemars(with = "String")]
    pub timeout: Duration,
    /// How long a `direct` node must get no client packet before it is safe to stop.
    #[serde(with = "crate::duration")]
    #[schemars(with = "String")]
    pub balancer_quiet_period: Duration,
    /// The longest wait for that after SIGTERM.
    #[serde(with = "crate::duration")]
    #[serde(skip_serializing_if = "is_default_balancer_timeout")]
    #[schemars(with = "String", !skip_serializing_if)]
    pub balancer_timeout: Duration,
}

impl Default for DrainConfig {
    fn default() -> Self {
        let balancer = RouterDrainConfig::default();
        Self {
            min_serving_nodes: 1,
            timeout: Duration::from_secs(30),
            balancer_quiet_period: balancer.balancer_quiet_period,
            balancer_timeout: balancer.balancer_timeout,
        }
    }
}

/// Release 0.1.1 refuses a file with the key.
fn is_default_balancer_timeout(timeout: &Duration) -> bool {
    *timeout == DrainConfig::default().balancer_timeout
}

impl DrainConfig {
    pub(crate) fn get_balancer_settings(&self) -> RouterDrainConfig {
        RouterDrainConfig {
            balancer_quiet_period: self.balancer_quiet_period,
            balancer_timeout: self.balancer_timeout,
        }
    }

    fn validate(&self) -> Validation {
        require_range("drain.min_serving_nodes", self.min_serving_nodes, 1, 65535)?;
        self.get_balancer_settings().validate()?;
        require_range(
            "drain.timeout",
            self.timeout,
            Duration::from_millis(1),
            Duration::from_secs(86_400),
        )
    }
}
