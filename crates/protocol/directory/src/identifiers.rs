use aws_lc_rs::digest::{SHA256, digest};
use quic_handoff_types::{ServerId, WorkerId};
use serde::{Deserialize, Serialize};

/// A start or a stop of a node moves 1/N of the shards, and a recovery asks N nodes, so either costs
/// this many recoveries of one node in a site of any size.
pub(crate) const SHARD_COUNT: u8 = 64;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Process {
    /// The node.
    pub server_id: ServerId,
    /// The random number of this run.
    pub incarnation: u64,
}

impl Process {
    /// The worker that keeps the process's registry and is the leader of its shards.
    pub fn get_first_worker(self) -> Holder {
        Holder {
            process: self,
            index: 0,
        }
    }
}

/// One worker of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// The process.
    pub process: Process,
    /// The worker's index.
    pub index: u8,
}

impl From<Holder> for WorkerId {
    fn from(holder: Holder) -> Self {
        Self {
            server_id: holder.process.server_id,
            index: holder.index,
        }
    }
}

/// The first 128 bits of the SHA-256 hash of a group's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NameHash(pub [u8; 16]);

impl NameHash {
    /// Hashes `name`.
    pub fn new(name: &str) -> Self {
        let hash = digest(&SHA256, name.as_bytes());
        Self(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    pub(crate) fn get_shard(self) -> u8 {
        self.0[0] % SHARD_COUNT
    }
}

/// One group, from its creation to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId {
    /// Its name.
    pub name: NameHash,
    /// A random number that its creator drew.
    pub nonce: u64,
}
