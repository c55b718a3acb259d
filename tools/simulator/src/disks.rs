//! The members' disks, which hold their parts of the registry.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_membership::{Registry, Storage, StorageWrite};
use quic_handoff_types::Instant;

use crate::Member;

/// The time from the start of a write until it survives a crash.
const WRITE_DURATION: Duration = Duration::from_millis(2);

/// What happens to a stopped member's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// It is replaced by an empty one, so the member's next start looks like its first.
    Erase,
    /// Its file is restored from a backup, which the member detects.
    RestoreFile,
    /// It is rolled back to its first write, as by a snapshot of the volume, which the member cannot detect.
    RollBack,
}

#[derive(Default)]
struct Disk {
    first_data: Option<Vec<u8>>,
    storage: Option<Storage>,
    /// The write in progress, and when it ends.
    write: Option<(Instant, StorageWrite)>,
}

#[derive(Default)]
pub(crate) struct Disks(BTreeMap<Member, Disk>);

impl Disks {
    /// What a starting process of `member` finds. An unfinished write is lost.
    pub(crate) fn open_storage(&mut self, member: Member) -> Storage {
        let disk = self.0.entry(member).or_default();
        disk.write = None;
        disk.storage.clone().unwrap_or(Storage::Empty)
    }

    pub(crate) fn apply_fault(&mut self, member: Member, fault: DiskFault) {
        let disk = self.0.entry(member).or_default();
        disk.storage = match fault {
            DiskFault::Erase => None,
            DiskFault::RestoreFile => Some(Storage::Lost),
            DiskFault::RollBack => disk.first_data.clone().map(Storage::Current),
        };
    }

    /// Confirms the write that has ended by `now`.
    pub(crate) fn finish_write(&mut self, now: Instant, member: Member, registry: &mut Registry) {
        let disk = self.0.entry(member).or_default();
        if let Some((_, write)) = disk.write.take_if(|write| write.0 <= now) {
            registry.confirm_write(write.number);
            disk.first_data.get_or_insert_with(|| write.bytes.clone());
            disk.storage = Some(Storage::Current(write.bytes));
        }
    }

    /// Starts the write that is due, and returns when to call [`Self::finish_write`].
    pub(crate) fn start_write(
        &mut self,
        now: Instant,
        member: Member,
        registry: &mut Registry,
    ) -> Instant {
        let disk = self.0.entry(member).or_default();
        if let Some(write) = registry.poll_write(false) {
            disk.write = Some((now + WRITE_DURATION, write));
        }
        disk.write.as_ref().map_or(Instant::NEVER, |write| write.0)
    }
}
