//! The settings of a worker.

use quic_handoff_routing::{IdKeyring, Incarnation, SiteKeyring};
use quic_handoff_transport::ServerConfig;
use quic_handoff_types::{ReplyMode, WorkerId};
use quic_handoff_worker_messages::WorkerLimits;
use std::sync::Arc;

/// The settings of one worker.
pub struct WorkerConfig {
    /// The worker's identity.
    pub id: WorkerId,
    /// The node's incarnation, to which site datagrams are addressed.
    pub incarnation: Incarnation,
    /// How replies reach clients.
    pub reply_mode: ReplyMode,
    /// The MTU of the links between members of the site.
    pub site_mtu: usize,
    /// What this worker admits.
    pub limits: WorkerLimits,
    /// Handoff settings, with the node's worker count.
    pub handoff: quic_handoff_handoff::Config,
    /// QUIC and TLS settings.
    pub transport: ServerConfig,
    /// The site's connection ID formats and keys.
    pub id_keyring: Arc<IdKeyring>,
    /// The keys of site datagrams.
    pub site_keyring: Arc<SiteKeyring>,
}
