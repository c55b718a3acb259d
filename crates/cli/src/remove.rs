//! `remove`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{DrainPhase, MemberStatus, MissingState, NodeState, NodeStatus};
use quic_handoff_config::{AnyConfig, replace_admin_nodes};
use quic_handoff_types::ServerId;

use crate::drain::{DeadlineOptions, EXIT_LOST};
use crate::lock::wait_for_lock;
use crate::output::{print_outcome, print_progress};
use crate::registry::{connect_to_registry, select_latest_view};
use crate::routers::{RouterRelay, iter_routers, list_refusals, takes_router_requests};
use crate::site::{NodeAddress, Site, parse_server_id, select_nodes};
use crate::status::collect_node_statuses;

/// With this many nodes in an administrator's file, commands work while one is down.
const MIN_CONTACT_COUNT: usize = 2;
/// How long a live node may take to learn of its removal, which is in force either way.
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("member").required(true))]
#[command(
    after_help = "Exit status: 0 done, 1 error, 2 usage, 6 done, but the drain lost connections.\n\
    The machine still has the shared keys. If it is not trusted, replace them with `keys`."
)]
pub struct Arguments {
    /// An administrator's or any node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The server ID of the node to remove. It can never be used again
    #[arg(long, group = "member", value_name = "ID", value_parser = parse_server_id)]
    node: Option<ServerId>,
    /// The site address of the router to remove
    #[arg(long, group = "member", value_name = "IP:PORT")]
    router: Option<SocketAddr>,
    #[command(flatten)]
    deadline: DeadlineOptions,
    /// Proceed even if the site no longer lists the member, and skip a router's drain
    #[arg(long)]
    force: bool,
}

pub fn run_remove(arguments: &Arguments) -> Result<ExitCode> {
    let site = Site::load(&arguments.config)?;
    let mut client = connect_to_registry(&site, arguments.node)?;
    // It waits for a quorum, and brings the node's copy of the registry up to date.
    client.list_tokens().context("nothing has been changed")?;
    let members = client.list_members()?;
    let statuses = collect_node_statuses(&site, &members);
    if let Some(status) = statuses.iter().find(|it| it.registry.is_none()) {
        bail!(
            "node {} runs release {}, which ignores removals; nothing has been changed",
            status.server_id,
            status.release
        );
    }
    let registry = select_latest_view(&statuses).context("no node answers")?;
    let earlier_removal = registry
        .removed_members
        .iter()
        .find(|it| match arguments.node {
            Some(_) => it.0 == arguments.node,
            None => it.0.is_none() && Some(it.1) == arguments.router,
        });
    let (address, has_losses) = match (earlier_removal, arguments.node, arguments.router) {
        (Some(&(_, address)), ..) => (Some(address), false),
        (None, Some(server_id), _) => empty_node(arguments, &site, server_id, &members, &statuses)?,
        (None, None, address) => {
            empty_router(arguments, &members, &statuses)?;
            (address, false)
        }
    };
    // Simultaneous removals take turns, so that none adds another's node to --config, or undoes its edit.
    let directory = std::path::absolute(&arguments.config)?.with_file_name("");
    let _lock = wait_for_lock(&directory)
        .with_context(|| format!("cannot lock {}", directory.display()))?;
    let mut client = connect_to_registry(&Site::load(&arguments.config)?, arguments.node)?;
    let members = client.list_members()?;
    client.remove_member(arguments.node, address)?;
    match (arguments.node, address) {
        (None, Some(address)) => print_outcome(format_args!(
            "the router at {address} is removed; it stops once its balancer sends it nothing"
        )),
        _ => {
            let server_id = arguments.node.context("--node or --router is required")?;
            let mut nodes = select_nodes(&members).into_iter();
            if let Some(node) = nodes.find(|it| it.server_id == server_id) {
                wait_until_notified(&site, node);
            }
            print_outcome(format_args!(
                "node {server_id} is removed, and its certificate is revoked"
            ));
            if let Some(address) = address
                && let Err(error) = update_admin_file(&arguments.config, address, &members)
            {
                print_progress(format_args!(
                    "warning: --config still lists {address}: {error:#}"
                ));
            }
        }
    }
    Ok(ExitCode::from(if has_losses { EXIT_LOST } else { 0 }))
}

/// Whether the node with `status` knows that it has been removed, and is therefore stopping.
pub fn is_removed(status: &NodeStatus) -> bool {
    let mut members = status.registry.iter().flat_map(|it| &it.removed_members);
    members.any(|it| it.0 == Some(status.server_id))
}

