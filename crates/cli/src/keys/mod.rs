//! `keys`.

mod copies;
mod preconditions;

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use quic_handoff_config::{NodeKeyring, RotationStep, SiteFiles, SiteKeyring, StagedFile};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::init::ADMIN_FILE;
use crate::lock::lock_path;
use crate::output::{print_outcome, print_progress};
use crate::site::Site;
use copies::{check_copies, list_copies};
use preconditions::{
    check_connection_ids_are_replaced, check_keyring_is_current, check_keyring_is_loaded,
    wait_for_preconditions,
};

#[derive(clap::Args)]
#[command(
    after_help = "After each step, copy the keyring to every member and reload them all.\n\
    `activate` and `retire` of site and connection ID keys change nothing until the running site shows that the step is safe.\n\
    `add` changes nothing while the site answers and no member has the file's keys."
)]
pub struct Arguments {
    /// The step of the rotation
    step: Step,
    /// Which keys to rotate
    purpose: Purpose,
    /// The directory of the keyring files. Copies in its subdirectories change too
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The node's or administrator's file with which to check the site [default: DIR/admin.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// How long to wait until the step is safe
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Skip the checks, for a stopped site or a leaked key. A running site can lose connections
    #[arg(long, conflicts_with_all = ["config", "timeout"])]
    force: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Step {
    /// Add a random key that members accept but do not use yet
    Add,
    /// Make members use the newest key
    Activate,
    /// Remove the older keys
    Retire,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Purpose {
    /// Keys that authenticate datagrams between members
    Site,
    /// QUIC-LB keys that encrypt connection IDs
    ConnectionId,
    /// Keys that encrypt session tickets and address validation tokens
    Token,
}

pub fn run_keys(arguments: &Arguments) -> Result<()> {
    let file_name = match arguments.purpose {
        Purpose::Token => SiteFiles::NODE_KEYRING_FILE,
        Purpose::Site | Purpose::ConnectionId => SiteFiles::KEYRING_FILE,
    };
    let path = arguments.directory.join(file_name);
    // A step that waits for the site must not overwrite the result of another step.
    let _lock = lock_path(&arguments.directory, "keys command")?;
    let copy_paths = list_copies(&arguments.directory, file_name)?;
    check_copies(arguments.purpose, &path, &copy_paths)?;
    let (key_id, content) = apply_step(arguments, &path)?;
    // The rest takes milliseconds, and a signal would leave temporary files with keys.
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, std::sync::Arc::default())?;
    }
    // The main file comes last, so a step that is killed can be run again.
    let paths = copy_paths.iter().chain([&path]);
    let staged_files: Vec<_> = paths
        .map(|path| StagedFile::create_secret(path, content.as_bytes()))
        .collect::<Result<_, _>>()?;
    staged_files.into_iter().try_for_each(StagedFile::commit)?;
    let (outcome, next_step) = match arguments.step {
        Step::Add => ("is accepted", " Then run `keys activate`."),
        Step::Activate => ("is active", " Then run `keys retire`."),
        Step::Retire => ("is the only key", ""),
    };
    print_outcome(format_args!(
        "Key {key_id} {outcome}. Copy {} to every member that has it, and reload them.{next_step}",
        path.display()
    ));
    Ok(())
}

/// Returns the ID of the newest key, and the new content of the keyring at `path`.
fn apply_step(arguments: &Arguments, path: &Path) -> Result<(u8, impl Deref<Target = String>)> {
    let step = match arguments.step {
        Step::Add => RotationStep::Add,
        Step::Activate => RotationStep::Activate,
        Step::Retire => RotationStep::Retire,
    };
    let convert_error = |reason| anyhow!("{}: {reason}", path.display());
    // A client whose ticket or token is refused does a full handshake, so these steps need no check.
    if arguments.purpose == Purpose::Token {
        let mut keyring = NodeKeyring::load(path)?;
        let key_id = keyring.rotate_token_keys(step).map_err(convert_error)?;
        return Ok((key_id, keyring.format_toml()));
    }
    let mut keyring = SiteKeyring::load(path)?;
    let previous_keyring = keyring.clone();
    let key_id = match arguments.purpose {
        Purpose::Site => keyring.rotate_site_keys(step),
        _ => keyring.rotate_connection_id_keys(step),
    }
    .map_err(convert_error)?;
    if !arguments.force {
        wait_until_step_is_safe(arguments, path, &previous_keyring).context(
            "the step could lose connections, so nothing was changed (--force skips this check)",
        )?;
    }
    Ok((key_id, keyring.format_toml()))
}

fn wait_until_step_is_safe(
    arguments: &Arguments,
    path: &Path,
    keyring: &SiteKeyring,
) -> Result<()> {
    let default_config = arguments.directory.join(ADMIN_FILE);
    let site = match Site::load(arguments.config.as_ref().unwrap_or(&default_config)) {
        // Adding a key needs no access to the site.
        Err(error) if arguments.step == Step::Add && arguments.config.is_none() => {
            print_progress(format_args!(
                "the keyring is not compared with the site's: {error:#}"
            ));
            return Ok(());
        }
        result => result?,
    };
    let expected = keyring.compute_fingerprints();
    wait_for_preconditions(arguments.timeout, || {
        if arguments.step == Step::Add {
            return check_keyring_is_current(&site, path, keyring);
        }
        check_keyring_is_loaded(&site, path, |loaded| match arguments.purpose {
            Purpose::Site => loaded.site_keys == expected.site_keys,
            _ => loaded.connection_id_keys == expected.connection_id_keys,
        })?;
        if (arguments.step, arguments.purpose) == (Step::Retire, Purpose::ConnectionId) {
            check_connection_ids_are_replaced(&site)?;
        }
        Ok(())
    })
}
