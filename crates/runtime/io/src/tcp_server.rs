use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use socket2::SockRef;

use crate::system::explain_error;
use crate::{open_with_reserve, reserve_descriptors};

/// How long the listener pauses after an error such as a lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A connection is not evicted before this age, so a burst of handshakes does not abort them all.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(100);
/// How often the listener tries to free a slot for a new connection.
const EVICTION_RETRY_DELAY: Duration = Duration::from_millis(2);
/// The connections that wait in the kernel meanwhile.
const LISTEN_BACKLOG: i32 = 4096;
/// How long a server that is dropped waits for the threads of its connections.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(1);
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A listener that serves each connection on a thread of its own, for low-rate control traffic.
///
/// It accepts connections even when the process is at its descriptor limit. Dropping it closes the
/// listener, ends the input of the open connections, and waits for their threads: the TLS library
/// aborts the process if a thread uses it after `main` has returned.
#[derive(Debug)]
pub struct TcpServer {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

#[derive(Debug)]
struct Shared {
    listener: TcpListener,
    is_stopping: AtomicBool,
    connections: Mutex<Connections>,
}

#[derive(Debug, Default)]
struct Connections {
    /// By serial number, so the oldest is first.
    entries: BTreeMap<u64, Entry>,
    threads: Vec<JoinHandle<()>>,
    next_log_time: Option<Instant>,
}

#[derive(Debug)]
struct Entry {
    socket: TcpStream,
    accepted_at: Instant,
    is_authenticated: bool,
}

/// Frees a connection's slot when its thread ends, even by a panic.
#[derive(Debug)]
pub struct ConnectionSlot(Arc<Shared>, u64);

/// Listens on `address`. An error names it, and says what to do.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    TcpListener::bind(address)
        .map_err(|error| explain_error(format_args!("bind TCP address {address}"), error))
}

impl TcpServer {
    /// Listens on `address`, and calls `serve` for each connection. While `max_connections` are
    /// open, a new one waits until it can evict the oldest that is not authenticated. If all are,
    /// it is closed.
    pub fn start(
        address: SocketAddr,
        max_connections: usize,
        serve: impl Fn(TcpStream, &ConnectionSlot) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::serve(bind_listener(address)?, max_connections, serve)
    }

    /// Like [`start`](Self::start), on a blocking `listener`. Dropping the server shuts that down,
    /// also for other processes that have it.
    pub fn serve(
        listener: TcpListener,
        max_connections: usize,
        serve: impl Fn(TcpStream, &ConnectionSlot) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        reserve_descriptors();
        SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?;
        let shared = Arc::new(Shared {
            listener,
            is_stopping: AtomicBool::new(false),
            connections: Mutex::default(),
        });
        let thread = thread::Builder::new().name("tcp-listener".into()).spawn({
            let (shared, serve) = (shared.clone(), Arc::new(serve));
            move || {
                for serial in 0.. {
                    match shared.accept_connection(serial, max_connections, serve.clone()) {
                        _ if shared.is_stopping.load(Ordering::Acquire) => return,
                        Ok(()) => {}
                        Err(error) => {
                            let action = format_args!("accept a TCP connection");
                            tracing::warn!(%address, "{}", explain_error(action, error));
                            thread::sleep(ACCEPT_RETRY_DELAY);
                        }
                    }
                }
            }
        })?;
        Ok(Self {
            shared,
            thread: Some(thread),
        })
    }

    /// The bound address, with the port that the system chose if it was 0.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.shared.listener.local_addr()
    }
}

impl Drop for TcpServer {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Release);
        // On Linux, shutting a listener down makes a blocked `accept` return.
        if SockRef::from(&self.shared.listener)
            .shutdown(Shutdown::Both)
            .is_ok()
            && let Some(thread) = self.thread.take()
        {
            let _ = thread.join();
        }
        for entry in self.shared.lock_connections().entries.values() {
            let _ = entry.socket.shutdown(Shutdown::Read);
        }
        let threads = std::mem::take(&mut self.shared.lock_connections().threads);
        let deadline = Instant::now() + STOP_TIMEOUT;
        for thread in threads {
            while !thread.is_finished() && Instant::now() < deadline {
                thread::sleep(STOP_POLL_INTERVAL);
            }
            if thread.is_finished() {
                // A thread that panicked has already printed why.
                let _ = thread.join();
            }
        }
    }
}

impl Shared {
    fn accept_connection(
        self: &Arc<Self>,
        serial: u64,
        max_connections: usize,
        serve: Arc<impl Fn(TcpStream, &ConnectionSlot) + Send + Sync + 'static>,
    ) -> io::Result<()> {
        let (connection, peer) = open_with_reserve(|| self.listener.accept())?;
        while !self.lock_connections().free_slot(max_connections, peer) {
            if self
                .lock_connections()
                .are_all_authenticated(max_connections)
            {
                return Ok(());
            }
            thread::sleep(EVICTION_RETRY_DELAY);
        }
        let entry = Entry {
            socket: open_with_reserve(|| connection.try_clone())?,
            accepted_at: Instant::now(),
            is_authenticated: false,
        };
        self.lock_connections().entries.insert(serial, entry);
        let slot = ConnectionSlot(self.clone(), serial);
        let thread = thread::Builder::new()
            .name("tcp-connection".into())
            .spawn(move || serve(connection, &slot))?;
        let threads = &mut self.lock_connections().threads;
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread);
        Ok(())
    }

    fn lock_connections(&self) -> MutexGuard<'_, Connections> {
        self.connections
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl Connections {
    fn are_all_authenticated(&self, max_connections: usize) -> bool {
        let entries = self.entries.values();
        entries.filter(|entry| entry.is_authenticated).count() >= max_connections
    }

    /// Returns whether a connection from `peer` may be added.
    fn free_slot(&mut self, max_connections: usize, peer: SocketAddr) -> bool {
        if self.entries.len() < max_connections {
            return true;
        }
        let now = Instant::now();
        if self.next_log_time.is_none_or(|time| now >= time) {
            self.next_log_time = Some(now + LOG_INTERVAL);
            tracing::warn!(%peer, max_connections, "a TCP port is at its connection limit");
        }
        let is_evictable = |_: &u64, entry: &mut Entry| {
            !entry.is_authenticated && now - entry.accepted_at >= MIN_EVICTION_AGE
        };
        let evicted = self.entries.extract_if(.., is_evictable).next();
        (evicted.map(|(_, entry)| entry.socket.shutdown(Shutdown::Both))).is_some()
    }
}

impl ConnectionSlot {
    /// Exempts the connection from eviction.
    pub fn mark_authenticated(&self) {
        if let Some(entry) = self.0.lock_connections().entries.get_mut(&self.1) {
            entry.is_authenticated = true;
        }
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.0.lock_connections().entries.remove(&self.1);
        reserve_descriptors();
    }
}
