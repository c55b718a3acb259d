//! Exclusion between simultaneous calls of a command.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};

/// Locks the file or directory `path` for `command_name`, until the result is dropped.
pub fn lock_path(path: &Path, command_name: &str) -> Result<File> {
    let name = path.display();
    let file = File::open(path).with_context(|| format!("cannot open {name}"))?;
    file.try_lock().with_context(|| {
        format!("cannot lock {name}; wait for the other {command_name} that uses it")
    })?;
    Ok(file)
}

/// Waits for the lock of the file or directory `path`, and holds it until the result is dropped.
pub fn wait_for_lock(path: &Path) -> std::io::Result<File> {
    let file = File::open(path)?;
    file.lock()?;
    Ok(file)
}
