//! The traffic secrets of a handshake, which rustls reveals only to a key log.

use std::fmt;
use std::sync::{Mutex, PoisonError};

use crate::crypto::Secret;

/// The key log labels of the client's and the server's secrets.
pub(super) const HANDSHAKE_LABELS: [&str; 2] = [
    "CLIENT_HANDSHAKE_TRAFFIC_SECRET",
    "SERVER_HANDSHAKE_TRAFFIC_SECRET",
];
pub(super) const ONE_RTT_LABELS: [&str; 2] = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];

/// A key log that keeps one connection's traffic secrets until the transport takes them.
#[derive(Default)]
pub(super) struct SecretCollector(Mutex<[Option<Secret>; 4]>);

impl SecretCollector {
    fn find_index(label: &str) -> Option<usize> {
        HANDSHAKE_LABELS
            .iter()
            .chain(&ONE_RTT_LABELS)
            .position(|&known| known == label)
    }

    pub(super) fn take_secret(&self, label: &str) -> Option<Secret> {
        let slot =
            &mut self.0.lock().unwrap_or_else(PoisonError::into_inner)[Self::find_index(label)?];
        // Assignment drops the secret in place, which zeroizes it. A move would not.
        let secret = slot.clone();
        *slot = None;
        secret
    }
}

impl rustls::KeyLog for SecretCollector {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        if let Some(index) = Self::find_index(label) {
            self.0.lock().unwrap_or_else(PoisonError::into_inner)[index] =
                Some(Secret::new(secret));
        }
    }
}

impl fmt::Debug for SecretCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SecretCollector")
            .finish_non_exhaustive()
    }
}
