//! Keeps a member's part of the registry in one file, which a thread of its own replaces atomically.
//!
//! A replica that resumed an old vote or log could undo a commit. So the file names its own inode and birth
//! time, which no copy can keep, and any other file counts as lost.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use quic_handoff_membership::{Registry, Storage, StorageWrite};

use crate::Waker;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The writer of one member's file. Dropping it waits for the write in progress.
pub struct RegistryFile {
    writer: Option<(Sender<StorageWrite>, JoinHandle<()>)>,
    stored_number: Arc<AtomicU64>,
}

impl RegistryFile {
    /// Reads `path`, and wakes `waker` after each later write. The first one also creates any `marker_path`,
    /// which then tells a lost file from a first start. The caller must have bound the member's sockets.
    pub fn open(
        path: PathBuf,
        mut marker_path: Option<PathBuf>,
        waker: Waker,
    ) -> io::Result<(Self, Storage)> {
        let mut file = Self {
            writer: None,
            stored_number: Arc::default(),
        };
        let temporary_path = path.with_added_extension("tmp");
        let probe = std::fs::write(&temporary_path, [0]);
        let _ = std::fs::remove_file(&temporary_path);
        if let Err(error) = probe {
            tracing::warn!(?path, %error, "this member keeps the registry only in memory; set STATE_DIRECTORY to a writable directory");
            return Ok((file, Storage::Unavailable));
        }
        let storage = match read_file(&path) {
            Ok(bytes) => Storage::Current(bytes),
            Err(error)
                if error.kind() == io::ErrorKind::NotFound
                    && !marker_path.iter().any(|it| it.exists()) =>
            {
                Storage::Empty
            }
            // The marker of `join` has text. Such a member must not create a registry either.
            Err(error)
                if error.kind() == io::ErrorKind::NotFound
                    && (marker_path.iter().flat_map(std::fs::metadata)).any(|it| it.len() > 0) =>
            {
                tracing::info!("this member fetches the registry from the others");
                Storage::Lost
            }
            Err(error) => {
                tracing::warn!(?path, %error, "this member has lost its part of the registry, and catches up from the others; if all have, run `quic-handoff recover-registry`");
                Storage::Lost
            }
        };
        let ((sender, receiver), stored_number) = (channel(), file.stored_number.clone());
        let confirm_write = move |number| {
            stored_number.store(number, Ordering::Relaxed);
            waker.wake();
            // The directory of the configuration file is often read-only.
            drop(marker_path.take().map(File::create));
        };
        let thread = (thread::Builder::new().name("registry-file".into()))
            .spawn(move || run_writer(&path, &receiver, confirm_write))?;
        file.writer = Some((sender, thread));
        Ok((file, storage))
    }

    /// Tells `registry` which writes are complete.
    pub fn confirm_writes(&self, registry: &mut Registry) {
        registry.confirm_write(self.stored_number.load(Ordering::Relaxed));
    }

    /// Starts the write that is due. See [`Registry::poll_write`].
    pub fn start_write(&self, registry: &mut Registry, is_last: bool) {
        if let Some(((sender, _), write)) = self.writer.as_ref().zip(registry.poll_write(is_last)) {
            let _ = sender.send(write);
        }
    }
}

impl Drop for RegistryFile {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

fn run_writer(path: &Path, writes: &Receiver<StorageWrite>, mut confirm_write: impl FnMut(u64)) {
    let mut failed_write = None;
    loop {
        let timeout = failed_write
            .as_ref()
            .map_or(Duration::MAX, |_| RETRY_INTERVAL);
        let has_failed = failed_write.is_some();
        let write = match writes.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => return,
            result => result.ok().or(failed_write.take()),
        };
        failed_write = write.filter(|write| match write_file(path, &write.bytes) {
            Ok(()) => {
                confirm_write(write.number);
                false
            }
            Err(error) => {
                if !has_failed {
                    tracing::error!(?path, %error, "this member cannot vote in the registry until it can write the file");
                }
                true
            }
        });
    }
}

fn write_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&[&compute_header(&file, bytes)?[..], bytes].concat())?;
    file.sync_all()?;
    std::fs::rename(temporary_path, path)?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut header, mut bytes) = (File::open(path)?, Header::default(), Vec::new());
    file.read_exact(&mut header)?;
    file.read_to_end(&mut bytes)?;
    match compute_header(&file, &bytes)? == header {
        true => Ok(bytes),
        false => Err(io::Error::other("the file is damaged, or is a copy")),
    }
}

type Header = [u8; 4];

/// A checksum of the inode number and the birth time of `file`, and of `bytes`.
fn compute_header(file: &File, bytes: &[u8]) -> io::Result<Header> {
    let metadata = file.metadata()?;
    let birth_time = metadata.created().unwrap_or(SystemTime::UNIX_EPOCH);
    let birth_time = birth_time.duration_since(SystemTime::UNIX_EPOCH);
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&metadata.ino().to_le_bytes());
    hasher.update(&birth_time.unwrap_or_default().as_nanos().to_le_bytes());
    hasher.update(bytes);
    Ok(hasher.finalize().to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_damaged_or_deleted_file_counts_as_lost() {
        let directory = tempfile::tempdir().unwrap();
        let [path, marker_path, backup_path] =
            ["file", "marker", "backup"].map(|name| directory.path().join(name));
        let poller = crate::Poller::new().unwrap();
        let open =
            || RegistryFile::open(path.clone(), Some(marker_path.clone()), poller.waker()).unwrap();
        let write = |bytes: &[u8]| {
            let (number, bytes) = (1, bytes.to_vec());
            let (file, _) = open();
            let sender = &file.writer.as_ref().unwrap().0;
            sender.send(StorageWrite { number, bytes }).unwrap();
        };
        assert!(matches!(open().1, Storage::Empty));
        write(b"old");
        std::fs::copy(&path, &backup_path).unwrap();
        write(b"new");
        assert!(matches!(open().1, Storage::Current(bytes) if bytes == b"new"));
        std::fs::copy(&backup_path, &path).unwrap();
        assert!(matches!(open().1, Storage::Lost));
        write(b"new");
        File::options()
            .append(true)
            .open(&path)
            .unwrap()
            .write_all(b"!")
            .unwrap();
        assert!(matches!(open().1, Storage::Lost));
        std::fs::remove_file(&path).unwrap();
        assert!(matches!(open().1, Storage::Lost));
    }
}
