//! The bandwidth that a node has for its replies.

use std::path::Path;
use std::time::{Duration, Instant};

use quic_handoff_config::{HostAddress, NodeConfig, ReplyMode};
use quic_handoff_fast_path::ReplyRoute;

use super::resources::read_number;

const BYTES_PER_MEGABIT: u64 = 125_000;
/// Routes and speeds seldom change, and each reading takes the kernel's routing lock.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

enum Source {
    /// `bandwidth_mbit_s`.
    Configured(u32),
    /// An interface that the configuration names.
    Interface(String),
    Route(ReplyRoute),
}

/// An interface and its speed in Mbit/s, as far as they are known.
type Reading = (Option<String>, Option<u64>);

/// Follows the speed of the interface that replies take.
pub(super) struct LinkMonitor {
    source: Source,
    reading: Reading,
    refresh_time: Instant,
}

impl LinkMonitor {
    pub(super) fn new(config: &NodeConfig) -> Self {
        let fast_path = &config.fast_path;
        let named_interface = (config.xdp.as_ref().map(|xdp| &xdp.interface))
            .or(fast_path.interface.as_ref().filter(|_| fast_path.enabled));
        let source = match (config.bandwidth_mbit_s, named_interface) {
            (Some(speed), _) => Source::Configured(speed),
            (None, Some(name)) => Source::Interface(name.clone()),
            (None, None) => Source::Route(create_reply_route(config)),
        };
        Self {
            source,
            reading: (None, None),
            refresh_time: Instant::now(),
        }
    }

    /// The bandwidth in bytes a second, if it is known.
    pub(super) fn poll_rate(&mut self, now: Instant) -> Option<u64> {
        if now >= self.refresh_time {
            self.refresh_time = now + REFRESH_INTERVAL;
            let reading = self.read_link();
            if let (Some(interface), Some(speed_mbit_s)) = &reading
                && reading != self.reading
            {
                tracing::info!(
                    interface,
                    speed_mbit_s,
                    "this interface limits the replies; bandwidth_mbit_s overrides its speed"
                );
            }
            self.reading = reading;
        }
        self.reading.1.map(|speed| speed * BYTES_PER_MEGABIT)
    }

    fn read_link(&self) -> Reading {
        let interface = match &self.source {
            Source::Configured(speed) => return (None, Some((*speed).into())),
            Source::Interface(name) => Some(name.clone()),
            Source::Route(route) => route.find_interface().unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot ask the kernel for the route of replies");
                self.reading.0.clone()
            }),
        };
        let speed = (interface.as_ref())
            .and_then(|name| read_number(&Path::new("/sys/class/net").join(name).join("speed")));
        (interface, speed.filter(|&speed| speed > 0))
    }
}

fn create_reply_route(config: &NodeConfig) -> ReplyRoute {
    let get_ip = |seed: &HostAddress| match seed {
        HostAddress::Ip(address) => Some(address.ip()),
        // A lookup can block for seconds.
        HostAddress::Name(..) => None,
    };
    match config.service.mode {
        ReplyMode::Direct => ReplyRoute::Direct(config.service.addresses.clone()),
        ReplyMode::Relay => ReplyRoute::Relay {
            source: config.site.local_address(),
            peers: config.site.seeds.iter().filter_map(get_ip).collect(),
        },
    }
}
