//! The commands of the `quic-handoff` program. [`run_program`] gives them to a program whose nodes run
//! its own application.

// Each module implements one command or a few related ones.
mod application;
mod config_check;
mod connection;
mod connector;
mod death;
mod drain;
mod gateway;
mod health;
mod init;
mod join;
mod keys;
mod lock;
mod logging;
mod missing_nodes;
mod node_control;
mod node_set;
mod output;
mod program;
mod rebalance;
mod registry;
mod remove;
mod rollout;
mod routers;
mod serve;
mod site;
mod site_check;
mod status;
mod stopped_holds;
mod supervision;
mod token;
#[cfg(feature = "tools")]
mod tools;
mod upgrade;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

pub use crate::program::{run_builtin_program, run_program, run_program_with_config};

use crate::program::Program;
use crate::site::NodeSelection;

/// Moves live QUIC connections between machines, so that a server can be drained and stopped.
#[derive(Parser)]
#[command(name = "quic-handoff", version)]
#[cfg_attr(
    feature = "tools",
    command(after_help = "To see it work, run `quic-handoff demo`.")
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[cfg(feature = "tools")]
    #[command(flatten)]
    Tool(tools::Command),
    /// Generate a site's credentials and configuration files
    Init(init::Arguments),
    /// Create, list or revoke the tokens with which machines join a site
    #[command(subcommand)]
    Token(token::Command),
    /// Get this machine's files from a running site, as a new node or router
    Join(join::Arguments),
    /// Drain and stop a node or a router, and make the site refuse it from then on
    Remove(remove::Arguments),
    /// Run a node. SIGTERM drains it and exits, and SIGHUP reloads its files
    Node(serve::Arguments),
    /// Run a router. SIGHUP reloads its keyring
    Router(serve::Arguments),
    /// Run a connector, which holds the gateway application's backend sockets
    Connector(serve::ConnectorArguments),
    /// Replace a running node, router or connector with this program, without a disconnect
    Upgrade(upgrade::Arguments),
    /// Stand in as a systemd unit's main process until one process of an upgrade has ended
    #[command(hide = true)]
    WatchUpgrade(supervision::Arguments),
    /// Move a node's connections to its peers, and wait until it is safe to stop
    Drain(drain::Arguments),
    /// Cancel or end a drain or a cordon, and wait until the node gets new connections
    #[command(visible_alias = "uncordon")]
    Undrain(node_set::NodeSet),
    /// Give a node or a connector no new connections, and leave its own on it
    Cordon(node_set::NodeSet),
    /// Tell the site that a node on this machine has exited, so that its clients are reset
    ReportExit(death::ReportArguments),
    /// Tell the site that a node's machine is off, so that its clients are reset
    DeclareDead(death::DeclareArguments),
    /// Replace a site's registry after most of its voters, or their disks, are gone for good
    RecoverRegistry(registry::Arguments),
    /// Show the state and counters of a node or a connector, or the members of its site
    Status(status::Arguments),
    /// Ask a local process's /ready or /live, for a supervisor
    Health(health::Arguments),
    /// Drain every node in turn, and run a command while it is drained
    Rollout(rollout::Arguments),
    /// Even out the load of a site's nodes by handoff
    Rebalance(rebalance::Arguments),
    /// List, find, inspect or close connections
    #[command(subcommand)]
    Connection(connection::Command),
    /// Make a node reload its files, and report any error
    Reload(NodeSelection),
    /// Rotate the keys of a site
    Keys(keys::Arguments),
    /// Issue site certificates
    #[command(subcommand)]
    Certificate(init::CertificateCommand),
    /// Check configuration files
    #[command(subcommand)]
    Config(config_check::Command),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// The definition of every command and option, from which to generate a manual or completions.
pub fn build_command_line() -> clap::Command {
    Arguments::command()
}

fn run_command_line(program: Program<'_>) -> ExitCode {
    run_command(Arguments::parse().command, program).unwrap_or_else(|error| {
        output::print_progress(format_args!("error: {error:#}"));
        ExitCode::FAILURE
    })
}

fn run_command(command: Command, program: Program<'_>) -> Result<ExitCode> {
    match command {
        #[cfg(feature = "tools")]
        Command::Tool(command) => return tools::run_tool(command),
        Command::Init(arguments) => init::run_init(arguments)?,
        Command::Token(command) => token::run_token(command)?,
        Command::Join(arguments) => join::run_join(&arguments, &program)?,
        Command::Remove(arguments) => return remove::run_remove(&arguments),
        Command::Node(arguments) => serve::exit_process(serve::run_node(&arguments, program)),
        Command::Router(arguments) => serve::exit_process(serve::run_router(&arguments, program)),
        Command::Connector(arguments) => {
            serve::exit_process(serve::run_connector(&arguments, program))
        }
        Command::Upgrade(arguments) => return upgrade::run_upgrade(&arguments),
        Command::WatchUpgrade(arguments) => return supervision::run_watcher(&arguments),
        Command::Drain(arguments) => return drain::run_drain(&arguments),
        Command::Undrain(selection) => node_control::run_undrain(&selection)?,
        Command::Cordon(selection) => node_control::run_cordon(&selection)?,
        Command::ReportExit(arguments) => death::run_report_exit(&arguments)?,
        Command::RecoverRegistry(arguments) => registry::run_recover_registry(&arguments)?,
        Command::DeclareDead(arguments) => death::run_declare_dead(&arguments)?,
        Command::Status(arguments) => status::run_status(&arguments)?,
        Command::Health(arguments) => health::run_health(&arguments)?,
        Command::Rollout(arguments) => return rollout::run_rollout(&arguments),
        Command::Rebalance(arguments) => rebalance::run_rebalance(&arguments)?,
        Command::Connection(command) => connection::run_connection(command)?,
        Command::Reload(selection) => node_control::run_reload(&selection)?,
        Command::Keys(arguments) => keys::run_keys(&arguments)?,
        Command::Certificate(command) => init::run_certificate(command)?,
        Command::Config(command) => config_check::run_config(command, &program)?,
        Command::Completions { shell } => print_completions(shell)?,
    }
    Ok(ExitCode::SUCCESS)
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        shell,
        &mut build_command_line(),
        "quic-handoff",
        &mut script,
    );
    output::print_result(String::from_utf8(script)?)
}

#[test]
fn command_definitions_are_consistent() {
    build_command_line().debug_assert();
}
