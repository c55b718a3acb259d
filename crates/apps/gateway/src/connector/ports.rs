//! Keeps the UDP port of a closed client from new clients.
//!
//! A backend knows a UDP client only by its address, and cannot see that it has gone. A new client
//! on the same port would continue its session, and get its datagrams.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_application::Instant;
use quic_handoff_io::read_clock;
use serde::{Deserialize, Serialize};

use super::port_history::{PortHistory, warn_of_failure};
use super::port_journal::{self, PortJournal};
use super::spare_ports::SparePorts;
use crate::ConnectorConfig;
use crate::config::BackendRange;

/// How long a released port is avoided.
pub(super) const QUARANTINE_TIME: Duration = Duration::from_secs(600);
/// How long it is unusable, even if no other is free. A NAT keeps a mapping for at least this long
/// ([RFC 4787 §4.3](https://www.rfc-editor.org/rfc/rfc4787#section-4.3)).
pub(super) const MIN_QUARANTINE_TIME: Duration = Duration::from_secs(120);
/// The addresses of 127.0.0.0/8 from which a loopback backend can be reached when ports are scarce.
pub(super) const LOOPBACK_ALIASES: Range<u32> = 0x7f01_0000..0x7fff_0000;

/// One use of a local address. A backend can listen on several addresses, so only its port counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PortPair {
    pub backend_port: u16,
    pub local_address: SocketAddr,
}

pub(super) fn is_loopback_alias(address: SocketAddr) -> bool {
    matches!(address, SocketAddr::V4(it) if LOOPBACK_ALIASES.contains(&it.ip().to_bits()))
}

/// A pair, and when it was released, in microseconds.
pub(super) type SavedPort = (PortPair, u64);

/// The ports that the workers of a connector have released, or have found released by another process.
#[derive(Default)]
pub(super) struct PortQuarantine {
    entries: Mutex<Entries>,
    history: Option<PortHistory>,
    journal: Option<PortJournal>,
    spare_ports: Mutex<SparePorts>,
}

#[derive(Default)]
struct Entries {
    /// When each quarantine ends. The clock starts at the boot, so it cannot express an earlier release.
    end_times: BTreeMap<PortPair, Instant>,
    /// The same entries, oldest first.
    queue: BTreeSet<(Instant, PortPair)>,
}

