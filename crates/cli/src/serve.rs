//! `node`, `router` and `connector`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use quic_handoff_config::{NodeConfig, RouterConfig};

use quic_handoff_gateway::{ConnectorConfig, connector};

use crate::allocator::start_purge_thread;
use crate::application::BuiltinApplication;
use crate::drain::EXIT_LOST;
use crate::logging::LogOptions;
use crate::output::print_progress;

#[derive(clap::Args)]
pub struct Arguments {
    /// The process's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Replace the process that runs with this file on this machine, without a disconnect
    #[arg(long)]
    take_over: bool,
    #[command(flatten)]
    log_options: LogOptions,
}

#[derive(clap::Args)]
pub struct ConnectorArguments {
    #[command(flatten)]
    common: Arguments,
    /// Once it has taken over, log where that connector did
    #[arg(long, requires = "take_over")]
    inherit_log: bool,
}

pub fn run_node(arguments: &Arguments) -> Result<ExitCode> {
    arguments.log_options.install_subscriber()?;
    start_purge_thread()?;
    let config = NodeConfig::load(&arguments.config)?;
    let application = BuiltinApplication::parse(&config, &arguments.config)?;
    match application.run_node(&config, &arguments.config, arguments.take_over) {
        Err(error)
            if matches!(
                error.downcast_ref(),
                Some(quic_handoff::Error::LossyTakeover(_))
            ) =>
        {
            print_progress(format_args!("error: {error}"));
            Ok(ExitCode::from(EXIT_LOST))
        }
        result => result.map(|()| ExitCode::SUCCESS),
    }
}

pub fn run_connector(arguments: &ConnectorArguments) -> Result<()> {
    arguments.common.log_options.install_subscriber()?;
    start_purge_thread()?;
    let config = ConnectorConfig::load(&arguments.common.config)?;
    if arguments.common.take_over {
        connector::take_over_connector(&config, arguments.inherit_log)
    } else {
        connector::run_connector(&config)
    }
}

pub fn run_router(arguments: &Arguments) -> Result<()> {
    arguments.log_options.install_subscriber()?;
    start_purge_thread()?;
    let config = RouterConfig::load(&arguments.config)?;
    match arguments.take_over {
        true => quic_handoff_router::take_over_router(&config),
        false => quic_handoff_router::run_router(&config),
    }
}
