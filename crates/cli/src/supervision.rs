//! Keeps systemd's idea of a unit's main process right during an upgrade in place.
//!
//! systemd waits for a main process at a stop, and learns of its crash, only if it is its child.
//! So the new process starts as an orphan, which systemd adopts at once. And either process may die
//! during the upgrade while the other serves on. So a third one, `watch-upgrade`, is the main
//! process until only one of them is left.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_io::{WatchedProcess, notify_supervisor};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGTERM};
use signal_hook::iterator::Signals;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The old process may have named the new one as the main process, and be exiting. systemd gets this
/// long to see the new one's end as that of the main process, and restart the unit.
const REAP_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    old_pid: u32,
    new_pid: u32,
}

/// The unit's main process, which systemd passes to its `ExecReload` command.
pub fn read_main_pid() -> Option<u32> {
    std::env::var("MAINPID").ok()?.parse().ok()
}

/// Runs this program with `arguments`, in a process whose parent has exited by then.
pub fn spawn_orphan(arguments: &[OsString]) -> Result<WatchedProcess> {
    // The background process waits for the end of the shell's standard input.
    let script = r#"exec 3<&0; (read -r _ <&3; exec "$@" 3<&-) >/dev/null & echo $!"#;
    let mut shell = Command::new("/bin/sh")
        .args(["-c", script, "sh"])
        .arg(std::env::current_exe()?)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()
        .context("cannot start /bin/sh")?;
    let _input = shell.stdin.take();
    let output = shell.wait_with_output()?;
    ensure!(output.status.success(), "/bin/sh: {}", output.status);
    let pid = String::from_utf8(output.stdout)?.trim().parse()?;
    Ok(WatchedProcess::open(pid)?)
}

/// Starts `watch-upgrade`.
pub fn spawn_watcher(old_pid: u32, new_pid: u32) -> Result<WatchedProcess> {
    let (old_pid, new_pid) = (old_pid.to_string(), new_pid.to_string());
    spawn_orphan(&["watch-upgrade", &old_pid, &new_pid].map(OsString::from))
}

pub fn run_watcher(arguments: &Arguments) -> Result<ExitCode> {
    let mut signals = Signals::new([SIGTERM, SIGHUP])?;
    let old = WatchedProcess::open(arguments.old_pid)?;
    let new = WatchedProcess::open(arguments.new_pid)?;
    notify_supervisor(&format!("MAINPID={}", std::process::id()));
    let mut has_stopped = false;
    // A supervisor or an operator may signal only the main process. A second SIGTERM changes nothing.
    let mut forward_signals = |processes: &[&WatchedProcess]| {
        for signal in signals.pending().filter_map(Signal::from_named_raw) {
            has_stopped |= signal == Signal::TERM;
            let running = processes
                .iter()
                .filter(|it| !it.wait_for_exit(Duration::ZERO));
            for pid in running.filter_map(|it| Pid::from_raw(it.pid as i32)) {
                // It may have exited meanwhile.
                let _ = kill_process(pid, signal);
            }
        }
        has_stopped
    };
    let survivor = loop {
        forward_signals(&[&old, &new]);
        if old.wait_for_exit(Duration::ZERO) {
            break new;
        }
        if new.wait_for_exit(POLL_INTERVAL) {
            old.wait_for_exit(REAP_DELAY);
            break old;
        }
    };
    // systemd accepts no new main process while it stops a unit, and kills what outlives this one.
    if forward_signals(&[&survivor]) {
        while !survivor.wait_for_exit(POLL_INTERVAL) {}
        return Ok(ExitCode::SUCCESS);
    }
    notify_supervisor(&format!("MAINPID={}", survivor.pid));
    // The status counts only if this is still the main process, because the survivor has died too.
    Ok(ExitCode::FAILURE)
}
