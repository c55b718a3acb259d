use std::fmt;

use serde::{Deserialize, Serialize};

/// What the registry knows of a join token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenStatus {
    /// The token's ID.
    pub id: u64,
    /// Whether it admits nodes, and not routers.
    pub is_for_nodes: bool,
    /// Seconds since the Unix epoch.
    pub expiry: u64,
    /// How many more members it admits.
    pub remaining_uses: u32,
}

/// A join token for the registry to store.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NewToken {
    /// The token's ID.
    pub id: u64,
    /// Seconds since the Unix epoch.
    pub expiry: u64,
    /// How many members it admits.
    pub use_count: u32,
    /// Decrypts the issuer key in a node's token.
    pub wrapping_key: Option<[u8; 32]>,
}

impl fmt::Debug for NewToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("NewToken"))
            .field("id", &format_args!("{:016x}", self.id))
            .field("expiry", &self.expiry)
            .field("use_count", &self.use_count)
            .finish_non_exhaustive()
    }
}
