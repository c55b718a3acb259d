//! `status`.

use anyhow::{Result, ensure};
use quic_handoff_admin::{MemberStatus, NodeStatus};
use quic_handoff_gateway::connector::ConnectorRequest;
use quic_handoff_types::{Cost, NodeLoad};
use serde_json::json;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::connector::{
    ConnectorSummary, call_selected_connector, print_connector, summarize_connectors,
};
use crate::missing_nodes::{MissingEntry, list_missing_nodes};
use crate::output::{print_json, print_result, print_table};
use crate::registry::{describe_registry, select_latest_view};
use crate::routers::RouterRelay;
use crate::site::{NodeAddress, NodeSelection, Site};
use crate::site_check::list_problems;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    selection: NodeSelection,
    /// List the site's members and connectors, including silent, dead and absent nodes
    #[arg(long, conflicts_with = "node")]
    site: bool,
    /// Fail if a node is silent, or the site lacks a router, a quorum or room for one drain
    #[arg(long, requires = "site")]
    check: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run_status(arguments: &Arguments) -> Result<()> {
    if arguments.site {
        let site = Site::load(&arguments.selection.config)?;
        let members = site.list_members()?;
        let absent_nodes = site.find_absent_nodes(&members);
        let statuses = collect_node_statuses(&site, &members);
        let connectors = summarize_connectors(&statuses);
        let missing_nodes = list_missing_nodes(&members, &absent_nodes, &statuses);
        let registry = select_latest_view(&statuses);
        let problems =
            (arguments.check).then(|| list_problems(&site, &members, &statuses, &missing_nodes));
        let holds = registry.iter().flat_map(|it| &it.holds);
        let holds = BTreeMap::from_iter(holds.map(|(server_id, reason)| (server_id.0, reason)));
        let mut relay = RouterRelay::new(Site::load(&arguments.selection.config)?);
        let router_holds = relay.list_holds(&members);
        if arguments.json {
            print_json(&json!({
                "router_holds": router_holds,
                "site": site.name,
                "members": members,
                "absent_nodes": absent_nodes,
                "missing_nodes": missing_nodes,
                "connectors": connectors,
                "registry": registry,
                "holds": holds,
                "problems": problems,
            }))?;
        } else {
            print_members(&site.name, &members, &missing_nodes, &connectors)?;
            for (server_id, reason) in holds {
                print_result(format_args!("node {server_id} is held: {reason:?}"))?;
            }
            for (address, reason) in router_holds {
                print_result(format_args!("router {address} is held: {reason:?}"))?;
            }
            print_zones(&members)?;
            if let Some(registry) = registry {
                print_result(format_args!("registry: {}", describe_registry(registry)))?;
            }
        }
        let problems = problems.unwrap_or_default();
        ensure!(problems.is_empty(), "{}", problems.join("\n"));
        Ok(())
    } else if let Some(status) =
        call_selected_connector(&arguments.selection, ConnectorRequest::GetStatus)?
    {
        if arguments.json {
            print_json(&status)
        } else {
            print_connector(&status)
        }
    } else {
        let (_, status) = arguments.selection.connect()?;
        if arguments.json {
            print_json(&status)
        } else {
            print_node(&status)
        }
    }
}

/// The status of each node of `members` that answers.
pub fn collect_node_statuses(site: &Site, members: &[MemberStatus]) -> Vec<NodeStatus> {
    let get_status = |member: &MemberStatus| {
        let (server_id, address) = (member.server_id?, member.address);
        Some(site.connect(NodeAddress { server_id, address }).ok()?.1)
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (members.iter())
            .map(|member| scope.spawn(move || get_status(member)))
            .collect();
        (threads.into_iter().filter_map(|thread| thread.join().ok()?)).collect()
    })
}

