//! Keeps the server IDs of the nodes that may hold groups on disk, one on each line.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

use quic_handoff_config::{NodeConfig, find_state_directory, write_public_file};
use quic_handoff_types::ServerId;

/// Writes the file on a thread of its own, so that a slow disk delays no heartbeat.
pub(crate) struct KnownNodesFile(Option<(Sender<BTreeSet<ServerId>>, JoinHandle<()>)>);

impl KnownNodesFile {
    /// Returns the writer, and the list that the node's earlier process has left.
    pub(crate) fn open(
        config_path: &Path,
        config: &NodeConfig,
    ) -> io::Result<(Self, BTreeSet<ServerId>)> {
        let path = get_path(config_path, config)?;
        let nodes = read_nodes(&path).map_err(|cause| {
            let reason = format!("cannot read {}: {cause}", path.display());
            io::Error::new(cause.kind(), reason)
        })?;
        let (sender, receiver) = channel();
        let thread = (thread::Builder::new().name("known-nodes".into()))
            .spawn(move || write_lists(&path, &receiver))?;
        Ok((Self(Some((sender, thread))), nodes))
    }

    pub(crate) fn save(&self, nodes: BTreeSet<ServerId>) {
        if let Some((sender, _)) = &self.0 {
            let _ = sender.send(nodes);
        }
    }
}

impl Drop for KnownNodesFile {
    /// Waits for the last write.
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn get_path(config_path: &Path, config: &NodeConfig) -> io::Result<PathBuf> {
    let (site, server_id) = (&config.site, config.server_id);
    let name = format!("{}-{server_id}-{}.nodes", site.name, site.address);
    Ok(find_state_directory(config_path)?.join(name))
}

fn read_nodes(path: &Path) -> io::Result<BTreeSet<ServerId>> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        result => result?,
    };
    let parse_id = |word: &str| {
        let describe_error = |_| io::Error::other(format!("{word:?} is not a server ID"));
        word.parse().map(ServerId).map_err(describe_error)
    };
    text.split_whitespace().map(parse_id).collect()
}

fn write_lists(path: &Path, lists: &Receiver<BTreeSet<ServerId>>) {
    let mut has_failed = false;
    while let Ok(nodes) = lists.recv() {
        let nodes = lists.try_iter().last().unwrap_or(nodes);
        let text: String = nodes.iter().map(|id| format!("{id}\n")).collect();
        let result = write_public_file(path, text.as_bytes());
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!(%error, "set STATE_DIRECTORY to a writable directory, or a restart beside a silent node can create a second group of one name");
        }
        has_failed = result.is_err();
    }
}
