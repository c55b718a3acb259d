//! A site whose members can be upgraded, and the upgrades that run in it.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};

use quic_handoff_cluster::{ClusterOptions, Member, PortRange, SiteLayout};
use quic_handoff_config::{NodeConfig, RouterConfig};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

/// Dropping it kills the processes that upgrades started.
pub struct UpgradableSite {
    pub site: TestSite,
    _ports: PortRange,
}

/// A command that runs in the background. Its new process keeps its standard error.
pub struct RunningUpgrade {
    pub child: Child,
    log_path: PathBuf,
}

impl UpgradableSite {
    pub fn start(node_count: usize, edit_options: impl FnOnce(&mut ClusterOptions)) -> Self {
        Self::start_with(node_count, edit_options, |_| {})
    }

    /// `edit_layout` sees each member's `site.upgrade_port`.
    pub fn start_with(
        node_count: usize,
        edit_options: impl FnOnce(&mut ClusterOptions),
        edit_layout: impl FnOnce(&mut SiteLayout),
    ) -> Self {
        let mut ports = PortRange::reserve(64).unwrap();
        let edit_layout = |layout: &mut SiteLayout| {
            let nodes = layout.nodes.iter_mut().map(|node| &mut node.site);
            for site in nodes.chain(layout.routers.iter_mut().map(|router| &mut router.site)) {
                site.upgrade_port = Some(ports.take_address(16).port());
            }
            edit_layout(layout);
        };
        Self {
            site: TestSite::start_with(node_count, edit_options, edit_layout),
            _ports: ports,
        }
    }

    pub fn start_upgrade(&self, mut command: Command) -> RunningUpgrade {
        static NEXT_SERIAL: AtomicU32 = AtomicU32::new(0);
        let serial = NEXT_SERIAL.fetch_add(1, Ordering::Relaxed);
        let log_path = self.site.directory().join(format!("upgrade-{serial}.log"));
        command.stderr(File::create(&log_path).unwrap());
        let child = command.stdout(Stdio::piped()).spawn().unwrap();
        RunningUpgrade { child, log_path }
    }

    pub fn run_upgrade(&mut self, command: Command) -> Outcome {
        self.start_upgrade(command).wait_for_outcome()
    }

    pub fn start_first_upgrade(&self) -> RunningUpgrade {
        self.start_upgrade(create_upgrade_command(self.site.nodes[0].config_path()))
    }

    pub fn upgrade_first_node(&mut self) -> Outcome {
        self.start_first_upgrade().wait_for_outcome()
    }

    /// A `rollout --in-place` whose command is `upgrade OPTIONS` of `program`.
    pub fn create_rollout_command(&self, program: &Path, options: &str) -> Command {
        let words = "rollout --config admin.toml --json --in-place --restart-timeout 50s --exec";
        let mut command = create_command(words.split(' '));
        command.current_dir(self.site.directory()).arg(format!(
            "'{}' upgrade {options} --config \"$PWD/node-$QUIC_HANDOFF_SERVER_ID.toml\"",
            program.display()
        ));
        command
    }

    pub fn get_first_pid(&self) -> u32 {
        self.site.get_status(0).unwrap().process.unwrap().pid
    }

    pub fn edit_first_config(&self, edit: impl FnOnce(&mut NodeConfig)) {
        let mut config = self.site.layout.nodes[0].clone();
        edit(&mut config);
        config.save(self.site.nodes[0].config_path()).unwrap();
    }

    pub fn edit_router_config(&self, edit: impl FnOnce(&mut RouterConfig)) {
        let mut config = self.site.layout.routers[0].clone();
        edit(&mut config);
        config.save(self.site.routers[0].config_path()).unwrap();
    }

    /// A further process for `config`, with a file of its own.
    pub fn prepare_node(&self, name: &str, config: &NodeConfig) -> Member {
        let path = self.site.directory().join(name).with_extension("toml");
        config.save(&path).unwrap();
        Member::new(&get_binary(), "node", path)
    }

    /// A copy of the program, which counts as another release.
    pub fn copy_program(&self) -> PathBuf {
        let path = self.site.directory().join("quic-handoff");
        // A descriptor for writing must not be open in this process, whose other threads fork.
        let status = Command::new("cp").args([&get_binary(), &path]).status();
        assert!(status.unwrap().success());
        path
    }

    /// The running processes that upgrades of this site have started.
    pub fn list_new_pids(&self) -> Vec<u32> {
        let directory = self.site.directory().to_string_lossy();
        let is_new_process = |pid: &u32| {
            let arguments = std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
            arguments.is_ok_and(|it| it.contains("--take-over") && it.contains(&*directory))
        };
        (std::fs::read_dir("/proc").unwrap())
            .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
            .filter(is_new_process)
            .collect()
    }
}

impl Drop for UpgradableSite {
    fn drop(&mut self) {
        for pid in self.list_new_pids() {
            let _ = kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL);
        }
    }
}

impl RunningUpgrade {
    pub fn read_log(&self) -> String {
        std::fs::read_to_string(&self.log_path).unwrap()
    }

    #[track_caller]
    pub fn wait_for_log(&self, text: &str) {
        wait_until(&format!("the upgrade has logged {text:?}"), || {
            self.read_log().contains(text)
        });
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    #[track_caller]
    pub fn wait_for_outcome(mut self) -> Outcome {
        wait_until("the upgrade has ended", || self.has_ended());
        Outcome {
            exit_code: self.child.wait().unwrap().code(),
            stdout: std::io::read_to_string(self.child.stdout.take().unwrap()).unwrap(),
            stderr: self.read_log(),
        }
    }
}

impl Drop for RunningUpgrade {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
        if std::thread::panicking() {
            eprintln!("--- upgrade\n{}", self.read_log());
        }
    }
}

pub fn create_upgrade_command(config_path: &Path) -> Command {
    let mut command = create_command(["upgrade", "--config"]);
    command.arg(config_path);
    command
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}
