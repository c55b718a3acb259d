use serde::{Deserialize, Serialize};

/// Identifies the keyrings that a member has loaded, without revealing a key. A field is 0 if the
/// member's release does not report it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyringFingerprints {
    /// Covers the site keys, and which of them is active.
    pub site_keys: u32,
    /// The same for the connection ID keys.
    pub connection_id_keys: u32,
    /// One for each connection ID key, the active one first, and then zeros.
    #[serde(skip)]
    pub each_connection_id_key: [u32; 7],
}

impl KeyringFingerprints {
    /// Whether each of two members decodes the IDs that the other issues, as in every step of a
    /// rotation. Returns `None` if the release of either does not report its keys one by one.
    pub fn is_compatible_with(&self, other: &Self) -> Option<bool> {
        let (first, second) = (self.each_connection_id_key, other.each_connection_id_key);
        (first[0] != 0 && second[0] != 0)
            .then(|| first.contains(&second[0]) && second.contains(&first[0]))
    }
}
