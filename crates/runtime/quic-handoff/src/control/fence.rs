//! Runs `site.fence_command` for each silent node, until it reports the machine as off or the node answers.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus, Stdio};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quic_handoff_controller::Controller;
use quic_handoff_io::read_clock;
use quic_handoff_membership::ProcessRecord;
use quic_handoff_routing::Incarnation;
use quic_handoff_types::{Instant, timing};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::shared::Shared;

/// The delay before the next run is half of the silence so far, within this range.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RUNNING_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct FenceRunner {
    attempts: BTreeMap<Incarnation, Attempt>,
    next_poll: Instant,
}

struct Attempt {
    first_time: Instant,
    due_time: Instant,
    /// It returns whether the machine is off.
    thread: Option<JoinHandle<bool>>,
}

impl FenceRunner {
    pub(super) fn poll(&mut self, now: Instant, controller: &mut Controller, shared: &Shared) {
        if now < self.next_poll {
            return;
        }
        self.next_poll = now + timing::HEARTBEAT_INTERVAL / 2;
        for (&incarnation, attempt) in &mut self.attempts {
            if let Some(thread) = attempt.thread.take_if(|it| it.is_finished()) {
                let delay = (now - attempt.first_time) / 2;
                attempt.due_time = now + delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                if thread.join().unwrap_or(false) {
                    controller.record_stopped_machine(now, incarnation);
                }
            }
        }
        let silent = controller.membership().list_processes_to_fence();
        self.attempts.retain(|incarnation, attempt| {
            attempt.thread.is_some()
                || silent
                    .iter()
                    .any(|it| it.endpoint.incarnation == *incarnation)
        });
        for process in silent {
            let running_count = self
                .attempts
                .values()
                .filter(|it| it.thread.is_some())
                .count();
            let attempt = (self.attempts.entry(process.endpoint.incarnation)).or_insert(Attempt {
                first_time: now,
                due_time: now,
                thread: None,
            });
            if attempt.thread.is_none()
                && now >= attempt.due_time
                && running_count < MAX_RUNNING_COUNT
                && let Some(command) = shared.get_settings().config.site.fence_command.clone()
            {
                let span = shared.create_span();
                let run = move || span.in_scope(|| check_machine(&command, &process));
                attempt.thread = thread::Builder::new().name("fence".into()).spawn(run).ok();
            }
        }
    }
}

fn check_machine(command: &str, process: &ProcessRecord) -> bool {
    let (node, site_address) = (process.server_id, process.endpoint.site_address);
    let result = run_command(command, process);
    match &result {
        Ok(status) if status.success() => {
            tracing::warn!(%node, %site_address, "site.fence_command reports a silent node's machine as off")
        }
        Ok(status) => {
            tracing::info!(%node, %site_address, %status, "site.fence_command does not report a silent node's machine as off")
        }
        Err(error) => tracing::warn!(%node, %site_address, %error, "site.fence_command has failed"),
    }
    result.is_ok_and(|status| status.success())
}

fn run_command(command: &str, process: &ProcessRecord) -> io::Result<ExitStatus> {
    let (id, address) = (process.server_id, process.endpoint.site_address);
    let machine_id = if id.is_interim() {
        id.toggle_interim()
    } else {
        id
    };
    let mut child = Command::new("/bin/sh")
        .args(["-c", command])
        .env("QUIC_HANDOFF_SERVER_ID", machine_id.to_string())
        .env("QUIC_HANDOFF_HOST", address.ip().to_string())
        .env("QUIC_HANDOFF_ADDRESS", address.to_string())
        .env_remove("NOTIFY_SOCKET")
        .stdin(Stdio::null())
        .process_group(0)
        .spawn()?;
    let deadline = read_clock() + COMMAND_TIMEOUT;
    while read_clock() < deadline {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        }
        thread::sleep(timing::HEARTBEAT_INTERVAL / 10);
    }
    kill_process_group(Pid::from_child(&child), Signal::KILL)?;
    child.wait()?;
    let message = format!("it did not exit within {COMMAND_TIMEOUT:?}");
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}
