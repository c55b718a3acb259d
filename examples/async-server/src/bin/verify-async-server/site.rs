//! A local site, driven through the commands that an operator would use.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use async_server::DATABASE_VARIABLE;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

const START_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Deserialize)]
pub struct Description {
    pub service_address: std::net::SocketAddr,
    pub ca_certificate: PathBuf,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    pid: i32,
    config: PathBuf,
}

/// Dropping it stops the processes.
pub struct Site {
    database_address: String,
    supervisor: Child,
    /// The process that an upgrade has started, which is no child of `supervisor`.
    upgraded_pid: Option<i32>,
    nodes: Vec<Node>,
    _directory: TempDir,
}

fn find_program(name: &str) -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name(name))
}

fn send_signal(pid: i32, signal: Signal) -> Result<()> {
    Ok(kill_process(
        Pid::from_raw(pid).context("pid is 0")?,
        signal,
    )?)
}

impl Site {
    pub fn start(database_address: String, is_replicated: bool) -> Result<(Self, Description)> {
        let directory = tempfile::tempdir()?;
        let description_path = directory.path().join("cluster.json");
        let supervisor = Command::new("quic-handoff")
            .args([
                "cluster",
                "up",
                "--nodes",
                "3",
                "--workers",
                "1",
                "--router-workers",
                "1",
            ])
            .args(is_replicated.then_some("--replication"))
            .arg("--dir")
            .arg(directory.path())
            .arg("--program")
            .arg(find_program("async-server")?)
            .env(DATABASE_VARIABLE, &database_address)
            .spawn()?;
        let mut site = Self {
            database_address,
            supervisor,
            upgraded_pid: None,
            nodes: Vec::new(),
            _directory: directory,
        };
        let deadline = Instant::now() + START_TIMEOUT;
        while !description_path.exists() {
            let is_starting = site.supervisor.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(is_starting, "the site has not started");
            std::thread::sleep(Duration::from_millis(20));
        }
        let mut description: Description =
            serde_json::from_slice(&std::fs::read(description_path)?)?;
        site.nodes = std::mem::take(&mut description.nodes);
        Ok((site, description))
    }

    /// Runs a command of the example's own program.
    fn run_command(&self, arguments: &[&str], config: &Path) -> Result<Vec<u8>> {
        let output = Command::new(find_program("async-server")?)
            .args(arguments)
            .arg("--config")
            .arg(config)
            .env(DATABASE_VARIABLE, &self.database_address)
            .stderr(Stdio::inherit())
            .output()?;
        ensure!(output.status.success(), "{arguments:?}: {}", output.status);
        Ok(output.stdout)
    }

    fn get_status(&self, node: &Node) -> Result<Value> {
        Ok(serde_json::from_slice(
            &self.run_command(&["status", "--json"], &node.config)?,
        )?)
    }

    fn take_busiest_node(&mut self) -> Result<Node> {
        let mut counts = Vec::new();
        for (index, node) in self.nodes.iter().enumerate() {
            counts.push((self.get_status(node)?["connections"].as_u64(), index));
        }
        Ok(self
            .nodes
            .remove(counts.iter().max().context("no node is left")?.1))
    }

    /// Drains and kills the node with the most connections.
    pub fn drain_node(&mut self) -> Result<()> {
        let node = self.take_busiest_node()?;
        let report = self.run_command(&["drain", "--json"], &node.config)?;
        let report: Value = serde_json::from_slice(&report)?;
        ensure!(
            report["moved"].as_u64() > Some(0),
            "nothing has moved: {report}"
        );
        println!(
            "drain: {} moved, safe to stop after {} ms, longest freeze {} ms",
            report["moved"], report["safe_to_stop_ms"], report["max_freeze_ms"]
        );
        send_signal(node.pid, Signal::KILL)
    }

    /// Kills the node with the most connections, once each has a standby.
    pub fn kill_node(&mut self) -> Result<()> {
        let (node, deadline) = (self.take_busiest_node()?, Instant::now() + START_TIMEOUT);
        loop {
            let status = self.get_status(&node)?;
            if status["protected_connections"] == status["connections"] {
                println!(
                    "crash: killing a node with {} connections",
                    status["connections"]
                );
                return send_signal(node.pid, Signal::KILL);
            }
            ensure!(
                Instant::now() < deadline,
                "some connections have no standby"
            );
        }
    }

    /// Replaces the process of the node with the most connections.
    pub fn upgrade_node(&mut self) -> Result<()> {
        let node = self.take_busiest_node()?;
        let result = self.run_command(&["upgrade"], &node.config);
        self.upgraded_pid =
            serde_json::from_value(self.get_status(&node)?["process"]["pid"].take())?;
        result?;
        ensure!(
            self.upgraded_pid != Some(node.pid),
            "process {} still serves",
            node.pid
        );
        Ok(())
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Some(pid) = self.upgraded_pid {
            _ = send_signal(pid, Signal::KILL);
        }
        if let Ok(None) = self.supervisor.try_wait() {
            _ = send_signal(self.supervisor.id() as i32, Signal::TERM);
            _ = self.supervisor.wait();
        }
    }
}
