//! The file from which an interrupted rollout resumes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use quic_handoff_config::write_public_file;
use quic_handoff_types::ServerId;
use serde::{Deserialize, Serialize};

use super::handshakes::Profile;
use super::hold::Withdrawal;

#[derive(Clone, Serialize, Deserialize)]
pub struct RolloutState {
    pub site: String,
    pub command: String,
    pub nodes: BTreeMap<ServerId, NodeRecord>,
    /// The release with which the latest patched node came back.
    #[serde(default)]
    pub release: Option<String>,
    /// The distinct profiles that nodes had before their first patch.
    #[serde(default)]
    pub profiles: Vec<Profile>,
    #[serde(default)]
    pub unreported: UnreportedResults,
}

/// What a run has found, until it ends and prints its report.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct UnreportedResults {
    pub failures: Vec<String>,
    pub lost: u64,
    pub unrecovered: u64,
    pub closed: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NodeRecord {
    pub address: SocketAddr,
    pub stage: Stage,
    /// The incarnation that the node had when the command was started in place.
    #[serde(default)]
    pub old_incarnation: Option<u64>,
    /// Whether a report has counted the takeover from that incarnation.
    #[serde(default)]
    pub is_takeover_reported: bool,
    /// The incarnation whose drain was requested, until a report has counted that drain.
    #[serde(default)]
    pub draining_incarnation: Option<u64>,
    /// Identifies, by its duration, the drain of `old_incarnation` that no report has to count.
    #[serde(default)]
    pub known_drain_us: Option<u64>,
    /// How this rollout has taken the node out of service.
    #[serde(default)]
    pub withdrawal: Option<Withdrawal>,
    /// The index in [`RolloutState::profiles`] of what clients could rely on before the rollout.
    #[serde(default)]
    pub profile_index: Option<usize>,
    /// Whether most handshakes with the node succeeded before the rollout.
    #[serde(default)]
    pub had_working_handshakes: Option<bool>,
}

impl NodeRecord {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            stage: Stage::Pending,
            old_incarnation: None,
            is_takeover_reported: false,
            draining_incarnation: None,
            known_drain_us: None,
            withdrawal: None,
            profile_index: None,
            had_working_handshakes: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The command has not been run.
    Pending,
    /// The node was safe to stop, and the command was started. The node may be down.
    Started,
    /// The command has succeeded, and the node has served since.
    Patched,
}

impl RolloutState {
    /// Returns `None` if the file does not exist.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        let read = || match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => anyhow::Ok(None),
            content => Ok(Some(serde_json::from_slice(&content?)?)),
        };
        read().with_context(|| format!("cannot read the rollout state in {}", path.display()))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(write_public_file(path, &serde_json::to_vec_pretty(self)?)?)
    }

    pub fn list_nodes_at(&self, stage: Stage) -> impl Iterator<Item = ServerId> {
        let records = self.nodes.iter();
        records.filter_map(move |(&id, record)| (record.stage == stage).then_some(id))
    }
}
