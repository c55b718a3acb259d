//! Keeps the UDP port of a closed client from new clients.
//!
//! A backend knows a UDP client only by its address, and cannot see that it has gone. A new client
//! on the same port would continue its session, and get its datagrams.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_application::Instant;
use serde::{Deserialize, Serialize};

/// How long a released port is avoided.
const QUARANTINE_TIME: Duration = Duration::from_secs(600);
/// How long it is unusable, even if no other is free. A NAT keeps a mapping for at least this long
/// ([RFC 4787 §4.3](https://www.rfc-editor.org/rfc/rfc4787#section-4.3)).
const MIN_QUARANTINE_TIME: Duration = Duration::from_secs(120);

/// One use of a local address. A backend can listen on several addresses, so only its port counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PortPair {
    pub backend_port: u16,
    pub local_address: SocketAddr,
}

/// A pair, and when it was released, in microseconds.
pub(super) type SavedPort = (PortPair, u64);

/// The ports that the workers of a connector have released.
#[derive(Default)]
pub(super) struct PortQuarantine(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    release_times: BTreeMap<PortPair, Instant>,
    /// The same entries, oldest first.
    queue: BTreeSet<(Instant, PortPair)>,
}

impl PortQuarantine {
    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it before the socket closes.
    pub fn insert(&self, release_time: Instant, pair: PortPair) {
        let Entries {
            release_times,
            queue,
        } = &mut *self.lock_entries();
        let time = release_times.entry(pair).or_insert(release_time);
        queue.remove(&(*time, pair));
        *time = release_time.max(*time);
        queue.insert((*time, pair));
        while let Some(&(time, pair)) = queue.first()
            && time + QUARANTINE_TIME <= release_time
        {
            queue.pop_first();
            release_times.remove(&pair);
        }
    }

    pub fn contains(&self, now: Instant, pair: PortPair) -> bool {
        let release_time = self.lock_entries().release_times.get(&pair).copied();
        release_time.is_some_and(|time| now < time + QUARANTINE_TIME)
    }

    /// Removes the oldest local address of `backend_port`, if it has had its minimum time.
    pub fn take_oldest(&self, now: Instant, backend_port: u16) -> Option<SocketAddr> {
        let Entries {
            release_times,
            queue,
        } = &mut *self.lock_entries();
        let entry = *(queue.iter())
            .take_while(|(time, _)| *time + MIN_QUARANTINE_TIME <= now)
            .find(|(_, pair)| pair.backend_port == backend_port)?;
        queue.remove(&entry);
        release_times.remove(&entry.1);
        Some(entry.1.local_address)
    }

    pub fn save(&self) -> Vec<SavedPort> {
        (self.lock_entries().queue.iter())
            .map(|(time, pair)| (*pair, time.as_micros()))
            .collect()
    }

    pub fn restore(&self, ports: Vec<SavedPort>) {
        for (pair, time) in ports {
            self.insert(Instant::from_micros(time), pair);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn port_is_reused_oldest_first_and_never_before_its_minimum_time() {
        let (saved, start_time) = (PortQuarantine::default(), Instant::default());
        let create_pair = |local_port| PortPair {
            backend_port: 7,
            local_address: ([127, 0, 0, 1], local_port).into(),
        };
        saved.insert(start_time, create_pair(2));
        saved.insert(start_time + Duration::from_secs(1), create_pair(1));
        let quarantine = PortQuarantine::default();
        quarantine.restore(saved.save());
        let time = start_time + MIN_QUARANTINE_TIME;
        assert_eq!(quarantine.take_oldest(time, 8), None);
        assert_eq!(
            quarantine.take_oldest(time, 7),
            Some(create_pair(2).local_address)
        );
        assert_eq!(quarantine.take_oldest(time, 7), None);
        assert!(quarantine.contains(start_time + QUARANTINE_TIME, create_pair(1)));
        assert!(!quarantine.contains(time + QUARANTINE_TIME, create_pair(1)));
    }
}
