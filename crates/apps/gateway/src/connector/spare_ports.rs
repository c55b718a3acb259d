//! The UDP ports outside the kernel's ephemeral range, for clients that would otherwise get none.

use std::fs;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use quic_handoff_application::Instant;

use super::ports::QUARANTINE_TIME;

const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

/// A cycle through those ports. It starts with the highest, which services are least likely to need.
#[derive(Default)]
pub(super) struct SparePorts {
    /// The ports that backends may bind later.
    backend_ports: Vec<RangeInclusive<u16>>,
    /// The rest of the cycle, in ascending order.
    remaining_ports: Vec<u16>,
    /// The cycle starts again if no port is needed until this time.
    restart_time: Instant,
}

impl SparePorts {
    pub fn new(backend_ports: Vec<RangeInclusive<u16>>) -> Self {
        Self {
            backend_ports,
            ..Self::default()
        }
    }

    pub fn is_backend_port(&self, port: u16) -> bool {
        self.backend_ports.iter().any(|range| range.contains(&port))
    }

    /// The next port to try. It may be bound or in quarantine.
    pub fn take_next(&mut self, now: Instant) -> Option<u16> {
        if self.remaining_ports.is_empty() || now >= self.restart_time {
            // Without the kernel's settings, no port is known to be unreserved.
            self.remaining_ports = self.list_ports().unwrap_or_default();
        }
        self.restart_time = now + QUARANTINE_TIME;
        self.remaining_ports.pop()
    }

    fn list_ports(&self) -> Result<Vec<u16>> {
        let mut excluded = self.backend_ports.clone();
        excluded.extend(read_port_ranges("ip_local_port_range")?);
        excluded.extend(read_port_ranges("ip_local_reserved_ports")?);
        let is_spare = |port: &u16| !excluded.iter().any(|range| range.contains(port));
        Ok((FIRST_UNPRIVILEGED_PORT..=u16::MAX)
            .filter(is_spare)
            .collect())
    }
}

/// Reads the setting `net.ipv4.{name}`.
pub(super) fn read_port_ranges(name: &str) -> Result<Vec<RangeInclusive<u16>>> {
    parse_port_ranges(&fs::read_to_string(format!("/proc/sys/net/ipv4/{name}"))?)
}

fn parse_port_ranges(text: &str) -> Result<Vec<RangeInclusive<u16>>> {
    let parse_range = |item: &str| {
        let (first, last) = item.split_once(['-', '\t']).unwrap_or((item, item));
        Ok(first.parse()?..=last.parse()?)
    };
    (text.trim().split_terminator(',').map(parse_range))
        .collect::<Result<_>>()
        .with_context(|| format!("{text:?} is not a list of port ranges"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_of_the_kernel_are_parsed() {
        assert_eq!(parse_port_ranges("10\t20\n").unwrap(), [10..=20]);
        assert_eq!(parse_port_ranges("5,7-9\n").unwrap(), [5..=5, 7..=9]);
        assert_eq!(parse_port_ranges("\n").unwrap(), []);
    }

    #[test]
    fn ports_of_backends_are_not_spare() {
        let ports = SparePorts::new(vec![7000..=7099]).list_ports().unwrap();
        assert!(ports.iter().all(|port| !(7000..=7099).contains(port)));
        assert!(!ports.is_empty());
    }
}
