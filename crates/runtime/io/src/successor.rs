//! The process to which this one has handed over.

use std::sync::{Mutex, PoisonError};

static SUCCESSOR: Mutex<Option<Successor>> = Mutex::new(None);

/// A process that has taken over.
#[derive(Clone, Copy, Debug)]
pub struct Successor {
    /// Its process ID.
    pub pid: u32,
    /// Its parent at the time of the handover.
    pub parent_pid: u32,
    /// Whether that parent was the command `upgrade`.
    pub is_child_of_upgrade: bool,
}

/// Notes that process `pid` has taken over, unless that process is not visible.
pub fn record_successor(pid: u32) {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let value = status.lines().find_map(|line| line.strip_prefix("PPid:"));
    let parent_pid = value.and_then(|value| value.trim().parse().ok());
    let successor = parent_pid.map(|parent_pid| {
        let command_line = std::fs::read(format!("/proc/{parent_pid}/cmdline")).unwrap_or_default();
        let mut arguments = command_line.split(|&byte| byte == 0);
        Successor {
            pid,
            parent_pid,
            is_child_of_upgrade: arguments.nth(1) == Some(b"upgrade"),
        }
    });
    *SUCCESSOR.lock().unwrap_or_else(PoisonError::into_inner) = successor;
}

/// The process of the latest [`record_successor`].
pub fn get_successor() -> Option<Successor> {
    *SUCCESSOR.lock().unwrap_or_else(PoisonError::into_inner)
}
