//! The sections that nodes and routers have in common.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use quic_handoff_types::ReplyMode;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::HostAddress;
use crate::error::{Validation, require, require_range};

/// The most addresses that a generated file has in `site.seeds`.
pub const MAX_SEEDS: usize = 8;

/// The most worker threads of one process.
pub const MAX_WORKERS: usize = 255;

/// The number of consecutive ports, from the port of `site.address`, that a member binds.
pub const fn count_site_ports(worker_count: usize) -> usize {
    1 + 2 * worker_count
}

/// The `[site]` section: how a member reaches the other members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteConfig {
    /// The site's name, one lowercase DNS label.
    pub name: String,
    /// The IP address and base port, for TCP and UDP. The next `2 × workers` UDP ports are bound too.
    pub address: SocketAddr,
    /// The address that other members send to, behind a NAT or a proxy.
    pub advertised_address: Option<SocketAddr>,
    /// The base port during an upgrade in place. The default is the site port plus 512.
    pub upgrade_port: Option<u16>,
    /// A few members to contact at the start, as `IP:PORT` or `HOST:PORT`. One live seed is enough.
    ///
    /// The member's own address may be included. A host name stands for all of its addresses.
    #[serde(default)]
    #[schemars(with = "Vec<String>")]
    pub seeds: Vec<HostAddress>,
    /// The MTU between members, with IP and UDP headers, at least 1280.
    #[serde(default = "get_default_mtu")]
    pub mtu: usize,
    /// The silence after which the site evicts this node, at least 1 s. The default is twice
    /// `transport.idle_timeout`, plus 10 s. A router's applies to the nodes without one.
    #[serde(
        default,
        with = "crate::duration",
        skip_serializing_if = "Option::is_none"
    )]
    #[schemars(with = "Option<String>")]
    pub eviction_timeout: Option<Duration>,
    /// A shell command, for nodes only, that exits with 0 if a silent node's machine is off.
    pub fence_command: Option<String>,
}

const fn get_default_mtu() -> usize {
    1500
}

impl SiteConfig {
    /// A section with no seeds and default settings.
    pub fn new(name: &str, address: SocketAddr) -> Self {
        Self {
            name: name.to_owned(),
            address,
            advertised_address: None,
            upgrade_port: None,
            seeds: Vec::new(),
            mtu: get_default_mtu(),
            eviction_timeout: None,
            fence_command: None,
        }
    }

    /// The address that other members send to.
    pub fn reachable_address(&self) -> SocketAddr {
        self.advertised_address.unwrap_or(self.address)
    }

    /// `upgrade_port`, or else the first port that no number of workers makes the member bind.
    pub fn get_upgrade_port(&self) -> u16 {
        let offset = count_site_ports(MAX_WORKERS).next_power_of_two() as u16;
        (self.upgrade_port).unwrap_or(self.address.port().saturating_add(offset))
    }

    /// The section for the interim process of an in-place upgrade, which has `worker_count` workers.
    pub fn create_interim(&self, worker_count: usize) -> Result<Self, String> {
        let (port, port_count) = (self.get_upgrade_port(), count_site_ports(worker_count));
        if usize::from(port.abs_diff(self.address.port())) < port_count {
            return Err(format!(
                "site.upgrade_port = {port}: must be at least {port_count} from the port of site.address"
            ));
        }
        let mut interim = self.clone();
        interim.seeds.push(self.reachable_address().into());
        let offset = port.wrapping_sub(self.address.port());
        for address in [&mut interim.address]
            .into_iter()
            .chain(&mut interim.advertised_address)
        {
            address.set_port(address.port().wrapping_add(offset));
        }
        (interim.validate(worker_count))
            .map_err(|error| format!("site.upgrade_port = {port}: {error}"))?;
        Ok(interim)
    }

    /// The address at which a process on the same machine reaches the member.
    pub fn local_address(&self) -> SocketAddr {
        let ip = match self.address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        SocketAddr::new(ip, self.address.port())
    }

    /// The addresses of `seeds` in the family of `address`. A name without one is logged and
    /// skipped. If that leaves none it is an error, because the member would form a site of its own.
    pub fn resolve_seeds(&self) -> io::Result<Vec<SocketAddr>> {
        let (mut addresses, mut failures) = (Vec::new(), Vec::new());
        for seed in &self.seeds {
            let previous_count = addresses.len();
            let is_usable = |address: &SocketAddr| address.is_ipv4() == self.address.is_ipv4();
            match seed.resolve() {
                Ok(resolved) => addresses.extend(resolved.into_iter().filter(is_usable)),
                Err(error) => {
                    failures.push(format!("{seed}: {error}"));
                    continue;
                }
            }
            if addresses.len() == previous_count {
                failures.push(format!("{seed}: no address in the family of site.address"));
            }
        }
        if !failures.is_empty() {
            let message = format!("cannot resolve site.seeds: {}", failures.join("; "));
            if addresses.is_empty() {
                return Err(io::Error::other(message));
            }
            tracing::warn!("{message}");
        }
        Ok(addresses)
    }

    /// The addresses at which a host name in `seeds` names this member, although it does not bind them:
    /// those of this machine with the port of `address`, at which no other process listens. A machine's
    /// name often has several, or 127.0.1.1.
    pub fn list_seed_aliases(&self) -> Vec<SocketAddr> {
        let names = (self.seeds.iter()).filter(|seed| matches!(seed, HostAddress::Name(..)));
        // `resolve_seeds` reports the failures.
        let addresses = names.flat_map(|name| name.resolve().unwrap_or_default());
        let is_alias = |seed: &SocketAddr| {
            seed.port() == self.address.port()
                && *seed != self.address
                && is_local_address(*seed).unwrap_or(false)
                && (self.address.ip().is_unspecified() || UdpSocket::bind(seed).is_ok())
        };
        addresses.filter(is_alias).collect()
    }

