use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_config::{ConfigFile, SiteCredentialFiles, find_state_directory, load_config};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{BackendRange, get_default_timeout, validate_resume_timeout};

/// A connector's configuration file.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    /// The name of the site whose nodes can connect.
    pub site: String,
    /// Worker `i` listens on this port plus `i`, for both TCP and UDP.
    pub address: SocketAddr,
    /// The number of worker threads. Use one for each 35,000 messages a second.
    #[serde(default = "get_default_worker_count")]
    pub workers: u8,
    /// The address that serves `/metrics`, `/ready` and `/live`.
    pub metrics_address: Option<SocketAddr>,
    /// The absolute path of a Unix socket on which backends inspect and close sessions.
    pub control_socket: Option<PathBuf>,
    /// The only addresses that the connector opens sockets to, such as `["127.0.0.1:7000-7099"]`.
    #[schemars(with = "Vec<String>")]
    pub allowed_backends: Vec<BackendRange>,
    /// How long a session waits for a node before its backend connections are reset.
    #[serde(
        default = "get_default_timeout",
        with = "quic_handoff_config::duration"
    )]
    #[schemars(with = "String")]
    pub resume_timeout: Duration,
    /// As for a node, with the role `connector`. Each new link reads the files again.
    pub credentials: SiteCredentialFiles,
    /// Where the record of UDP ports outlasts a reboot. It is no key of the file: [`Self::load`] sets it.
    #[serde(skip)]
    pub state_directory: Option<PathBuf>,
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
            metrics_address: None,
            control_socket: None,
            allowed_backends,
            resume_timeout: get_default_timeout(),
            credentials,
            state_directory: None,
        }
    }

    /// Reads and validates the file. Relative paths start at its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let config = load_config(path)?;
        Ok(Self {
            state_directory: Some(find_state_directory(path)?),
            ..config
        })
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
        if let Some(path) = &self.control_socket {
            ensure!(
                path.is_absolute(),
                "control_socket = {path:?} must be an absolute path"
            );
        }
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
