use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, Validation, require, require_range};
use crate::file::{ConfigFile, load_config, save_config};
use crate::site::get_default_worker_count;
use crate::{FastPathConfig, ServiceConfig, SiteConfig};

/// A router's configuration file. A router holds the site keyring and no other secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RouterConfig {
    /// The number of worker threads, at most 255. The default is the number of cores.
    ///
    /// Only as many run as the load needs.
    #[serde(default = "get_default_worker_count")]
    #[schemars(extend("default" = null))]
    pub workers: usize,
    /// How late the router applies membership changes, to imitate a slow balancer in tests.
    #[serde(default, with = "crate::duration")]
    #[serde(skip_serializing_if = "Duration::is_zero")]
    #[schemars(with = "String")]
    pub routing_lag: Duration,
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
    /// How the router reaches the other members.
    pub site: SiteConfig,
    /// The addresses that clients connect to.
    pub service: ServiceConfig,
    /// How long the router forwards after SIGTERM.
    #[serde(default, skip_serializing_if = "RouterDrainConfig::is_default")]
    pub drain: RouterDrainConfig,
    /// Bypasses the kernel's IP and UDP layers. Off by default.
    #[serde(default)]
    pub fast_path: FastPathConfig,
}

/// A router's `[drain]` section, whose keys a node's has too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RouterDrainConfig {
    /// How long the router must get no client packet before it is safe to stop.
    #[serde(with = "crate::duration")]
    #[schemars(with = "String")]
    pub balancer_quiet_period: Duration,
    /// The longest wait for that after SIGTERM.
    #[serde(with = "crate::duration")]
    #[schemars(with = "String")]
    pub balancer_timeout: Duration,
}

impl Default for RouterDrainConfig {
    fn default() -> Self {
        Self {
            balancer_quiet_period: Duration::from_secs(1),
            // An AWS Network Load Balancer needs two failed checks at 30 s, and then propagates that.
            balancer_timeout: Duration::from_secs(120),
        }
    }
}

impl RouterDrainConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Validation {
        require_range(
            "drain.balancer_quiet_period",
            self.balancer_quiet_period,
            Duration::ZERO,
            Duration::from_secs(600),
        )?;
        require_range(
            "drain.balancer_timeout",
            self.balancer_timeout,
            Duration::ZERO,
            Duration::from_secs(86_400),
        )
    }
}

impl RouterConfig {
    /// Reads and validates the file. Paths in the result are absolute.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        load_config(path)
    }

    /// Writes the file atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        save_config(self, path)
    }
}

impl ConfigFile for RouterConfig {
    fn collect_paths(&mut self) -> Vec<&mut PathBuf> {
        vec![&mut self.keyring]
    }

    fn validate(&self) -> Validation {
        require_range(
            "routing_lag",
            self.routing_lag,
            Duration::ZERO,
            Duration::from_secs(600),
        )?;
        if let Some(command) = &self.site.fence_command {
            let reason = "only nodes run it, so set it in their files";
            require(
                false,
                "site.fence_command",
                format_args!("{command:?}"),
                reason,
            )?;
        }
        self.drain.validate()?;
        self.site.validate(self.workers)?;
        self.service.validate()
    }
}