    /// Whether `seeds` is empty or names this member, which may then start a site alone.
    pub fn is_own_seed(&self) -> bool {
        let mut addresses = (self.seeds.iter()).flat_map(|seed| seed.resolve().unwrap_or_default());
        self.seeds.is_empty()
            || addresses.any(|seed| [self.address, self.reachable_address()].contains(&seed))
            || !self.list_seed_aliases().is_empty()
    }

    /// The largest UDP payload that fits in `mtu`.
    pub fn max_datagram_size(&self) -> usize {
        let ip_header_size = if self.address.is_ipv4() { 20 } else { 40 };
        self.mtu - ip_header_size - 8
    }

    /// Checks the section of a member with `worker_count` workers.
    pub fn validate(&self, worker_count: usize) -> Validation {
        validate_site_name("site.name", &self.name)?;
        require_range("workers", worker_count, 1, MAX_WORKERS)?;
        let port_count = count_site_ports(worker_count);
        let addresses = [
            ("site.address", Some(self.address)),
            ("site.advertised_address", self.advertised_address),
        ];
        for (key, address) in addresses {
            let Some(address) = address else { continue };
            require(
                address.port() != 0 && usize::from(address.port()) + port_count <= 1 << 16,
                key,
                address,
                format_args!(
                    "{worker_count} workers need {port_count} consecutive ports between 1 and 65535"
                ),
            )?;
        }
        require(
            !self.reachable_address().ip().is_unspecified(),
            "site.address",
            self.address,
            "other members cannot send to a wildcard address; name an IP address here or in site.advertised_address",
        )?;
        for seed in &self.seeds {
            let HostAddress::Ip(seed) = seed else {
                continue;
            };
            require(
                seed.is_ipv4() == self.address.is_ipv4() && seed.port() != 0,
                "site.seeds",
                seed,
                "must have a port, and the address family of site.address",
            )?;
        }
        require_range(
            "site.eviction_timeout",
            self.eviction_timeout,
            Duration::from_secs(1),
            Duration::from_secs(86_400 * 365),
        )?;
        require(
            (self.fence_command.as_ref()).is_none_or(|it| !it.trim().is_empty()),
            "site.fence_command",
            "\"\"",
            "an empty command would report every silent node as off; remove the key instead",
        )?;
        require_range("site.mtu", self.mtu, 1280, 65535)
    }
}

/// Whether `address` is on this machine. Binding it proves nothing under `ip_nonlocal_bind`, but the
/// kernel chooses a local address as the source of the route to itself.
pub fn is_local_address(address: SocketAddr) -> io::Result<bool> {
    Ok(find_source_ip(address)? == address.ip() || address.ip().is_loopback())
}

/// The source address of the route to `address`. No packet is sent.
pub fn find_source_ip(address: SocketAddr) -> io::Result<IpAddr> {
    let socket = match address {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }?;
    socket.connect(address)?;
    Ok(socket.local_addr()?.ip())
}

/// A site name is one DNS label, because certificates carry it in a DNS name.
pub(crate) fn validate_site_name(key: &str, name: &str) -> Validation {
    let is_label = (1..=63).contains(&name.len())
        && !name.starts_with('-')
        && !name.ends_with('-')
        && name
            .bytes()
            .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'));
    require(
        is_label,
        key,
        format_args!("{name:?}"),
        "must be 1 to 63 lowercase letters, digits or inner hyphens",
    )
}

/// The `[service]` section: the addresses that clients connect to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    /// The addresses that clients connect to: at most one IPv4 and one IPv6 address, and no wildcard.
    pub addresses: Vec<SocketAddr>,
    /// In `"relay"` mode routers send the replies, and in `"direct"` mode nodes do.
    #[serde(default)]
    #[schemars(with = "String")]
    pub mode: ReplyMode,
    /// Whether a `direct` node also receives on those addresses. Set it to `false` if a router on the same
    /// machine does.
    #[serde(
        default = "get_default_nodes_receive",
        skip_serializing_if = "Clone::clone"
    )]
    #[schemars(!skip_serializing_if)]
    pub nodes_receive: bool,
}

const fn get_default_nodes_receive() -> bool {
    true
}

impl ServiceConfig {
    /// A section with default settings.
    pub fn new(addresses: Vec<SocketAddr>, mode: ReplyMode) -> Self {
        Self {
            addresses,
            mode,
            nodes_receive: get_default_nodes_receive(),
        }
    }

    /// The addresses on which a node receives.
    pub fn list_node_addresses(&self) -> &[SocketAddr] {
        match self.mode == ReplyMode::Direct && self.nodes_receive {
            true => &self.addresses,
            false => &[],
        }
    }

    pub(crate) fn validate(&self) -> Validation {
        let ipv4_count = self.addresses.iter().filter(|a| a.is_ipv4()).count();
        require(
            !self.addresses.is_empty() && ipv4_count <= 1 && self.addresses.len() - ipv4_count <= 1,
            "service.addresses",
            format_args!("{:?}", self.addresses),
            "must hold one IPv4 address, one IPv6 address, or one of each",
        )?;
        self.addresses.iter().try_for_each(|address| {
            require(
                address.port() != 0 && !address.ip().is_unspecified(),
                "service.addresses",
                address,
                "must name the IP address and port that clients send to, because replies come from it",
            )
        })
    }
}

/// One worker for each available core.
pub(crate) fn get_default_worker_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_WORKERS))
}
