//! Starts and stops the threads of a connector.

use std::net::{SocketAddr, TcpStream};
use std::thread::{Builder, JoinHandle};

use anyhow::{Context, Result};
use quic_handoff_config::Role;
use quic_handoff_io::TcpServer;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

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
    listeners: Vec<TcpServer>,
    workers: Vec<(MailboxSender<Message>, JoinHandle<()>)>,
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
            listeners: Vec::new(),
            workers: Vec::new(),
        };
        for index in 0..config.workers {
            let address = SocketAddr::new(
                config.address.ip(),
                config.address.port() + u16::from(index),
            );
            connector.start_worker(config, identity.clone(), address)?;
        }
        Ok(connector)
    }

    fn start_worker(
        &mut self,
        config: &ConnectorConfig,
        identity: Identity,
        address: SocketAddr,
    ) -> Result<()> {
        let epoll = Epoll::new()?;
        let mailbox = Mailbox::new(&epoll, MAILBOX_TOKEN)?;
        let (sender, worker_count) = (mailbox.create_sender(), config.workers);
        let accept = move |socket| admit_node(&identity, socket, worker_count, &sender);
        self.listeners
            .push(TcpServer::start(address, MAX_HANDSHAKE_COUNT, accept)?);
        let socket = bind_datagram_socket(address)
            .with_context(|| format!("cannot bind UDP address {address}"))?;
        let (sender, config) = (mailbox.create_sender(), config.clone());
        let serve = move || {
            Worker::new(&config, epoll, mailbox, socket)
                .expect("a new socket can be registered")
                .run()
        };
        let thread = Builder::new().name("connector".to_owned()).spawn(serve)?;
        self.workers.push((sender, thread));
        Ok(())
    }
}

impl Drop for RunningConnector {
    fn drop(&mut self) {
        self.listeners.clear();
        for (sender, thread) in self.workers.drain(..) {
            sender.send(Message::Stop);
            // A thread that panicked has already printed why.
            let _ = thread.join();
        }
    }
}

/// Runs the handshake of a link, and passes the link to the worker of `sender`.
fn admit_node(
    identity: &Identity,
    socket: TcpStream,
    worker_count: u8,
    sender: &MailboxSender<Message>,
) {
    let address = socket.peer_addr().ok();
    match accept_link(identity, socket, worker_count) {
        Ok((stream, cipher, peer)) => {
            sender.send(Message::Link(Box::new(Link {
                stream,
                cipher,
                peer,
                datagram_address: None,
            })));
        }
        Err(error) => tracing::warn!(?address, cause = format!("{error:#}"), "refused a link"),
    }
}
