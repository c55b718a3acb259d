use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use quic_handoff_types::ConnectionKey;
use serde::{Deserialize, Serialize};

/// Selects connections by their client's current address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressFilter {
    /// The IP address.
    pub ip: IpAddr,
    /// The port, or `None` for any.
    pub port: Option<u16>,
}

impl AddressFilter {
    /// An IPv4 address equals its IPv4-mapped form.
    pub fn matches(&self, address: SocketAddr) -> bool {
        address.ip().to_canonical() == self.ip.to_canonical()
            && self.port.is_none_or(|port| port == address.port())
    }
}

impl FromStr for AddressFilter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text
            .parse::<SocketAddr>()
            .map(|it| (it.ip(), Some(it.port()))))
        .or_else(|_| text.parse().map(|ip| (ip, None)))
        .map(|(ip, port)| Self { ip, port })
        .map_err(|_| "expected IP or IP:PORT, such as 203.0.113.77 or [2001:db8::1]:50000")
    }
}

/// The most reports in a response: the largest `--limit` of `connection find`, and one that shows a truncation.
pub const MAX_REPORT_COUNT: usize = 10_001;

/// One search of all nodes for the connections of a client address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionSearch {
    /// A random number, which tells simultaneous searches apart.
    pub id: u64,
    /// The clients.
    pub filter: AddressFilter,
}

/// One established connection. The optional fields are `None` during a handoff.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConnectionReport {
    /// Its identity within the site.
    pub key: ConnectionKey,
    /// The index of its worker.
    pub worker: u8,
    /// Its ownership epoch, which counts its handoffs and takeovers.
    pub epoch: u64,
    /// The client's current address.
    pub client_address: SocketAddr,
    /// The time since it began, on any node.
    pub age_ms: u64,
    /// The smoothed round-trip time.
    pub round_trip_time_ms: Option<f64>,
    /// The packets that the client had to acknowledge, from any node.
    pub sent_packets: Option<u64>,
    /// Those of them that were declared lost.
    pub lost_packets: Option<u64>,
    /// The estimated size of its snapshot.
    pub estimated_snapshot_bytes: Option<usize>,
}
