use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::process::{
    ResourceUsage, create_dependent_command, measure_process_usage, spawn_dependent_process,
};

const LOG_TAIL_LINE_COUNT: usize = 20;

/// One node or router process. Dropping it kills the process.
///
/// Changes to the public fields apply at the next start.
#[derive(Debug)]
pub struct Member {
    /// The `quic-handoff` program.
    pub binary: PathBuf,
    /// A command that execs the program, such as `ip netns exec NAME` or `taskset -c 0-3`.
    pub command_prefix: Vec<OsString>,
    /// Additional arguments.
    pub arguments: Vec<OsString>,
    /// Additional environment variables.
    pub environment: Vec<(OsString, OsString)>,
    subcommand: &'static str,
    config_path: PathBuf,
    child: Option<Child>,
}

impl Member {
    /// A process that will run `binary subcommand --config config_path`.
    pub fn new(binary: &Path, subcommand: &'static str, config_path: PathBuf) -> Self {
        Self {
            binary: binary.to_owned(),
            command_prefix: Vec::new(),
            arguments: Vec::new(),
            environment: Vec::new(),
            subcommand,
            config_path,
            child: None,
        }
    }

    /// A process that will take over from this one in place.
    pub fn prepare_successor(&self) -> Self {
        let mut successor = Self::new(&self.binary, self.subcommand, self.config_path.clone());
        successor.command_prefix = self.command_prefix.clone();
        successor.environment = self.environment.clone();
        successor.arguments.push("--take-over".into());
        successor
    }

    /// A name such as `node-1`.
    pub fn name(&self) -> String {
        let stem = self.config_path.file_stem().unwrap_or_default();
        stem.to_string_lossy().into_owned()
    }

    /// The member's configuration file.
    pub fn config_path(&self) -> &Path {
        &self.config_path
    }

    /// The file to which the process's output is appended.
    pub fn log_path(&self) -> PathBuf {
        self.config_path.with_extension("log")
    }

    /// The ID of the latest process, which may have exited.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Starts the process, and does not wait until it serves.
    pub fn start(&mut self) -> Result<()> {
        ensure!(!self.is_running(), "{} is already running", self.name());
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log_path())
            .with_context(|| format!("cannot open {}", self.log_path().display()))?;
        let mut words = self.command_prefix.clone();
        words.push(self.binary.clone().into());
        let mut command = create_dependent_command(&words[0]);
        command
            .args(&words[1..])
            .args([self.subcommand, "--config"])
            .arg(&self.config_path)
            .args(&self.arguments)
            .envs(self.environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        let child = spawn_dependent_process(command)
            .with_context(|| format!("cannot start {}", words[0].display()))?;
        self.child = Some(child);
        Ok(())
    }

    /// Sends SIGKILL, and waits until the process has exited. Does nothing if it is not running.
    pub fn kill(&mut self) -> Result<()> {
        if let Some(child) = &mut self.child {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Kills the process if it is running, and starts a new one.
    pub fn restart(&mut self) -> Result<()> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGSTOP, and waits until every thread has stopped. The other threads run on until the
    /// one that gets the signal is scheduled.
    pub fn pause(&mut self) -> Result<()> {
        self.send_signal(Signal::STOP)?;
        let pid = Pid::from_child(self.child.as_ref().expect("the signal was sent"));
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        retry_on_intr(|| waitid(WaitId::Pid(pid), options))?;
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Sends SIGHUP, on which the process reloads its credentials.
    pub fn reload(&mut self) -> Result<()> {
        self.send_signal(Signal::HUP)
    }

    /// Sends SIGTERM, and waits for at most `timeout` until the process has exited.
    pub fn terminate(&mut self, timeout: Duration) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        let deadline = Instant::now() + timeout;
        while Instant::now() < deadline {
            if let Some(status) = self.poll_exit() {
                return Ok(status);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        bail!("{} did not exit within {timeout:?} of SIGTERM", self.name())
    }

    /// Reaps the process and returns its exit status, if it has exited.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// Whether the process has been started and has not exited. A paused one counts as running.
    pub fn is_running(&mut self) -> bool {
        self.child.is_some() && self.poll_exit().is_none()
    }

    /// Fails with the end of the log if the process has exited.
    pub fn check_running(&mut self) -> Result<()> {
        match self.poll_exit() {
            Some(status) => bail!(
                "{} ended with {status}:\n{}",
                self.name(),
                self.read_log_tail()
            ),
            None => Ok(()),
        }
    }

    /// The process's CPU time, memory and descriptors.
    pub fn measure_usage(&self) -> Result<ResourceUsage> {
        let pid = self
            .pid()
            .with_context(|| format!("{} has not been started", self.name()))?;
        measure_process_usage(pid).with_context(|| format!("cannot measure {}", self.name()))
    }

    /// The last lines of the log.
    pub fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(self.log_path()).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// Sends `signal`, and does not wait for its effect.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        // A reaped child's ID may belong to another process by now.
        let is_running = self.is_running();
        match &self.child {
            Some(child) if is_running => Ok(kill_process(Pid::from_child(child), signal)?),
            _ => bail!("{} is not running", self.name()),
        }
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
