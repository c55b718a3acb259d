//! Chooses the local ports of TCP connections to a backend for which the kernel has few left.
//!
//! Linux's `connect` tries all ephemeral ports with the parity of the first one before any other, which
//! takes milliseconds once they are open or in TIME_WAIT. The ports of the other parity are called
//! secondary here. Binding one needs no search, and with TCP timestamps it replaces a TIME_WAIT.
//! Other programs cannot use a port that was bound, so the same few ports are reused.

use std::cmp::Reverse;
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use quic_handoff_application::Instant;
use rustc_hash::FxHashMap;
use rustix::io::Errno;

use super::spare_ports::read_port_ranges;

/// The time for the last segments of an ended connection, as with `net.ipv4.tcp_tw_reuse`.
pub(super) const REUSE_DELAY: Duration = Duration::from_secs(1);
/// How long the kernel keeps a closed socket that waits for the backend's FIN.
pub(super) const ORPHAN_REUSE_DELAY: Duration = Duration::from_secs(60);
/// How long a port that the kernel has refused is skipped.
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// How long secondary ports come first after the kernel has searched all others.
const BINDING_TIME: Duration = Duration::from_secs(10);
/// The least time between two such searches for one backend.
const FULL_SEARCH_INTERVAL: Duration = Duration::from_millis(100);
/// How often the choice of secondary ports restarts from the highest.
const RESTART_INTERVAL: Duration = Duration::from_millis(100);
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// What the workers of a connector know about the ports for each backend.
#[derive(Default)]
pub(super) struct StreamPorts(Mutex<State>);

#[derive(Default)]
struct State {
    /// In the order of [`compute_port_rank`].
    secondary_ports: Vec<u16>,
    /// The ports of `allowed_backends`.
    backend_ranges: Vec<RangeInclusive<u16>>,
    refresh_time: Instant,
    backends: FxHashMap<SocketAddr, BackendPorts>,
}

#[derive(Default)]
struct BackendPorts {
    /// When each port may be bound again. It is [`Instant::NEVER`] while a socket has the port.
    reuse_times: FxHashMap<u16, Instant>,
    binding_end_time: Instant,
    next_search_time: Instant,
    /// The index of the next secondary port, until `restart_time`.
    next_index: usize,
    restart_time: Instant,
}

impl StreamPorts {
    pub fn new(backend_ranges: Vec<RangeInclusive<u16>>) -> Self {
        Self(Mutex::new(State {
            backend_ranges,
            ..State::default()
        }))
    }

    /// Calls `connect` with secondary ports to bind, or with `None` for the kernel's choice. It returns
    /// the socket and its port. The result has the bound port, which the caller must
    /// [`release`](Self::release).
    pub fn connect_socket<S>(
        &self,
        now: Instant,
        backend: SocketAddr,
        mut connect: impl FnMut(Option<u16>) -> io::Result<(S, u16)>,
    ) -> io::Result<(S, Option<u16>)> {
        let mut has_searched = false;
        loop {
            // A refused port is skipped for `RETRY_DELAY`, which bounds the cost of this loop.
            while let Some(port) = self.take_port(now, backend) {
                match connect(Some(port)) {
                    Ok((socket, _)) => return Ok((socket, Some(port))),
                    Err(error) if is_port_unavailable(&error) => {
                        self.release(backend, port, now + RETRY_DELAY)
                    }
                    Err(error) => {
                        self.release(backend, port, now);
                        return Err(error);
                    }
                }
            }
            if has_searched || !self.may_search(now, backend) {
                return Err(Errno::ADDRNOTAVAIL.into());
            }
            has_searched = true;
            match connect(None) {
                Ok((socket, port)) => {
                    if self.is_secondary(port) {
                        self.record_full_search(now, backend);
                    }
                    return Ok((socket, None));
                }
                Err(error) if is_port_unavailable(&error) => self.record_full_search(now, backend),
                Err(error) => return Err(error),
            }
        }
    }

