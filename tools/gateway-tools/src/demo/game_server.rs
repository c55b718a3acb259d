//! The example game server, as a child process.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use quic_handoff_cluster::spawn_dependent_process;

const GAME_SERVER: &str = include_str!("../../demo-backend");

pub struct GameServer(Child);

impl GameServer {
    pub fn start(address: SocketAddr) -> Result<Self> {
        let mut command = Command::new("python3");
        command
            .args([
                "-I",
                "-c",
                GAME_SERVER,
                "--port",
                &address.port().to_string(),
            ])
            .stdout(Stdio::piped());
        let child =
            spawn_dependent_process(command).context("cannot start python3 for the game server")?;
        let mut server = Self(child);
        let mut output = BufReader::new(
            server
                .0
                .stdout
                .take()
                .context("the game server has no output")?,
        );
        ensure!(
            output.read_line(&mut String::new())? > 0,
            "the game server did not start; it needs Python 3.10 or later"
        );
        Ok(server)
    }
}

impl Drop for GameServer {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
