//! The servers that steady-state measurements compare: quinn, and one node in each mode.

use std::fmt;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::process::{Child, Command, Stdio};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow};
use clap::ValueEnum;
use quic_handoff_cluster::{
    Cluster, Member, ResourceUsage, SERVER_NAME, VethNetwork, measure_process_usage,
    spawn_dependent_process,
};
use quic_handoff_config::{ReplyMode, SiteFiles, TransportConfig};
use quic_handoff_load::{GeneratorOptions, TlsOptions, Workload};
use serde::Serialize;
use tempfile::TempDir;

use crate::Scenario;
use crate::site::{SiteOptions, load_tls_options};

/// A server to measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub(crate) enum ServerKind {
    /// The quinn server
    Quinn,
    /// The quinn server with the ACK frequency extension
    QuinnAckFrequency,
    /// A node and a router in relay mode
    Relay,
    /// A node in direct mode behind a router
    Direct,
    /// A node in direct mode that clients reach without a router
    Standalone,
    /// `relay` on the fast path
    FastRelay,
    /// `direct` on the fast path
    FastDirect,
    /// `standalone` on the fast path
    FastStandalone,
}

impl ServerKind {
    pub fn uses_fast_path(self) -> bool {
        matches!(
            self,
            Self::FastRelay | Self::FastDirect | Self::FastStandalone
        )
    }

    pub fn is_quinn(self) -> bool {
        matches!(self, Self::Quinn | Self::QuinnAckFrequency)
    }
}

/// One value of `--servers`: `KIND[:THREADS[:ROUTER_THREADS]]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ServerArgument {
    pub kind: ServerKind,
    pub threads: Option<usize>,
    pub router_threads: Option<usize>,
}

impl FromStr for ServerArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = text.splitn(3, ':');
        let kind =
            ServerKind::from_str(fields.next().unwrap_or_default(), false).map_err(|_| {
                anyhow!("KIND must be quinn, quinn-ack-frequency, or relay, direct or standalone with or without the prefix fast-")
            })?;
        let mut counts = fields.map(|field| {
            let count: NonZeroU8 = field.parse().context("a thread count must be 1 to 255")?;
            anyhow::Ok(count.get().into())
        });
        Ok(Self {
            kind,
            threads: counts.next().transpose()?,
            router_threads: counts.next().transpose()?,
        })
    }
}

impl ServerArgument {
    /// Fills in missing thread counts with those that suit the size of `scenario`.
    pub fn resolve_threads(self, scenario: &Scenario) -> ServerOptions {
        let defaults = ServerOptions::new(self.kind, scenario);
        ServerOptions {
            threads: self.threads.unwrap_or(defaults.threads),
            router_threads: (self.router_threads.filter(|_| defaults.router_threads > 0))
                .unwrap_or(defaults.router_threads),
            ..defaults
        }
    }
}

/// A server with its thread counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ServerOptions {
    pub kind: ServerKind,
    pub threads: usize,
    pub router_threads: usize,
}

impl ServerOptions {
    /// The thread counts that suit the size of `scenario`.
    pub fn new(kind: ServerKind, scenario: &Scenario) -> Self {
        let site = &scenario.site;
        // In relay mode the router pays for the sends, which are most of the cost.
        let relay_workers = (site.workers * 2).div_ceil(3);
        let (threads, router_threads) = match kind {
            ServerKind::Quinn => (scenario.generator_threads * 5 / 4, 0),
            ServerKind::QuinnAckFrequency => (scenario.generator_threads, 0),
            ServerKind::Relay | ServerKind::FastRelay => {
                (relay_workers, site.router_workers.div_ceil(2))
            }
            ServerKind::Direct | ServerKind::FastDirect => {
                (site.workers, site.router_workers.div_ceil(4))
            }
            ServerKind::Standalone | ServerKind::FastStandalone => (site.workers * 4 / 3, 0),
        };
        Self {
            kind,
            threads,
            router_threads,
        }
    }
}

impl fmt::Display for ServerOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = (self.kind.to_possible_value()).expect("no variant is skipped");
        write!(formatter, "{}:{}", kind.get_name(), self.threads)?;
        if self.router_threads > 0 {
            write!(formatter, ":{}", self.router_threads)?;
        }
        Ok(())
    }
}

impl Serialize for ServerOptions {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

enum Processes {
    Quinn(Child),
    Site(Box<Cluster>),
}

/// A running server. Dropping it ends its processes and removes its files.
pub(crate) struct Server {
    address: SocketAddr,
    tls: TlsOptions,
    processes: Processes,
    _directory: TempDir,
}

/// The usage of a server's processes.
#[derive(Clone, Copy)]
pub(crate) struct ServerUsage {
    pub server: ResourceUsage,
    pub router: ResourceUsage,
}

impl ServerUsage {
    pub fn sum_cpu_time(&self) -> std::time::Duration {
        self.server.cpu_time() + self.router.cpu_time()
    }
}

impl Server {
    pub fn start(options: ServerOptions, scenario: &Scenario) -> Result<Self> {
        Self::start_with_transport(options, scenario, TransportConfig::default())
    }

