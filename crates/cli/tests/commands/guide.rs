//! Runs every shell block of `docs/operations.md` under load. The scripts in `guide/` stand in for SSH and
//! systemd, and no package is installed.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use quic_handoff_admin::{Client, NodeState, SiteTls};
use quic_handoff_cluster::{ClusterDescription, run_in_new_namespace};
use quic_handoff_config::AdminConfig;
use quic_handoff_load::Generator;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::support::*;
use crate::zone_network::{
    ROUTER_IPS, SERVICE_ADDRESSES, ZoneNetwork, is_first_router_used, start_health_checks,
};

const GUIDE: &str = include_str!("../../../../docs/operations.md");
const CLIENTS_PER_FAMILY: u64 = 20;
const CLIENT_COUNT: u64 = 2 * CLIENTS_PER_FAMILY;
/// The router, nodes 1 and 2, and the node that joins. The last two are in the rack `r12`.
const ZONE_A: [Ipv4Addr; 4] = [
    ROUTER_IPS[0],
    Ipv4Addr::new(10, 0, 0, 11),
    Ipv4Addr::new(10, 0, 0, 12),
    Ipv4Addr::new(10, 0, 0, 13),
];
const ZONE_B: [Ipv4Addr; 3] = [
    ROUTER_IPS[1],
    Ipv4Addr::new(10, 0, 1, 11),
    Ipv4Addr::new(10, 0, 1, 12),
];

struct Workstation {
    directory: TempDir,
    network: ZoneNetwork,
    remaining_blocks: VecDeque<&'static str>,
}

