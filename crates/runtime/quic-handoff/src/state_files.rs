//! Keeps on disk what a node's next process must know about the site.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};

use quic_handoff_config::{NodeConfig, find_state_directory, write_public_file};
use quic_handoff_controller::Controller;
use quic_handoff_io::{RegistryFile, Waker};
use quic_handoff_membership::{KnownMembers, Storage};
use quic_handoff_types::ServerId;

/// The line that stands for [`KnownMembers::is_last_node`].
const LAST_NODE_LINE: &str = "last-node";

pub(crate) struct StateFiles {
    /// The site addresses of the other members.
    members: StateFile,
    pub(crate) registry: RegistryFile,
}

impl StateFiles {
    /// Passes what the node's earlier process has left to `controller`, and returns its part of the registry.
    pub(crate) fn open(
        config_path: &Path,
        config: &NodeConfig,
        controller: &mut Controller,
        waker: Waker,
    ) -> io::Result<(Self, Storage)> {
        let directory = find_state_directory(config_path)?;
        let [members_path, nodes_path, registry_path] = ["members", "nodes", "registry"]
            .map(|it| directory.join(config.format_state_file_name(it)));
        // The addresses are only hints, so a damaged file stops no node.
        let text = std::fs::read_to_string(&members_path).unwrap_or_default();
        controller.restore_known_members(KnownMembers {
            addresses: text.lines().filter_map(|line| line.parse().ok()).collect(),
            is_last_node: text.lines().any(|line| line == LAST_NODE_LINE),
        });
        let marker_path = config.get_marker_path(&std::path::absolute(config_path)?);
        let (registry, storage) = RegistryFile::open(registry_path, Some(marker_path), waker)?;
        if matches!(storage, Storage::Empty | Storage::Unavailable) {
            controller.restore_known_nodes(read_nodes(&nodes_path).map_err(|cause| {
                let reason = format!("cannot read {}: {cause}", nodes_path.display());
                io::Error::new(cause.kind(), reason)
            })?);
        }
        let members = StateFile::start(members_path)?;
        Ok((Self { members, registry }, storage))
    }

    /// With `is_last`, the process is about to exit.
    pub(crate) fn save_changes(&self, controller: &mut Controller, is_last: bool) {
        if let Some(members) = controller.poll_known_members() {
            let addresses = members.addresses.iter().map(ToString::to_string);
            (self.members)
                .save(addresses.chain(members.is_last_node.then(|| LAST_NODE_LINE.into())));
        }
        (self.registry).start_write(controller.registry_mut(), is_last);
    }
}

/// Writes a file on a thread of its own, so that a slow disk delays no heartbeat.
struct StateFile(Option<(Sender<String>, JoinHandle<()>)>);

impl StateFile {
    fn start(path: PathBuf) -> io::Result<Self> {
        let (sender, receiver) = channel();
        let thread = (thread::Builder::new().name("state-file".into()))
            .spawn(move || write_texts(&path, &receiver))?;
        Ok(Self(Some((sender, thread))))
    }

    fn save(&self, lines: impl Iterator<Item = String>) {
        if let Some((sender, _)) = &self.0 {
            let _ = sender.send(lines.map(|line| line + "\n").collect());
        }
    }
}

impl Drop for StateFile {
    /// Waits for the last write.
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

/// Reads the server IDs of the nodes with groups, which release 0.1.1 has written.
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

fn write_texts(path: &Path, texts: &Receiver<String>) {
    let mut has_failed = false;
    while let Ok(text) = texts.recv() {
        let text = texts.try_iter().last().unwrap_or(text);
        let result = write_public_file(path, text.as_bytes());
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!(%error, "set STATE_DIRECTORY to a writable directory, or only site.seeds leads this node to its site");
        }
        has_failed = result.is_err();
    }
}
