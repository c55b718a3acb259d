//! Atomic replacement of files.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::ConfigError;

const PUBLIC_MODE: u32 = 0o644;
const SECRET_MODE: u32 = 0o600;
const OTHER_USERS_MASK: u32 = 0o007;

/// New content that is complete on disk, and has not replaced its file yet. A command that changes
/// several files stages them all first, so that an error leaves each one unchanged.
///
/// A replaced file keeps its owner, its group, its mode and the symbolic links to it.
pub struct StagedFile {
    file: NamedTempFile,
    path: PathBuf,
}

impl StagedFile {
    /// Stages `content` for `path`. All users may read a new file.
    pub fn create_public(path: &Path, content: &[u8]) -> Result<Self, ConfigError> {
        Self::create(path, content, PUBLIC_MODE)
            .map_err(|cause| ConfigError::io("write", path, cause))
    }

    /// Stages `content` for `path`. Only its owner may read a new file, and other users never.
    pub fn create_secret(path: &Path, content: &[u8]) -> Result<Self, ConfigError> {
        Self::create(path, content, SECRET_MODE)
            .map_err(|cause| ConfigError::io("write", path, cause))
    }

    /// Where the content is until [`Self::commit`].
    pub fn temporary_path(&self) -> &Path {
        self.file.path()
    }

    /// Replaces the file atomically.
    pub fn commit(self) -> Result<(), ConfigError> {
        let result = self.file.persist(&self.path);
        (result.map(drop)).map_err(|error| ConfigError::io("write", &self.path, error.error))
    }

    fn create(path: &Path, content: &[u8], mode: u32) -> io::Result<Self> {
        let is_replacement = path.try_exists()?;
        let path = match is_replacement {
            true => path.canonicalize()?,
            false => std::path::absolute(path)?,
        };
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(path.parent().unwrap_or(&path))?;
        file.write_all(content)?;
        if is_replacement {
            copy_access(&path, file.as_file(), mode == SECRET_MODE)?;
            // A power failure must not replace a complete file, such as a keyring, with an empty one.
            file.as_file().sync_all()?;
        }
        Ok(Self { file, path })
    }
}

fn copy_access(source: &Path, file: &File, is_secret: bool) -> io::Result<()> {
    let metadata = source.metadata()?;
    let mode = metadata.mode() & 0o777 & !if is_secret { OTHER_USERS_MASK } else { 0 };
    let result = fchown(file, Some(metadata.uid()), Some(metadata.gid()));
    // A file that all users can read works with any owner.
    if mode & OTHER_USERS_MASK == 0 {
        result.map_err(|cause| {
            let (user, group) = (metadata.uid(), metadata.gid());
            let reason = format!("cannot keep its owner {user} and its group {group}: {cause}");
            io::Error::new(cause.kind(), reason)
        })?;
    }
    file.set_permissions(Permissions::from_mode(mode))
}

/// Atomically replaces `path`. All users may read a new file.
pub fn write_public_file(path: &Path, content: &[u8]) -> Result<(), ConfigError> {
    StagedFile::create_public(path, content)?.commit()
}

/// Atomically replaces `path`. Only its owner may read a new file.
pub fn write_secret_file(path: &Path, content: &[u8]) -> Result<(), ConfigError> {
    StagedFile::create_secret(path, content)?.commit()
}
