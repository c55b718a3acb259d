//! Which of a node's addresses and protocols its connections use.

use std::collections::BTreeMap;

use quic_handoff_transport::LazyConnection;

/// Counts of running connections.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Those whose client has an IPv4 address.
    pub ipv4_count: u64,
    /// Those whose client has an IPv6 address.
    pub ipv6_count: u64,
    /// The established ones, by ALPN protocol.
    pub protocol_counts: BTreeMap<Vec<u8>, u64>,
    /// Whether a target's application refuses those whose dependency it lacks.
    pub checks_dependencies_in_restore: bool,
}

impl Usage {
    /// Counts `connection`.
    pub fn add_connection(&mut self, connection: &LazyConnection) {
        let is_ipv6 = connection.client_address().is_ipv6();
        self.ipv4_count += u64::from(!is_ipv6);
        self.ipv6_count += u64::from(is_ipv6);
        if let Some(count) = self.protocol_counts.get_mut(connection.protocol()) {
            *count += 1;
        } else if connection.is_established() {
            self.protocol_counts.insert(connection.protocol().into(), 1);
        }
    }

    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.checks_dependencies_in_restore |= other.checks_dependencies_in_restore;
        self.ipv4_count += other.ipv4_count;
        self.ipv6_count += other.ipv6_count;
        for (protocol, count) in &other.protocol_counts {
            *self.protocol_counts.entry(protocol.clone()).or_default() += count;
        }
    }
}
