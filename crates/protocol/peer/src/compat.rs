//! What the channel knows about release 0.1.1.
//!
//! That release reads the same sealed messages, but only the types 1 to 11, 20 to 22 and 64. As a target it
//! has fixed timeouts.

use quic_handoff_types::ServerId;

use crate::channel::PeerChannel;

/// The version of the messages between workers. Release 0.1.1 announces none, which counts as 0.
pub const PROTOCOL_VERSION: u32 = 1;

impl PeerChannel {
    /// Records the [`PROTOCOL_VERSION`] of the process that the link to `server_id` reaches.
    pub fn set_protocol_version(&mut self, server_id: ServerId, version: u32) {
        match version {
            0 => self.legacy_nodes.insert(server_id),
            _ => self.legacy_nodes.remove(&server_id),
        };
    }

    /// Whether `server_id` runs release 0.1.1, which ignores every newer message type.
    pub fn is_legacy(&self, server_id: ServerId) -> bool {
        self.legacy_nodes.contains(&server_id)
    }
}
