//! Child processes that end with their parent, and their resource usage.

use std::ffi::OsStr;
use std::io;
use std::os::unix::net::UnixDatagram;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent death signal when the spawning *thread* ends, so one thread that lives
/// as long as the process spawns every child.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// The util-linux command that arms the parent death signal, and then runs its arguments.
const SETPRIV: [&str; 3] = ["setpriv", "--pdeathsig", "KILL"];
static HAS_SETPRIV: LazyLock<bool> = LazyLock::new(|| {
    let output = wrap_in_setpriv("true".as_ref()).output();
    output.is_ok_and(|output| output.status.success())
});

/// A command that [`spawn_dependent_process`] starts without `fork`, if `setpriv` is installed.
/// `fork` write-protects all memory, which stalls a load generator in this process.
pub(crate) fn create_dependent_command(program: &OsStr) -> Command {
    match *HAS_SETPRIV {
        true => wrap_in_setpriv(program),
        false => Command::new(program),
    }
}

fn wrap_in_setpriv(program: &OsStr) -> Command {
    let mut command = Command::new(SETPRIV[0]);
    command.args(&SETPRIV[1..]).arg(program);
    command
}

/// Spawns a process that gets SIGKILL when this process ends. It has its own process group, so
/// Ctrl-C in the terminal reaches only the parent.
#[allow(unsafe_code)]
pub fn spawn_dependent_process(mut command: Command) -> io::Result<Child> {
    let parent = getpid();
    let arm_death_signal = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have ended before the signal was armed.
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::Interrupted.into())
        }
    };
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    if !words.take(SETPRIV.len()).eq(SETPRIV) {
        // SAFETY: the closure makes only async-signal-safe system calls, and does not allocate.
        unsafe { command.pre_exec(arm_death_signal) };
    }
    command.process_group(0);
    let (reply, result) = mpsc::channel();
    SPAWNER
        .send((command, reply))
        .expect("the spawner thread never ends");
    result.recv().expect("the spawner thread always replies")
}

/// Reads the next message that a child has sent to its `NOTIFY_SOCKET`.
///
/// A SIGCHLD that arrives while the spawning thread blocks signals goes to another thread, where it
/// interrupts a read that has a timeout.
pub fn receive_notification(socket: &UnixDatagram) -> io::Result<String> {
    let mut buffer = [0; 128];
    loop {
        match socket.recv(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return Ok(String::from_utf8_lossy(&buffer[..result?]).into_owned()),
        }
    }
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    /// CPU time in user space, over all threads.
    pub user_time: Duration,
    /// CPU time in the kernel, over all threads.
    pub system_time: Duration,
    /// The resident set size now.
    pub resident_bytes: u64,
    /// The open file descriptors now.
    pub descriptor_count: usize,
}

impl ResourceUsage {
    /// User and system time together.
    pub fn cpu_time(&self) -> Duration {
        self.user_time + self.system_time
    }
}

/// Reads the usage of the process `pid` from `/proc`.
pub fn measure_process_usage(pid: u32) -> Result<ResourceUsage> {
    let process = procfs::process::Process::new(pid.try_into()?)?;
    let statistics = process.stat()?;
    let tick = Duration::from_secs(1).div_f64(procfs::ticks_per_second() as f64);
    Ok(ResourceUsage {
        user_time: tick.mul_f64(statistics.utime as f64),
        system_time: tick.mul_f64(statistics.stime as f64),
        resident_bytes: statistics.rss * procfs::page_size(),
        // Only root may list the descriptors of a process that has disabled core dumps.
        descriptor_count: process.fd_count().unwrap_or(0),
    })
}