fn print_node(status: &NodeStatus) -> Result<()> {
    let uptime = humantime::format_duration(Duration::from_secs(status.uptime_ms / 1000));
    let fields = [
        ("server_id", status.server_id.to_string()),
        ("state", status.state.to_string()),
        ("ready", status.is_ready.to_string()),
        (
            "connections",
            format!("{} of {}", status.connections, status.capacity),
        ),
        ("protected", status.protected_connections.to_string()),
        ("load", describe_load(status.load).join(", spare ")),
        ("handshakes", status.handshakes.to_string()),
        (
            "site",
            format!(
                "nodes {}, routers {}",
                status.node_count, status.router_count
            ),
        ),
        ("release", status.release.clone()),
        ("application", status.application.clone()),
        ("workers", status.worker_count.to_string()),
        ("data path", status.data_path.clone()),
        ("uptime", uptime.to_string()),
    ];
    let drain = status
        .drain
        .iter()
        .map(|drain| ("drain", drain.to_string()));
    let counters = (status.counters.iter())
        .filter(|(_, count)| **count > 0)
        .map(|(name, count)| (name.as_str(), count.to_string()));
    let version =
        (status.application_version.clone()).map(|version| ("application_version", version));
    let rows = fields
        .into_iter()
        .chain(version)
        .chain(
            status
                .hold
                .iter()
                .map(|reason| ("hold", format!("{reason:?}"))),
        )
        .chain(
            status
                .registry
                .iter()
                .map(|it| ("registry", describe_registry(it))),
        )
        .chain(drain)
        .chain(counters);
    let application_rows = (status.application_metrics.iter()).map(|(name, value)| {
        [
            format!("application.{}", name.escape_debug()),
            value.to_string(),
        ]
    });
    print_table(
        rows.map(|(name, value)| [name.to_owned(), value])
            .chain(application_rows),
    )
}

/// The used and the spare part of the node's scarcest resource.
fn describe_load(load: Option<NodeLoad>) -> [String; 2] {
    let Some(load) = load else {
        return ["-", "-"].map(String::from);
    };
    let unavailable: Cost = load.total.saturating_sub(load.spare);
    let spare_fraction = 1.0 - unavailable.compute_fraction_of(load.total);
    let note = if load.is_overloaded {
        " (overloaded)"
    } else {
        ""
    };
    [
        format!("{:.0}%{note}", 100.0 * load.compute_utilization()),
        format!("{:.0}%", 100.0 * spare_fraction),
    ]
}

fn print_members(
    site_name: &str,
    members: &[MemberStatus],
    missing_nodes: &[MissingEntry],
    connectors: &[ConnectorSummary],
) -> Result<()> {
    let header = [
        "MEMBER",
        "ADDRESS",
        "STATE",
        "CONNECTIONS",
        "CAPACITY",
        "LOAD",
        "SPARE",
        "RELEASE",
    ]
    .map(String::from);
    let rows = members.iter().map(|member| {
        let (name, connections, capacity) = match member.server_id {
            Some(id) => (
                format!("node {id}"),
                member.connections.to_string(),
                member.capacity.to_string(),
            ),
            None => ("router".to_owned(), "-".to_owned(), "-".to_owned()),
        };
        let [load, spare] = describe_load(member.load);
        [
            name,
            member.address.to_string(),
            member.state.to_string(),
            connections,
            capacity,
            load,
            spare,
            member.release.clone(),
        ]
    });
    let absent_rows = missing_nodes.iter().map(|node| {
        std::array::from_fn(|column| match column {
            0 => (node.server_id).map_or("node".to_owned(), |id| format!("node {id}")),
            1 => (node.address).map_or("-".to_owned(), |it| it.to_string()),
            2 => (node.state).map_or("absent".to_owned(), |it| it.to_string()),
            _ => "-".to_owned(),
        })
    });
    let connector_rows = connectors.iter().map(|connector| {
        let mut cells = connector.format_cells().into_iter();
        std::array::from_fn(|_| cells.next().unwrap_or("-".to_owned()))
    });
    let rows = rows.chain(absent_rows).chain(connector_rows);
    print_table(std::iter::once(header).chain(rows))?;
    let node_count = members.iter().filter_map(|member| member.server_id).count();
    print_result(format_args!(
        "site {site_name}: nodes {node_count}, routers {}, connections {}, absent nodes {}",
        members.len() - node_count,
        members.iter().map(|member| member.connections).sum::<u64>(),
        missing_nodes.len()
    ))
}

fn print_zones(members: &[MemberStatus]) -> Result<()> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for member in members.iter().filter(|it| !it.zone.is_empty()) {
        zones.entry(&member.zone).or_default().push(member);
    }
    zones.into_iter().try_for_each(|(zone, members)| {
        let node_count = members.iter().filter_map(|it| it.server_id).count();
        print_result(format_args!(
            "zone {zone:?}: nodes {node_count}, routers {}, connections {}",
            members.len() - node_count,
            members.iter().map(|it| it.connections).sum::<u64>()
        ))
    })
}