impl PortQuarantine {
    pub fn open(config: &ConnectorConfig, is_takeover: bool) -> Self {
        let history = PortHistory::get_default_path().and_then(|path| PortHistory::open(&path));
        let backend_ports = config.allowed_backends.iter().map(BackendRange::get_ports);
        let (journal, ages) = (config.state_directory.as_ref())
            .and_then(|directory| {
                let name = format!("{}-connector-{}.ports", config.site, config.address);
                let result = PortJournal::open(directory.join(name), is_takeover);
                result.inspect_err(port_journal::warn_of_failure).ok()
            })
            .unzip();
        let quarantine = Self {
            entries: Mutex::default(),
            history: history.inspect_err(warn_of_failure).ok(),
            journal,
            spare_ports: Mutex::new(SparePorts::new(backend_ports.collect())),
        };
        let now = read_clock();
        for (pair, age) in ages.into_iter().flatten() {
            quarantine.insert_with_age(now, age, pair);
        }
        quarantine
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A socket on an alias does not hold its port exclusively. Its address is one of 16 million,
    /// at random, which keeps it apart from those of other processes.
    fn get_history(&self, pair: PortPair) -> Option<&PortHistory> {
        (self.history.as_ref()).filter(|_| !is_loopback_alias(pair.local_address))
    }

    /// Whether a new socket may keep `pair`. Another process must have released it at least
    /// `min_age` ago.
    pub fn claim(&self, now: Instant, pair: PortPair, min_age: Duration) -> bool {
        let is_free = !self.contains(now, pair)
            && self.get_history(pair).is_none_or(|history| {
                (history.claim(now, pair, min_age))
                    .inspect_err(|&release_time| self.insert(release_time, pair))
                    .is_ok()
            });
        if let Some(journal) = self.journal.as_ref().filter(|_| is_free) {
            journal.record_use(pair);
        }
        is_free
    }

    /// Records a socket of the previous process.
    pub fn adopt(&self, pair: PortPair) {
        if let Some(history) = self.get_history(pair) {
            history.adopt(pair);
        }
        if let Some(journal) = &self.journal {
            journal.record_use(pair);
        }
    }

    /// Call it before the socket closes. Unless this process `is_owner`, another may still serve it.
    pub fn release(&self, now: Instant, pair: PortPair, is_owner: bool) {
        self.insert(now, pair);
        if let Some(history) = self.get_history(pair).filter(|_| is_owner) {
            history.release(now, pair);
        }
        if let Some(journal) = self.journal.as_ref().filter(|_| is_owner) {
            journal.record_release(pair);
        }
    }

    fn lock_spare_ports(&self) -> MutexGuard<'_, SparePorts> {
        (self.spare_ports.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    pub fn take_spare_port(&self, now: Instant) -> Option<u16> {
        self.lock_spare_ports().take_next(now)
    }

    /// Whether a backend may bind `port` later.
    pub fn is_backend_port(&self, port: u16) -> bool {
        self.lock_spare_ports().is_backend_port(port)
    }

    pub fn insert(&self, release_time: Instant, pair: PortPair) {
        self.insert_with_age(release_time, Duration::ZERO, pair);
    }

    /// Adds a pair that was released `age` before `now`.
    fn insert_with_age(&self, now: Instant, age: Duration, pair: PortPair) {
        let end_time = now + QUARANTINE_TIME - age;
        let Entries { end_times, queue } = &mut *self.lock_entries();
        let time = end_times.entry(pair).or_insert(end_time);
        queue.remove(&(*time, pair));
        *time = end_time.max(*time);
        queue.insert((*time, pair));
        while let Some(&(time, pair)) = queue.first()
            && time <= now
        {
            queue.pop_first();
            end_times.remove(&pair);
        }
    }

    fn contains(&self, now: Instant, pair: PortPair) -> bool {
        let end_time = self.lock_entries().end_times.get(&pair).copied();
        end_time.is_some_and(|time| now < time)
    }

    /// Removes the oldest local address of `backend_port`, if it has had its minimum time.
    pub fn take_oldest(&self, now: Instant, backend_port: u16) -> Option<SocketAddr> {
        let Entries { end_times, queue } = &mut *self.lock_entries();
        let entry = *(queue.iter())
            .take_while(|(time, _)| *time + MIN_QUARANTINE_TIME <= now + QUARANTINE_TIME)
            .find(|(_, pair)| pair.backend_port == backend_port)?;
        queue.remove(&entry);
        end_times.remove(&entry.1);
        Some(entry.1.local_address)
    }

    pub fn save(&self) -> Vec<SavedPort> {
        (self.lock_entries().queue.iter())
            .map(|(time, pair)| (*pair, (*time - QUARANTINE_TIME).as_micros()))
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
    fn port_that_was_released_before_the_boot_keeps_its_age() {
        let (quarantine, now) = (PortQuarantine::default(), Instant::from_micros(1));
        let pair = PortPair {
            backend_port: 7,
            local_address: ([192, 0, 2, 1], 40_000).into(),
        };
        quarantine.insert_with_age(now, MIN_QUARANTINE_TIME, pair);
        assert!(quarantine.contains(now, pair));
        assert_eq!(quarantine.take_oldest(now, 7), Some(pair.local_address));
    }

    /// Like those of two users, or of a container and its replacement without a volume.
    #[test]
    #[should_panic(expected = "a new client has got a closed client's port")]
    fn known_issue_connectors_that_share_no_file_reuse_each_others_ports() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second] = ["a", "b"].map(|name| PortQuarantine {
            history: Some(PortHistory::open(&directory.path().join(name)).unwrap()),
            ..PortQuarantine::default()
        });
        let pair = PortPair {
            backend_port: 7,
            local_address: ([192, 0, 2, 1], 40_000).into(),
        };
        let now = Instant::default() + QUARANTINE_TIME;
        assert!(first.claim(now, pair, QUARANTINE_TIME));
        first.release(now, pair, true);
        assert!(
            !second.claim(now, pair, QUARANTINE_TIME),
            "a new client has got a closed client's port"
        );
    }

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