    /// Records that an inherited socket to `backend` has `port`. Returns true if that is a secondary
    /// port, which the caller must then [`release`](Self::release).
    pub fn adopt(&self, now: Instant, backend: SocketAddr, port: u16) -> bool {
        self.lock_state().refresh_if_due(now);
        let is_secondary = self.is_secondary(port);
        if is_secondary {
            self.release(backend, port, Instant::NEVER);
        }
        is_secondary
    }

    /// Lets `port` be bound for `backend` from `reuse_time` on.
    pub fn release(&self, backend: SocketAddr, port: u16, reuse_time: Instant) {
        let mut state = self.lock_state();
        let ports = state.backends.entry(backend).or_default();
        ports.reuse_times.insert(port, reuse_time);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    fn take_port(&self, now: Instant, backend: SocketAddr) -> Option<u16> {
        let state = &mut *self.lock_state();
        state.refresh_if_due(now);
        let ports = (state.backends.get_mut(&backend)).filter(|it| now < it.binding_end_time)?;
        if now >= ports.restart_time {
            (ports.next_index, ports.restart_time) = (0, now + RESTART_INTERVAL);
        }
        while let Some(&port) = state.secondary_ports.get(ports.next_index) {
            ports.next_index += 1;
            // A socket with the port of a stopped local backend would connect to itself.
            if port != backend.port() && ports.reuse_times.get(&port).is_none_or(|it| now >= *it) {
                ports.reuse_times.insert(port, Instant::NEVER);
                return Some(port);
            }
        }
        None
    }

    fn may_search(&self, now: Instant, backend: SocketAddr) -> bool {
        (self.lock_state().backends.get(&backend)).is_none_or(|it| now >= it.next_search_time)
    }

    fn is_secondary(&self, port: u16) -> bool {
        let state = self.lock_state();
        let compute_rank = |port: &u16| compute_port_rank(*port, &state.backend_ranges);
        (state
            .secondary_ports
            .binary_search_by_key(&compute_rank(&port), compute_rank))
        .is_ok()
    }

    fn record_full_search(&self, now: Instant, backend: SocketAddr) {
        let mut state = self.lock_state();
        let ports = state.backends.entry(backend).or_default();
        ports.binding_end_time = now + BINDING_TIME;
        ports.next_search_time = now + FULL_SEARCH_INTERVAL;
    }
}

impl State {
    fn set_secondary_ports(&mut self, mut ports: Vec<u16>) {
        ports.sort_by_cached_key(|port| compute_port_rank(*port, &self.backend_ranges));
        self.secondary_ports = ports;
    }

    fn refresh_if_due(&mut self, now: Instant) {
        if now < self.refresh_time {
            return;
        }
        self.refresh_time = now + REFRESH_INTERVAL;
        // Without the kernel's settings, the previous list stays.
        if let Ok(ports) = read_secondary_ports() {
            self.set_secondary_ports(ports);
        }
        self.backends.retain(|_, ports| {
            ports.reuse_times.retain(|_, time| now < *time);
            now < ports.binding_end_time || !ports.reuse_times.is_empty()
        });
    }
}

/// Ports are bound from the highest, and those of `backend_ranges` last, because a stopped local backend
/// may need one. They are not skipped, because `backend_ranges` can cover the ephemeral range.
fn compute_port_rank(port: u16, backend_ranges: &[RangeInclusive<u16>]) -> (bool, Reverse<u16>) {
    (
        backend_ranges.iter().any(|it| it.contains(&port)),
        Reverse(port),
    )
}

fn is_port_unavailable(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::ADDRINUSE | Errno::ADDRNOTAVAIL)
    )
}

fn read_secondary_ports() -> Result<Vec<u16>> {
    let reserved = read_port_ranges("ip_local_reserved_ports")?;
    let ranges = read_port_ranges("ip_local_port_range")?.into_iter();
    Ok((ranges.flat_map(|range| list_secondary_ports(range, &reserved))).collect())
}

