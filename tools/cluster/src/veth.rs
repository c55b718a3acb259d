//! A site on an Ethernet segment: each member has a network namespace, and a veth pair to a bridge.
//! The caller's namespace has the bridge and the clients. It needs root and iproute2.

use std::ffi::OsString;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};
use quic_handoff_config::ReplyMode;

use crate::{ClusterOptions, Namespace, SiteLayout, run_script};

const SITE_PORT: u16 = 7000;
const METRICS_PORT: u16 = 9464;

/// The namespaces of a site's members, the routers first.
#[derive(Debug)]
pub struct VethNetwork(Vec<Namespace>);

impl VethNetwork {
    /// The address that every member has on its loopback interface.
    pub const SERVICE_ADDRESS: SocketAddr =
        SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 443);

    /// Creates the bridge, and `member_count` namespaces whose interfaces have `queue_count` queues.
    /// The caller must be in a namespace of its own.
    pub fn create(member_count: usize, queue_count: usize) -> Result<Self> {
        run_script(
            "ip link set lo up
             echo 0 2> /dev/null > /proc/sys/net/bridge/bridge-nf-call-iptables || true
             ip link add site address 02:00:00:00:00:01 up type bridge
             ip address add 10.9.0.1/24 dev site",
        )?;
        let queues = format!("numtxqueues {queue_count} numrxqueues {queue_count}");
        let create_member = |index| {
            let namespace = Namespace::create()?;
            run_script(&format!(
                "ip link add member{index} {queues} type veth peer name uplink {queues} netns {}
                 ip link set member{index} master site up",
                namespace.pid()
            ))?;
            namespace.run_script(&format!(
                "ip link set lo up
                 ip link set uplink up
                 ip address add {}/24 dev uplink
                 ip address add {} dev lo
                 ip route add default via 10.9.0.1",
                Self::get_member_ip(index),
                Self::SERVICE_ADDRESS.ip()
            ))?;
            Ok(namespace)
        };
        (0..member_count)
            .map(create_member)
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Like [`SiteLayout::generate`]. It routes the service address to the routers, or without any to
    /// the nodes.
    pub fn generate_layout(&self, options: &ClusterOptions) -> Result<SiteLayout> {
        let (router_count, member_count) = (
            options.router_count,
            options.router_count + options.node_count,
        );
        ensure!(
            member_count <= self.0.len(),
            "the site has {member_count} members, but the veth network has {} namespaces",
            self.0.len()
        );
        let get_site_address = |index| SocketAddr::new(Self::get_member_ip(index), SITE_PORT);
        let mut layout = SiteLayout::generate(&ClusterOptions {
            router_addresses: (0..router_count).map(get_site_address).collect(),
            node_addresses: (router_count..member_count).map(get_site_address).collect(),
            service_address: Some(Self::SERVICE_ADDRESS),
            ..options.clone()
        })?;
        for node in &mut layout.nodes {
            node.service.nodes_receive = true;
            node.metrics_address = Some((node.site.address.ip(), METRICS_PORT).into());
        }
        for router in &mut layout.routers {
            router.metrics_address = Some((router.site.address.ip(), METRICS_PORT).into());
        }
        let get_prefix = |index: usize| {
            (
                Self::get_member_ip(index),
                self.0[index].build_command_prefix(),
            )
        };
        layout.command_prefixes = (0..member_count).map(get_prefix).collect();
        let has_router = router_count > 0 || options.mode == ReplyMode::Relay;
        route_service_address(if has_router {
            router_count
        } else {
            member_count
        })?;
        Ok(layout)
    }

    /// The address of a member's `uplink` interface.
    pub fn get_member_ip(index: usize) -> IpAddr {
        [10, 9, 0, 10 + index as u8].into()
    }

    /// A process in a member's namespace.
    pub fn get_member_pid(&self, index: usize) -> u32 {
        self.0[index].pid()
    }

    /// Runs a shell script in a member's namespace.
    pub fn run_script(&self, index: usize, script: &str) -> Result<()> {
        self.0[index].run_script(script)
    }

    /// Routes the service address to one namespace, and returns the words that run a command there.
    pub fn prepare_single_server(&self) -> Result<Vec<OsString>> {
        route_service_address(1)?;
        Ok(self.0[0].build_command_prefix())
    }
}

fn route_service_address(member_count: usize) -> Result<()> {
    let format_next_hop = |index| format!(" nexthop via {}", VethNetwork::get_member_ip(index));
    run_script(&format!(
        "echo 1 > /proc/sys/net/ipv4/fib_multipath_hash_policy
         ip route replace {}{}",
        VethNetwork::SERVICE_ADDRESS.ip(),
        (0..member_count).map(format_next_hop).collect::<String>()
    ))
}
