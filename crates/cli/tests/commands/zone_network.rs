//! Two data centres, 30 ms apart, with a network namespace for each machine. The test's own namespace holds
//! the clients, and routes between `10.0.0.0/24` in zone `a` and `10.0.1.0/24` in zone `b`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::mpsc;
use std::time::Duration;

use quic_handoff_bench::{DelayLine, ROUTING_TABLE};
use quic_handoff_cluster::{Namespace, run_script};

pub const SERVICE_ADDRESSES: [&str; 2] = ["192.0.2.1:443", "[2001:db8::1]:443"];
pub const METRICS_PORT: u16 = 9100;
/// The router of each zone. The clients are nearer to the first.
pub const ROUTER_IPS: [Ipv4Addr; 2] = [Ipv4Addr::new(10, 0, 0, 10), Ipv4Addr::new(10, 0, 1, 10)];
const ROUND_TRIP: Duration = Duration::from_millis(30);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The bridge of each zone.
const BRIDGES: [&str; 2] = ["site", "remote"];

pub struct ZoneNetwork {
    pub machines: BTreeMap<Ipv4Addr, Namespace>,
    _delay_line: DelayLine,
}

impl ZoneNetwork {
    /// The service addresses are routed to the first router, and not yet assigned.
    pub fn create(ips: impl IntoIterator<Item = Ipv4Addr>) -> Self {
        run_script(
            "ip link set lo up
             echo 0 > /proc/sys/net/ipv4/conf/default/rp_filter
             echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad",
        )
        .unwrap();
        for (zone, bridge) in BRIDGES.into_iter().enumerate() {
            run_script(&format!(
                "ip link add {bridge} address 02:00:00:00:00:0{zone} up type bridge
                 ip address add 10.0.{zone}.1/24 dev {bridge}
                 ip address add fd00:{zone}::1/64 dev {bridge}
                 ip rule add iif {bridge} to 10.0.{}.0/24 table {ROUTING_TABLE}",
                1 - zone
            ))
            .unwrap();
        }
        let network = Self {
            _delay_line: std::thread::spawn(start_delay_line).join().unwrap(),
            machines: (ips.into_iter().map(|ip| (ip, create_machine(ip)))).collect(),
        };
        route_service_addresses(ROUTER_IPS[0]);
        network
    }

    /// A machine without power answers nothing, not even with an error.
    pub fn set_power(&self, ip: Ipv4Addr, is_on: bool) {
        let state = if is_on { "up" } else { "down" };
        run_script(&format!("ip link set to{ip} {state}")).unwrap();
    }
}

/// The line's thread inherits the caller's priority. With an ordinary one, a busy machine delays packets by seconds.
fn start_delay_line() -> DelayLine {
    // A container may lack CAP_SYS_NICE.
    let _ = rustix::process::setpriority_process(None, -20);
    DelayLine::start([|now, _| Some(now + ROUND_TRIP / 2)]).unwrap()
}

fn create_machine(ip: Ipv4Addr) -> Namespace {
    let ([.., zone, host], namespace) = (ip.octets(), Namespace::create().unwrap());
    run_script(&format!(
        "ip link add to{ip} type veth peer name uplink netns {}
         ip link set to{ip} master {} up",
        namespace.pid(),
        BRIDGES[usize::from(zone)]
    ))
    .unwrap();
    let script = format!(
        "echo 0 > /proc/sys/net/ipv6/conf/uplink/accept_dad
         ip link set lo up
         ip link set uplink up
         ip address add {ip}/24 dev uplink
         ip address add fd00:{zone}::{host}/64 dev uplink nodad
         ip route add default via 10.0.{zone}.1
         ip route add default via fd00:{zone}::1"
    );
    namespace.run_script(&script).unwrap();
    namespace
}

/// The clients keep their source addresses.
pub fn route_service_addresses(router_ip: Ipv4Addr) {
    let [.., zone, host] = router_ip.octets();
    run_script(&format!(
        "ip route replace 192.0.2.1 via {router_ip} src 10.0.0.1
         ip route replace 2001:db8::1 via fd00:{zone}::{host} src fd00:0::1"
    ))
    .unwrap();
}

/// Routes the service addresses to the nearest router that is ready, until the result is dropped.
pub fn start_health_checks() -> impl Sized {
    let (stop_sender, stop_receiver) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        let mut current_ip = ROUTER_IPS[0];
        while stop_receiver.recv_timeout(HEALTH_CHECK_INTERVAL)
            == Err(mpsc::RecvTimeoutError::Timeout)
        {
            let results = ROUTER_IPS.map(|ip| check_health(ip).ok().flatten());
            let ip = results.into_iter().flatten().next().unwrap_or(current_ip);
            if std::mem::replace(&mut current_ip, ip) != ip {
                route_service_addresses(ip);
            }
        }
    });
    stop_sender
}

/// Returns `ip` if its router is ready.
fn check_health(ip: Ipv4Addr) -> std::io::Result<Option<Ipv4Addr>> {
    let address = (ip, METRICS_PORT).into();
    let mut connection = TcpStream::connect_timeout(&address, 5 * HEALTH_CHECK_INTERVAL)?;
    connection.set_read_timeout(Some(20 * HEALTH_CHECK_INTERVAL))?;
    connection.write_all(b"GET /ready HTTP/1.0\r\n\r\n")?;
    let mut status = [0; 12];
    connection.read_exact(&mut status)?;
    Ok(status.ends_with(b"200").then_some(ip))
}

pub fn is_first_router_used() -> bool {
    run_script("ip -6 route show 2001:db8::1 | grep -q 'via fd00::10 '").is_ok()
}
