//! Partitions, loss and rate limits, made with `nft` and `tc`.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_history::print_progress;

use crate::topology::{NODE_BASE_PORT, Topology};

/// The MTU of an ordinary Ethernet link, which trials on loopback use too.
pub(crate) const MTU: usize = 1500;

/// The packets from one address to another.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flow {
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
}

/// Injects faults into this machine's network.
pub(crate) struct Network {
    topology: Topology,
    next_rule_id: AtomicU32,
    /// Declared here so that it is removed when the trial ends.
    root_qdisc: Mutex<Option<Rule>>,
}

/// A fault in force. Dropping it runs the command that ends it.
pub(crate) struct Rule {
    undo_command: String,
}

impl Drop for Rule {
    fn drop(&mut self) {
        if let Err(error) = run_command(&self.undo_command) {
            print_progress(format_args!("{error:#}"));
        }
    }
}

/// Brings up the loopback interface of a new network namespace.
pub(crate) fn start_loopback() -> Result<()> {
    run_command(&format!("ip link set lo up mtu {MTU}"))
}

impl Network {
    pub fn new(topology: Topology) -> Self {
        Self {
            topology,
            next_rule_id: AtomicU32::new(1),
            root_qdisc: Mutex::new(None),
        }
    }

    /// Drops `percent` of the packets of `flows`.
    pub fn drop_packets(&self, flows: &[Flow], percent: u8) -> Result<Rule> {
        match percent {
            100.. => self.drop_matching(flows, ""),
            _ => self.drop_matching(flows, &format!("numgen random mod 100 < {percent}")),
        }
    }

    /// Drops the packets of `flows` that match the nftables `expression`: on arrival if their
    /// destination is this machine, so that the capture has seen them leave.
    pub fn drop_matching(&self, flows: &[Flow], expression: &str) -> Result<Rule> {
        let rule_id = self.next_rule_id.fetch_add(1, Ordering::Relaxed);
        let table = format!("ip quic_handoff_chaos_{rule_id}");
        let mut command = format!("nft add table {table} ;");
        for hook in ["input", "output"] {
            command +=
                &format!(" add chain {table} {hook} {{ type filter hook {hook} priority 0 ; }} ;");
        }
        for Flow {
            source,
            destination,
        } in flows
        {
            let hook = if self.topology.is_local(*destination) {
                "input"
            } else {
                "output"
            };
            command += &format!(
                " add rule {table} {hook} ip saddr {source} ip daddr {destination} {expression} drop ;"
            );
        }
        run_command(&command)?;
        Ok(Rule {
            undo_command: format!("nft delete table {table}"),
        })
    }

    /// Sends `flow` to a neighbor that does not exist. Returns the routing rule and the device.
    pub fn route_to_unresolved_neighbor(&self, flow: Flow) -> Result<[Rule; 2]> {
        let rule_id = self.next_rule_id.fetch_add(1, Ordering::Relaxed);
        let (name, table) = (format!("unresolved{rule_id}"), 1000 + rule_id);
        run_command(&format!(
            "ip link add {name} up type veth peer name {name}p"
        ))?;
        let device = Rule {
            undo_command: format!("ip link delete {name}"),
        };
        run_command(&format!("ip link set {name}p up arp off"))?;
        run_command(&format!("ip route add default dev {name} table {table}"))?;
        if flow.destination.is_loopback() {
            std::fs::write(
                format!("/proc/sys/net/ipv4/conf/{name}/route_localnet"),
                "1",
            )?;
            // The rule for local addresses must come after the new one.
            run_command("ip rule add pref 10 lookup local")?;
            run_command("ip rule delete pref 0")?;
        }
        let rule = format!(
            "pref 5 from {} to {} lookup {table}",
            flow.source, flow.destination
        );
        run_command(&format!("ip rule add {rule}"))?;
        let undo_command = format!("ip rule delete {rule}");
        Ok([Rule { undo_command }, device])
    }

    /// Sends `flow` through a qdisc that queues up to `max_delay` of traffic. Heartbeats bypass it.
    pub fn limit_rate(
        &self,
        flow: Flow,
        bits_per_second: u64,
        max_delay: Duration,
    ) -> Result<Rule> {
        let device = format!("dev {}", self.topology.interface);
        let filter = "parent 1: protocol ip";
        let mut root_qdisc = self
            .root_qdisc
            .lock()
            .expect("no thread panics with the lock");
        if root_qdisc.is_none() {
            run_command(&format!(
                "tc qdisc add {device} root handle 1: htb direct_qlen 100000"
            ))?;
            *root_qdisc = Some(Rule {
                undo_command: format!("tc qdisc del {device} root"),
            });
            run_command(&format!(
                "tc filter add {device} {filter} prio 1 u32 match ip sport {NODE_BASE_PORT} 0xffff flowid 1:0"
            ))?;
        }
        let rule_id = self.next_rule_id.fetch_add(1, Ordering::Relaxed);
        let class = format!("{device} parent 1: classid 1:{rule_id:x} htb quantum 65536");
        let queue_bytes = (bits_per_second as f64 / 8.0 * max_delay.as_secs_f64()) as u64;
        let Flow {
            source,
            destination,
        } = flow;
        run_command(&format!("tc class add {class} rate {bits_per_second}bit"))?;
        run_command(&format!(
            "tc qdisc add {device} parent 1:{rule_id:x} bfifo limit {queue_bytes}"
        ))?;
        run_command(&format!(
            "tc filter add {device} {filter} prio 2 u32 match ip src {source} match ip dst {destination} flowid 1:{rule_id:x}"
        ))?;
        // Raising the rate, unlike removing the class, lets the queued packets leave in order.
        Ok(Rule {
            undo_command: format!("tc class change {class} rate 100gbit burst 10m cburst 10m"),
        })
    }
}

/// Runs a command whose words are separated by spaces, without a shell.
fn run_command(line: &str) -> Result<()> {
    let mut words = line.split_whitespace();
    let program = words.next().unwrap_or_default();
    // These programs are in sbin, which an ordinary user's PATH may lack.
    let path = std::env::var("PATH").unwrap_or_default() + ":/usr/sbin:/sbin";
    let output = Command::new(program)
        .args(words)
        .env("PATH", path)
        .output()
        .with_context(|| format!("cannot run {program}; install iproute2 and nftables"))?;
    let error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{line}` failed: {}", error.trim());
    Ok(())
}
