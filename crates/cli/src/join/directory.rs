//! The directory that gets a new member's files. A node, a router and a connector of one site may share it.

use std::fs::File;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_config::{AnyConfig, MemberKind, SiteConfig, SiteFiles};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_types::ServerId;
use tempfile::TempDir;

use crate::lock::lock_path;

/// A node or a router whose files exist.
pub struct Member {
    pub config_path: PathBuf,
    pub server_id: Option<ServerId>,
    pub site: SiteConfig,
}

impl Member {
    pub fn load(path: &Path) -> Result<Self> {
        let (server_id, site) = match AnyConfig::load(path)? {
            AnyConfig::Node(config) => (Some(config.server_id), config.site),
            AnyConfig::Router(config) => (None, config.site),
            _ => bail!("{} is not a node's or a router's file", path.display()),
        };
        Ok(Self {
            config_path: path.to_owned(),
            server_id,
            site,
        })
    }
}

pub struct MemberDirectory {
    path: PathBuf,
    lock: File,
}

impl MemberDirectory {
    /// Creates the directory if it is missing, and locks it.
    pub fn open(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path)
            .with_context(|| format!("cannot create --dir {}", path.display()))?;
        Ok(Self {
            lock: lock_path(path, "join command")?,
            path: std::path::absolute(path)?,
        })
    }

    /// The member at `address`, or without one any.
    pub fn find_member(&self, address: Option<SocketAddr>) -> Result<Option<Member>> {
        let mut members = self.list_members()?.into_iter();
        Ok(members.find(|member| address.is_none_or(|it| it == member.site.address)))
    }

    /// Fails if the files of a member of `kind` in site `site_name` could replace others.
    pub fn stage_member(&self, site_name: &str, kind: MemberKind) -> Result<StagedMember<'_>> {
        let mut site_names = Vec::new();
        for member in self.list_members()? {
            ensure!(
                member.config_path != self.path.join(get_file_name(kind)),
                "{} exists, and has the site address {}; delete that member's files, or name another --dir",
                member.config_path.display(),
                member.site.address
            );
            site_names.push(member.site.name);
        }
        let connector_path = self.path.join("connector.toml");
        if connector_path.exists() {
            site_names.push(ConnectorConfig::load(&connector_path)?.site);
        }
        if site_names.is_empty() || site_names.iter().any(|name| name != site_name) {
            SiteFiles::check_no_credentials(&self.path)?;
        }
        let describe_error = || format!("cannot write to --dir {}", self.path.display());
        Ok(StagedMember {
            staging: tempfile::tempdir_in(&self.path).with_context(describe_error)?,
            destination: self,
            file_name: get_file_name(kind),
        })
    }

    fn list_members(&self) -> Result<Vec<Member>> {
        let paths =
            [MemberKind::Node, MemberKind::Router].map(|it| self.path.join(get_file_name(it)));
        let paths = paths.iter().filter(|path| path.exists());
        paths.map(|path| Member::load(path)).collect()
    }
}

fn get_file_name(kind: MemberKind) -> String {
    format!("{kind}.toml")
}

/// A temporary directory in a [`MemberDirectory`].
pub struct StagedMember<'a> {
    staging: TempDir,
    destination: &'a MemberDirectory,
    file_name: String,
}

impl StagedMember<'_> {
    pub fn directory(&self) -> &Path {
        self.staging.path()
    }

    pub fn config_path(&self) -> PathBuf {
        self.directory().join(&self.file_name)
    }

    /// Moves the files to their directory, and returns the path of the configuration file, which moves last.
    pub fn commit(self) -> Result<PathBuf> {
        let MemberDirectory { path, lock } = self.destination;
        let move_files = || {
            let owner = lock.metadata()?;
            let mut entries = (self.directory().read_dir()?).collect::<Result<Vec<_>, _>>()?;
            entries.sort_by_key(|entry| entry.file_name() == *self.file_name);
            for entry in &entries {
                if rustix::process::geteuid().is_root() {
                    chown(entry.path(), Some(owner.uid()), Some(owner.gid()))?;
                }
                File::open(entry.path())?.sync_all()?;
            }
            for entry in entries {
                std::fs::rename(entry.path(), path.join(entry.file_name()))?;
            }
            lock.sync_all()
        };
        move_files().with_context(|| format!("cannot write to --dir {}", path.display()))?;
        Ok(path.join(&self.file_name))
    }
}
