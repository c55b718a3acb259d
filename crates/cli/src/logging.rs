//! Log output of the long-running commands.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use anyhow::Result;
use quic_handoff::{LOG_FILTER_VARIABLE, LOG_FORMAT_VARIABLE, install_log_subscriber};

#[derive(clap::Args)]
pub struct LogOptions {
    /// A level such as `debug`, or directives such as `info,quic_handoff_controller=debug`
    #[arg(long, env = LOG_FILTER_VARIABLE, default_value = "info", value_name = "FILTER")]
    log: String,
    /// The format of the log on standard error
    #[arg(long, env = LOG_FORMAT_VARIABLE, default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

/// For a command that logs only if the environment has a filter.
#[cfg(feature = "tools")]
pub fn install_subscriber_on_request() -> Result<()> {
    let filter = std::env::var(LOG_FILTER_VARIABLE);
    Ok(filter.map_or(Ok(()), |filter| install_log_subscriber(&filter, "text"))?)
}

/// The arguments for [`LogOptions`] on the command line of process `pid`, if that is visible.
pub fn read_log_options(pid: u32) -> Vec<OsString> {
    let command_line = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let mut arguments = command_line.split(|&byte| byte == 0);
    let mut options = Vec::new();
    while let Some(argument) = arguments.next() {
        let mut parts = argument.splitn(2, |&byte| byte == b'=');
        if let Some(name @ (b"--log" | b"--log-format")) = parts.next()
            && let Some(value) = parts.next().or_else(|| arguments.next())
        {
            options.push(OsStr::from_bytes(&[name, value].join(&b'=')).to_owned());
        }
    }
    options
}

impl LogOptions {
    pub fn install_subscriber(&self) -> Result<()> {
        Ok(install_log_subscriber(&self.log, &self.log_format)?)
    }
}
