//! `config check` and `config export`.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use humantime::format_rfc3339_seconds;
use quic_handoff_config::{
    AnyConfig, NodeKeyring, Role, SiteCredentials, SiteKeyring, export_config,
};
use quic_handoff_gateway::ConnectorConfig;

use crate::application::BuiltinApplication;
use crate::output::{format_list, print_outcome};
use crate::program::Program;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check a configuration file of any kind, and every file that it names
    Check {
        /// The configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Copy a configuration file, and every file that it names, into a directory
    Export {
        /// The configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The directory, in which files of the same names are replaced
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

pub fn run_config(command: Command, program: &Program<'_>) -> Result<()> {
    match command {
        Command::Check { config } => {
            print_outcome(format_args!("valid: {}", check_config(&config, program)?))
        }
        Command::Export { config, directory } => export_files(&config, &directory)?,
    }
    Ok(())
}

fn export_files(path: &Path, directory: &Path) -> Result<()> {
    let copy_path = directory.join(path.file_name().unwrap_or_default());
    Ok(match AnyConfig::load(path)? {
        AnyConfig::Node(config) => export_config(&*config, &copy_path),
        AnyConfig::Router(config) => export_config(&*config, &copy_path),
        AnyConfig::Admin(config) => export_config(&config, &copy_path),
        AnyConfig::Connector => export_config(&ConnectorConfig::load(path)?, &copy_path),
    }?)
}

/// Returns a description of the file.
pub fn check_config(path: &Path, program: &Program<'_>) -> Result<String> {
    let name_key = |key| format!("{}: key {key}", path.display());
    let describe_expiry =
        |time: SystemTime| format!("first certificate expiry {}", format_rfc3339_seconds(time));
    Ok(match AnyConfig::load(path)? {
        AnyConfig::Node(config) => {
            let mut application = config.application.name.clone();
            if program.builtin_names.contains(&application.as_str()) {
                BuiltinApplication::parse(&config, path)?;
            } else if !program.builtin_names.is_empty() {
                application = format!(
                    "{application:?} (not one of the built-in applications {}; its own program checks application.settings)",
                    format_list(BuiltinApplication::NAMES)
                );
            }
            config.site.resolve_seeds()?;
            SiteKeyring::load(&config.keyring).with_context(|| name_key("keyring"))?;
            NodeKeyring::load(&config.node_keyring).with_context(|| name_key("node_keyring"))?;
            let site_credentials = config
                .load_credentials()
                .with_context(|| name_key("credentials"))?;
            let public_credentials = config.tls.load().with_context(|| name_key("tls"))?;
            let expiry = (public_credentials.certificates.iter())
                .map(|certificate| certificate.expiry)
                .fold(site_credentials.expiry, SystemTime::min);
            format!(
                "node {} of site {} at {}, serving {} on {}; {}",
                config.server_id,
                config.site.name,
                config.site.address,
                application,
                format_list(&config.service.addresses),
                describe_expiry(expiry)
            )
        }
        AnyConfig::Router(config) => {
            config.site.resolve_seeds()?;
            SiteKeyring::load(&config.keyring).with_context(|| name_key("keyring"))?;
            format!(
                "router of site {} at {}, serving {}",
                config.site.name,
                config.site.address,
                format_list(&config.service.addresses)
            )
        }
        AnyConfig::Connector => {
            let config = ConnectorConfig::load(path)?;
            let credentials =
                SiteCredentials::load_for_role(&config.credentials, &config.site, Role::Connector)
                    .with_context(|| name_key("credentials"))?;
            format!(
                "connector of site {} at {}; {}",
                config.site,
                config.address,
                describe_expiry(credentials.expiry)
            )
        }
        AnyConfig::Admin(config) => {
            let credentials = config
                .load_credentials()
                .with_context(|| name_key("credentials"))?;
            format!(
                "administrator of site {}; {}",
                config.site_name,
                describe_expiry(credentials.expiry)
            )
        }
    })
}