    /// `transport` applies only to a node.
    pub fn start_with_transport(
        options: ServerOptions,
        scenario: &Scenario,
        transport: TransportConfig,
    ) -> Result<Self> {
        let directory = crate::create_directory()?;
        let mode = match options.kind {
            ServerKind::Quinn | ServerKind::QuinnAckFrequency => {
                return Self::start_quinn(options.kind, scenario, options.threads, directory);
            }
            ServerKind::Relay | ServerKind::FastRelay => ReplyMode::Relay,
            _ => ReplyMode::Direct,
        };
        let site = SiteOptions {
            mode,
            uses_fast_path: options.kind.uses_fast_path(),
            workers: options.threads,
            router_workers: options.router_threads,
            ..scenario.site.clone()
        };
        let mut layout = site.generate_layout(directory.path(), 1)?;
        layout.nodes[0].application.name = scenario.workload.get_application_name().into();
        layout.nodes[0].transport = transport;
        // quinn has no such limit.
        layout.nodes[0].limits.max_handshakes_per_second = 1_000_000;
        let cluster = Cluster::launch(layout)?;
        Ok(Self {
            address: cluster.service_address(),
            tls: load_tls_options(&cluster.ca_certificate())?,
            processes: Processes::Site(Box::new(cluster)),
            _directory: directory,
        })
    }

    fn start_quinn(
        kind: ServerKind,
        scenario: &Scenario,
        thread_count: usize,
        directory: TempDir,
    ) -> Result<Self> {
        let files = SiteFiles::generate(directory.path(), "quinn", &[SERVER_NAME.to_owned()])?;
        let certificate = files.server_certificate();
        let network = scenario.site.network.as_deref();
        let mut words = (network
            .map(VethNetwork::prepare_single_server)
            .transpose()?)
        .unwrap_or_default();
        words.push(scenario.site.binary.clone().into());
        let mut command = Command::new(&words[0]);
        command
            .args(&words[1..])
            .args([
                "bench",
                "quinn-server",
                "--threads",
                &thread_count.to_string(),
            ])
            .args((kind == ServerKind::QuinnAckFrequency).then_some("--ack-frequency"))
            .args((scenario.workload.connection.webtransport).then_some("--webtransport"))
            .args(network.map(|_| format!("--address={}", VethNetwork::SERVICE_ADDRESS)))
            .arg("--certificate")
            .arg(certificate.certificate)
            .arg("--private-key")
            .arg(certificate.private_key)
            .stdout(Stdio::piped());
        let mut child =
            spawn_dependent_process(command).context("cannot start the quinn server")?;
        let mut line = String::new();
        BufReader::new(child.stdout.take().expect("stdout is piped")).read_line(&mut line)?;
        Ok(Self {
            address: line
                .trim()
                .parse()
                .context("the quinn server printed no address")?,
            tls: load_tls_options(&files.public_ca_certificate())?,
            processes: Processes::Quinn(child),
            _directory: directory,
        })
    }

    pub fn create_options(&self, workload: Workload, connection_count: usize) -> GeneratorOptions {
        GeneratorOptions::new(self.address, self.tls.clone(), workload, connection_count)
    }

    pub fn list_pids(&self) -> Vec<u32> {
        match &self.processes {
            Processes::Quinn(child) => vec![child.id()],
            Processes::Site(cluster) => (cluster.nodes.iter().chain(&cluster.routers))
                .filter_map(Member::pid)
                .collect(),
        }
    }

    pub fn measure_usage(&self) -> Result<ServerUsage> {
        Ok(match &self.processes {
            Processes::Quinn(child) => ServerUsage {
                server: measure_process_usage(child.id())?,
                router: ResourceUsage::default(),
            },
            Processes::Site(cluster) => ServerUsage {
                server: cluster.nodes[0].measure_usage()?,
                router: cluster
                    .routers
                    .first()
                    .map(Member::measure_usage)
                    .transpose()?
                    .unwrap_or_default(),
            },
        })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if let Processes::Quinn(child) = &mut self.processes {
            child.kill().ok();
            child.wait().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_argument_overrides_only_the_thread_counts_that_it_names() {
        let mut scenario = Scenario::size_for_connections("unused", 1);
        (scenario.site.workers, scenario.site.router_workers) = (6, 8);
        for (text, expected) in [
            ("relay", "relay:4:4"),
            ("relay:2", "relay:2:4"),
            ("direct:7:3", "direct:7:3"),
            ("standalone:2:3", "standalone:2"),
        ] {
            let argument: ServerArgument = text.parse().unwrap();
            assert_eq!(argument.resolve_threads(&scenario).to_string(), expected);
        }
        for text in ["", "nginx", "quinn:0", "quinn:256", "relay:1:2:3"] {
            assert!(text.parse::<ServerArgument>().is_err(), "{text}");
        }
    }
}
