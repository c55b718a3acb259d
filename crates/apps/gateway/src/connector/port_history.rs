//! Records the use of each UDP port in a file that outlives the process, and that all connectors of
//! one user and network namespace share.
//!
//! The file has a row for each address family and local port. Only the process that has bound a
//! port accesses its row, so it needs no lock, and a paused process blocks no other.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_application::Instant;
use rustix::fs::OFlags;
use rustix::process::{Resource, geteuid, getrlimit};

use super::ports::{MIN_QUARANTINE_TIME, PortPair};

/// The backend ports that one row can hold.
const SLOT_COUNT: usize = 32;
const SLOT_SIZE: usize = size_of::<u64>();
const FILE_SIZE: u64 = (2 << 16) * (SLOT_COUNT * SLOT_SIZE) as u64;
/// The release time of a port whose socket is open, or was open when its process died.
const IN_USE: u64 = u64::MAX >> 16;

pub(super) struct PortHistory {
    file: File,
    error_warning: Once,
}

/// It is stored as 48 bits of time and 16 bits of port. An empty slot has `backend_port` 0.
#[derive(Clone, Copy)]
struct Slot {
    /// In milliseconds of the machine's monotonic clock.
    release_time: u64,
    backend_port: u16,
}

type Row = [Slot; SLOT_COUNT];

impl PortHistory {
    /// The path is in memory, so no access waits for a disk.
    pub fn get_default_path() -> Result<PathBuf> {
        let namespace = fs::metadata("/proc/self/ns/net").context("read /proc/self/ns/net")?;
        let (user_id, namespace_id) = (geteuid().as_raw(), namespace.ino());
        Ok(format!("/dev/shm/quic-handoff-udp-ports-{user_id}-{namespace_id}").into())
    }

    /// Creates the file if it is missing, and refuses one that another user has put there.
    pub fn open(path: &Path) -> Result<Self> {
        let open_file = || {
            // A write beyond this limit would raise SIGXFSZ.
            let size_limit = getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX);
            ensure!(
                size_limit >= FILE_SIZE,
                "the file size limit of {size_limit} bytes is below {FILE_SIZE}"
            );
            let file = (File::options().read(true).write(true).create(true))
                .truncate(false)
                .mode(0o600)
                .custom_flags(OFlags::NOFOLLOW.bits() as i32)
                .open(path)?;
            let metadata = file.metadata()?;
            ensure!(
                metadata.is_file() && metadata.nlink() == 1 && metadata.uid() == geteuid().as_raw(),
                "it must be a regular file of this user, with one link"
            );
            file.set_len(FILE_SIZE)?;
            Ok(file)
        };
        Ok(Self {
            file: open_file().with_context(|| format!("open {}", path.display()))?,
            error_warning: Once::new(),
        })
    }

    /// Records that a socket has just bound the port of `pair`, unless that was released less than
    /// `min_age` ago. The error is the time of that release.
    pub fn claim(&self, now: Instant, pair: PortPair, min_age: Duration) -> Result<(), Instant> {
        let mut result = Ok(());
        self.update_row(pair, |row| {
            // The port was free, so the process of a slot that is in use has died, at an unknown time.
            for slot in &mut *row {
                slot.release_time = slot.release_time.min(convert_to_millis(now));
            }
            let slot = select_slot(row, pair);
            let min_age = match slot.backend_port {
                0 => Duration::ZERO,
                port if port == pair.backend_port => min_age,
                _ => MIN_QUARANTINE_TIME,
            };
            let release_time = Instant::from_micros(slot.release_time * 1000);
            match now >= release_time + min_age {
                true => *slot = Slot::new(pair, IN_USE),
                false => result = Err(release_time),
            }
        });
        result
    }

    /// Records a socket of the previous process, which may be of a release without this file.
    pub fn adopt(&self, pair: PortPair) {
        self.update_row(pair, |row| {
            *select_slot(row, pair) = Slot::new(pair, IN_USE);
        });
    }

    /// Call it before the socket closes.
    pub fn release(&self, now: Instant, pair: PortPair) {
        self.update_row(pair, |row| {
            *select_slot(row, pair) = Slot::new(pair, convert_to_millis(now));
        });
    }

    fn update_row(&self, pair: PortPair, update: impl FnOnce(&mut Row)) {
        let is_ipv6 = pair.local_address.ip().to_canonical().is_ipv6();
        let row_index = u64::from(is_ipv6) << 16 | u64::from(pair.local_address.port());
        let offset = row_index * (SLOT_COUNT * SLOT_SIZE) as u64;
        let mut bytes = [[0; SLOT_SIZE]; SLOT_COUNT];
        let result = (self.file.read_exact_at(bytes.as_flattened_mut(), offset)).and_then(|()| {
            let mut row = bytes.map(Slot::decode);
            update(&mut row);
            (self.file).write_all_at(row.map(Slot::encode).as_flattened(), offset)
        });
        if let Err(error) = result {
            (self.error_warning).call_once(|| warn_of_failure(&error.into()));
        }
    }
}

