//! `node`, `router` and `connector`.

use std::path::PathBuf;

use anyhow::Result;
use quic_handoff_config::{NodeConfig, RouterConfig};

use quic_handoff_gateway::{ConnectorConfig, connector};

use crate::drain::EXIT_LOST;
use crate::logging::LogOptions;
use crate::output::print_progress;
use crate::program::Program;

#[derive(clap::Args)]
pub struct Arguments {
    /// The process's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Replace the local process that uses this file, without a disconnect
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

/// Ends the process with the status for `result`, and runs no exit handler. That of the TLS library
/// frees state that a detached thread, such as one that dials a peer, may still use.
pub fn exit_process(result: Result<()>) -> ! {
    let status = result.map_or_else(
        |error| {
            print_progress(format_args!("error: {error:#}"));
            match error.downcast_ref() {
                Some(
                    quic_handoff::Error::LossyTakeover(_)
                    | quic_handoff::Error::DiscardedInput(_)
                    | quic_handoff::Error::BalancerTimeout(_),
                ) => EXIT_LOST,
                _ if error.is::<quic_handoff_router::BalancerTimeoutError>() => EXIT_LOST,
                _ => 1,
            }
        },
        |()| 0,
    );
    signal_hook::low_level::exit(status.into())
}

pub fn run_node(arguments: &Arguments, program: Program<'_>) -> Result<()> {
    arguments.log_options.install_subscriber()?;
    (program.prepare_process)()?;
    let config = NodeConfig::load(&arguments.config)?;
    (program.run_node)(&config, &arguments.config, arguments.take_over)
}

pub fn run_connector(arguments: &ConnectorArguments, program: Program<'_>) -> Result<()> {
    arguments.common.log_options.install_subscriber()?;
    (program.prepare_process)()?;
    let config = ConnectorConfig::load(&arguments.common.config)?;
    if arguments.common.take_over {
        connector::take_over_connector(&config, arguments.inherit_log)
    } else {
        connector::run_connector(&config)
    }
}

pub fn run_router(arguments: &Arguments, program: Program<'_>) -> Result<()> {
    arguments.log_options.install_subscriber()?;
    (program.prepare_process)()?;
    let config = RouterConfig::load(&arguments.config)?;
    match arguments.take_over {
        true => quic_handoff_router::take_over_router(&config),
        false => quic_handoff_router::run_router(&config),
    }
}
