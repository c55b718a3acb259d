use std::io;
use std::net::SocketAddr;

use quic_handoff_config::ConfigError;
use quic_handoff_types::ServerId;

/// Why an application could not be created.
pub type ApplicationError = Box<dyn std::error::Error + Send + Sync>;

/// Why a node could not start or reload, or why it stopped.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A configuration or credential file is unreadable or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The certificates or the application's protocols cannot be used for QUIC.
    #[error(transparent)]
    Transport(#[from] quic_handoff_transport::ConfigError),
    /// A reload changed a value that the running node cannot change.
    #[error("`{0}` has changed, which needs a restart")]
    NeedsRestart(&'static str),
    /// A reload has applied everything but a certificate for clients, whose files are unusable.
    #[error("{0}; everything but that certificate was reloaded")]
    SkippedCertificate(String),
    /// A socket or a thread failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The function that creates the application failed.
    #[error("cannot create the application: {0}")]
    Application(ApplicationError),
    /// The application refused the settings of a reload.
    #[error("key application.settings: {0}")]
    ApplicationSettings(String),
    /// The configuration file is for another application.
    #[error("application.name = {configured:?}, but this program runs the application {running:?}")]
    WrongApplication {
        /// The name in the file.
        configured: String,
        /// The name in the application's descriptor.
        running: String,
    },
    /// The log's filter or format is invalid.
    #[error("{0}")]
    Log(String),
    /// Another live node has the same server ID.
    #[error("server_id {server_id} is already used by the node at {site_address}")]
    DuplicateServerId {
        /// The ID.
        server_id: ServerId,
        /// The other node's site address.
        site_address: SocketAddr,
    },
    /// An in-place upgrade failed.
    #[error("cannot take over from the running node: {0}")]
    Takeover(String),
    /// An in-place upgrade failed, and connections were or may have been lost.
    #[error("cannot take over from the running node: {0}")]
    LossyTakeover(String),
    /// The node has stopped, and discarded acknowledged input of this many connections meanwhile.
    #[error(
        "the node has stopped, and discarded input of {0} connections that the application had not passed on"
    )]
    DiscardedInput(u64),
    /// The node has stopped while a balancer still sent it the packets of other nodes' clients.
    #[error(
        "the node has stopped after drain.balancer_timeout = {0:?}, and cut off the clients that the balancer still sends to it; check that the balancer follows /ready"
    )]
    BalancerTimeout(std::time::Duration),
    /// The site has evicted this process, so its clients have been reset.
    #[error(
        "this process was declared dead, by `declare-dead`, site.fence_command or site.eviction_timeout; start the node again"
    )]
    DeclaredDead,
    /// An operator has removed the node from its site.
    #[error(
        "node {0} has been removed from its site; to use this machine again, delete its files and run `quic-handoff join`"
    )]
    Removed(ServerId),
    /// The node and most other nodes cannot decode each other's connection IDs.
    #[error(
        "the connection ID keys in this node's keyring do not match those of the running nodes; copy the site's current keyring here"
    )]
    IncompatibleKeys,
    /// A thread of the node panicked.
    #[error("the {0} thread panicked")]
    Panic(&'static str),
    /// The node is no longer running.
    #[error("the node has stopped")]
    Stopped,
}
