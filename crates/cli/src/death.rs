//! `report-exit` and `declare-dead`: the proofs of death that come from outside the nodes.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Result, bail};
use quic_handoff::prove_exit;
use quic_handoff_admin::MemberStatus;
use quic_handoff_config::NodeConfig;
use quic_handoff_routing::Incarnation;
use quic_handoff_types::ServerId;

use crate::output::{format_list, print_outcome};
use crate::site::{Site, parse_server_id};

#[derive(clap::Args)]
pub struct ReportArguments {
    /// The configuration file of the node that has exited on this machine
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct DeclareArguments {
    /// An administrator's or any node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The server ID of the node whose machine is known to be off
    #[arg(long, value_name = "ID", value_parser = parse_server_id)]
    node: ServerId,
    /// Proceed even if the remaining nodes are no majority and reach no router, as after a partition
    #[arg(long)]
    force: bool,
}

pub fn run_report_exit(arguments: &ReportArguments) -> Result<()> {
    let mut config = NodeConfig::load(&arguments.config)?;
    let (server_id, dead) = (config.server_id, prove_exit(&config)?);
    // A process that ends during an upgrade in place takes its interim node with it.
    if let Some(interim_id) = server_id.to_interim()
        && let Ok(site) = config.site.create_interim(config.workers)
    {
        (config.server_id, config.site) = (interim_id, site);
        if let Some(dead) = prove_exit(&config).ok().filter(|dead| !dead.is_empty()) {
            print_death(interim_id, dead);
        }
    }
    if dead.is_empty() {
        print_outcome(format_args!(
            "node {server_id} had drained, or the site knows of its exit already"
        ));
        return Ok(());
    }
    print_death(server_id, dead);
    Ok(())
}

pub fn run_declare_dead(arguments: &DeclareArguments) -> Result<()> {
    let site = Site::load(&arguments.config)?;
    let (views, server_id) = (site.collect_views(), arguments.node);
    let ids = [server_id, server_id.to_interim().unwrap_or(server_id)];
    let live_processes: Vec<_> = (views.iter().flat_map(|(_, view)| view.iter().flatten()))
        .filter(|member| member.server_id.is_some_and(|id| ids.contains(&id)))
        .collect();
    let (mut errors, mut refusal, mut dead) = (Vec::new(), None, BTreeSet::new());
    for (address, view) in &views {
        let members = match view {
            Ok(members) => members,
            Err(error) => {
                errors.push(format!("{error:#}"));
                continue;
            }
        };
        // A node spares only the processes that it hears, so one that is cut off must not decide.
        let is_listed = |live: &&MemberStatus| {
            (members.iter()).any(|member| member.incarnation == live.incarnation)
        };
        if !live_processes.iter().all(is_listed) {
            continue;
        }
        let result =
            (site.connect_to_address(*address)).and_then(|mut client| match arguments.force {
                true => Ok(client.force_declaration(server_id)?),
                false => Ok(client.declare_dead(server_id)?),
            });
        match result {
            // A node that has started since the death may never have heard of the dead process, or
            // know only its server ID. Members do not pass such a declaration on.
            Ok(incarnations) => dead.extend(incarnations),
            Err(error) if error.to_string().contains("does not understand") => {
                errors.push(error.to_string());
            }
            // A process that is not live in any view may still be heard in one direction.
            Err(error) if live_processes.is_empty() && dead.is_empty() => return Err(error),
            Err(error) => refusal = Some(error),
        }
    }
    if !dead.is_empty() {
        print_death(server_id, dead.into_iter().collect());
        return Ok(());
    }
    if let Some(error) = refusal {
        return Err(error);
    }
    if let Some(process) = live_processes.first() {
        bail!(
            "node {server_id} is not dead: it answers at {}",
            process.address
        );
    }
    let details: String = errors.iter().map(|error| format!("\n  {error}")).collect();
    bail!(
        "no node of site {} has heard of node {}{details}",
        site.name,
        arguments.node
    )
}

fn print_death(server_id: ServerId, mut dead: Vec<u64>) {
    dead.retain(|incarnation| *incarnation != Incarnation::UNKNOWN.0);
    let details = match dead.is_empty() {
        true => String::new(),
        false => format!(
            " (incarnation {})",
            format_list(dead.into_iter().map(Incarnation))
        ),
    };
    print_outcome(format_args!(
        "the site knows that node {server_id} is dead{details}"
    ));
}
