//! Turns a node's configuration and credential files into the settings of its parts.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quic_handoff_admin::SiteTls;
use quic_handoff_application::Descriptor;
use quic_handoff_config::{
    self as config, NodeConfig, NodeKeyring, PublicCredentials, RoutingKeyrings,
};
use quic_handoff_controller::{Capabilities, ControllerConfig, DrainPolicy, Environment};
use quic_handoff_io::read_clock;
use quic_handoff_membership::{EvictionConfig, MemberInfo, MembershipConfig};
use quic_handoff_routing::{Endpoint, IdKeyring, Incarnation, Role, SiteKeyring};
use quic_handoff_transport::{
    ClientAuthentication, CongestionController, Identity, ServerConfig, TlsSettings,
};
use quic_handoff_types::{KeyringFingerprints, WorkerId};
use quic_handoff_worker::WorkerConfig;
use quic_handoff_worker_messages::{BalancingMode, Command, WorkerLimits};
use zeroize::Zeroizing;

use crate::Error;

/// A configuration with everything that it names, loaded and checked.
pub(crate) struct Settings {
    pub(crate) config: NodeConfig,
    pub(crate) site_tls: SiteTls,
    pub(crate) site_keyring: Arc<SiteKeyring>,
    pub(crate) keyring_fingerprints: KeyringFingerprints,
    pub(crate) site_certificate_expiry: SystemTime,
    pub(crate) public_credentials: PublicCredentials,
    pub(crate) id_keyring: Arc<IdKeyring>,
    keyrings: RoutingKeyrings,
    transport: ServerConfig,
}

impl Settings {
    /// Reads the credential files that `config` names.
    pub(crate) fn load(config: NodeConfig, application: &Descriptor) -> Result<Self, Error> {
        Self::load_with_fallback(config, application, &[])
    }

    /// Like [`Self::load`], but a certificate whose files have become unusable stays in service.
    pub(crate) fn load_again(
        &self,
        config: NodeConfig,
        application: &Descriptor,
    ) -> Result<Self, Error> {
        Self::load_with_fallback(config, application, &self.public_credentials.certificates)
    }

    fn load_with_fallback(
        config: NodeConfig,
        application: &Descriptor,
        previous_certificates: &[config::PublicCertificate],
    ) -> Result<Self, Error> {
        check_application_name(&config, application)?;
        let site_credentials = config.load_credentials()?;
        let public_credentials = config.tls.load_usable(previous_certificates)?;
        for config::CertificateFailure { error, .. } in &public_credentials.failures {
            tracing::error!(%error, "skipped an unusable entry of tls.certificates");
        }
        let keyrings = RoutingKeyrings::load(&config.keyring)?;
        Ok(Self {
            site_tls: create_site_tls(&config, &site_credentials),
            site_certificate_expiry: site_credentials.expiry,
            transport: create_transport_config(&config, &public_credentials, application)?,
            public_credentials,
            keyring_fingerprints: keyrings.fingerprints,
            site_keyring: keyrings.site.clone(),
            id_keyring: keyrings.connection_ids.clone(),
            keyrings,
            config,
        })
    }

    /// The earliest expiry of the certificates that clients see, or the epoch if one is unusable.
    pub(crate) fn get_public_certificate_expiry(&self) -> SystemTime {
        let credentials = &self.public_credentials;
        (credentials.certificates.iter().map(|it| it.expiry).min())
            .filter(|_| credentials.failures.is_empty())
            .unwrap_or(SystemTime::UNIX_EPOCH)
    }

    /// Checks that `reloaded` has skipped no certificate that is new or still in service. Any other
    /// has expired, or was unusable before.
    pub(crate) fn check_skipped_certificates(&self, reloaded: &Self) -> Result<(), Error> {
        let credentials = &reloaded.public_credentials;
        let failure = credentials.failures.iter().find(|failure| {
            !self.config.tls.certificates.contains(&failure.files)
                || (credentials.certificates.iter()).any(|it| it.files == failure.files)
        });
        failure.map_or(Ok(()), |it| {
            Err(Error::SkippedCertificate(it.error.to_string()))
        })
    }

