//! Finds the replies that left a node and no router. With replication, P3 holds at the routers' output.

use std::collections::{BTreeSet, HashMap};

/// A reply ends with its AEAD tag, which identifies it.
type Tag = [u8; 16];

#[derive(Default)]
pub(super) struct UnrelayedReplies {
    /// The server ID and the time of each reply that has not left a router yet.
    senders: HashMap<Tag, (u16, u64)>,
}

impl UnrelayedReplies {
    pub fn insert_reply(&mut self, reply: &[u8], server_id: u16, time_us: u64) {
        (self.senders).extend(reply.last_chunk().map(|&tag| (tag, (server_id, time_us))));
    }

    pub fn remove_reply(&mut self, reply: &[u8]) {
        if let Some(tag) = reply.last_chunk() {
            self.senders.remove(tag);
        }
    }

    pub fn into_senders(self) -> BTreeSet<(u16, u64)> {
        self.senders.into_values().collect()
    }
}
