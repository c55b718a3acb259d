//! What the workers of a node share: its identity and its settings, with their changes.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_application::WorkerContext;
use quic_handoff_config::{NodeConfig, Role};

use super::callback::Callback;
use super::{Gateway, SocketNetwork};
use crate::link::Identity;
use crate::{ConnectorEntry, GatewaySettings};

/// The time between lookups of the connectors' host names.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
/// How long each address of a host with several has to accept a connection.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// Creates the gateway of each worker of a node.
#[derive(Clone)]
pub struct GatewayFactory(pub(super) Arc<Shared>);

pub(super) struct Shared {
    config_path: PathBuf,
    pub site_mtu: usize,
    current: Mutex<Revision>,
    /// The number of `current`, which workers check without the lock.
    revision_number: AtomicU64,
    /// Held from the start of a change to its end, which can include lookups.
    change_lock: Mutex<()>,
}

/// The credentials, and the settings with their host names resolved.
#[derive(Clone)]
pub(super) struct Revision {
    number: u64,
    pub identity: Identity,
    pub settings: Arc<GatewaySettings>,
    pub callback: Option<Callback>,
}

impl GatewayFactory {
    /// Reads the `[application.settings]` of `config`, and starts the thread of the host name
    /// lookups. A reload takes the paths of the credentials from `config_path`.
    pub fn new(config: &NodeConfig, config_path: &Path) -> Result<Self> {
        let mut settings = GatewaySettings::from_node_config(config)?;
        resolve_hosts(&mut settings, &[], true);
        let shared = Arc::new(Shared {
            config_path: config_path.to_owned(),
            site_mtu: config.site.mtu,
            current: Mutex::new(Revision {
                number: 0,
                identity: Identity::load(
                    config.credentials.clone(),
                    config.site.name.clone(),
                    Role::Node(config.server_id),
                )?,
                callback: start_callback(&settings)?,
                settings: Arc::new(settings),
            }),
            revision_number: AtomicU64::new(0),
            change_lock: Mutex::default(),
        });
        let weak_shared = Arc::downgrade(&shared);
        std::thread::Builder::new()
            .name("lookups".to_owned())
            .spawn(move || repeat_lookups(&weak_shared))?;
        Ok(Self(shared))
    }

    /// Creates one worker's gateway, which starts to dial its connectors.
    pub fn create_gateway(&self, context: WorkerContext) -> io::Result<Gateway> {
        let revision = self.0.get_revision();
        let settings = revision.settings.clone();
        let network = SocketNetwork::new(self.0.clone(), revision)?;
        Ok(Gateway::new(settings, context, network))
    }
}

impl Shared {
    pub fn get_revision(&self) -> Revision {
        lock_mutex(&self.current).clone()
    }

    #[inline]
    pub fn has_replaced(&self, revision: &Revision) -> bool {
        self.revision_number.load(Ordering::Acquire) != revision.number
    }

    /// Applies the TOML text of `[application.settings]`. On an error nothing changes.
    pub fn reload_settings(&self, text: &str) -> Result<()> {
        let _guard = lock_mutex(&self.change_lock);
        // An error of a table quotes no line, which could hold the URL's password.
        let table: toml::Table = text.parse().ok().context("the settings are not TOML")?;
        let (mut settings, previous): (GatewaySettings, _) =
            (table.try_into()?, self.get_revision());
        settings.validate()?;
        ensure!(
            settings.protocols == previous.settings.protocols,
            "`protocols` has changed, which needs a restart"
        );
        let files = NodeConfig::load(&self.config_path)?.credentials;
        let identity = Identity::load(files, previous.identity.site, previous.identity.role)?;
        let callback = start_callback(&settings)?;
        resolve_hosts(&mut settings, &previous.settings.connectors, true);
        self.publish(identity, settings, callback);
        Ok(())
    }

    fn publish(&self, identity: Identity, settings: GatewaySettings, callback: Option<Callback>) {
        let mut current = lock_mutex(&self.current);
        *current = Revision {
            number: current.number + 1,
            identity,
            settings: Arc::new(settings),
            callback,
        };
        (self.revision_number).store(current.number, Ordering::Release);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn start_callback(settings: &GatewaySettings) -> Result<Option<Callback>> {
    (settings.authorization.as_ref().map(Callback::start)).transpose()
}

fn repeat_lookups(shared: &Weak<Shared>) {
    loop {
        std::thread::sleep(LOOKUP_INTERVAL);
        let Some(shared) = shared.upgrade() else {
            return;
        };
        let _guard = lock_mutex(&shared.change_lock);
        let revision = shared.get_revision();
        let mut settings = GatewaySettings::clone(&revision.settings);
        if resolve_hosts(&mut settings, &revision.settings.connectors, false) {
            shared.publish(revision.identity, settings, revision.callback);
        }
    }
}

/// Looks up each connector's host, and returns whether an address differs from `previous`. A host
/// keeps its previous address while the lookup fails.
fn resolve_hosts(
    settings: &mut GatewaySettings,
    previous: &[ConnectorEntry],
    logs_failures: bool,
) -> bool {
    let mut has_changed = false;
    for entry in (settings.connectors.iter_mut()).filter(|entry| entry.host.is_some()) {
        let host = entry.to_host_address();
        if let Some(previous) = previous.iter().find(|it| it.to_host_address() == host) {
            entry.address = previous.address;
        }
        match host.resolve() {
            Ok(addresses) => {
                let address = select_address(addresses, entry.address);
                if std::mem::replace(&mut entry.address, address) != address {
                    tracing::info!(connector = entry.name, %host, %address, "resolved a connector");
                    has_changed = true;
                }
            }
            Err(error) if logs_failures => {
                tracing::warn!(connector = entry.name, %host, %error, "cannot resolve a connector; retrying");
            }
            Err(_) => {}
        }
    }
    has_changed
}

/// The first address that accepts a connection, with a preference for `current`.
fn select_address(mut addresses: Vec<SocketAddr>, current: SocketAddr) -> SocketAddr {
    addresses.sort_by_key(|address| *address != current);
    let is_usable = |address: &&SocketAddr| {
        addresses.len() == 1 || TcpStream::connect_timeout(address, CONNECT_TIMEOUT).is_ok()
    };
    let selected = addresses.iter().find(is_usable).or(addresses.first());
    selected.copied().unwrap_or(current)
}