fn list_secondary_ports(range: RangeInclusive<u16>, reserved: &[RangeInclusive<u16>]) -> Vec<u16> {
    let parity = range.start() % 2;
    (range.rev())
        .filter(|port| port % 2 != parity && !reserved.iter().any(|it| it.contains(port)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A kernel with the ports 1000 to 1999, whose even ones are all in use.
    struct Kernel {
        ports: StreamPorts,
        backend: SocketAddr,
        used_ports: Vec<u16>,
        search_count: usize,
    }

    impl Kernel {
        fn new() -> Self {
            Self::with_backend_ranges(Vec::new())
        }

        fn with_backend_ranges(backend_ranges: Vec<RangeInclusive<u16>>) -> Self {
            let ports = StreamPorts::new(backend_ranges);
            (ports.lock_state()).set_secondary_ports(list_secondary_ports(1000..=1999, &[]));
            ports.lock_state().refresh_time = Instant::NEVER;
            Self {
                ports,
                backend: ([192, 0, 2, 1], 80).into(),
                used_ports: Vec::new(),
                search_count: 0,
            }
        }

        fn open_stream(&mut self, now: Instant) -> io::Result<u16> {
            let result = self.ports.connect_socket(now, self.backend, |port| {
                self.search_count += usize::from(port.is_none());
                let port = (port.map_or(1001..=1999, |port| port..=port).step_by(2))
                    .find(|port| !self.used_ports.contains(port))
                    .ok_or(Errno::ADDRNOTAVAIL)?;
                self.used_ports.push(port);
                Ok((port, port))
            });
            result.map(|(port, _)| port)
        }

        fn close_stream(&mut self, port: u16, reuse_time: Instant) {
            self.used_ports.retain(|other| *other != port);
            self.ports.release(self.backend, port, reuse_time);
        }
    }

    fn get_time(milliseconds: u64) -> Instant {
        Instant::from_micros(milliseconds * 1000)
    }

    #[test]
    fn short_streams_reuse_few_ports_after_the_delay_and_need_few_searches() {
        let (mut kernel, mut close_times) = (Kernel::new(), FxHashMap::default());
        for now in (0..60_000).step_by(10).map(get_time) {
            let search_count = kernel.search_count;
            let port = kernel.open_stream(now).unwrap();
            if kernel.search_count == search_count {
                kernel.close_stream(port, now + REUSE_DELAY);
                let close_time = close_times.insert(port, now);
                assert!(close_time.is_none_or(|time| now - time >= REUSE_DELAY));
            }
        }
        assert_eq!(kernel.search_count, 6);
        assert!(close_times.len() <= 120, "{} ports", close_times.len());
    }

    #[test]
    fn streams_fail_without_a_search_each_while_every_port_is_open() {
        let mut kernel = Kernel::new();
        // Another process has these ports.
        kernel.used_ports.extend((1801..=1999).step_by(2));
        let ports = [(); 400].map(|()| kernel.open_stream(get_time(0)).unwrap());
        for now in (0..1000).map(get_time) {
            kernel.open_stream(now).unwrap_err();
        }
        assert_eq!(kernel.search_count, 10);
        kernel.close_stream(ports[7], get_time(2000));
        assert_eq!(kernel.open_stream(get_time(2000)).unwrap(), ports[7]);
    }

    #[test]
    fn ports_of_allowed_backends_are_bound_only_after_all_others() {
        let mut kernel = Kernel::with_backend_ranges(vec![1500..=1501, 1996..=2100]);
        let ports = [(); 500].map(|()| kernel.open_stream(get_time(0)).unwrap());
        assert_eq!(ports[497..], [1999, 1997, 1501]);
        assert!(ports.iter().all(|port| kernel.ports.is_secondary(*port)));
    }

    #[test]
    fn secondary_ports_have_the_other_parity_and_are_not_reserved() {
        assert_eq!(list_secondary_ports(10..=17, &[12..=13]), [17, 15, 11]);
        assert_eq!(list_secondary_ports(11..=14, &[]), [14, 12]);
    }
}
