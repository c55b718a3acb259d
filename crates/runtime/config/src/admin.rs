use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::{ConfigError, Validation, require};
use crate::file::{ConfigFile, Secrecy, read_text, save_config};
use crate::site::validate_site_name;
use crate::{AnyConfig, NodeConfig, SiteCredentialFiles, SiteCredentials, write_public_file};

/// What a client of the admin API needs: credentials, and nodes to contact.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AdminConfig {
    /// The site's name.
    pub site_name: String,
    /// Site addresses of nodes. The first that answers supplies the member list.
    pub nodes: Vec<SocketAddr>,
    /// The client's identity within the site.
    pub credentials: SiteCredentialFiles,
}

impl AdminConfig {
    /// Reads an admin file, or derives the result from a node's file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        match AnyConfig::load(path)? {
            AnyConfig::Admin(config) => Ok(config),
            AnyConfig::Node(node) => Ok(Self::from_node(&node)),
            AnyConfig::Router(_) | AnyConfig::Connector => Err(ConfigError::invalid(
                path,
                "is not the configuration file of a node or an administrator",
            )),
        }
    }

    /// Uses the node's own credentials, and contacts it before its seeds.
    pub fn from_node(node: &NodeConfig) -> Self {
        let mut nodes = vec![node.site.local_address()];
        // The node itself can answer without its seeds.
        nodes.extend(node.site.resolve_seeds().unwrap_or_default());
        Self {
            site_name: node.site.name.clone(),
            nodes,
            credentials: node.credentials.clone(),
        }
    }

    /// Writes the file atomically.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        save_config(self, path)
    }

    /// Loads the site credentials.
    pub fn load_credentials(&self) -> Result<SiteCredentials, ConfigError> {
        SiteCredentials::load(&self.credentials, &self.site_name)
    }
}

/// Replaces `nodes` in the administrator's file at `path`, and keeps its other text.
pub fn replace_admin_nodes(path: &Path, nodes: &[SocketAddr]) -> Result<(), ConfigError> {
    let mut document: toml_edit::DocumentMut = (read_text(path, Secrecy::Public)?.parse())
        .map_err(|error| ConfigError::invalid(path, error))?;
    let nodes = toml_edit::Array::from_iter(nodes.iter().map(SocketAddr::to_string));
    document["nodes"] = toml_edit::value(nodes);
    write_public_file(path, document.to_string().as_bytes())
}

impl ConfigFile for AdminConfig {
    fn collect_paths(&mut self) -> Vec<&mut PathBuf> {
        self.credentials.collect_paths().into()
    }

    fn validate(&self) -> Validation {
        validate_site_name("site_name", &self.site_name)?;
        require(
            !self.nodes.is_empty(),
            "nodes",
            "[]",
            "must hold the site address of at least one node",
        )
    }
}
