//! Workload files, and the assignment of their classes to connections.

mod rooms;
mod schema;
mod validation;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_config::{ConfigFile, load_config};
use quic_handoff_types::Random;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;

pub use rooms::{RoomProfile, Rooms};
pub use schema::{
    Bursts, CipherSuite, Class, ConnectionSettings, Datagrams, Echo, Impairment, Interval, Outage,
    Resets, Streams, Ticks, Transfer,
};
pub(crate) use validation::check_range;

/// The highest rate of one kind of message on one connection.
const MAX_RATE_HZ: f64 = 1000.0;
/// The lowest message rate whose stall counts towards the headline figure.
const HEADLINE_RATE_HZ: f64 = 15.0;

macro_rules! embed_workloads {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../workloads/", $name, ".toml")))),*]
    };
}

const BUILTIN_WORKLOADS: &[(&str, &str)] = &embed_workloads!(
    "reference",
    "lobby",
    "stream-per-message",
    "many-streams",
    "churn",
    "handshakes",
    "zipf",
    "key-updates",
    "chacha20",
    "webtransport",
    "downloads",
    "long-path",
    "bulk",
    "mostly-idle",
    "fleet",
    "rooms",
    "chat-rooms"
);

/// A mix of connection classes. `docs/workloads.md` describes the file format.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Settings that all classes share.
    #[serde(default)]
    pub connection: ConnectionSettings,
    /// Set if the connections speak the rooms protocol.
    pub rooms: Option<Rooms>,
    /// The classes, in file order.
    #[serde(rename = "class")]
    pub classes: Vec<Class>,
    #[serde(skip, default = "schema::get_one")]
    rate_scale: f64,
}

/// What one connection does: its class, and the values drawn for it.
#[derive(Clone, Debug)]
pub struct ClientProfile {
    /// The connection's class.
    pub class: Arc<Class>,
    /// The injected round-trip time.
    pub rtt: Duration,
    /// Whether the class's impairment applies to this connection.
    pub is_impaired: bool,
    /// The connection's Zipf weight within its class. The mean is 1.
    pub weight: f64,
    /// The workload's rate scale factor.
    pub rate_scale: f64,
    /// Its rooms, in a workload that has them.
    pub room: Option<RoomProfile>,
}

impl Workload {
    /// The reference workload of the benchmark.
    pub fn reference() -> Self {
        Self::builtin("reference").expect("the reference workload is embedded")
    }

    /// The embedded copy of `workloads/<name>.toml`.
    pub fn builtin(name: &str) -> Option<Self> {
        let (_, text) = BUILTIN_WORKLOADS.iter().find(|entry| entry.0 == name)?;
        Some(Self::parse(text).expect("embedded workloads are valid"))
    }

    /// The names that [`Workload::builtin`] accepts.
    pub fn list_builtin_names() -> Vec<&'static str> {
        BUILTIN_WORKLOADS.iter().map(|entry| entry.0).collect()
    }

    /// Selects a built-in workload by name, or else reads the file of that name.
    pub fn load_by_name(name_or_path: &str) -> Result<Self> {
        if let Some(workload) = Self::builtin(name_or_path) {
            return Ok(workload);
        }
        let path = Path::new(name_or_path);
        ensure!(
            path.exists(),
            "workload {name_or_path:?} is neither a file nor one of: {}",
            Self::list_builtin_names().join(", ")
        );
        Self::read(path)
    }

    /// Reads and validates a workload file.
    pub fn read(path: &Path) -> Result<Self> {
        load_config(path).context("cannot load the workload")
    }

    /// Parses and validates the text of a workload file.
    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        validation::validate_workload(&workload)?;
        Ok(workload)
    }

    /// The built-in application that serves this workload.
    pub fn get_application_name(&self) -> &'static str {
        if self.rooms.is_some() {
            "rooms"
        } else {
            "probe"
        }
    }

    /// Multiplies every message rate, tick rate and link rate by `factor`.
    pub fn scale_rates(mut self, factor: f64) -> Result<Self> {
        validation::check_range("rate scale", factor, 0.001, 100.0)?;
        self.rate_scale *= factor;
        Ok(self)
    }

    /// Assigns classes to `count` connections in proportion to their shares, in a random order.
    pub fn plan_clients(&self, count: usize, seed: u64) -> Vec<ClientProfile> {
        let mut random = Random::seed_from_u64(seed);
        let total_share: f64 = self.classes.iter().map(|class| class.share).sum();
        let mut cumulative_share = 0.0;
        let mut profiles = Vec::with_capacity(count);
        for class in &self.classes {
            cumulative_share += class.share;
            let end = (cumulative_share / total_share * count as f64).round() as usize;
            let class_count = end - profiles.len();
            let compute_weight = |rank: usize| (rank as f64).powf(-class.zipf_exponent);
            let total_weight: f64 = (1..=class_count).map(compute_weight).sum();
            let impaired_fraction = class.impairment.as_ref().map_or(0.0, |it| it.fraction);
            let count_impaired = |rank: usize| (rank as f64 * impaired_fraction) as usize;
            let class = Arc::new(class.clone());
            for rank in 1..=class_count {
                let rtt_ms = random.random_range(class.rtt_ms.min..=class.rtt_ms.max);
                profiles.push(ClientProfile {
                    class: class.clone(),
                    rtt: Duration::from_millis(rtt_ms.into()),
                    is_impaired: count_impaired(rank) > count_impaired(rank - 1),
                    weight: compute_weight(rank) * class_count as f64 / total_weight,
                    rate_scale: self.rate_scale,
                    room: None,
                });
            }
        }
        profiles.shuffle(&mut random);
        if let Some(rooms) = &self.rooms {
            rooms.assign_rooms(&mut profiles, &mut random);
        }
        profiles
    }
}

impl ClientProfile {
    /// Whether the connection sends, or hears in its room, 15 Hz or more before rate scaling.
    pub fn is_frequent(&self) -> bool {
        let echo_rate = self.class.echo.as_ref().map_or(0.0, |it| it.rate_hz);
        let datagram_rate = self.class.datagrams.as_ref().map_or(0.0, |it| it.rate_hz);
        let voice = self.room.as_ref().and_then(|it| it.settings.voice.as_ref());
        let voice_rate = voice.map_or(0.0, |it| it.rate_hz);
        (echo_rate + datagram_rate + voice_rate) * self.weight >= HEADLINE_RATE_HZ
    }

    /// The mean time between this connection's messages, for the class's `rate_hz`.
    pub(crate) fn compute_period(&self, rate_hz: f64) -> Duration {
        let rate_hz = rate_hz * self.weight * self.rate_scale;
        Duration::from_secs_f64(1.0 / rate_hz.clamp(1e-6, MAX_RATE_HZ))
    }
}

impl ConfigFile for Workload {
    fn collect_paths(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }

    fn validate(&self) -> Result<(), String> {
        validation::validate_workload(self).map_err(|error| format!("{error:#}"))
    }
}
