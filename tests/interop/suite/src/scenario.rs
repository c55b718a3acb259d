//! One client, connected through the proxy to a site of its own.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_cluster::{Cluster, ClusterOptions};
use serde_json::Value;

use crate::capture::{Dissection, KEY_LOG_FILE, field, write_captures};
use crate::cases::Case;
use crate::clients::{Client, RESET_DEPENDS_ON_TOKEN};
use crate::driver::{Driver, State};
use crate::process::{get_server_binary, wait_until};
use crate::proxy::{Direction, Proxy};
use crate::resets::{ResetIgnored, has_reset_with_handshake_token};

const SITE_SIZE: usize = 3;

pub struct Scenario {
    pub driver: Driver,
    pub proxy: Proxy,
    pub cluster: Cluster,
    /// The handoffs during which the proxy kept the client from answering.
    pub silent_handoff_count: usize,
    case: &'static Case,
    /// The server IDs of the connection's owners so far.
    owners: Vec<u32>,
    /// The drains of this connection that reported taking it back from a target.
    return_count: usize,
    /// The last target of the latest drain, if the client may also have heard an earlier one.
    final_target: Option<u32>,
}

/// Runs `case`, and leaves its logs and its capture in `directory`.
pub fn run_case(client: &Client, case: &'static Case, directory: &Path) -> Result<()> {
    let mut scenario = Scenario::start(client, case, directory)?;
    let mut result = (case.script)(&mut scenario);
    if !case.ends_with_reset {
        result = result.and_then(|()| scenario.close());
    }
    let handoff_count = scenario.owners.len().saturating_sub(1);
    let datagrams = std::mem::take(&mut scenario.proxy.lock_records().datagrams);
    drop(scenario);

    // A failed case leaves its capture too.
    let files = write_captures(&datagrams, directory)?;
    if case.ends_with_reset {
        let Some(reason) = client.find_ignored_reset(case.name) else {
            return result;
        };
        let dissection = Dissection::create(&files, directory)?;
        let has_handshake_token = has_reset_with_handshake_token(&datagrams, &dissection)
            .with_context(|| format!("the script's result is {result:?}"))?;
        let must_end = reason == RESET_DEPENDS_ON_TOKEN && has_handshake_token;
        return check_reset(result, !must_end);
    }
    result?;
    let dissection = Dissection::create(&files, directory)?;
    dissection.verify_packets()?;
    let retired_ids = dissection.list_values(Direction::ToServer, field::RETIRED_SEQUENCE);
    let retired_count = BTreeSet::from_iter(retired_ids).len();
    ensure!(
        (1..=retired_count).contains(&handoff_count),
        "the client retired {retired_count} connection IDs in {handoff_count} handoffs"
    );
    (case.check_capture)(&dissection)
}

/// Fails unless the client has done what the table of results says about it.
fn check_reset(result: Result<()>, is_known_to_ignore: bool) -> Result<()> {
    match result {
        Ok(()) if is_known_to_ignore => {
            bail!("the reset ended the connection: update `ignored_resets`")
        }
        Err(error) if is_known_to_ignore && error.is::<ResetIgnored>() => Ok(()),
        result => result,
    }
}

impl Scenario {
    fn start(client: &Client, case: &'static Case, directory: &Path) -> Result<Self> {
        let mut layout = crate::fast_path::generate_layout(ClusterOptions::new(
            get_server_binary()?,
            directory,
            SITE_SIZE,
        ))?;
        layout.files.issue_browser_certificate()?;
        layout.nodes.iter_mut().for_each(case.configure_node);
        let cluster = Cluster::launch(layout)?;
        let proxy = Proxy::start(cluster.service_address())?;
        let mut command = client.create_driver_command();
        command
            .arg(proxy.port.to_string())
            .arg(cluster.ca_certificate());
        command.env("SSLKEYLOGFILE", directory.join(KEY_LOG_FILE));
        Ok(Self {
            driver: Driver::start(command, &directory.join("driver.log"), case.workload)?,
            proxy,
            cluster,
            silent_handoff_count: 0,
            case,
            owners: Vec::new(),
            return_count: 0,
            final_target: None,
        })
    }

    pub fn connect(&mut self) -> Result<()> {
        self.owners.clear();
        self.return_count = 0;
        self.driver.connect()?;
        self.driver.start_traffic();
        self.wait_for_new_owner()
    }

