//! The files that a node gives to a machine that joins its site.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::file::{Secrecy, read_text};
use crate::{
    ConfigError, MemberKind, NodeConfig, RouterConfig, ServiceConfig, SiteConfig, SiteFiles,
    write_secret_file,
};

/// A new member's configuration.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberConfig {
    /// A node's.
    Node(Box<NodeConfig>),
    /// A router's.
    Router(Box<RouterConfig>),
}

/// A configuration whose paths are names in one directory, and the content of those files.
#[derive(Serialize, Deserialize)]
pub struct MemberFiles {
    /// It has the site address, the labels and the server ID of the node that it is from.
    pub config: MemberConfig,
    files: BTreeMap<PathBuf, Zeroizing<String>>,
}

impl MemberFiles {
    /// Reads the files of the node with `config` that a member of `kind` shares with it. Those never
    /// include the node's own certificate and key.
    pub fn read_shared(config: &NodeConfig, kind: MemberKind) -> Result<Self, ConfigError> {
        let (mut config, mut files) = (config.clone(), BTreeMap::new());
        let mut read_file = |path: &mut PathBuf, name: String| {
            let text = read_text(path, Secrecy::Public)?;
            *path = name.into();
            files.insert(path.clone(), text);
            Ok::<_, ConfigError>(())
        };
        read_file(&mut config.keyring, SiteFiles::KEYRING_FILE.into())?;
        if kind == MemberKind::Router {
            let config = MemberConfig::Router(Box::new(derive_router_config(config)));
            return Ok(Self { config, files });
        }
        read_file(
            &mut config.node_keyring,
            SiteFiles::NODE_KEYRING_FILE.into(),
        )?;
        read_file(&mut config.credentials.ca_certificate, "site-ca.pem".into())?;
        if let Some(path) = &mut config.tls.client_ca {
            read_file(path, "client-ca.pem".into())?;
        }
        for (number, entry) in (1..).zip(&mut config.tls.certificates) {
            let stem = match number {
                1 => "server".to_owned(),
                _ => format!("server-{number}"),
            };
            read_file(&mut entry.certificate, format!("{stem}.pem"))?;
            read_file(&mut entry.private_key, format!("{stem}.key"))?;
        }
        let config = MemberConfig::Node(Box::new(config));
        Ok(Self { config, files })
    }

    /// Writes the files, except the configuration, to `directory`. Only their owner may read them, because a
    /// certificate's file may hold its key too.
    pub fn write_shared(&self, directory: &Path) -> Result<(), ConfigError> {
        for (name, content) in &self.files {
            if name.file_name() != Some(name.as_os_str()) {
                return Err(ConfigError::invalid(name, "is not a file name"));
            }
            write_secret_file(&directory.join(name), content.as_bytes())?;
        }
        Ok(())
    }
}

fn derive_router_config(node: NodeConfig) -> RouterConfig {
    RouterConfig {
        workers: node.workers,
        routing_lag: Default::default(),
        labels: node.labels,
        metrics_address: node.metrics_address,
        keyring: node.keyring,
        site: SiteConfig {
            eviction_timeout: None,
            fence_command: None,
            ..node.site
        },
        service: ServiceConfig::new(node.service.addresses, node.service.mode),
        drain: node.drain.get_balancer_settings(),
        fast_path: Default::default(),
    }
}