pub(super) fn warn_of_failure(error: &anyhow::Error) {
    tracing::warn!(
        cause = format!("{error:#}"),
        "cannot record UDP ports in /dev/shm, so after a restart a new client can get a closed client's port"
    );
}

/// The slot of the backend port of `pair`, or else an empty one, or else the oldest.
fn select_slot(row: &mut Row, pair: PortPair) -> &mut Slot {
    (row.iter_mut())
        .min_by_key(|slot| (slot.backend_port != pair.backend_port, slot.release_time))
        .expect("SLOT_COUNT is not 0")
}

fn convert_to_millis(time: Instant) -> u64 {
    time.as_micros() / 1000
}

impl Slot {
    fn new(pair: PortPair, release_time: u64) -> Self {
        Self {
            release_time,
            backend_port: pair.backend_port,
        }
    }

    fn decode(bytes: [u8; SLOT_SIZE]) -> Self {
        let value = u64::from_be_bytes(bytes);
        Self {
            release_time: value >> 16,
            backend_port: value as u16,
        }
    }

    fn encode(self) -> [u8; SLOT_SIZE] {
        (self.release_time << 16 | u64::from(self.backend_port)).to_be_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_AGE: Duration = Duration::from_secs(600);

    fn create_pair(backend_port: u16) -> PortPair {
        PortPair {
            backend_port,
            local_address: ([192, 0, 2, 1], 40_000).into(),
        }
    }

    #[test]
    fn other_process_sees_released_ports_and_those_of_a_dead_process() {
        let directory = tempfile::tempdir().unwrap();
        let open_history = || PortHistory::open(&directory.path().join("ports")).unwrap();
        let (first, start_time) = (open_history(), Instant::from_micros(1_000_000));
        let [released, in_use] = [7, 8].map(create_pair);
        first.claim(start_time, released, MIN_AGE).unwrap();
        first.release(start_time, released);
        first.claim(start_time, in_use, MIN_AGE).unwrap();

        let (second, time) = (open_history(), start_time + MIN_AGE / 2);
        assert_eq!(second.claim(time, released, MIN_AGE), Err(start_time));
        assert_eq!(second.claim(time, in_use, MIN_AGE), Err(time));
        for pair in [in_use, released] {
            assert_eq!(second.claim(time + MIN_AGE, pair, MIN_AGE), Ok(()));
        }
    }

    #[test]
    fn full_row_forgets_no_port_before_its_minimum_time() {
        let directory = tempfile::tempdir().unwrap();
        let history = PortHistory::open(&directory.path().join("ports")).unwrap();
        let time = Instant::from_micros(1_000_000);
        for backend_port in 1..=SLOT_COUNT as u16 {
            history.release(time, create_pair(backend_port));
        }
        let pair = create_pair(1000);
        assert_eq!(history.claim(time, pair, MIN_AGE), Err(time));
        let time = time + MIN_QUARANTINE_TIME;
        assert_eq!(history.claim(time, pair, MIN_AGE), Ok(()));
    }

    #[test]
    fn link_to_another_file_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [target, symbolic, hard] = ["a", "b", "c"].map(|name| directory.path().join(name));
        fs::write(&target, "content").unwrap();
        std::os::unix::fs::symlink(&target, &symbolic).unwrap();
        assert!(PortHistory::open(&symbolic).is_err());
        fs::hard_link(&target, &hard).unwrap();
        assert!(PortHistory::open(&hard).is_err());
        assert_eq!(fs::read(&target).unwrap(), b"content");
    }
}
