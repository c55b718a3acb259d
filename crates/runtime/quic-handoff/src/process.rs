//! A node as a whole process, under signals and a supervisor.

use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::thread;

use quic_handoff_application::{Application, WorkerContext};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::node::{Role, Supervision};
use crate::{ApplicationError, Error, Node, NodeHandle};

/// Runs the node that the file `config_path` describes, until it has shut down.
///
/// It calls `create_application` once on each worker thread. It disables core dumps, as
/// [`Node::start`] does, and transparent huge pages, because their page faults lengthen freezes.
/// It reports its state to systemd. Unless the program has installed a `tracing`
/// subscriber, it logs to standard error, as the variables `QUIC_HANDOFF_LOG` and
/// `QUIC_HANDOFF_LOG_FORMAT` say. Signals:
///
/// - SIGTERM or SIGINT drains the node, and then returns. Connections that no peer has taken
///   within `drain.timeout` are closed. While a balancer still uses the node, it forwards packets
///   for up to `drain.balancer_timeout`.
/// - A second SIGINT closes nothing and returns at once.
/// - SIGHUP reloads the configuration, certificates and keyrings.
pub fn run_node<A: Application>(
    config_path: &Path,
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
) -> Result<(), Error> {
    run_process(|_| {
        Node::start_in_role(
            config_path,
            create_application,
            Supervision::Notify,
            Role::Ordinary,
        )
    })
}

/// Like [`run_node`], but first takes every connection of the process that runs the same node on
/// this machine, which then exits. If that fails, it returns an error and that process serves on.
///
/// Meanwhile the process runs a second node, so it calls `create_application` twice for each worker.
pub fn take_over_node<A: Application>(
    config_path: &Path,
    create_application: impl Fn(WorkerContext) -> Result<A, ApplicationError> + Send + Sync + 'static,
) -> Result<(), Error> {
    run_process(|signals| {
        let mut is_reload_requested = false;
        let is_stop_requested = || {
            let pending: Vec<_> = signals.pending().collect();
            is_reload_requested |= pending.contains(&SIGHUP);
            pending.iter().any(|&signal| signal != SIGHUP)
        };
        let node = crate::takeover::take_over(config_path, create_application, is_stop_requested)?;
        if is_reload_requested {
            // A failed reload is logged and counted, and the node carries on.
            let _ = node.handle().reload_config();
        }
        Ok(node)
    })
}

fn run_process(start_node: impl FnOnce(&mut Signals) -> Result<Node, Error>) -> Result<(), Error> {
    crate::logging::install_default_subscriber()?;
    quic_handoff_io::disable_transparent_huge_pages()?;
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let signals_handle = signals.handle();
    let node = start_node(&mut signals)?;
    let reload_requests = start_reloader(node.handle())?;
    let handle = node.handle();
    thread::Builder::new()
        .name("signals".into())
        .spawn(move || handle_signals(&mut signals, &handle, &reload_requests))?;
    let result = node.wait();
    signals_handle.close();
    result
}

/// Reloads once for each request. A reload can block, which must not delay a shutdown.
fn start_reloader(node: NodeHandle) -> std::io::Result<SyncSender<()>> {
    let (sender, requests) = mpsc::sync_channel(1);
    // A failed reload is logged and counted, and the node carries on.
    let serve = move || requests.iter().for_each(|()| drop(node.reload_config()));
    thread::Builder::new().name("reload".into()).spawn(serve)?;
    Ok(sender)
}

fn handle_signals(signals: &mut Signals, node: &NodeHandle, reload_requests: &SyncSender<()>) {
    let mut was_interrupted = false;
    for signal in signals {
        match signal {
            // If a request is waiting, its reload reads the same files.
            SIGHUP => drop(reload_requests.try_send(())),
            SIGINT if std::mem::replace(&mut was_interrupted, true) => node.abort(),
            _ => node.start_shutdown(),
        }
    }
}