    /// Ends the traffic, and checks that each owner sent one contiguous part of it.
    pub fn close(&self) -> Result<()> {
        self.driver.close()?;
        crate::fast_path::check_usage(&self.cluster, self.get_owner_index())?;
        let traffic = &self.driver.lock_state().traffic;
        traffic.check_request_counts()?;
        // A standby also replaces an owner that has waited long for a core.
        if self.cluster.layout.nodes[0].replication.enabled {
            return traffic.check_owner_order(&self.owners);
        }
        // A process that stalls for 150 ms causes one return. A client that confirms no target causes more.
        ensure!(
            self.return_count <= self.silent_handoff_count + 1,
            "{} drains took the connection back, but the client was silent in only {}",
            self.return_count,
            self.silent_handoff_count
        );
        traffic.check_owners(&self.owners, self.return_count)
    }

    /// Moves the connection `count` times.
    pub fn hand_off(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let source = self.drain_owner()?;
            self.wait_for_new_owner()?;
            self.cluster.undrain(source)?;
        }
        Ok(())
    }

    /// Drains the connection's node until it is safe to stop, and returns its index.
    pub fn drain_owner(&mut self) -> Result<usize> {
        crate::fast_path::wait_for_transmit_queues(&self.cluster)?;
        let index = self.get_owner_index();
        // A node that becomes the owner again must serve its quota again.
        (self.driver.lock_state().traffic.tallies).retain(|id, _| Some(id) == self.owners.last());
        if self.drain_node(index)? > 0 {
            self.return_count += 1;
            self.final_target = Some(self.find_serving_index()? as u32 + 1);
        }
        Ok(index)
    }

    /// Waits until a node reports the connection, and returns its index.
    pub fn find_serving_index(&self) -> Result<usize> {
        let mut indices = (0..self.cluster.nodes.len()).cycle();
        let mut index = 0;
        wait_until("a node has the connection", || {
            index = indices.next().expect("the cycle never ends");
            Ok((self.cluster.get_status(index)).is_ok_and(|status| status.connections == 1))
        })?;
        Ok(index)
    }

    pub fn drain_and_kill_owner(&mut self) -> Result<usize> {
        let index = self.drain_owner()?;
        self.cluster.nodes[index].kill()?;
        Ok(index)
    }

    /// Fails unless the node hands off exactly one connection. Returns how often it took it back.
    pub fn drain_node(&self, index: usize) -> Result<u64> {
        let progress = self.cluster.drain(index)?;
        self.driver.check_traffic()?;
        ensure!(
            progress.moved == 1,
            "expected one moved connection: {progress:?}"
        );
        Ok(progress.returned)
    }

    /// Waits until another node has served the case's quota of each kind of traffic.
    pub fn wait_for_new_owner(&mut self) -> Result<()> {
        let final_target = self.final_target.take();
        let find_owner = |state: &State| {
            let mut tallies = state.traffic.tallies.iter();
            tallies.find_map(|(id, tally)| {
                let is_expected = final_target.is_none_or(|target| target == *id);
                let is_new = Some(id) != self.owners.last();
                (is_expected && is_new && tally.is_at_least(&self.case.quota)).then_some(*id)
            })
        };
        let condition = format!("a node follows the owners {:?}", self.owners);
        self.driver
            .wait_for_state(&condition, |state| find_owner(state).is_some())?;
        let owner = find_owner(&self.driver.lock_state());
        self.owners.extend(owner);
        Ok(())
    }

    pub fn get_owner_index(&self) -> usize {
        *self.owners.last().expect("the client has connected") as usize - 1
    }

    /// The transport's part of the connection's snapshot on its owner.
    pub fn inspect_transport(&self) -> Result<Value> {
        Ok(self.inspect_snapshot()?["transport"].take())
    }

    pub fn inspect_snapshot(&self) -> Result<Value> {
        self.find_snapshot(self.get_owner_index())?
            .context("the owner has no connection")
    }

    /// The connection's snapshot, if the node at `index` has the connection.
    pub fn find_snapshot(&self, index: usize) -> Result<Option<Value>> {
        self.driver.check_traffic()?;
        let mut admin = self.cluster.connect_admin(index)?;
        let Some(key) = admin.list_connections(1)?.pop() else {
            return Ok(None);
        };
        Ok((admin.inspect_connection(key)?).map(|mut it| it["snapshot"].take()))
    }

    /// Polls [`Self::inspect_transport`] until `is_met`.
    pub fn wait_for_transport(
        &self,
        condition: &str,
        is_met: impl Fn(&Value) -> bool,
    ) -> Result<()> {
        wait_until(condition, || Ok(is_met(&self.inspect_transport()?)))
    }
}
