//! The nodes whose certificates a connector refuses. It has no copy of the registry, so the nodes tell it.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Result, ensure};
use quic_handoff_application::ServerId;
use quic_handoff_config::Role;

/// The union of all nodes' lists, so that a removed node cannot clear its own entry. Each entry is the text
/// of a [`Role`], which is how a link names its peer.
#[derive(Default)]
pub(super) struct Revocations(Mutex<BTreeSet<String>>);

impl Revocations {
    /// Adds the payload of a [`Frame::RemovedNodes`](crate::protocol::Frame::RemovedNodes).
    pub fn add_nodes(&self, payload: &[u8]) {
        let ids = (payload.as_chunks().0.iter()).map(|&it| ServerId(u16::from_be_bytes(it)));
        (self.lock_peers()).extend(ids.map(|id| Role::Node(id).to_string()));
    }

    pub fn check_peer(&self, peer: &str) -> Result<()> {
        ensure!(
            !self.lock_peers().contains(peer),
            "{peer} has been removed from its site, so its certificate is revoked"
        );
        Ok(())
    }

    fn lock_peers(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
