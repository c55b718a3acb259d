//! Keeps each worker's [`Generation`] in a file that outlives the process, but not the kernel.
//!
//! An old generation includes connections that have moved and are alive. So a record names its file's
//! inode and status change time, which no copy can keep, and any other record is ignored.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use quic_handoff_config::NodeConfig;
use quic_handoff_routing::{Generation, GenerationStore, Incarnation};

const TMPFS_MAGIC: i128 = 0x0102_1994;
/// A file's status change time comes from a clock whose ticks are up to 10 ms apart.
const MAX_TIME_DIFFERENCE: Duration = Duration::from_millis(20);
/// A write is repeated if the thread was preempted after it had read the clock.
const MAX_WRITE_COUNT: usize = 3;
/// The incarnation, the start and end of the indexes, the inode number, and the time of the write.
type Record = [[u8; 8]; 5];

/// One file for each worker.
pub(super) struct GenerationFiles(Vec<File>);

impl GenerationFiles {
    /// Uses the directory in `RUNTIME_DIRECTORY`, which systemd sets. The caller must have bound the
    /// workers' sockets, which proves that the files' earlier writer has stopped.
    pub(super) fn open(config: &NodeConfig) -> Option<Self> {
        let directory = std::env::split_paths(&std::env::var_os("RUNTIME_DIRECTORY")?).next()?;
        let result = Self::open_in(&directory, config).inspect_err(|error| {
            tracing::warn!(?directory, %error, "cannot use RUNTIME_DIRECTORY, so after a crash every reset waits for a survivor query");
        });
        result.ok()
    }

    fn open_in(directory: &Path, config: &NodeConfig) -> io::Result<Self> {
        // A disk can lose a write or be restored, and an old generation includes live connections.
        if i128::from(rustix::fs::statfs(directory)?.f_type) != TMPFS_MAGIC {
            return Err(io::Error::other("the directory is not on a tmpfs"));
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let (site, server_id) = (&config.site, config.server_id);
        let files = (0..config.workers).map(|index| {
            let name = format!("{}-{server_id}-{}-{index}", site.name, site.address);
            options.open(directory.join(name + ".generation"))
        });
        Ok(Self(files.collect::<io::Result<_>>()?))
    }
}

impl GenerationStore for GenerationFiles {
    fn load_generation(&self, worker_index: u8) -> Option<Generation> {
        let (file, mut record) = (&self.0[usize::from(worker_index)], Record::default());
        file.read_exact_at(record.as_flattened_mut(), 0).ok()?;
        let [incarnation, start, end, inode, write_micros] = record.map(u64::from_le_bytes);
        if !is_original(file, inode, Duration::from_micros(write_micros)).ok()? {
            tracing::warn!(
                worker_index,
                "ignoring a file in RUNTIME_DIRECTORY that was copied or changed after the node wrote it"
            );
            return None;
        }
        Some(Generation {
            issuer: Incarnation(incarnation),
            indexes: start..end,
        })
    }

    fn save_generation(&self, worker_index: u8, generation: Generation) {
        let file = &self.0[usize::from(worker_index)];
        (write_record(file, &generation))
            .or_else(|_| file.set_len(0))
            .expect("an open file on a tmpfs can be truncated");
    }
}

fn write_record(file: &File, Generation { issuer, indexes }: &Generation) -> io::Result<()> {
    let inode = file.metadata()?.ino();
    for _ in 0..MAX_WRITE_COUNT {
        let write_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let write_micros = write_time.as_micros() as u64;
        let record: Record =
            [issuer.0, indexes.start, indexes.end, inode, write_micros].map(u64::to_le_bytes);
        file.write_all_at(record.as_flattened(), 0)?;
        if is_original(file, inode, write_time)? {
            return Ok(());
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

/// Whether `file` has the number `inode`, and was last changed `write_time` after the Unix epoch.
fn is_original(file: &File, inode: u64, write_time: Duration) -> io::Result<bool> {
    let metadata = file.metadata()?;
    let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    Ok(metadata.ino() == inode && change_time.abs_diff(write_time) <= MAX_TIME_DIFFERENCE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copied_or_restored_record_is_ignored() {
        let create_file = |_| tempfile::tempfile_in("/dev/shm").unwrap();
        let files = GenerationFiles((0..2).map(create_file).collect());
        let create_generation = |indexes| Generation {
            issuer: Incarnation(7),
            indexes,
        };
        files.save_generation(0, create_generation(0..10));
        let mut copy = Record::default();
        (files.0[0].read_exact_at(copy.as_flattened_mut(), 0)).unwrap();
        files.0[1].write_all_at(copy.as_flattened(), 0).unwrap();
        assert_eq!(files.load_generation(1), None);

        files.save_generation(0, create_generation(10..20));
        std::thread::sleep(3 * MAX_TIME_DIFFERENCE);
        assert_eq!(files.load_generation(0), Some(create_generation(10..20)));
        files.0[0].write_all_at(copy.as_flattened(), 0).unwrap();
        assert_eq!(files.load_generation(0), None);
    }
}
