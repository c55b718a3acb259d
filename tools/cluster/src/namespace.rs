//! Network namespaces for members that need their own interface. They need root and iproute2.

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::spawn_dependent_process;

/// A network namespace, which lasts as long as a placeholder process.
#[derive(Debug)]
pub struct Namespace(Child);

impl Namespace {
    /// A namespace with only a loopback interface, which is down.
    pub fn create() -> Result<Self> {
        let mut command = Command::new("unshare");
        command
            .args(["--net", "sh", "-c", "echo ready && exec sleep infinity"])
            .stdout(Stdio::piped());
        let mut namespace = Self(spawn_dependent_process(command).context("cannot run unshare")?);
        let stdout = namespace.0.stdout.take().expect("stdout is piped");
        let length = BufReader::new(stdout).read_line(&mut String::new())?;
        ensure!(length > 0, "cannot create a network namespace without root");
        Ok(namespace)
    }

    /// The process ID by which `ip` names the namespace.
    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    /// The words before a command that run it in the namespace.
    pub fn build_command_prefix(&self) -> Vec<OsString> {
        let option = format!("--net=/proc/{}/ns/net", self.pid());
        vec!["nsenter".into(), option.into()]
    }

    /// Runs a shell script in the namespace.
    pub fn run_script(&self, script: &str) -> Result<()> {
        let prefix = self.build_command_prefix();
        run_shell(
            Command::new(&prefix[0]).args(&prefix[1..]).arg("sh"),
            script,
        )
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Runs a shell script in the caller's namespace. It stops at the first command that fails.
pub fn run_script(script: &str) -> Result<()> {
    run_shell(&mut Command::new("sh"), script)
}

/// Runs the calling test again in a process with a new network namespace, and `test` there.
pub fn run_in_new_namespace(test: impl FnOnce()) {
    const MARKER: &str = "QUIC_HANDOFF_TEST_NAMESPACE";
    if std::env::var_os(MARKER).is_some() {
        return test();
    }
    let thread = std::thread::current();
    let output = Command::new("unshare")
        .arg("--net")
        .arg(std::env::current_exe().unwrap())
        .args(["--ignored", "--exact", thread.name().unwrap()])
        .env(MARKER, "1")
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(
        output.status.success() && text.contains("1 passed"),
        "{text}"
    );
}

fn run_shell(shell: &mut Command, script: &str) -> Result<()> {
    let output = shell.args(["-ec", script]).output()?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}\nin:\n{script}", error.trim());
    Ok(())
}
