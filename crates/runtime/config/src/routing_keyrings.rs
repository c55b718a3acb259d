use std::path::Path;
use std::sync::Arc;

use quic_handoff_routing::{self as routing, IdConfig, IdKeyring, KeyringError, SiteKey};
use quic_handoff_types::KeyringFingerprints;

use crate::{ConfigError, SiteKeyring};

/// The ciphers of a [`SiteKeyring`], which a process shares between its threads.
#[derive(Clone)]
pub struct RoutingKeyrings {
    /// Encodes and decodes connection IDs.
    pub connection_ids: Arc<IdKeyring>,
    /// Authenticates site datagrams.
    pub site: Arc<routing::SiteKeyring>,
    /// What the process reports about these keys.
    pub fingerprints: KeyringFingerprints,
    file: Arc<SiteKeyring>,
}

impl RoutingKeyrings {
    /// Reads and validates a [`SiteKeyring`] file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::create(SiteKeyring::load(path)?).map_err(|error| ConfigError::invalid(path, error))
    }

    /// Checks that a running member with these keys keeps its peers and its clients with `next`,
    /// which it has read from `path`.
    pub fn check_replacement(&self, next: &Self, path: &Path) -> Result<(), ConfigError> {
        let (old, new) = (&self.file, &next.file);
        if old.connection_id_format != new.connection_id_format {
            let reason = "connection_id_format has changed, so this member would lose every connection; only a restart of the whole site can change it";
            return Err(ConfigError::invalid(path, reason));
        }
        let name = if !old.site_keys.can_change_to(&new.site_keys) {
            "site_keys"
        } else if !old
            .connection_id_keys
            .can_change_to(&new.connection_id_keys)
        {
            "connection_id_keys"
        } else {
            return Ok(());
        };
        let reason = format_args!(
            "{name} lacks the key that this member uses, or activates one that it has retired, so it would lose every connection; install the site's current keyring, or restart the member to replace all keys at once"
        );
        Err(ConfigError::invalid(path, reason))
    }

    fn create(file: SiteKeyring) -> Result<Self, KeyringError> {
        let mut id_configs = (file.connection_id_keys.iter_active_first())
            .map(|key| IdConfig::new(key.id, file.connection_id_format, &key.secret))
            .collect::<Result<Vec<_>, _>>()?;
        let mut site_keys: Vec<_> = (file.site_keys.iter_active_first())
            .map(|key| SiteKey::new(key.id, &key.secret))
            .collect();
        let site = routing::SiteKeyring::new(site_keys.remove(0), site_keys)?
            .with_compatible_fingerprints(file.site_keys.list_compatible_fingerprints());
        Ok(Self {
            connection_ids: Arc::new(IdKeyring::new(id_configs.remove(0), id_configs)?),
            site: Arc::new(site),
            fingerprints: file.compute_fingerprints(),
            file: Arc::new(file),
        })
    }
}
