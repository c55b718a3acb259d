//! What two nodes compare before any connection is frozen.

use std::ops::RangeInclusive;

use quic_handoff_application::Descriptor;
use serde::{Deserialize, Serialize};

/// The snapshots that a node writes and those that it can restore.
///
/// Nodes of different releases exchange it as JSON, so a new field needs a default value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capabilities {
    /// The software release, for messages only.
    pub release: String,
    /// The snapshot format that a target must read.
    pub snapshot_version: u32,
    /// The snapshot formats that it reads.
    pub readable_snapshot_versions: RangeInclusive<u32>,
    /// The feature bits that every target must implement. It uses the others where it can.
    pub required_features: u64,
    /// The feature bits that it implements.
    pub supported_features: u64,
    /// The application's name.
    pub application: String,
    /// The application state format that it writes.
    pub state_version: u32,
    /// The application state formats that it reads.
    pub readable_state_versions: RangeInclusive<u32>,
    /// Whether its application uses groups.
    #[serde(default)]
    pub uses_groups: bool,
    /// Its [`quic_handoff_peer::PROTOCOL_VERSION`].
    #[serde(default)]
    pub protocol_version: u32,
    /// Whether replication is on, so that it has standbys and can be one.
    #[serde(default)]
    pub replicates: bool,
}

impl Capabilities {
    /// The capabilities of this release when it runs `application`.
    pub fn new(application: &Descriptor) -> Self {
        Self {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            snapshot_version: quic_handoff_snapshot::FORMAT_VERSION,
            readable_snapshot_versions: quic_handoff_snapshot::FORMAT_VERSION
                ..=quic_handoff_snapshot::FORMAT_VERSION,
            required_features: 0,
            supported_features: quic_handoff_snapshot::SUPPORTED_FEATURES,
            application: application.name.clone(),
            state_version: application.state_version,
            readable_state_versions: application.readable_state_versions.clone(),
            uses_groups: false,
            protocol_version: quic_handoff_peer::PROTOCOL_VERSION,
            replicates: false,
        }
    }

    /// Checks that `target` can restore every snapshot that this node writes.
    pub fn check_target(&self, target: &Self) -> Result<(), String> {
        let missing_features = self.required_features & !target.supported_features;
        if !target
            .readable_snapshot_versions
            .contains(&self.snapshot_version)
        {
            Err(format!(
                "release {} reads snapshot versions {:?}, not {}",
                target.release, target.readable_snapshot_versions, self.snapshot_version
            ))
        } else if missing_features != 0 {
            Err(format!(
                "release {} lacks the required snapshot features {missing_features:#x}",
                target.release
            ))
        } else if target.application != self.application {
            Err(format!(
                "it runs application {:?}, not {:?}",
                target.application, self.application
            ))
        } else if !target.readable_state_versions.contains(&self.state_version) {
            Err(format!(
                "its application reads state versions {:?}, not {}",
                target.readable_state_versions, self.state_version
            ))
        } else if self.uses_groups && !target.uses_groups {
            Err("its application has no groups".into())
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_rejects_a_target_that_cannot_restore_its_snapshots() {
        let target = Capabilities::new(&Descriptor::new("probe", b"probe/1"));
        let check_source = |change: fn(&mut Capabilities)| {
            let mut source = target.clone();
            change(&mut source);
            source.check_target(&target)
        };
        assert_eq!(
            check_source(|source| source.release = "99.0.0".into()),
            Ok(())
        );
        assert!(
            check_source(|source| source.snapshot_version = 99)
                .unwrap_err()
                .contains("not 99")
        );
        assert!(
            check_source(|source| source.required_features = 1 << 63)
                .unwrap_err()
                .contains("0x8000")
        );
        assert!(
            check_source(|source| source.application = "chat".into())
                .unwrap_err()
                .contains("chat")
        );
        assert!(
            check_source(|source| source.uses_groups = true)
                .unwrap_err()
                .contains("no groups")
        );
        assert!(
            check_source(|source| source.state_version = 2)
                .unwrap_err()
                .contains("state versions")
        );
    }
}
