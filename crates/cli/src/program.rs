//! The entry points of the built-in program, and of a program with its own application.

use std::io;
use std::path::Path;
use std::process::ExitCode;

use anyhow::Result;
use quic_handoff::{Application, ApplicationError, WorkerContext};
use quic_handoff_config::NodeConfig;

use crate::application::{BuiltinApplication, start_process};
use crate::run_command_line;

/// Runs a node until it has shut down. Its arguments are the file, its path, and `--take-over`.
type RunNode<'a> = Box<dyn FnOnce(&NodeConfig, &Path, bool) -> Result<()> + 'a>;

/// What differs between the programs.
pub(crate) struct Program<'a> {
    pub(crate) run_node: RunNode<'a>,
    /// The values of `application.name` whose settings `config check` checks.
    pub(crate) builtin_names: &'static [&'static str],
    /// Called at the start of a node, router or connector.
    pub(crate) prepare_process: fn() -> io::Result<()>,
}

/// Runs the command that the process's arguments name, as the `quic-handoff` program does. `node` and
/// `upgrade` call `create_application` on each worker thread, as [`quic_handoff::run_node`] does.
///
/// `node`, `router` and `connector` end the process instead of returning.
pub fn run_program<A: Application>(
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
) -> ExitCode {
    run_program_with_config(|_| Ok(create_application))
}

/// Like [`run_program`], but calls `create_factory` once with the node's file, and only if a node
/// starts. It can read `[application.settings]`, and open what the workers share, such as a database.
pub fn run_program_with_config<A, F>(
    create_factory: impl FnOnce(&NodeConfig) -> Result<F, ApplicationError>,
) -> ExitCode
where
    A: Application,
    F: Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
{
    run_command_line(Program {
        run_node: Box::new(|config, path, takes_over| {
            let factory = create_factory(config).map_err(quic_handoff::Error::Application)?;
            Ok(start_process(path, takes_over, factory)?)
        }),
        builtin_names: &[],
        prepare_process: || Ok(()),
    })
}

/// The `quic-handoff` program.
#[doc(hidden)]
pub fn run_builtin_program(prepare_process: fn() -> io::Result<()>) -> ExitCode {
    run_command_line(Program {
        run_node: Box::new(|config, path, takes_over| {
            BuiltinApplication::parse(config, path)?.run_node(config, path, takes_over)
        }),
        builtin_names: BuiltinApplication::NAMES,
        prepare_process,
    })
}
