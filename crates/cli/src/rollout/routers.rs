//! `rollout --router-exec`: patches the routers one at a time, so that each service address keeps another.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{MemberStatus, NodeState, RouterStatus};
use quic_handoff_config::write_public_file;
use serde::{Deserialize, Serialize};

use super::Arguments;
use super::report::Report;
use crate::output::print_progress;
use crate::routers::{
    DrainFailure, POLL_INTERVAL, RouterRelay, is_router_callable, iter_routers, list_refusals,
};
use crate::site::Site;

/// The file from which the routers' part of a rollout resumes.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    command: String,
    patched: BTreeSet<SocketAddr>,
    /// The router in progress. Its drain is the rollout's own, and it may be down.
    started: Option<SocketAddr>,
}

pub struct RouterRollout<'a> {
    arguments: &'a Arguments,
    command: &'a str,
    relay: RouterRelay,
    path: PathBuf,
    progress: Progress,
}

impl<'a> RouterRollout<'a> {
    /// Returns `None` without `--router-exec`. `state_path` is the nodes' state file.
    pub fn prepare(arguments: &'a Arguments, state_path: &Path) -> Result<Option<Self>> {
        let Some(command) = &arguments.router_command else {
            return Ok(None);
        };
        let path = state_path.with_added_extension("routers");
        let read_progress = || match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => anyhow::Ok(None),
            content => Ok(Some(serde_json::from_slice::<Progress>(&content?)?)),
        };
        let progress =
            read_progress().with_context(|| format!("cannot read {}", path.display()))?;
        if let Some(progress) = &progress {
            ensure!(
                progress.command == *command || arguments.resume || arguments.from_start,
                "{} records an unfinished rollout of another --router-exec, {:?}; pass --resume or --from-start",
                path.display(),
                progress.command
            );
        }
        let mut progress = progress.unwrap_or_default();
        progress.command = command.clone();
        if arguments.from_start {
            progress.patched.clear();
        }
        Ok(Some(Self {
            arguments,
            command,
            relay: RouterRelay::new(Site::load(&arguments.config)?),
            path,
            progress,
        }))
    }

    /// Stops at the first failure, and adds it to `report`.
    pub fn patch_routers(mut self, report: &mut Report) {
        if let Err(error) = self.patch_remaining_routers(report) {
            report.failures.push(format!("{error:#}"));
        }
    }

    fn patch_remaining_routers(&mut self, report: &mut Report) -> Result<()> {
        let members = self.relay.site().list_members()?;
        let mut addresses = Vec::from_iter(iter_routers(&members).map(|it| it.address));
        let Progress {
            patched, started, ..
        } = &self.progress;
        if let Some(address) = (patched.iter().chain(started)).find(|it| !addresses.contains(it)) {
            bail!(
                "router {address} is down since its patch, which suggests a bad release; start it, or delete {}",
                self.path.display()
            );
        }
        addresses.retain(|it| !patched.contains(it));
        addresses.sort_by_key(|&it| Some(it) != *started);
        // A distant router gets clients only while a nearer one is drained.
        let mut is_used = |router: &&MemberStatus| {
            is_router_callable(router, &members)
                && (self.relay.get_status(router.address)).is_ok_and(|it| it.has_clients)
        };
        let used_addresses = Vec::from_iter(
            iter_routers(&members)
                .filter(&mut is_used)
                .map(|it| it.address),
        );
        for address in addresses {
            let members = self.relay.site().list_members()?;
            let Some(router) = iter_routers(&members).find(|it| it.address == address) else {
                (report.failures)
                    .push(format!("router {address}: not patched, because it is down"));
                continue;
            };
            if router.state != NodeState::Serving && self.progress.started != Some(address) {
                report.failures.push(format!(
                    "router {address}: not patched, because it is {}; run `undrain --router {address}` to include it",
                    router.state
                ));
                continue;
            }
            (self.patch_router(router, &members, used_addresses.contains(&address)))
                .with_context(|| format!("router {address}"))?;
            report.patched_routers.push(address);
        }
        match report.failures.is_empty() && self.path.exists() {
            true => std::fs::remove_file(&self.path)
                .with_context(|| format!("cannot remove {}", self.path.display())),
            false => Ok(()),
        }
    }

    fn patch_router(
        &mut self,
        router: &MemberStatus,
        members: &[MemberStatus],
        had_clients: bool,
    ) -> Result<()> {
        let address = router.address;
        let mut status = (is_router_callable(router, members)
            .then(|| self.relay.get_status(address)))
        .transpose()?;
        let is_health_checked = status.as_ref().is_some_and(|it| it.is_health_checked);
        let is_drained = !self.arguments.in_place;
        if is_drained
            && let Some(reason) = list_refusals([(address, is_health_checked)], members).pop()
        {
            bail!("{reason}; add a router, or use --in-place");
        }
        self.progress.started = Some(address);
        self.save_progress()?;
        // A router that takes no request drains at SIGTERM instead.
        if let Some(status) = status.as_mut().filter(|_| is_drained) {
            self.drain_router(status)?;
        }
        print_progress(format_args!("router {address}: running the command"));
        self.run_command(address)?;
        if let Some(status) = status.as_mut().filter(|_| self.arguments.no_restart) {
            self.relay.undrain(std::slice::from_mut(status))?;
        }
        let must_restart = is_drained && !self.arguments.no_restart;
        let status = self.wait_until_ready(address, must_restart.then_some(router.incarnation))?;
        (self.progress.patched).extend(self.progress.started.take());
        self.save_progress()?;
        // A balancer needs several passed checks, and has no router if the next one fails them meanwhile.
        if let Some(status) = status.filter(|_| had_clients && is_drained && is_health_checked) {
            let timeout = self.arguments.deadline.get_router_timeout();
            (self.relay).wait_until(&mut [status], timeout, |it| it.has_clients)?;
        }
        print_progress(format_args!("router {address}: patched"));
        Ok(())
    }

    fn drain_router(&mut self, status: &mut RouterStatus) -> Result<()> {
        ensure!(status.hold.is_none(), "an operator holds it");
        let timeout = self.arguments.deadline.get_router_timeout();
        let result = self.relay.drain(status, timeout, true);
        // After an error of the admin API, the router may still have the rollout's drain.
        if result.as_ref().is_err_and(|it| it.is::<DrainFailure>()) {
            self.progress.started = None;
            self.save_progress()?;
        }
        result
    }

    fn run_command(&self, address: SocketAddr) -> Result<()> {
        let status = create_operator_command(self.command, address).status();
        let status = status.context("cannot start sh")?;
        ensure!(status.success(), "the command ended with {status}");
        Ok(())
    }

    /// Waits for a process other than `old_incarnation`. It has no status if it, or every node, runs release 0.1.1.
    fn wait_until_ready(
        &mut self,
        address: SocketAddr,
        old_incarnation: Option<u64>,
    ) -> Result<Option<RouterStatus>> {
        let (start_time, timeout) = (Instant::now(), self.arguments.restart_timeout);
        loop {
            let members = self.relay.site().list_members().unwrap_or_default();
            let router = iter_routers(&members).find(|it| {
                it.address == address
                    && it.state == NodeState::Serving
                    && Some(it.incarnation) != old_incarnation
            });
            match router.map(|it| is_router_callable(it, &members)) {
                Some(false) => return Ok(None),
                Some(true) => {
                    if let Some(status) =
                        self.relay.get_status(address).ok().filter(|it| it.is_ready)
                    {
                        return Ok(Some(status));
                    }
                }
                None => {}
            }
            ensure!(
                start_time.elapsed() < timeout,
                "no new process is ready within --restart-timeout = {timeout:?}"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn save_progress(&self) -> Result<()> {
        let content = serde_json::to_vec_pretty(&self.progress)?;
        Ok(write_public_file(&self.path, &content)?)
    }
}

/// The operator's `command` for the member at `address`.
pub fn create_operator_command(command: &str, address: SocketAddr) -> Command {
    let mut shell = Command::new("sh");
    shell
        .args(["-c", command])
        .env("QUIC_HANDOFF_HOST", address.ip().to_string())
        .env("QUIC_HANDOFF_ADDRESS", address.to_string())
        .stdin(Stdio::null())
        .stdout(std::io::stderr());
    shell
}
