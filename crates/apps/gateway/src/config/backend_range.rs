use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// An IP address and a range of ports, written `10.0.0.5:7000` or `[::1]:7000-7099`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct BackendRange {
    ip: IpAddr,
    first_port: u16,
    last_port: u16,
}

pub(crate) fn is_allowed(allowlist: &[BackendRange], backend: SocketAddr) -> bool {
    (allowlist.iter())
        .any(|range| range.ip == backend.ip() && range.get_ports().contains(&backend.port()))
}

impl BackendRange {
    pub(crate) fn get_ports(&self) -> RangeInclusive<u16> {
        self.first_port..=self.last_port
    }
}

impl From<SocketAddr> for BackendRange {
    fn from(address: SocketAddr) -> Self {
        Self {
            ip: address.ip(),
            first_port: address.port(),
            last_port: address.port(),
        }
    }
}

impl TryFrom<String> for BackendRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let parse = || {
            let Some((first, last_port)) = text.split_once('-') else {
                return text.parse::<SocketAddr>().ok().map(Self::from);
            };
            let first = Self::from(first.parse::<SocketAddr>().ok()?);
            let last_port = last_port
                .parse()
                .ok()
                .filter(|port| *port >= first.first_port)?;
            Some(Self { last_port, ..first })
        };
        parse()
            .ok_or_else(|| format!("backend {text:?} must be IP:PORT or IP:FIRST_PORT-LAST_PORT"))
    }
}

impl fmt::Display for BackendRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        SocketAddr::new(self.ip, self.first_port).fmt(formatter)?;
        if self.last_port > self.first_port {
            write!(formatter, "-{}", self.last_port)?;
        }
        Ok(())
    }
}

impl From<BackendRange> for String {
    fn from(range: BackendRange) -> Self {
        range.to_string()
    }
}
