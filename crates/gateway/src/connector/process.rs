//! Starts and stops the threads of a connector.

use std::net::{Shutdown, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_config::Role;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use socket2::SockRef;

use super::worker::{Link, MAILBOX_TOKEN, Message, Worker};
use crate::ConnectorConfig;
use crate::link::{Epoll, Identity, Mailbox, MailboxSender, accept_link, bind_datagram_socket};

/// The most handshakes that one worker's listener runs at once. Further connections are closed.
const MAX_HANDSHAKE_COUNT: usize = 256;

/// Runs a connector until SIGTERM or SIGINT, which reset its backend connections. SIGHUP has no
/// effect, because the credentials are read again for each link.
pub fn run_connector(config: &ConnectorConfig) -> Result<()> {
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    quic_handoff_io::disable_core_dumps()?;
    let max_open_files = raise_open_file_limit()?;
    let _connector = RunningConnector::start(config)?;
    tracing::info!(address = %config.address, workers = config.workers, max_open_files, "connector is serving");
    quic_handoff_io::notify_supervisor("READY=1");
    signals.forever().find(|&signal| signal != SIGHUP);
    Ok(())
}

/// Raises the process's limit on open files to its hard limit, since each client stream takes one.
/// Returns the limit, if there is one.
pub fn raise_open_file_limit() -> Result<Option<u64>> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .context("raise the open file limit")?;
    Ok(maximum)
}

/// The threads of a connector. Dropping it stops them.
pub struct RunningConnector {
    workers: Vec<(Arc<TcpListener>, MailboxSender<Message>)>,
    threads: Vec<JoinHandle<()>>,
}

impl RunningConnector {
    /// Checks the credentials, binds the ports and starts to serve.
    pub fn start(config: &ConnectorConfig) -> Result<Self> {
        config.check_values()?;
        let identity = Identity {
            files: config.credentials.clone(),
            site: config.site.clone(),
            role: Role::Connector,
        };
        identity.load_credentials()?;
        let mut connector = Self {
            workers: Vec::new(),
            threads: Vec::new(),
        };
        for index in 0..config.workers {
            let address = SocketAddr::new(
                config.address.ip(),
                config.address.port() + u16::from(index),
            );
            let started = connector.start_worker(config, identity.clone(), address);
            started.with_context(|| format!("listen on {address}"))?;
        }
        Ok(connector)
    }

    fn start_worker(
        &mut self,
        config: &ConnectorConfig,
        identity: Identity,
        address: SocketAddr,
    ) -> Result<()> {
        let listener = Arc::new(TcpListener::bind(address)?);
        let socket = bind_datagram_socket(address)?;
        let epoll = Epoll::new()?;
        let mailbox = Mailbox::new(&epoll, MAILBOX_TOKEN)?;
        let sender = mailbox.create_sender();
        self.workers.push((listener.clone(), sender.clone()));
        let (config, worker_count) = (config.clone(), config.workers);
        let serve = move || {
            Worker::new(&config, epoll, mailbox, socket)
                .expect("a new socket can be registered")
                .run()
        };
        self.threads
            .push(Builder::new().name("connector".to_owned()).spawn(serve)?);
        let accept = move || accept_links(&listener, identity, worker_count, &sender);
        self.threads
            .push(Builder::new().name("accept".to_owned()).spawn(accept)?);
        Ok(())
    }
}

impl Drop for RunningConnector {
    fn drop(&mut self) {
        for (listener, sender) in &self.workers {
            // This makes the blocked `accept` call fail.
            let _ = SockRef::from(&**listener).shutdown(Shutdown::Both);
            sender.send(Message::Stop);
        }
        // A thread that panicked has already printed why.
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

fn accept_links(
    listener: &TcpListener,
    identity: Identity,
    worker_count: u8,
    sender: &MailboxSender<Message>,
) {
    // Each handshake thread holds a reference, so the reference count is their number.
    let identity = Arc::new(identity);
    loop {
        let (socket, address) = match listener.accept() {
            Ok(_) if Arc::strong_count(&identity) > MAX_HANDSHAKE_COUNT => continue,
            Ok(accepted) => accepted,
            Err(error) if error.kind() == std::io::ErrorKind::InvalidInput => return,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a link");
                std::thread::sleep(Duration::from_millis(100));
                continue;
            }
        };
        let (identity, sender) = (identity.clone(), sender.clone());
        // Without a thread the socket is closed, and the node dials again.
        let _ = Builder::new().spawn(move || match accept_link(&identity, socket, worker_count) {
            Ok((stream, cipher, peer)) => {
                sender.send(Message::Link(Box::new(Link {
                    stream,
                    cipher,
                    peer,
                    datagram_address: None,
                })));
            }
            Err(error) => tracing::warn!(%address, cause = format!("{error:#}"), "refused a link"),
        });
    }
}