    /// Checks that `reloaded` differs only in values that a running node can apply.
    pub(crate) fn check_reloadable(&self, reloaded: &Self) -> Result<(), Error> {
        let (old, new) = (&self.config, &reloaded.config);
        let get_fixed_site = |config: &NodeConfig| config::SiteConfig {
            seeds: Vec::new(),
            eviction_timeout: None,
            fence_command: None,
            ..config.site.clone()
        };
        let comparisons = [
            ("server_id", old.server_id == new.server_id),
            ("workers", old.workers == new.workers),
            (
                "bandwidth_mbit_s",
                old.bandwidth_mbit_s == new.bandwidth_mbit_s,
            ),
            (
                "metrics_address",
                old.metrics_address == new.metrics_address,
            ),
            ("site", get_fixed_site(old) == get_fixed_site(new)),
            ("service", old.service == new.service),
            ("fast_path", old.fast_path == new.fast_path),
            ("xdp", old.xdp == new.xdp),
            ("replication", old.replication == new.replication),
            ("application", old.application.name == new.application.name),
            ("handoff", old.handoff == new.handoff),
        ];
        match comparisons
            .into_iter()
            .find(|(_, is_unchanged)| !is_unchanged)
        {
            Some((key, _)) => Err(Error::NeedsRestart(key)),
            None => Ok((self.keyrings).check_replacement(&reloaded.keyrings, &new.keyring)?),
        }
    }

    pub(crate) fn get_eviction_config(&self) -> EvictionConfig {
        EvictionConfig {
            timeout: self.config.site.eviction_timeout,
            idle_timeout: self.transport.idle_timeout,
            can_fence: self.config.site.fence_command.is_some(),
        }
    }

    pub(crate) fn create_controller_config(
        &self,
        incarnation: Incarnation,
        application: &Descriptor,
    ) -> Result<ControllerConfig, Error> {
        let config = &self.config;
        let endpoint = Endpoint {
            site_address: config.site.reachable_address(),
            incarnation,
            worker_count: self.get_worker_count(),
        };
        let capabilities = Capabilities {
            replicates: config.replication.enabled,
            ..Capabilities::new(application)
        };
        Ok(ControllerConfig {
            membership: MembershipConfig {
                local: MemberInfo {
                    capacity: self.get_capacity(),
                    keyring_fingerprints: self.keyring_fingerprints,
                    snapshot_versions: capabilities.readable_snapshot_versions.clone(),
                    service_addresses: match config.service.mode {
                        config::ReplyMode::Direct => config.service.addresses.clone(),
                        config::ReplyMode::Relay => Vec::new(),
                    },
                    forwarder_macs: config.fast_path.enabled.then(Vec::new),
                    location: quic_handoff_membership::Location::from_labels(&config.labels),
                    ..MemberInfo::new(Role::Node(config.server_id), endpoint)
                },
                seeds: config.site.resolve_seeds()?,
                keyring: self.site_keyring.clone(),
                site_mtu: config.site.mtu,
                routing_lag: Duration::ZERO,
            },
            capabilities,
            reply_mode: config.service.mode,
            policy: self.get_drain_policy(),
            balancing_mode: select_balancing_mode(config),
        })
    }

    /// The addresses among the seeds at which the directory of groups must expect no other member.
    pub(crate) fn list_seed_aliases(&self) -> Vec<std::net::SocketAddr> {
        let site = &self.config.site;
        // After an upgrade in place the seeds include the interim node, which exists only meanwhile.
        let interim_site = site.create_interim(self.config.workers);
        let mut aliases = site.list_seed_aliases();
        aliases.extend(interim_site.map(|site| site.reachable_address()));
        aliases
    }

    pub(crate) fn create_worker_config(&self, index: u8, incarnation: Incarnation) -> WorkerConfig {
        let config = &self.config;
        let mut handoff = quic_handoff_handoff::Config {
            worker_count: self.get_worker_count(),
            ..Default::default()
        };
        apply_override(&mut handoff.max_ready_timeout, config.handoff.ready_timeout);
        handoff.min_ready_timeout = handoff.min_ready_timeout.min(handoff.max_ready_timeout);
        apply_override(&mut handoff.commit_timeout, config.handoff.commit_timeout);
        apply_override(&mut handoff.stall_budget, config.handoff.stall_budget);
        apply_override(&mut handoff.drain_duration, config.handoff.drain_duration);
        apply_override(
            &mut handoff.max_batch_count,
            config.handoff.max_batch_connections,
        );
        apply_override(&mut handoff.max_batch_bytes, config.handoff.max_batch_bytes);
        WorkerConfig {
            id: WorkerId {
                server_id: config.server_id,
                index,
            },
            incarnation,
            reply_mode: config.service.mode,
            site_mtu: config.site.mtu,
            limits: self.get_worker_limits(),
            handoff,
            transport: self.transport.clone(),
            id_keyring: self.id_keyring.clone(),
            site_keyring: self.site_keyring.clone(),
        }
    }

