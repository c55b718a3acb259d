//! The copies of a keyring that `init` has put in the members' directories. A stale one would undo
//! a rotation when it is installed.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quic_handoff_config::{NodeKeyring, SiteKeyring};

use super::Purpose;

/// The files named `file_name` in the subdirectories of `directory` that belong to a member.
pub(super) fn list_copies(directory: &Path, file_name: &str) -> Result<Vec<PathBuf>> {
    let list_paths = || {
        let mut paths = Vec::new();
        for entry in directory.read_dir()? {
            let member_directory = entry?.path();
            let has_file = |name| member_directory.join(name).try_exists();
            if member_directory.is_dir()
                && (has_file("node.toml")? || has_file("router.toml")?)
                && has_file(file_name)?
            {
                paths.push(member_directory.join(file_name));
            }
        }
        std::io::Result::Ok(paths)
    };
    list_paths()
        .with_context(|| format!("cannot read every subdirectory of {}", directory.display()))
}

/// Fails if replacing one of `copy_paths` would destroy a keyring that has no key of that at `path`.
pub(super) fn check_copies(purpose: Purpose, path: &Path, copy_paths: &[PathBuf]) -> Result<()> {
    for copy_path in copy_paths {
        let is_related = if purpose == Purpose::Token {
            let (main, copy) = (NodeKeyring::load(path)?, NodeKeyring::load(copy_path)?);
            main.token_keys.shares_key_with(&copy.token_keys)
        } else {
            let (main, copy) = (SiteKeyring::load(path)?, SiteKeyring::load(copy_path)?);
            main.site_keys.shares_key_with(&copy.site_keys)
                || (main.connection_id_keys).shares_key_with(&copy.connection_id_keys)
        };
        ensure!(
            is_related,
            "{} has no key of {}, so nothing was changed; replace it with that file, or move it if it is another site's",
            copy_path.display(),
            path.display()
        );
    }
    Ok(())
}
