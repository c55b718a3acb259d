//! The `check` command, which reads the histories from a directory.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use quic_handoff_history::{KEY_LOG_FILE_NAME, Record, decode_records, print_result, write_result};
use serde::Deserialize;

use crate::{Histories, Report, Run, check_histories, format_timeline, parallel};

/// The file in a history directory that holds the [`Run`], as JSON.
pub const RUN_FILE_NAME: &str = "run.json";

/// Checks recorded histories against the promises P1 to P6.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The histories that `quic-handoff chaos` recorded: one directory for each machine
    #[arg(required = true)]
    directories: Vec<PathBuf>,
    /// Instead of the verdicts, list the packets of the connection that a counterexample names
    #[arg(long, value_name = "NUMBER", conflicts_with = "json")]
    connection: Option<u64>,
    /// Print the report as one JSON object.
    #[arg(long)]
    json: bool,
    /// Threads to use [default: one for each core, at most 16].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

/// Prints a verdict for each promise. The exit code is 0 only if all of them pass.
pub fn run_check(arguments: Arguments) -> Result<ExitCode> {
    let thread_count = match arguments.threads {
        Some(count) => count.get(),
        None => std::thread::available_parallelism()?.get().min(16),
    };
    if let Some(number) = arguments.connection {
        let timeline = read_histories(&arguments.directories, |histories| {
            format_timeline(histories, number, thread_count)
        })?;
        let timeline =
            timeline.with_context(|| format!("the histories have no connection {number}"))?;
        write_result(timeline)?;
        return Ok(ExitCode::SUCCESS);
    }
    let report = check_directories(&arguments.directories, thread_count)?;
    if arguments.json {
        print_result(serde_json::to_string(&report)?)?;
    } else {
        write_result(&report)?;
    }
    Ok(ExitCode::from(u8::from(!report.is_passed())))
}

/// Reads the histories of one run into memory, and checks them on `thread_count` threads.
pub fn check_directories(directories: &[impl AsRef<Path>], thread_count: usize) -> Result<Report> {
    read_histories(directories, |histories| {
        check_histories(histories, thread_count)
    })
}

/// Passes the histories to `use_histories`, since they borrow from the files' bytes.
fn read_histories<R>(
    directories: &[impl AsRef<Path>],
    use_histories: impl FnOnce(&Histories) -> R,
) -> Result<R> {
    let (mut run, mut key_log, mut files) = (Run::default(), Vec::new(), Vec::new());
    for directory in directories.iter().map(AsRef::as_ref) {
        let run_path = directory.join(RUN_FILE_NAME);
        run.merge(
            serde_json::from_slice(&read_file(&run_path)?)
                .with_context(|| format!("invalid run description {}", run_path.display()))?,
        );
        files.extend(read_history_files(directory)?);
    }
    for (path, bytes) in &files {
        if path.ends_with(KEY_LOG_FILE_NAME) {
            key_log.extend_from_slice(bytes);
        }
    }
    let mut histories = Histories {
        key_log: &String::from_utf8_lossy(&key_log),
        clients: decode_files(&files)?,
        applications: decode_files(&files)?,
        wire: decode_files(&files)?,
        run,
    };
    histories.wire.sort_by_key(|record| record.time_us);
    Ok(use_histories(&histories))
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

fn read_history_files(directory: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            paths.push(entry.path());
        }
    }
    paths.sort();
    parallel::map_shards(paths, |path| read_file(&path).map(|bytes| (path, bytes)))
        .into_iter()
        .collect()
}

fn decode_files<'a, R: Record + Deserialize<'a>>(
    files: &'a [(PathBuf, Vec<u8>)],
) -> Result<Vec<R>> {
    let mut records = Vec::new();
    for (path, bytes) in files {
        if path.extension() == Some(R::FILE_EXTENSION.as_ref()) {
            for record in decode_records(bytes) {
                records.push(record.with_context(|| format!("cannot decode {}", path.display()))?);
            }
        }
    }
    Ok(records)
}
