//! Configuration files, credentials and keyrings of a quic-handoff site.
//!
//! [`NodeConfig`], [`RouterConfig`] and [`AdminConfig`] are read from TOML files. They name the
//! credential files, which are loaded separately, so that a process can reload them.

mod admin;
mod any;
mod authority;
mod certificates;
pub mod duration;
mod error;
mod file;
mod host_address;
mod identity;
mod join_token;
mod keyring;
mod member_files;
mod node;
mod public_tls;
mod router;
mod routing_keyrings;
mod site;
mod site_credentials;
mod site_files;
mod staged_file;
mod state_directory;
mod tuning;
mod xdp;

pub use admin::{AdminConfig, replace_admin_nodes};
pub use any::{AnyConfig, read_metrics_address};
pub use authority::{CertificateAuthority, Validity};
pub use certificates::{load_trust_roots, read_certificate_pem, read_certificates};
pub use error::ConfigError;
pub use file::{ConfigFile, export_config, load_config, save_config};
pub use host_address::HostAddress;
pub use identity::{MemberKind, Role, SiteIdentity};
pub use join_token::{Issuer, JoinToken, NodeKey, TokenId, WrappingKey};
pub use keyring::{Key, Keyring, NodeKeyring, RotationStep, SiteKeyring};
pub use member_files::{MemberConfig, MemberFiles};
pub use node::{ApplicationConfig, DrainConfig, LimitsConfig, NodeConfig, ReplicationConfig};
pub use public_tls::{
    CertificateFailure, CertificateFiles, CipherSuite, PublicCertificate, PublicCredentials,
    TlsConfig,
};
pub use quic_handoff_routing::IdFormat;
pub use quic_handoff_types::ReplyMode;
pub use router::{RouterConfig, RouterDrainConfig};
pub use routing_keyrings::RoutingKeyrings;
pub use site::{
    MAX_SEEDS, MAX_WORKERS, ServiceConfig, SiteConfig, count_site_ports, find_source_ip,
    is_local_address,
};
pub use site_credentials::{SiteCredentialFiles, SiteCredentials};
pub use site_files::SiteFiles;
pub use staged_file::{StagedFile, write_public_file, write_secret_file};
pub use state_directory::find_state_directory;
pub use tuning::{CongestionController, HandoffConfig, TransportConfig};
pub use xdp::{FastPathConfig, XdpConfig};