impl Workstation {
    fn create() -> Self {
        let blocks = GUIDE.split("```sh\n").skip(1);
        let workstation = Self {
            directory: tempfile::tempdir().unwrap(),
            network: ZoneNetwork::create(ZONE_A.into_iter().chain(ZONE_B)),
            remaining_blocks: blocks.map(|it| it.split("```").next().unwrap()).collect(),
        };
        symlink(get_binary(), workstation.get_path("quic-handoff")).unwrap();
        for name in ["sudo", "scp", "dpkg"] {
            symlink("/bin/true", workstation.get_path(name)).unwrap();
        }
        workstation.run_script(
            "printf '#!/bin/sh\\nexec systemctl poweroff' >poweroff; chmod +x poweroff",
        );
        for (ip, namespace) in &workstation.network.machines {
            workstation.run_script(&format!(
                "mkdir {ip}; echo {} >{ip}/namespace
                 echo quic-handoff:x:0:0::/: >{ip}/passwd; echo quic-handoff:x:0: >{ip}/group",
                namespace.pid()
            ));
        }
        workstation
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Functions and the lists of machines last from one script to the next.
    #[track_caller]
    fn run_script(&self, script: &str) -> Outcome {
        let directory = self.directory.path();
        let scripts = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/guide");
        let path = std::env::var("PATH").unwrap();
        let mut command = Command::new("timeout");
        command
            .args(["300", "bash", "-o", "pipefail", "-exc"])
            .arg(format!(
                "touch state; . ./state 2>/dev/null\n{script}\ntest $? = 0
                 {{ declare -f; echo \"NODES='$NODES' ROUTERS='$ROUTERS'\"; }} >state"
            ))
            .current_dir(directory)
            .env("PATH", format!("{}:{scripts}:{path}", directory.display()))
            .env("MACHINES", directory);
        let start_time = std::time::Instant::now();
        let outcome = run_to_completion(command).expect_success();
        println!(
            "{:?} for:\n{script}\n{}",
            start_time.elapsed(),
            outcome.stdout
        );
        outcome
    }

    /// Runs the guide's next block, which must contain `fragment`.
    #[track_caller]
    fn run_next_block(&mut self, fragment: &str) -> Outcome {
        let block = self.remaining_blocks.pop_front().unwrap();
        assert!(block.contains(fragment), "{block}");
        self.run_script(block)
    }

    fn connect_clients(&self) -> [Generator; 2] {
        SERVICE_ADDRESSES.map(|address| {
            let description = ClusterDescription {
                service_address: address.parse().unwrap(),
                server_name: "play.example.com".into(),
                ca_certificate: self.get_path("site/ca.pem"),
                admin_config: self.get_path("site/admin.toml"),
                nodes: Vec::new(),
                routers: Vec::new(),
            };
            connect_clients(create_client_options(
                &description,
                CLIENTS_PER_FAMILY as usize,
            ))
        })
    }

    fn connect_admin(&self, ip: Ipv4Addr) -> Result<Client, quic_handoff_admin::Error> {
        let config = AdminConfig::load(&self.get_path("site/admin.toml")).unwrap();
        let tls = SiteTls::new(&config.load_credentials().unwrap());
        Client::connect(&tls, (ip, 7000).into())
    }

    /// The state and the connection count of each member at `ips` that node 3 hears.
    fn list_members(&self, ips: &[Ipv4Addr]) -> Vec<(String, u64)> {
        let mut client = self.connect_admin(ZONE_B[1]).unwrap();
        (client.list_members().unwrap().iter())
            .filter(|it| ips.iter().any(|&ip| it.address.ip() == ip))
            .map(|it| (it.state.to_string(), it.connections))
            .collect()
    }

    #[track_caller]
    fn wait_for_members(&self, ips: &[Ipv4Addr], state: &str, connection_count: u64) {
        wait_until(
            &format!("{ips:?} are {state}, with {connection_count} connections"),
            || {
                let members = self.list_members(ips);
                members.len() == ips.len()
                    && members.iter().all(|it| it.0 == state)
                    && members.iter().map(|it| it.1).sum::<u64>() == connection_count
            },
        );
    }

    fn power_off(&self, ip: Ipv4Addr) {
        self.network.set_power(ip, false);
        self.run_script(&format!("test ! -e {ip}/pid || ssh root@{ip} poweroff"));
    }

    /// Powers held machines off, and on again once the site has noticed.
    fn cycle_power(&self, ips: &[Ipv4Addr]) {
        ips.iter().for_each(|&ip| self.power_off(ip));
        wait_until("the machines are gone", || {
            self.list_members(ips).is_empty()
        });
        for &ip in ips {
            self.network.set_power(ip, true);
            self.run_script(&format!("ssh root@{ip} systemctl boot"));
        }
        // Until the new process announces itself, a member can list its predecessor, which was drained too.
        for &ip in ips.iter().filter(|ip| !ROUTER_IPS.contains(ip)) {
            wait_until(&format!("{ip} has restarted"), || {
                let status = self.connect_admin(ip).and_then(|mut it| it.get_status());
                status.is_ok_and(|it| it.state == NodeState::Drained)
            });
        }
        self.wait_for_members(ips, "drained", 0);
    }
}

impl Drop for Workstation {
    fn drop(&mut self) {
        for ip in self.network.machines.keys() {
            let read_file = |name| std::fs::read_to_string(self.get_path(&format!("{ip}/{name}")));
            let pid = read_file("pid").ok().and_then(|it| it.trim().parse().ok());
            if let Some(pid) = pid.and_then(Pid::from_raw) {
                let _ = kill_process(pid, Signal::KILL);
            }
            if std::thread::panicking() {
                let log = read_file("log").unwrap_or_default();
                let lines = Vec::from_iter(log.lines());
                eprintln!(
                    "--- {ip}\n{}",
                    lines[lines.len().saturating_sub(20)..].join("\n")
                );
            }
        }
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn operations_guide_loses_only_the_clients_of_a_machine_without_power() {
    run_in_new_namespace(|| {
        let mut guide = Workstation::create();
        let _health_checks = start_health_checks();
        for fragment in ["dpkg", "init", "start_members"] {
            guide.run_next_block(fragment);
        }
        let clients = guide.connect_clients();
        guide.wait_for_members(&ZONE_A[..3], "serving", CLIENT_COUNT);
        guide.run_next_block("join");
        wait_until("the new node has connections", || {
            guide.list_members(&ZONE_A[3..]).iter().any(|it| it.1 > 0)
        });
        guide.run_next_block("rollout");
        let outcome = guide.run_next_block("keys");
        assert_eq!(outcome.stdout.matches("is the only key").count(), 2);
        guide.wait_for_members(&ZONE_A, "serving", CLIENT_COUNT);

        guide.run_next_block("rack=r12 --hold");
        guide.cycle_power(&ZONE_A[2..]);
        guide.wait_for_members(&ZONE_A[..2], "serving", CLIENT_COUNT);
        guide.run_next_block("undrain");

        guide.run_next_block("zone=a --hold");
        guide.cycle_power(&ZONE_A);
        guide.wait_for_members(&ZONE_B, "serving", CLIENT_COUNT);
        guide.run_next_block("undrain");
        wait_until("the route has returned", is_first_router_used);
        let later_clients = guide.connect_clients();
        guide.wait_for_members(&ZONE_A, "serving", CLIENT_COUNT);

        let expected_lost_count = guide.list_members(&ZONE_A[2..3])[0].1;
        guide.power_off(ZONE_A[2]);
        wait_until("node 2 is silent", || {
            guide.list_members(&ZONE_A[2..3]).is_empty()
        });
        guide.run_next_block("declare-dead");
        assert!(guide.remaining_blocks.is_empty());
        drop(clients.map(verify_clients));
        let reports = later_clients.map(|it| it.stop().unwrap());
        let lost_count: u64 = reports.iter().map(|it| it.lost_count).sum();
        assert_eq!(lost_count, expected_lost_count);
        assert!(reports.iter().all(|it| it.violation_count == 0));
    });
}
