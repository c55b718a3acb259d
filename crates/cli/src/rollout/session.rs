//! Admin calls that survive a slow node, and the diagnosis of one that does not answer.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quic_handoff_admin::{Client, MissingState, NodeState, NodeStatus};
use quic_handoff_types::ServerId;

use crate::output::print_progress;
use crate::site::{NodeAddress, Site, select_nodes};

/// The pause before a call is repeated. An unreachable host fails a call at once.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How many nodes at each end of the member list are asked about a missing one.
const WITNESS_COUNT: usize = 3;

/// A connection to one process of a node, which is opened again after a timeout.
pub struct Session<'a> {
    site: &'a Site,
    pub node: NodeAddress,
    incarnation: u64,
    silence_timeout: Duration,
    client: Client,
    /// Whether a call had to be repeated.
    pub has_timed_out: bool,
}

/// What a node's admin API shows.
pub enum Probe<'a> {
    Answering(Box<Session<'a>>, Box<NodeStatus>),
    /// Nothing answers: its machine is slow, paused, cut off or without power.
    Silent(anyhow::Error),
    /// Its machine answers, but the process does not.
    Down(anyhow::Error),
}

impl<'a> Session<'a> {
    /// Connects to `node`. It repeats a timeout for up to `silence_timeout`, while peers hear the node.
    pub fn probe_node(site: &'a Site, node: NodeAddress, silence_timeout: Duration) -> Probe<'a> {
        let deadline = Instant::now() + silence_timeout;
        loop {
            match site.connect(node) {
                Ok((client, status)) => {
                    let session = Self {
                        site,
                        node,
                        incarnation: status.incarnation,
                        silence_timeout,
                        client,
                        has_timed_out: false,
                    };
                    return Probe::Answering(session.into(), status.into());
                }
                Err(error) if !is_timeout(&error) => return Probe::Down(error),
                Err(error) => {
                    let is_heard = || site.list_nodes().map_or(true, |it| it.contains(&node));
                    if Instant::now() >= deadline || !is_heard() {
                        return Probe::Silent(error);
                    }
                    std::thread::sleep(RETRY_DELAY);
                }
            }
        }
    }

    pub fn get_status(&mut self) -> Result<NodeStatus> {
        self.call(|client| client.get_status())
    }

    /// Runs `request`, and repeats it for `silence_timeout` after a timeout. It must be idempotent.
    pub fn call<T>(
        &mut self,
        mut request: impl FnMut(&mut Client) -> Result<T, quic_handoff_admin::Error>,
    ) -> Result<T> {
        let mut result = request(&mut self.client).map_err(anyhow::Error::from);
        let deadline = Instant::now() + self.silence_timeout;
        while let Err(error) = &result
            && is_timeout(error)
            && Instant::now() < deadline
        {
            let server_id = self.node.server_id;
            print_progress(format_args!("node {server_id}: {error:#}; trying again"));
            self.has_timed_out = true;
            std::thread::sleep(RETRY_DELAY);
            result = (self.reconnect()).and_then(|()| Ok(request(&mut self.client)?));
        }
        result
    }

    pub fn into_client(self) -> Client {
        self.client
    }

    fn reconnect(&mut self) -> Result<()> {
        let (client, status) = self.site.connect(self.node)?;
        ensure!(
            status.incarnation == self.incarnation,
            "it has restarted meanwhile"
        );
        self.client = client;
        Ok(())
    }
}

fn is_timeout(error: &anyhow::Error) -> bool {
    (error.downcast_ref()).is_some_and(quic_handoff_admin::Error::is_timeout)
}

/// Whether a peer knows that the latest process of a node that does not answer had drained. That
/// process must be `incarnation`, if it is given.
pub fn has_stopped_gracefully(site: &Site, server_id: ServerId, incarnation: Option<u64>) -> bool {
    let is_process = |other| incarnation.is_none_or(|it| it == other);
    let members = site.list_members().unwrap_or_default();
    if let Some(member) = members.iter().find(|it| it.server_id == Some(server_id)) {
        return member.state == NodeState::Drained && is_process(member.incarnation);
    }
    // A node that has restarted since may not know. The last ones restart last, and the first ones
    // run the new release.
    let peers = select_nodes(&members);
    let witnesses = peers.iter().rev().take(WITNESS_COUNT);
    let witnesses = witnesses.chain(peers.iter().take(WITNESS_COUNT));
    let reports: Vec<_> = (witnesses.filter_map(|&peer| site.connect(peer).ok()))
        .flat_map(|(_, status)| status.missing_nodes)
        .filter(|node| node.server_id == server_id)
        .collect();
    !reports.is_empty()
        && (reports.iter())
            .all(|it| it.state == MissingState::Stopped && is_process(it.incarnation))
}