    pub(crate) fn create_reload_command(&self) -> Command {
        Command::Reload {
            limits: self.get_worker_limits(),
            transport: Box::new(self.transport.clone()),
            id_keyring: self.id_keyring.clone(),
            site_keyring: self.site_keyring.clone(),
        }
    }

    pub(crate) fn get_environment(&self, application: &Descriptor) -> Environment {
        let service = &self.config.service;
        Environment::new(
            service.mode,
            &service.addresses,
            application,
            &self.id_keyring,
        )
    }

    pub(crate) fn get_drain_policy(&self) -> DrainPolicy {
        DrainPolicy {
            min_serving_nodes: self.config.drain.min_serving_nodes,
            balancer_timeout: self.config.drain.balancer_timeout,
            balancer_quiet_period: self.config.drain.balancer_quiet_period,
            min_duration: self.config.handoff.drain_duration.unwrap_or_default(),
        }
    }

    pub(crate) fn get_capacity(&self) -> u32 {
        self.config
            .limits
            .max_connections
            .try_into()
            .unwrap_or(u32::MAX)
    }

    fn get_worker_limits(&self) -> WorkerLimits {
        let configured = &self.config.limits;
        let get_share = |limit: usize| limit.div_ceil(self.config.workers);
        let mut limits = WorkerLimits {
            max_connections: configured.max_connections,
            max_connections_per_address: configured.get_fixed_address_limit(),
            max_handshakes_per_second: get_share(configured.max_handshakes_per_second as usize),
            ..WorkerLimits::default()
        };
        apply_override(&mut limits.retry_threshold, configured.retry_threshold);
        limits
    }

    fn get_worker_count(&self) -> u8 {
        self.config
            .workers
            .try_into()
            .expect("validation limits `workers` to 255")
    }
}

/// A layer appends `+` and its own name, which the file may omit.
fn check_application_name(config: &NodeConfig, application: &Descriptor) -> Result<(), Error> {
    let configured = &config.application.name;
    match application.name.strip_prefix(configured) {
        Some(layers) if layers.is_empty() || layers.starts_with('+') => Ok(()),
        _ => Err(Error::WrongApplication {
            configured: configured.clone(),
            running: application.name.clone(),
        }),
    }
}

pub(crate) fn create_site_tls(
    config: &NodeConfig,
    credentials: &config::SiteCredentials,
) -> SiteTls {
    SiteTls::new(credentials).with_local_ip(config.site.address.ip())
}

