//! What one invocation of `rollout` did.

use std::fmt;
use std::net::SocketAddr;

use quic_handoff_admin::DrainProgress;
use quic_handoff_types::ServerId;
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    pub patched: Vec<ServerId>,
    pub patched_routers: Vec<SocketAddr>,
    pub remaining: Vec<ServerId>,
    /// The nodes that were left out of service, because an operator has drained or cordoned them.
    pub held: Vec<ServerId>,
    /// The nodes that drained and stopped by themselves meanwhile, as in a scale-in.
    pub stopped: Vec<ServerId>,
    /// The addresses in the configuration file that had no live node.
    pub absent: Vec<SocketAddr>,
    pub moved: u64,
    pub confirmed: u64,
    pub unconfirmed: u64,
    pub unrecovered: u64,
    pub lost: u64,
    pub closed: u64,
    pub max_freeze_ms: f64,
    pub elapsed_ms: f64,
    pub failures: Vec<String>,
}

impl Report {
    /// Counts the node as remaining again, if it has been counted as patched.
    pub fn revoke_patch(&mut self, server_id: ServerId) {
        let revoked = self.patched.extract_if(.., |it| *it == server_id);
        self.remaining.extend(revoked);
    }

    pub fn add_drain(&mut self, drain: &DrainProgress) {
        self.moved += drain.moved;
        self.confirmed += drain.confirmed;
        self.unconfirmed += drain.moved.saturating_sub(drain.confirmed);
        self.unrecovered += drain.unrecovered;
        self.lost += drain.lost;
        self.closed += drain.closed;
        self.max_freeze_ms = self.max_freeze_ms.max(drain.max_freeze_ms);
    }
}

pub fn describe_losses(source: ServerId, drain: &DrainProgress) -> String {
    let lost_count = drain.lost + drain.unrecovered;
    match drain.has_unknown_losses {
        true => format!(
            "node {source}: {lost_count} connections were lost in the drain, and perhaps more"
        ),
        false => format!("node {source}: {lost_count} connections were lost in the drain"),
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "patched {} nodes in {:.1} s, {} remaining: {} handoffs, {} confirmed, {} unconfirmed, {} connections lost, {} closed; freeze time {:.1} ms maximum",
            self.patched.len(),
            self.elapsed_ms / 1e3,
            self.remaining.len(),
            self.moved,
            self.confirmed,
            self.unconfirmed,
            self.lost + self.unrecovered,
            self.closed,
            self.max_freeze_ms
        )?;
        for address in &self.patched_routers {
            write!(formatter, "\npatched: router {address}")?;
        }
        for (server_ids, outcome) in [
            (&self.held, "stays out of service for an operator"),
            (&self.stopped, "has drained and stopped meanwhile"),
        ] {
            for server_id in server_ids {
                let prefix = match self.patched.contains(server_id) {
                    true => "patched",
                    false => "not patched",
                };
                write!(formatter, "\n{prefix}: node {server_id} {outcome}")?;
            }
        }
        (self.absent.iter()).try_for_each(|address| {
            write!(formatter, "\nnot patched: no live node was at {address}")
        })
    }
}
