//! The state that a node's threads share.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use quic_handoff_admin::{ProcessStatus, SiteTls};
use quic_handoff_application::Descriptor;
use quic_handoff_config::NodeConfig;
use quic_handoff_controller::Hello;
use quic_handoff_io::{Monitored, read_clock};
use quic_handoff_membership::RemovedNodes;
use quic_handoff_types::Instant;

use crate::control::Event;
use crate::mailbox::Mailbox;
use crate::settings::{Settings, create_site_tls};
use crate::{Error, worker};

/// How long a caller waits for a thread that should answer at once. `/live` fails after as long.
pub(crate) const THREAD_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Shared {
    pub(crate) config_path: PathBuf,
    pub(crate) application: Descriptor,
    pub(crate) application_version: Option<String>,
    pub(crate) fast_path: Option<Arc<quic_handoff_fast_path::FastPath>>,
    pub(crate) hello: Hello,
    pub(crate) is_interim: bool,
    pub(crate) process: Mutex<ProcessStatus>,
    pub(crate) removed_nodes: Mutex<RemovedNodes>,
    pub(crate) control: Mailbox<Event>,
    pub(crate) workers: Vec<Mailbox<worker::Message>>,
    /// Locked only to clone or to replace the pointer.
    pub(crate) settings: Mutex<Arc<Settings>>,
    /// Held during a reload, so that two reloads apply in the order in which they read the files.
    pub(crate) reload_lock: Mutex<()>,
    pub(crate) is_accepting: AtomicBool,
    /// The time, in microseconds, since which the control thread has heard from every worker.
    pub(crate) oldest_sample_time: AtomicU64,
    pub(crate) failed_reload_count: AtomicU64,
    /// The application has panicked outside any connection, so the node drains and then fails.
    pub(crate) has_application_panicked: AtomicBool,
    /// The connections that panics have closed, as of the workers' latest statuses.
    pub(crate) connection_panic_count: AtomicU64,
}

impl Shared {
    /// The settings in force.
    pub(crate) fn get_settings(&self) -> Arc<Settings> {
        self.settings
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
            .clone()
    }

    /// The TLS settings for a new admin connection or peer link. Once the loaded certificate has
    /// expired, they come from the files, because no command could reach the node to reload those.
    pub(crate) fn get_site_tls(&self) -> SiteTls {
        let settings = self.get_settings();
        if SystemTime::now() >= settings.site_certificate_expiry
            && let Ok(config) = NodeConfig::load(&self.config_path)
            && let running_config = (NodeConfig {
                credentials: config.credentials,
                ..settings.config.clone()
            })
            && let Ok(credentials) = running_config.load_credentials()
        {
            return create_site_tls(&running_config, &credentials);
        }
        settings.site_tls.clone()
    }

    pub(crate) fn lock_process(&self) -> MutexGuard<'_, ProcessStatus> {
        self.process.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn lock_removed_nodes(&self) -> MutexGuard<'_, RemovedNodes> {
        (self.removed_nodes.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    /// Sets whether the node shares the service address's packets with the machine's other process.
    pub(crate) fn set_receiving(&self, is_receiving: bool) {
        if self.get_settings().config.service.nodes_receive {
            for worker in &self.workers {
                worker.post(worker::Message::SetReceiving(is_receiving));
            }
        }
    }

    /// Reads all files again on the calling thread. On an error nothing changes, except on
    /// [`Error::SkippedCertificate`].
    pub(crate) fn reload_config(&self) -> Result<(), Error> {
        let _guard = self
            .reload_lock
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let settings = self.load_settings().inspect_err(|error| {
            self.failed_reload_count.fetch_add(1, Ordering::Relaxed);
            tracing::error!(%error, "the reload failed, so the previous configuration stays");
        })?;
        let result = self.get_settings().check_skipped_certificates(&settings);
        (self.failed_reload_count).fetch_add(result.is_err().into(), Ordering::Relaxed);
        *self.settings.lock().unwrap_or_else(PoisonError::into_inner) = settings.clone();
        self.control.post(Event::Reload(settings));
        tracing::info!("reloaded the configuration");
        result
    }

    /// The span that gives each log line of a thread the node's ID.
    pub(crate) fn create_span(&self) -> tracing::Span {
        tracing::error_span!("node", server_id = self.get_settings().config.server_id.0)
    }

    fn load_settings(&self) -> Result<Arc<Settings>, Error> {
        let config = NodeConfig::load(&self.config_path)?;
        let settings = self.get_settings().load_again(config, &self.application)?;
        self.get_settings().check_reloadable(&settings)?;
        self.reload_application(&settings.config)?;
        Ok(Arc::new(settings))
    }

    /// The last step of a reload that can fail.
    fn reload_application(&self, config: &NodeConfig) -> Result<(), Error> {
        let reloader = self.workers[0].call(THREAD_TIMEOUT, worker::Message::GetSettingsReloader);
        let describe_panic =
            |_| Error::ApplicationSettings("the settings reloader panicked".into());
        match reloader.ok_or(Error::Stopped)?.map_err(describe_panic)? {
            Some(reload) => {
                let settings = config.application.settings.to_string();
                let result = catch_unwind(AssertUnwindSafe(|| reload(&settings)));
                (result.map_err(describe_panic)?).map_err(Error::ApplicationSettings)
            }
            None if config.application == self.get_settings().config.application => Ok(()),
            None => Err(Error::NeedsRestart("application")),
        }
    }
}

/// Answers `/live`, `/ready` and `/metrics`.
pub(crate) struct Monitor(pub(crate) Arc<Shared>);

impl Monitored for Monitor {
    fn is_live(&self) -> bool {
        read_clock() - Instant::from_micros(self.0.oldest_sample_time.load(Ordering::Relaxed))
            < THREAD_TIMEOUT
    }

    fn is_ready(&self) -> bool {
        self.0.is_accepting.load(Ordering::Relaxed) && self.is_live()
    }

    fn encode_metrics(&self) -> Option<String> {
        self.0
            .control
            .call(THREAD_TIMEOUT, Event::CollectMetrics)
            .map(|metrics| metrics.encode())
    }
}
