//! The MAC address of each destination's next hop, as the kernel's routes and neighbours give it.
//!
//! A netlink request can wait for a kernel lock, so a thread of its own makes them. Until it has
//! answered, a destination is unresolved and its packets take the socket.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use std::collections::HashMap;

use crate::netlink::{MacAddress, Netlink};

/// How late a change of a route, a neighbour or the interface's address takes effect.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_REQUESTS: usize = 4096;
/// Each neighbour costs a request at every refresh. A site has a few gateways and up to 400 nodes.
const MAX_NEIGHBOURS: usize = 512;
/// A full cache starts again, which bounds what a flood from forged addresses occupies.
const MAX_DESTINATIONS: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NextHop {
    pub(crate) mac: MacAddress,
    /// Whether it is the destination itself.
    pub(crate) is_on_link: bool,
}

/// A destination, its next hop, and the generation in which that was true.
type Answer = (IpAddr, Option<NextHop>, u64);

/// A handle of the resolver thread, which ends with the last one.
#[derive(Clone)]
pub(crate) struct Resolver {
    requests: SyncSender<(IpAddr, Sender<Answer>)>,
    /// Rises whenever earlier answers may have become wrong.
    generation: Arc<AtomicU64>,
}

impl Resolver {
    /// Resolves routes from `sources` that leave through the interface.
    pub(crate) fn start(interface_index: u32, sources: Vec<SocketAddr>) -> io::Result<Self> {
        let (requests, request_receiver) = mpsc::sync_channel(MAX_PENDING_REQUESTS);
        let generation = Arc::<AtomicU64>::default();
        let thread = ResolverThread {
            netlink: Netlink::connect()?,
            changes: Netlink::subscribe_to_changes()?,
            interface_index,
            sources,
            neighbours: HashMap::new(),
            generation: generation.clone(),
        };
        (std::thread::Builder::new().name("next-hops".into()))
            .spawn(move || thread.run(&request_receiver))?;
        Ok(Self {
            requests,
            generation,
        })
    }
}

struct ResolverThread {
    netlink: Netlink,
    changes: Netlink,
    interface_index: u32,
    sources: Vec<SocketAddr>,
    /// The next hops of this generation's answers.
    neighbours: HashMap<IpAddr, Option<MacAddress>>,
    generation: Arc<AtomicU64>,
}

impl ResolverThread {
    fn run(mut self, requests: &Receiver<(IpAddr, Sender<Answer>)>) {
        let mut next_refresh = Instant::now();
        loop {
            match requests.recv_timeout(next_refresh.saturating_duration_since(Instant::now())) {
                Ok((destination, answers)) => {
                    let generation = self.generation.load(Ordering::Relaxed);
                    let _ =
                        answers.send((destination, self.query_next_hop(destination), generation));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= next_refresh {
                next_refresh = Instant::now() + REFRESH_INTERVAL;
                self.refresh();
            }
        }
    }

    fn query_next_hop(&mut self, destination: IpAddr) -> Option<NextHop> {
        let source = (self.sources.iter()).find(|it| it.is_ipv4() == destination.is_ipv4());
        let route = self.netlink.get_route(source.copied(), destination)?;
        let has_room =
            self.neighbours.len() < MAX_NEIGHBOURS || self.neighbours.contains_key(&route.next_hop);
        if route.interface_index != self.interface_index || !has_room {
            return None;
        }
        let query = || (self.netlink).refresh_neighbour(self.interface_index, route.next_hop);
        Some(NextHop {
            mac: (*self.neighbours.entry(route.next_hop).or_insert_with(query))?,
            is_on_link: route.next_hop == destination,
        })
    }

    fn refresh(&mut self) {
        let has_changed = self.changes.poll_changes()
            || (self.neighbours.iter())
                .any(|(&ip, &mac)| self.netlink.refresh_neighbour(self.interface_index, ip) != mac);
        if has_changed {
            self.neighbours.clear();
            self.generation.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// One thread's cache of the resolver's answers.
pub(crate) struct NextHops {
    resolver: Resolver,
    answers: (Sender<Answer>, Receiver<Answer>),
    generation: u64,
    /// Clients choose the keys, so the hash is keyed.
    cache: HashMap<IpAddr, Option<NextHop>, foldhash::fast::RandomState>,
}

impl NextHops {
    pub(crate) fn new(resolver: Resolver) -> Self {
        Self {
            resolver,
            answers: mpsc::channel(),
            generation: 0,
            cache: HashMap::default(),
        }
    }

    /// Returns `None` if `destination` is not resolved yet, or is not behind the interface.
    #[inline]
    pub(crate) fn get_next_hop(&mut self, destination: IpAddr) -> Option<NextHop> {
        if let Some(&next_hop) = self.cache.get(&destination) {
            return next_hop;
        }
        let request = (destination, self.answers.0.clone());
        if self.resolver.requests.try_send(request).is_ok() {
            self.cache.insert(destination, None);
        }
        None
    }

    /// Takes in answers, and forgets outdated ones.
    #[inline]
    pub(crate) fn poll_answers(&mut self) {
        let generation = self.resolver.generation.load(Ordering::Relaxed);
        if std::mem::replace(&mut self.generation, generation) != generation
            || self.cache.len() >= MAX_DESTINATIONS
        {
            self.cache.clear();
        }
        for (destination, next_hop, answer_generation) in self.answers.1.try_iter() {
            if answer_generation >= generation {
                self.cache.insert(destination, next_hop);
            }
        }
    }
}