fn create_transport_config(
    config: &NodeConfig,
    credentials: &PublicCredentials,
    application: &Descriptor,
) -> Result<ServerConfig, Error> {
    let identities = credentials.certificates.iter().cloned();
    let tls = TlsSettings {
        identities: identities
            .map(|certificate| Identity {
                chain: certificate.chain,
                key: certificate.private_key,
            })
            .collect(),
        protocols: application.protocols.clone(),
        preferred_cipher_suite: config.tls.preferred_cipher_suite.map(Into::into),
        client_authentication: credentials
            .client_roots
            .clone()
            .map(|roots| ClientAuthentication {
                roots,
                is_required: config.tls.require_client_certificate.unwrap_or(true),
            }),
    };
    let keyring = NodeKeyring::load(&config.node_keyring)?;
    let token_keys = Zeroizing::new(
        keyring
            .token_keys
            .iter_active_first()
            .map(|key| *key.secret)
            .collect::<Vec<_>>(),
    );
    let mut transport = ServerConfig::new(tls, &token_keys)?;
    transport.clock_origin = read_clock_origin();

    let overrides = &config.transport;
    apply_override(&mut transport.idle_timeout, overrides.idle_timeout);
    apply_override(
        &mut transport.handshake_timeout,
        overrides.handshake_timeout,
    );
    apply_override(
        &mut transport.keep_alive_interval,
        overrides.keep_alive_interval.map(Some),
    );
    apply_override(
        &mut transport.recovery.max_ack_delay,
        overrides.max_ack_delay,
    );
    apply_override(
        &mut transport.recovery.max_udp_payload_size,
        overrides.max_udp_payload_size,
    );
    apply_override(
        &mut transport.key_update_interval,
        overrides.key_update_interval,
    );
    apply_override(
        &mut transport.recovery.congestion_controller,
        (overrides.congestion_controller).map(|controller| match controller {
            quic_handoff_config::CongestionController::Bbr => CongestionController::Bbr,
            quic_handoff_config::CongestionController::Cubic => CongestionController::Cubic,
        }),
    );
    apply_override(&mut transport.recovery.is_ecn_enabled, overrides.ecn);
    apply_override(
        &mut transport.is_ack_frequency_enabled,
        overrides.ack_frequency,
    );
    // Validation has checked that these values fit.
    let narrow = |value: Option<u64>| value.map(|value| value as u32);
    let streams = &mut transport.streams;
    apply_override(
        &mut streams.max_bidirectional_streams,
        narrow(overrides.max_bidirectional_streams),
    );
    apply_override(
        &mut streams.max_unidirectional_streams,
        narrow(overrides.max_unidirectional_streams),
    );
    apply_override(
        &mut streams.max_stream_window,
        narrow(overrides.stream_receive_window),
    );
    apply_override(
        &mut streams.max_connection_window,
        narrow(overrides.connection_receive_window),
    );
    streams.initial_stream_window = streams.initial_stream_window.min(streams.max_stream_window);
    streams.initial_connection_window = streams
        .initial_connection_window
        .min(streams.max_connection_window);
    Ok(transport)
}

/// The Unix time at which the monotonic clock read 0. It changes when the wall clock is stepped.
pub(crate) fn read_clock_origin() -> Duration {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.saturating_sub(Duration::from_micros(read_clock().as_micros()))
}

fn apply_override<T>(setting: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *setting = value;
    }
}

/// When connections move between the workers of a node with `config`.
pub(crate) fn select_balancing_mode(config: &NodeConfig) -> BalancingMode {
    BalancingMode::select(config.handoff.balance_workers, config.workers)
}

#[cfg(test)]
mod tests {
    use quic_handoff_cluster::{ClusterOptions, SiteLayout};
    use schemars::JsonSchema;
    use serde::de::DeserializeOwned;

    use super::*;

    /// A section in which every key has the default that its schema, and so the manual, states.
    fn create_documented_defaults<T: JsonSchema + DeserializeOwned>() -> T {
        let schema = schemars::schema_for!(T).to_value();
        let keys = schema["properties"].as_object().unwrap().iter();
        let defaults = keys.map(|(name, key)| (name.clone(), key["default"].clone()));
        serde_json::from_value(defaults.collect()).unwrap()
    }

    fn format_effective_settings(config: NodeConfig) -> String {
        let application = Descriptor::new(&config.application.name, b"test/1");
        let settings = Settings::load(config, &application).unwrap();
        let worker = settings.create_worker_config(0, Incarnation(1));
        let transport = worker.transport;
        let values = (
            (worker.handoff, worker.limits),
            (transport.idle_timeout, transport.handshake_timeout),
            (transport.keep_alive_interval, transport.key_update_interval),
            (transport.streams, transport.recovery),
            transport.is_ack_frequency_enabled,
        );
        format!("{values:#?}")
    }

    #[test]
    fn documented_defaults_have_the_effect_of_omitted_keys() {
        let directory = tempfile::tempdir().unwrap();
        let options = ClusterOptions::new("quic-handoff", directory.path(), 1);
        let layout = SiteLayout::generate(&options).unwrap();
        let omitted = NodeConfig {
            limits: Default::default(),
            handoff: Default::default(),
            transport: Default::default(),
            ..layout.nodes[0].clone()
        };
        let documented = NodeConfig {
            limits: create_documented_defaults(),
            handoff: create_documented_defaults(),
            transport: create_documented_defaults(),
            ..omitted.clone()
        };
        assert!(documented.transport.idle_timeout.is_some());
        assert_eq!(
            format_effective_settings(documented),
            format_effective_settings(omitted)
        );
    }
}
