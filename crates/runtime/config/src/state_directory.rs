use std::io;
use std::path::{Path, PathBuf};

/// The directory for files that outlast a process: `STATE_DIRECTORY`, which systemd sets, or else
/// that of the configuration file.
pub fn find_state_directory(config_path: &Path) -> io::Result<PathBuf> {
    let directories = std::env::var_os("STATE_DIRECTORY").filter(|it| !it.is_empty());
    match directories.and_then(|it| std::env::split_paths(&it).next()) {
        Some(directory) => Ok(directory),
        None => Ok(std::path::absolute(config_path)?.with_file_name("")),
    }
}
