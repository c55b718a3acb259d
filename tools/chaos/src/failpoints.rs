//! Stops a node's worker at an exact protocol step.
//!
//! A node built with the `failpoints` feature reports each step as a line `SERVER_ID STEP` on the
//! socket that [`SOCKET_VARIABLE`] names, and waits for one byte before it goes on. Those round
//! trips slow a drain, so the socket is closed once no script will wait for the node again.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_handoff::Step;

pub(crate) const SOCKET_VARIABLE: &str = "QUIC_HANDOFF_FAILPOINT_SOCKET";

/// Keeps a worker at its step until this is dropped.
pub(crate) struct BlockedWorker {
    _release: mpsc::Sender<()>,
}

struct Trigger {
    server_id: u16,
    /// As a line has it.
    step: String,
    skip_count: u32,
    notify: mpsc::Sender<BlockedWorker>,
}

struct Triggers {
    armed: Vec<Trigger>,
    /// A node's ID for each of its triggers that has not fired, whether it is armed yet or not.
    awaited_server_ids: Vec<u16>,
}

pub(crate) struct Failpoints {
    triggers: Arc<Mutex<Triggers>>,
    /// Separate from the trial's directory, whose path may be too long for a socket address.
    directory: tempfile::TempDir,
}

impl Failpoints {
    /// Serves workers on threads that end with the process. `awaited_server_ids` has an element for
    /// each later call of [`Self::wait_for_step`].
    pub fn listen(awaited_server_ids: Vec<u16>) -> Result<Self> {
        let failpoints = Self {
            triggers: Arc::new(Mutex::new(Triggers {
                armed: Vec::new(),
                awaited_server_ids,
            })),
            directory: tempfile::tempdir()?,
        };
        let path = failpoints.get_socket_path();
        let listener = UnixListener::bind(&path)
            .with_context(|| format!("cannot listen on {}", path.display()))?;
        let triggers = failpoints.triggers.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let triggers = triggers.clone();
                std::thread::spawn(move || serve_worker(&stream, &triggers));
            }
        });
        Ok(failpoints)
    }

    pub fn get_socket_path(&self) -> PathBuf {
        self.directory.path().join("failpoints")
    }

    /// Lets the node pass `step` `skip_count` times, and blocks the worker that reaches it next.
    pub fn wait_for_step(
        &self,
        server_id: u16,
        step: Step,
        skip_count: u32,
        timeout: Duration,
    ) -> Result<BlockedWorker> {
        (self.arm_trigger(server_id, step, skip_count))
            .recv_timeout(timeout)
            .with_context(|| format!("node {server_id} did not reach {step:?} within {timeout:?}"))
    }

    /// Like [`Self::wait_for_step`], without the wait.
    pub fn arm_trigger(
        &self,
        server_id: u16,
        step: impl std::fmt::Debug,
        skip_count: u32,
    ) -> mpsc::Receiver<BlockedWorker> {
        let (notify, notifications) = mpsc::channel();
        lock_triggers(&self.triggers).armed.push(Trigger {
            server_id,
            step: format!("{step:?}"),
            skip_count,
            notify,
        });
        notifications
    }
}

fn lock_triggers(triggers: &Mutex<Triggers>) -> std::sync::MutexGuard<'_, Triggers> {
    triggers.lock().expect("no thread panics with the lock")
}

fn serve_worker(mut stream: &UnixStream, triggers: &Mutex<Triggers>) -> io::Result<()> {
    for line in BufReader::new(stream).lines() {
        let (release, released) = mpsc::channel();
        let is_awaited = lock_triggers(triggers).handle_step(&line?, release);
        released.recv().ok();
        if !is_awaited {
            break;
        }
        stream.write_all(&[0])?;
    }
    Ok(())
}

impl Triggers {
    /// Fires the triggers that `line` completes. Returns whether its node has any left.
    fn handle_step(&mut self, line: &str, release: mpsc::Sender<()>) -> bool {
        let awaited_ids = &mut self.awaited_server_ids;
        self.armed.retain_mut(|trigger| {
            if line != format!("{} {}", trigger.server_id, trigger.step) {
                return true;
            }
            if trigger.skip_count > 0 {
                trigger.skip_count -= 1;
                return true;
            }
            let _release = release.clone();
            // If the script has stopped waiting, the worker is released at once.
            trigger.notify.send(BlockedWorker { _release }).ok();
            if let Some(index) = awaited_ids.iter().position(|&id| id == trigger.server_id) {
                awaited_ids.swap_remove(index);
            }
            false
        });
        (awaited_ids.iter()).any(|id| line.starts_with(&format!("{id} ")))
    }
}
