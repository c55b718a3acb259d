//! Records the use of each UDP port on disk, for the process that follows a reboot or a new container.
//!
//! Each line has the Unix time of a release or `-` for a port in use, the backend's port, and the
//! local address. The last line of a pair counts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::thread::Builder;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use quic_handoff_config::write_public_file;

use super::ports::{PortPair, QUARANTINE_TIME};

/// The records that can wait for a slow disk. Further ones are dropped.
const MAX_QUEUED_COUNT: usize = 1 << 16;
/// The longest time between a write and its flush to the disk.
const SYNC_DELAY: Duration = Duration::from_millis(200);
/// The file is rewritten after this many lines more than its previous rewrite kept.
const MIN_APPENDED_COUNT: usize = 10_000;

/// In seconds since the Unix epoch, or `None` while the port is in use.
type ReleaseTime = Option<u64>;
type Records = BTreeMap<PortPair, ReleaseTime>;

/// Writes the file on a thread of its own, so that no worker waits for the disk.
pub(super) struct PortJournal(Sender<(PortPair, ReleaseTime)>);

impl PortJournal {
    /// Also returns the pairs in quarantine, each with the time since its release. Unless this
    /// process `is_takeover`, the ports that were in use count as released now.
    pub fn open(path: PathBuf, is_takeover: bool) -> Result<(Self, Vec<(PortPair, Duration)>)> {
        let (mut records, now) = (read_records(&path)?, read_unix_time());
        if !is_takeover && !records.is_empty() {
            for time in records.values_mut() {
                *time = Some(time.map_or(now, |time| time.min(now)));
            }
            if let Err(error) = write_records(&path, &records) {
                warn_of_failure(&error);
            }
        }
        let (sender, receiver) = crossbeam_channel::bounded(MAX_QUEUED_COUNT);
        let kept_count = records.len();
        (Builder::new().name("port-journal".into()))
            .spawn(move || append_records(&path, &receiver, kept_count))?;
        let compute_age = |time: u64| Duration::from_secs(now.saturating_sub(time + 1));
        let ages =
            (records.into_iter()).filter_map(|(pair, time)| Some((pair, compute_age(time?))));
        Ok((Self(sender), ages.collect()))
    }

    pub fn record_use(&self, pair: PortPair) {
        let _ = self.0.try_send((pair, None));
    }

    pub fn record_release(&self, pair: PortPair) {
        let _ = self.0.try_send((pair, Some(read_unix_time())));
    }
}

pub(super) fn warn_of_failure(error: &anyhow::Error) {
    tracing::warn!(
        cause = format!("{error:#}"),
        "set STATE_DIRECTORY to a writable directory, or after a reboot a new client can get a closed client's UDP port"
    );
}

fn read_unix_time() -> u64 {
    (SystemTime::now().duration_since(UNIX_EPOCH)).map_or(0, |time| time.as_secs())
}

fn format_record(pair: PortPair, time: ReleaseTime) -> String {
    let time = time.map_or("-".to_owned(), |time| time.to_string());
    format!("{time} {} {}\n", pair.backend_port, pair.local_address)
}

fn parse_record(line: &str) -> Option<(PortPair, ReleaseTime)> {
    let (time, rest) = line.split_once(' ')?;
    let (backend_port, local_address) = rest.split_once(' ')?;
    let pair = PortPair {
        backend_port: backend_port.parse().ok()?,
        local_address: local_address.parse().ok()?,
    };
    let time = (time != "-").then(|| time.parse::<u32>());
    Some((pair, time.transpose().ok()?.map(u64::from)))
}

/// The pairs that are in use or in quarantine. It skips a line that a power failure has damaged.
fn read_records(path: &Path) -> Result<Records> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.with_context(|| format!("read {}", path.display()))?,
    };
    let mut records = Records::new();
    records.extend(
        String::from_utf8_lossy(&bytes)
            .lines()
            .filter_map(parse_record),
    );
    let min_time = read_unix_time().saturating_sub(QUARANTINE_TIME.as_secs());
    records.retain(|_, time| time.is_none_or(|time| time >= min_time));
    Ok(records)
}

fn write_records(path: &Path, records: &Records) -> Result<()> {
    let lines = records
        .iter()
        .map(|(pair, time)| format_record(*pair, *time));
    Ok(write_public_file(
        path,
        lines.collect::<String>().as_bytes(),
    )?)
}

fn append_records(path: &Path, records: &Receiver<(PortPair, ReleaseTime)>, mut kept_count: usize) {
    let (mut appended_count, mut has_failed) = (0, false);
    while let Ok(first_record) = records.recv() {
        let mut append_batch = || {
            // The other process of a handover can have replaced the file.
            let mut file = File::options().append(true).create(true).open(path)?;
            let sync_time = std::time::Instant::now() + SYNC_DELAY;
            let mut next_record = Ok::<_, RecvTimeoutError>(first_record);
            while let Ok((pair, time)) = next_record {
                file.write_all(format_record(pair, time).as_bytes())?;
                appended_count += 1;
                if std::time::Instant::now() >= sync_time {
                    break;
                }
                next_record = records.recv_deadline(sync_time);
            }
            file.sync_data()?;
            if appended_count > kept_count + MIN_APPENDED_COUNT {
                let kept_records = read_records(path)?;
                (appended_count, kept_count) = (0, kept_records.len());
                write_records(path, &kept_records)?;
            }
            anyhow::Ok(())
        };
        let result = append_batch().with_context(|| format!("write {}", path.display()));
        if let (Err(error), false) = (&result, has_failed) {
            warn_of_failure(error);
        }
        has_failed = result.is_err();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pair(local_port: u16) -> PortPair {
        PortPair {
            backend_port: 7,
            local_address: ([192, 0, 2, 1], local_port).into(),
        }
    }

    #[test]
    fn start_quarantines_recent_ports_and_those_in_use_unless_it_takes_them_over() {
        let directory = tempfile::tempdir().unwrap();
        let (path, now) = (directory.path().join("ports"), read_unix_time());
        let records = [
            (1, None),
            (2, None),
            (2, Some(now - 300)),
            (3, Some(now - 700)),
        ];
        let lines = records.map(|(port, time)| format_record(create_pair(port), time));
        fs::write(&path, lines.concat() + "17\0\0").unwrap();
        for (is_takeover, expected) in [(true, &[(2, 3)][..]), (false, &[(1, 0), (2, 3)])] {
            let (_, ages) = PortJournal::open(path.clone(), is_takeover).unwrap();
            let round_age = |age: &Duration| (age.as_secs() + 10) / 100;
            let ages = (ages.iter()).map(|(pair, age)| (pair.local_address.port(), round_age(age)));
            assert_eq!(Vec::from_iter(ages), expected);
        }
    }

    #[test]
    fn file_keeps_only_the_last_line_of_each_pair_when_it_has_grown() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ports");
        let (sender, receiver) = crossbeam_channel::unbounded();
        for index in 0..=MIN_APPENDED_COUNT {
            let time = (index % 2 == 1).then_some(1);
            sender.send((create_pair(1), time)).unwrap();
        }
        drop(sender);
        append_records(&path, &receiver, 0);
        assert_eq!(fs::read_to_string(&path).unwrap(), "- 7 192.0.2.1:1\n");
    }
}
