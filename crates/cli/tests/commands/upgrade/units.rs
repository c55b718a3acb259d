//! What the units' reload tells systemd. `tests/systemd/run` checks the effects under systemd itself.

use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};

use quic_handoff_cluster::{Member, receive_notification};
use rustix::process::Signal;

use super::failures::INTERIM_START;
use super::site::{UpgradableSite, create_upgrade_command, send_signal};
use super::{read_reload_command, stop_router};
use crate::previous_release::build_previous_release;
use crate::support::*;

/// A process that was named as the main one, and its parent at that time.
#[derive(Clone, Copy, Debug)]
struct MainProcess {
    pid: u32,
    parent_pid: Option<u32>,
}

/// Records the `MAINPID=` notifications of one member.
struct Supervisor {
    socket_path: PathBuf,
    role: &'static str,
    config_path: PathBuf,
    first_pid: u32,
    main_processes: Arc<Mutex<Vec<MainProcess>>>,
}

impl Supervisor {
    /// Restarts `member` with `NOTIFY_SOCKET`.
    fn start(role: &'static str, member: &mut Member) -> Self {
        let socket_path = member.config_path().with_extension("notify");
        let socket = UnixDatagram::bind(&socket_path).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        (member.environment).push(("NOTIFY_SOCKET".into(), socket_path.clone().into()));
        member.restart().unwrap();
        let receive = move || receive_notification(&socket).ok();
        assert_eq!(receive().unwrap(), "READY=1");
        let main_processes = Arc::<Mutex<Vec<_>>>::default();
        let recorded = main_processes.clone();
        std::thread::spawn(move || {
            for message in std::iter::from_fn(receive) {
                if let Some(pid) = message.strip_prefix("MAINPID=") {
                    let pid = pid.parse().unwrap();
                    let parent_pid = read_parent_pid(pid);
                    recorded
                        .lock()
                        .unwrap()
                        .push(MainProcess { pid, parent_pid });
                }
            }
        });
        Self {
            socket_path,
            role,
            config_path: member.config_path().to_owned(),
            first_pid: member.pid().unwrap(),
            main_processes,
        }
    }

    fn create_reload_command(&self, program: &Path) -> Command {
        let mut command = read_reload_command(self.role, program, &self.config_path);
        command.env("NOTIFY_SOCKET", &self.socket_path);
        command.env("MAINPID", self.get_main_pid().to_string());
        command
    }

    fn get_main_pid(&self) -> u32 {
        let main_processes = self.main_processes.lock().unwrap();
        main_processes.last().map_or(self.first_pid, |it| it.pid)
    }

    #[track_caller]
    fn wait_for_main_pid(&self, expected_pid: u32) {
        wait_until("the survivor is the main process", || {
            self.get_main_pid() == expected_pid
        });
    }
}

fn read_parent_pid(pid: u32) -> Option<u32> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("PPid:"))?;
    value.trim().parse().ok()
}

