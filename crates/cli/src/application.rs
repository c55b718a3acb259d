//! The applications that are built into the program.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use quic_handoff::{Application, ApplicationError, WorkerContext};
use quic_handoff_config::NodeConfig;
use quic_handoff_gateway::{GatewayFactory, GatewaySettings, HttpProxy};
use quic_handoff_history::{ApplicationHistory, ApplicationRecord, HistoryWriter};
use quic_handoff_probe::Probe;
use quic_handoff_rooms::Rooms;
use quic_handoff_webtransport::WebTransport;
use serde::Deserialize;

/// An application with its validated settings.
pub enum BuiltinApplication {
    Probe(TestSettings),
    Gateway,
    Rooms(TestSettings),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestSettings {
    /// An existing directory in which each worker records what it receives, for `check`.
    history_directory: Option<PathBuf>,
    /// The microseconds for which the probe application keeps its worker busy in each event.
    #[serde(default)]
    event_cost_us: u16,
    /// Whether the probe application's datagrams never expire, so that a test can require each reply.
    #[serde(default)]
    disables_datagram_expiry: bool,
    /// The foreign web origins whose pages may open a WebTransport session.
    #[serde(default)]
    allowed_origins: Vec<String>,
}

impl BuiltinApplication {
    /// The values of `application.name` that this program runs.
    pub const NAMES: &[&str] = &["probe", "gateway", "rooms"];

    /// Checks the `[application]` section of `config`, which was read from `config_path`.
    pub fn parse(config: &NodeConfig, config_path: &Path) -> Result<Self> {
        let name_key = || format!("{}: key application.settings", config_path.display());
        match config.application.name.as_str() {
            name @ ("probe" | "rooms") => {
                let settings: TestSettings = config
                    .application
                    .settings
                    .clone()
                    .try_into()
                    .with_context(name_key)?;
                let history_directory = (settings.history_directory)
                    .map(|path| config_path.with_file_name("").join(path));
                let create = if name == "probe" {
                    Self::Probe
                } else {
                    Self::Rooms
                };
                Ok(create(TestSettings {
                    history_directory,
                    ..settings
                }))
            }
            "gateway" => {
                GatewaySettings::from_node_config(config).with_context(name_key)?;
                Ok(Self::Gateway)
            }
            name => bail!(
                "{}: application.name = {name:?}: must be one of {:?}, or the node must run in that application's own program",
                config_path.display(),
                Self::NAMES
            ),
        }
    }

    /// Runs a node with this application until it has shut down. Each application also serves
    /// WebTransport clients.
    pub fn run_node(self, config: &NodeConfig, config_path: &Path, takes_over: bool) -> Result<()> {
        match self {
            Self::Probe(settings) => start_process(config_path, takes_over, move |_| {
                let event_cost = Duration::from_micros(settings.event_cost_us.into());
                let mut probe = Probe::from(open_history(&settings)?);
                if settings.disables_datagram_expiry {
                    probe = probe.with_datagram_expiry(quic_handoff::DatagramExpiry::Never);
                }
                Ok(WebTransport(probe.with_event_cost(event_cost))
                    .allow_origins(&settings.allowed_origins))
            })?,
            Self::Rooms(settings) => start_process(config_path, takes_over, move |_| {
                let history = open_history(&settings)?;
                Ok(WebTransport(Rooms { history }).allow_origins(&settings.allowed_origins))
            })?,
            Self::Gateway => {
                let factory = GatewayFactory::new(config, config_path)?;
                start_process(config_path, takes_over, move |context| {
                    // The gateway checks the origin itself, against settings that a reload can change.
                    let layer = WebTransport(factory.create_gateway(context)?).allow_any_origin();
                    Ok(layer.with_handler(HttpProxy::default()))
                })?;
            }
        }
        Ok(())
    }
}

fn open_history(settings: &TestSettings) -> Result<ApplicationHistory, ApplicationError> {
    let Some(directory) = &settings.history_directory else {
        return Ok(ApplicationHistory::default());
    };
    let writer = HistoryWriter::create_in::<ApplicationRecord>(directory)
        .with_context(|| format!("cannot write to history_directory {}", directory.display()))?;
    Ok(ApplicationHistory::from_writer(writer.into_buffered()))
}

pub fn start_process<A: Application>(
    config_path: &Path,
    takes_over: bool,
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
) -> Result<(), quic_handoff::Error> {
    match takes_over {
        true => quic_handoff::take_over_node(config_path, create_application),
        false => quic_handoff::run_node(config_path, create_application),
    }
}