/// Until then, a rollout would take the drained node for one that an operator holds.
fn wait_until_notified(site: &Site, node: NodeAddress) {
    let deadline = Instant::now() + NOTIFICATION_TIMEOUT;
    while site
        .connect(node)
        .is_ok_and(|(_, status)| !is_removed(&status))
        && Instant::now() < deadline
    {
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Drains the node if it is live. Returns its site address, and whether the drain lost connections.
fn empty_node(
    arguments: &Arguments,
    site: &Site,
    server_id: ServerId,
    members: &[MemberStatus],
    statuses: &[NodeStatus],
) -> Result<(Option<SocketAddr>, bool)> {
    let mut nodes = select_nodes(members).into_iter();
    if let Some(node) = nodes.find(|it| it.server_id == server_id) {
        return Ok((Some(node.address), drain_node(arguments, site, node)?));
    }
    let processes = statuses.iter().flat_map(|status| &status.missing_nodes);
    let mut processes = Vec::from_iter(processes.filter(|it| it.server_id == server_id));
    // Of the reports about one process, the one with the most knowledge counts.
    processes.sort_by_key(|it| (it.incarnation, std::cmp::Reverse(it.state)));
    processes.dedup_by_key(|it| it.incarnation);
    ensure!(
        processes.iter().all(|it| it.state != MissingState::Silent),
        "node {server_id} is silent, and may hold connections; if its machine is off, run `declare-dead` first"
    );
    ensure!(
        arguments.force || !processes.is_empty(),
        "site {} does not know node {server_id}; to revoke that ID anyway, add --force",
        site.name
    );
    Ok((processes.first().map(|it| it.address), false))
}

fn drain_node(arguments: &Arguments, site: &Site, node: NodeAddress) -> Result<bool> {
    let ((mut client, status), server_id) = (site.connect(node)?, node.server_id);
    arguments.deadline.check_running_drain(&status, &[])?;
    if status.state == NodeState::Drained {
        return Ok(false);
    }
    let progress = client.run_drain(&arguments.deadline.to_drain_options(), |_| {})?;
    ensure!(
        progress.phase == DrainPhase::SafeToStop,
        "node {server_id} is not removed: {progress}"
    );
    print_progress(format_args!("node {server_id}: {progress}"));
    Ok(progress.has_losses())
}

/// Drains the router if it is live. Only a router itself can tell that another one stays to take its clients.
fn empty_router(
    arguments: &Arguments,
    members: &[MemberStatus],
    statuses: &[NodeStatus],
) -> Result<()> {
    if arguments.force {
        return Ok(());
    }
    let is_selected = |it: &&MemberStatus| Some(it.address) == arguments.router;
    let Some(router) = iter_routers(members).find(is_selected) else {
        let mut silent_routers = statuses.iter().flat_map(|status| &status.silent_routers);
        ensure!(
            silent_routers.any(|it| is_selected(&it)),
            "the site knows no router at the address of --router; to remove it anyway, add --force"
        );
        return Ok(());
    };
    let address = router.address;
    ensure!(
        takes_router_requests(router),
        "router {address} runs release {}, which ignores removals; nothing has been changed",
        router.release
    );
    let mut relay = RouterRelay::new(Site::load(&arguments.config)?);
    let mut status = relay.get_status(address)?;
    if let Some(reason) = list_refusals([(address, status.is_health_checked)], members).pop() {
        bail!("{reason}; if clients need no last router there, add --force");
    }
    let is_serving = status.state == NodeState::Serving;
    (relay.drain(
        &mut status,
        arguments.deadline.get_router_timeout(),
        is_serving,
    ))
    .with_context(|| format!("router {address} is not removed"))
}

/// Deletes `address` from an administrator's file, and adds live nodes if too few remain to reach the site.
fn update_admin_file(path: &Path, address: SocketAddr, members: &[MemberStatus]) -> Result<()> {
    let AnyConfig::Admin(config) = AnyConfig::load(path)? else {
        return Ok(());
    };
    let mut nodes = config.nodes;
    if !nodes.contains(&address) {
        return Ok(());
    }
    nodes.retain(|it| *it != address);
    // A node that is not serving may be removed already, and about to exit.
    let is_contact = |member: &&MemberStatus| {
        member.state == NodeState::Serving && member.server_id.is_some_and(|id| !id.is_interim())
    };
    for node in members.iter().filter(is_contact) {
        let is_new = node.address != address && !nodes.contains(&node.address);
        if nodes.len() < MIN_CONTACT_COUNT && is_new {
            nodes.push(node.address);
        }
    }
    ensure!(!nodes.is_empty(), "the site has no other node");
    Ok(replace_admin_nodes(path, &nodes)?)
}