#[test]
fn main_process_is_never_a_child_of_the_reload_command() {
    check_main_processes(&get_binary(), None);
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn main_process_is_never_a_child_of_a_reload_from_or_to_the_previous_release() {
    check_main_processes(&build_previous_release(), Some(&get_binary()));
    check_main_processes(&get_binary(), Some(&build_previous_release()));
}

/// systemd kills a main process that is not its child at a stop, and misses its crash.
/// Without `new_binary`, the reload runs a copy of this build.
fn check_main_processes(old_binary: &Path, new_binary: Option<&Path>) {
    for role in ["node", "router"] {
        let mut site = UpgradableSite::start(1, |options| options.binary = old_binary.into());
        let new_binary = new_binary.map_or_else(|| site.copy_program(), PathBuf::from);
        let member = match role {
            "node" => &mut site.site.nodes[0],
            _ => &mut site.site.routers[0],
        };
        let supervisor = Supervisor::start(role, member);
        site.site.wait_until_serving().unwrap();
        let clients = site.site.connect_clients(10);
        let reload = site.start_upgrade(supervisor.create_reload_command(&new_binary));
        reload.wait_for_outcome().expect_success();
        supervisor.wait_for_main_pid(site.list_new_pids()[0]);
        // The process that has adopted it stands for systemd.
        let reaper_pid = read_parent_pid(site.list_new_pids()[0]).unwrap();
        for process in supervisor.main_processes.lock().unwrap().iter() {
            assert!(
                process.parent_pid.is_none_or(|pid| pid == reaper_pid),
                "{role}: {process:?}"
            );
        }
        verify_clients(clients);
    }
}

#[test]
fn either_process_of_a_reload_can_die_without_ending_the_main_process() {
    for kills_old_process in [true, false] {
        let mut site = UpgradableSite::start(1, |_| {});
        let supervisor = Supervisor::start("node", &mut site.site.nodes[0]);
        site.site.wait_until_serving().unwrap();
        stop_router(&mut site.site, 0);
        let reload = site.start_upgrade(supervisor.create_reload_command(&site.copy_program()));
        reload.wait_for_log(INTERIM_START);
        let mut pids = [supervisor.first_pid, site.list_new_pids()[0]];
        wait_until("neither process is the main one", || {
            !pids.contains(&supervisor.get_main_pid())
        });
        pids.rotate_left(usize::from(!kills_old_process));
        send_signal(pids[0], Signal::KILL);
        site.site.routers[0].start().unwrap();
        assert_ne!(reload.wait_for_outcome().exit_code, Some(0));
        supervisor.wait_for_main_pid(pids[1]);
        assert_eq!(site.get_first_pid(), pids[1]);
    }
}

#[test]
fn sigterm_to_the_main_process_of_a_reload_stops_both_processes() {
    let mut site = UpgradableSite::start(1, |_| {});
    let supervisor = Supervisor::start("node", &mut site.site.nodes[0]);
    site.site.wait_until_serving().unwrap();
    stop_router(&mut site.site, 0);
    let reload = site.start_upgrade(supervisor.create_reload_command(&site.copy_program()));
    reload.wait_for_log(INTERIM_START);
    wait_until("the watcher is the main process", || {
        supervisor.get_main_pid() != supervisor.first_pid
    });
    send_signal(supervisor.get_main_pid(), Signal::TERM);
    site.site.routers[0].start().unwrap();
    wait_until("both processes have exited", || {
        !site.site.nodes[0].is_running() && site.list_new_pids().is_empty()
    });
}

#[test]
fn sighup_to_the_main_process_of_a_reload_reaches_the_node() {
    let mut site = UpgradableSite::start(1, |_| {});
    let supervisor = Supervisor::start("node", &mut site.site.nodes[0]);
    site.site.wait_until_serving().unwrap();
    stop_router(&mut site.site, 0);
    let reload = site.start_upgrade(supervisor.create_reload_command(&site.copy_program()));
    reload.wait_for_log(INTERIM_START);
    wait_until("the watcher is the main process", || {
        supervisor.get_main_pid() != supervisor.first_pid
    });
    send_signal(supervisor.get_main_pid(), Signal::HUP);
    wait_until("the old process has reloaded", || {
        has_logged(&site.site.nodes[0], "reloaded")
    });
    site.site.routers[0].start().unwrap();
    reload.wait_for_outcome().expect_success();
}

#[test]
fn upgrade_from_a_shell_does_not_take_a_member_out_of_its_unit() {
    let mut site = UpgradableSite::start(1, |_| {});
    let supervisors = [
        Supervisor::start("router", &mut site.site.routers[0]),
        Supervisor::start("node", &mut site.site.nodes[0]),
    ];
    for supervisor in supervisors {
        let command = create_upgrade_command(&supervisor.config_path);
        (site.run_upgrade(command)).expect_failure(1, &["use `systemctl reload`"]);
    }
    (site.site.iter_members()).for_each(|member| member.check_running().unwrap());
}

#[test]
fn reload_of_a_router_fails_if_its_site_address_has_changed() {
    let mut site = UpgradableSite::start(1, |_| {});
    let supervisor = Supervisor::start("router", &mut site.site.routers[0]);
    site.edit_router_config(|config| config.site.address.set_ip([127, 0, 0, 2].into()));
    let command = supervisor.create_reload_command(&get_binary());
    (site.run_upgrade(command)).expect_failure(1, &["site.address must stay"]);
}

#[test]
fn reload_of_a_router_fails_if_it_refuses_its_keyring() {
    let mut site = UpgradableSite::start(1, |_| {});
    let other_site = TestSite::prepare_with(1, |_| {}, |_| {});
    let get_keyring = |site: &TestSite| site.directory().join(&site.layout.routers[0].keyring);
    std::fs::copy(get_keyring(&other_site), get_keyring(&site.site)).unwrap();
    for program in [get_binary(), site.copy_program()] {
        let command = read_reload_command("router", &program, site.site.routers[0].config_path());
        (site.run_upgrade(command)).expect_failure(1, &["lacks the key that the router uses"]);
    }
}

#[test]
fn upgraded_last_node_waits_for_the_peer_of_its_predecessor_after_sigterm() {
    let mut site = UpgradableSite::start(2, |_| {});
    let clients = site.site.connect_clients(10);
    assert!(site.site.nodes[1].terminate(TIMEOUT).unwrap().success());
    wait_until("the site has forgotten node 2", || {
        site.site.get_status(0).unwrap().node_count == 1
    });
    site.upgrade_first_node().expect_success();
    send_signal(site.get_first_pid(), Signal::TERM);
    wait_until("the shutdown has started", || {
        site.site.get_status(0).unwrap().drain.is_some()
    });
    site.site.nodes[1].start().unwrap();
    wait_until("node 1 has exited", || site.site.get_status(0).is_err());
    verify_clients(clients);
}

/// With systemd's default limit, the sixth failed start in 10 s would be the last.
#[test]
fn units_restart_without_a_start_limit() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/systemd");
    for role in ["node", "router", "connector"] {
        let path = directory.join(format!("quic-handoff-{role}.service"));
        let unit = std::fs::read_to_string(path).unwrap();
        let (unit_section, service_section) = unit.split_once("\n[Service]\n").unwrap();
        assert!(
            unit_section.contains("\nStartLimitIntervalSec=0\n"),
            "{role}"
        );
        assert!(
            service_section.contains("\nRestart=on-failure\nRestartSec=1\n"),
            "{role}"
        );
    }
}
