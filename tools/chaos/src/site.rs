//! The member processes of a trial.

use std::fs;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_admin::Client;
use quic_handoff_cluster::{Cluster, ClusterOptions, Member, SiteLayout};
use quic_handoff_config::{NodeConfig, ReplyMode, SiteKeyring};
use quic_handoff_gateway_tools::ProbeBackend;

use crate::failpoints::{Failpoints, SOCKET_VARIABLE};
use crate::network::MTU;
use crate::plan::{MAX_CONNECTIONS_PER_WORKER, Plan, SOURCE, TargetDefect};
use crate::topology::{SITE_SIZE, Topology};

/// Scripts on several threads act on the members, so each member has its own lock.
pub(crate) struct Site {
    nodes: Vec<Mutex<Member>>,
    routers: Vec<Mutex<Member>>,
    backend: Option<Mutex<ProbeBackend>>,
    cluster: Cluster,
}

/// Writes the credentials of a site with `topology` to `directory`.
pub(crate) fn generate_layout(
    plan: &Plan,
    topology: &Topology,
    directory: &Path,
) -> Result<SiteLayout> {
    SiteLayout::generate(&ClusterOptions {
        router_count: plan.router_count,
        workers: plan.worker_count,
        router_workers: (plan.worker_count)
            .max(usize::from(plan.is_peak()) * crate::peak::ROUTER_WORKER_COUNT)
            .max(plan.connection_count.div_ceil(MAX_CONNECTIONS_PER_WORKER)),
        routing_lag: plan.routing_lag,
        has_replication: plan.uses_replication,
        node_addresses: topology.list_node_addresses(),
        router_addresses: topology.list_router_addresses(plan.router_count),
        service_address: Some(topology.get_service_address()),
        ..ClusterOptions::new(std::env::current_exe()?, directory, SITE_SIZE.into())
    })
}

impl Site {
    /// Starts this machine's members, and waits until the whole site serves.
    pub fn start(
        plan: &Plan,
        topology: &Topology,
        directory: &Path,
        history_directory: &Path,
        failpoints: &Failpoints,
    ) -> Result<Self> {
        let mut layout = generate_layout(plan, topology, directory)?;
        if let Some(machine) = &topology.machine {
            copy_files(&machine.credentials, directory)
                .with_context(|| format!("cannot copy {}", machine.credentials.display()))?;
        }
        for config in &mut layout.nodes {
            let path = history_directory.to_string_lossy().into_owned();
            (config.application.settings).insert("history_directory".to_owned(), path.into());
            if let Some(cost) = plan.peak_event_cost_us {
                (config.application.settings)
                    .insert("event_cost_us".into(), i64::from(cost).into());
            }
            if plan.uses_rooms {
                config.application.name = "rooms".to_owned();
            }
            config.site.mtu = MTU;
            config.metrics_address = None;
            if let Some(capacity) = plan.peer_capacity.filter(|_| config.server_id.0 != SOURCE) {
                config.limits.max_connections = capacity;
            }
        }
        if let Some((server_id, defect)) = plan.unfit_target {
            misconfigure_node(&mut layout.nodes[usize::from(server_id) - 1], defect)?;
        }
        for config in &mut layout.routers {
            config.fast_path.enabled = plan.uses_fast_path;
            config.site.mtu = MTU;
            config.metrics_address = None;
        }
        let start_backend = || {
            ProbeBackend::start(
                &mut layout,
                plan.worker_count as u8,
                Some(history_directory),
            )
        };
        let backend = plan.uses_gateway.then(start_backend).transpose()?;
        let mut cluster = Cluster::prepare(layout)?;
        if topology.is_local(topology.router_ip) {
            cluster.routers.iter_mut().try_for_each(Member::start)?;
        }
        for server_id in topology.list_local_server_ids() {
            let node = &mut cluster.nodes[usize::from(server_id) - 1];
            if plan.needs_failpoints() {
                (node.environment)
                    .push((SOCKET_VARIABLE.into(), failpoints.get_socket_path().into()));
            }
            node.start()?;
        }
        cluster.wait_until_serving()?;
        if let Some((server_id, TargetDefect::ConnectionIdKey)) = plan.unfit_target
            && topology.list_local_server_ids().contains(&server_id)
        {
            cluster.replace_connection_id_key(usize::from(server_id) - 1)?;
        }
        Ok(Self {
            nodes: cluster.nodes.drain(..).map(Mutex::new).collect(),
            routers: cluster.routers.drain(..).map(Mutex::new).collect(),
            backend: backend.map(Mutex::new),
            cluster,
        })
    }

