//! The clients: how to start each, and which cases it cannot run.

use std::process::Command;

use anyhow::{Context, Result};

use crate::process::{read_output, resolve_path};

pub struct Client {
    pub name: &'static str,
    /// The driver's command line. Paths are relative to `tests/interop/`.
    driver: &'static str,
    /// A command line whose output has the client's version.
    version_query: &'static str,
    /// The name of each case that the client cannot run, with the reason.
    exclusions: &'static [(&'static str, &'static str)],
    /// The name of each case in which the client ignores a stateless reset, with the reason.
    ignored_resets: &'static [(&'static str, &'static str)],
}

const NO_KEY_UPDATE: (&str, &str) = (
    "client_key_update",
    "The client has no API that starts a key update.",
);

const NO_RESUMPTION: (&str, &str) = (
    "resumption",
    "The browser offers no session ticket on a WebTransport connection with `serverCertificateHashes`.",
);

const EMPTY_ID_HIDES_RESET: &str = "The client ignores the reset, and waits for its idle timeout. With the empty connection ID of \
    `quic.Dial`, it passes every packet to the connection, and checks only other packets for a token.";

const FIRST_TOKEN_ONLY: (&str, &str) = (
    "reset_after_handoff",
    "The client ignores the reset, and waits for its idle timeout. It checks only the token of the \
    handshake's connection ID, which a handoff retires.",
);

pub const RESET_DEPENDS_ON_TOKEN: &str = "The connection ends only if a late packet with the handshake's connection ID causes a reset \
    with that ID's token. Otherwise the client waits for its idle timeout.";

pub static CLIENTS: [Client; 9] = [
    Client {
        name: "quinn",
        driver: "target/debug/quinn-driver",
        version_query: "cargo pkgid quinn",
        exclusions: &[],
        ignored_resets: &[],
    },
    Client {
        name: "quiche",
        driver: "target/debug/quiche-driver",
        version_query: "cargo pkgid quiche",
        exclusions: &[NO_KEY_UPDATE],
        ignored_resets: &[
            FIRST_TOKEN_ONLY,
            ("immediate_reset_after_handoff", RESET_DEPENDS_ON_TOKEN),
        ],
    },
    Client {
        name: "s2n-quic",
        driver: "target/debug/s2n-quic-driver",
        version_query: "cargo pkgid s2n-quic",
        exclusions: &[NO_KEY_UPDATE],
        ignored_resets: &[],
    },
    Client {
        name: "msquic",
        driver: "target/debug/msquic-driver",
        version_query: "cargo pkgid msquic",
        exclusions: &[],
        ignored_resets: &[],
    },
    Client {
        name: "ngtcp2",
        driver: "target/debug/ngtcp2-driver",
        version_query: "pkg-config --modversion libngtcp2",
        exclusions: &[],
        ignored_resets: &[],
    },
    Client {
        name: "quic-go",
        driver: "target/debug/quic-go-driver",
        version_query: "dpkg-query -Wf ${source:Upstream-Version} golang-github-lucas-clemente-quic-go-dev",
        exclusions: &[],
        ignored_resets: &[
            ("reset", EMPTY_ID_HIDES_RESET),
            ("reset_after_handoff", EMPTY_ID_HIDES_RESET),
            ("immediate_reset_after_handoff", EMPTY_ID_HIDES_RESET),
        ],
    },
    Client {
        name: "aioquic",
        driver: "target/venv/bin/python clients/python/aioquic_driver.py",
        version_query: "target/venv/bin/pip show aioquic",
        exclusions: &[],
        ignored_resets: &[],
    },
    Client {
        name: "chromium",
        driver: "target/venv/bin/python clients/python/browser_driver.py chromium",
        version_query: "chromium --version",
        exclusions: &[NO_KEY_UPDATE, NO_RESUMPTION],
        ignored_resets: &[],
    },
    Client {
        name: "firefox",
        driver: "target/venv/bin/python clients/python/browser_driver.py firefox",
        version_query: "firefox-esr --version",
        exclusions: &[NO_KEY_UPDATE, NO_RESUMPTION],
        ignored_resets: &[],
    },
];

impl Client {
    pub fn create_driver_command(&self) -> Command {
        let mut command = create_command(self.driver);
        command.env(
            "CHROMIUM_ARGUMENTS",
            serde_json::json!(list_chromium_arguments()).to_string(),
        );
        command
    }

    pub fn query_version(&self) -> Result<String> {
        let output = read_output(&mut create_command(self.version_query))?;
        let mut words = output.split([' ', '\n', '@']);
        let version = words.find(|word| word.starts_with(char::is_numeric));
        Ok(version
            .with_context(|| format!("no version in {output:?}"))?
            .into())
    }

    /// Why the client cannot run the case `case_name`, if it cannot.
    pub fn find_exclusion(&self, case_name: &str) -> Option<&'static str> {
        find_reason(self.exclusions, case_name)
    }

    /// Why the client ignores the reset of the case `case_name`, if it does.
    pub fn find_ignored_reset(&self, case_name: &str) -> Option<&'static str> {
        find_reason(self.ignored_resets, case_name)
    }
}

fn find_reason(reasons: &[(&str, &'static str)], case_name: &str) -> Option<&'static str> {
    (reasons.iter()).find_map(|&(name, reason)| (name == case_name).then_some(reason))
}

/// No name resolves, so the browser reaches nothing but loopback addresses.
pub fn list_chromium_arguments() -> Vec<&'static str> {
    let mut arguments = vec![
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--no-proxy-server",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-dev-shm-usage",
        "--disable-sync",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ];
    // Chromium refuses to start its sandbox as root.
    if rustix::process::geteuid().is_root() {
        arguments.push("--no-sandbox");
    }
    arguments
}

fn create_command(command_line: &str) -> Command {
    let mut words = command_line.split(' ');
    let mut command = Command::new(words.next().unwrap_or_default());
    command.args(words).current_dir(resolve_path("."));
    command
}