    pub fn lock_node(&self, server_id: u16) -> MutexGuard<'_, Member> {
        lock_member(&self.nodes[usize::from(server_id) - 1])
    }

    pub fn lock_first_router(&self) -> MutexGuard<'_, Member> {
        lock_member(&self.routers[0])
    }

    pub fn pause_connector(&self, duration: Duration) -> Result<()> {
        self.lock_backend()?.connector.member.pause()?;
        std::thread::sleep(duration);
        self.lock_backend()?.connector.member.resume()
    }

    pub fn lock_backend(&self) -> Result<MutexGuard<'_, ProbeBackend>> {
        (self.backend.as_ref().map(lock_member)).context("the site has no connector")
    }

    /// The IDs of this machine's processes.
    pub fn list_pids(&self) -> Vec<u32> {
        let members = self.nodes.iter().chain(&self.routers);
        let backends = self.backend.iter();
        (members.map(|member| lock_member(member).pid()))
            .chain(backends.map(|backend| lock_member(backend).connector.member.pid()))
            .flatten()
            .collect()
    }

    pub fn connect_admin(&self, server_id: u16) -> Result<Client> {
        self.cluster.connect_admin(usize::from(server_id) - 1)
    }

    pub fn read_ca_certificate(&self) -> Result<Vec<u8>> {
        Ok(fs::read(self.cluster.ca_certificate())?)
    }

    pub fn read_connection_id_key(&self) -> Result<[u8; 16]> {
        let keyring = SiteKeyring::load(&self.cluster.layout.nodes[0].keyring)?;
        Ok(*keyring.connection_id_keys.active_key().secret)
    }

    /// Describes each member that ended other than by SIGKILL or a successful exit.
    pub fn list_crashes(&self) -> Vec<String> {
        use std::os::unix::process::ExitStatusExt;
        let describe_crash = |member: &Mutex<Member>| {
            let mut member = lock_member(member);
            let status = member.poll_exit()?;
            if status.success() || status.signal() == Some(libc::SIGKILL) {
                return None;
            }
            member.check_running().err().map(|error| error.to_string())
        };
        self.nodes
            .iter()
            .chain(&self.routers)
            .filter_map(describe_crash)
            .collect()
    }
}

fn misconfigure_node(config: &mut NodeConfig, defect: TargetDefect) -> Result<()> {
    match defect {
        TargetDefect::DroppedReplies => {}
        TargetDefect::ServiceAddress => {
            config.service.mode = ReplyMode::Direct;
            config.service.addresses[0].set_ip(config.site.address.ip());
        }
        TargetDefect::ConnectionIdKey => {
            let keyring = SiteKeyring::load(&config.keyring)?;
            config.keyring.set_extension("other");
            keyring.save(&config.keyring)?;
        }
    }
    Ok(())
}

fn lock_member<T>(member: &Mutex<T>) -> MutexGuard<'_, T> {
    member.lock().expect("no thread panics with the lock")
}

/// Overwrites the files under `destination` with those under `source`, and keeps their modes.
fn copy_files(source: &Path, destination: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_files(&entry.path(), &target)?;
        } else {
            fs::write(target, fs::read(entry.path())?)?;
        }
    }
    Ok(())
}
