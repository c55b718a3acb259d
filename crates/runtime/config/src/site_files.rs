//! The directory that holds a generated site's credentials.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use quic_handoff_types::ServerId;

use crate::site::{get_default_worker_count, validate_site_name};
use crate::{
    AdminConfig, ApplicationConfig, CertificateAuthority, CertificateFiles, ConfigError, JoinToken,
    MemberKind, NodeConfig, NodeKeyring, Role, RouterConfig, ServiceConfig, SiteConfig,
    SiteCredentialFiles, SiteCredentials, SiteIdentity, SiteKeyring, TlsConfig, Validity,
    WrappingKey, load_trust_roots,
};

const SITE_CA: &str = "site-ca";
const PUBLIC_CA: &str = "ca";
const SERVER_CERTIFICATE: &str = "server";

/// Generates credentials in one directory, and configurations that refer to them.
pub struct SiteFiles {
    directory: PathBuf,
    site_name: String,
    site_authority: CertificateAuthority,
    /// The validity of the site certificates that are issued from now on.
    pub validity: Validity,
}

impl SiteFiles {
    /// The name of the [`SiteKeyring`] file.
    pub const KEYRING_FILE: &str = "keyring.toml";
    /// The name of the [`NodeKeyring`] file.
    pub const NODE_KEYRING_FILE: &str = "node-keyring.toml";

    /// Creates `directory`, and writes the site CA, the keyrings, and a certificate for
    /// `server_names` with a CA of its own. Replaces existing files.
    pub fn generate(
        directory: &Path,
        site_name: &str,
        server_names: &[String],
    ) -> Result<Self, ConfigError> {
        validate_site_name("site name", site_name)
            .map_err(|reason| ConfigError::invalid(directory, reason))?;
        std::fs::create_dir_all(directory)
            .map_err(|cause| ConfigError::io("create", directory, cause))?;
        CertificateAuthority::generate("quic-handoff site CA", &name_files(directory, SITE_CA))?;
        let files = Self::open(directory, site_name)?;
        CertificateAuthority::generate("quic-handoff test CA", &name_files(directory, PUBLIC_CA))?
            .issue_server_certificate(
                server_names,
                files.validity,
                &name_files(directory, SERVER_CERTIFICATE),
            )?;
        SiteKeyring::generate(Default::default()).save(&directory.join(Self::KEYRING_FILE))?;
        NodeKeyring::generate().save(&directory.join(Self::NODE_KEYRING_FILE))?;
        Ok(files)
    }

    /// Creates `directory`, and fails if it has a keyring, a private key or a certificate, because
    /// [`Self::generate`] could replace it.
    pub fn check_no_credentials(directory: &Path) -> Result<(), ConfigError> {
        let is_credential = |name: &String| {
            [".key", ".pem", Self::KEYRING_FILE]
                .iter()
                .any(|suffix| name.ends_with(suffix))
        };
        // A path such as `missing/../site` resolves only once its directories exist.
        let entries = std::fs::create_dir_all(directory)
            .and_then(|()| directory.read_dir()?.collect::<Result<Vec<_>, _>>())
            .map_err(|cause| ConfigError::io("read", directory, cause))?;
        let mut names = entries
            .into_iter()
            .filter_map(|entry| entry.file_name().into_string().ok());
        match names.find(is_credential) {
            Some(name) => Err(ConfigError::invalid(
                directory,
                format_args!(
                    "holds another site's keys or certificates, such as {name:?}, which could be replaced; name another directory"
                ),
            )),
            None => Ok(()),
        }
    }

    /// Opens a directory that [`Self::generate`] wrote, to issue more certificates.
    pub fn open(directory: &Path, site_name: &str) -> Result<Self, ConfigError> {
        let directory = (directory.canonicalize())
            .map_err(|cause| ConfigError::io("read", directory, cause))?;
        Ok(Self {
            site_authority: CertificateAuthority::load(&name_files(&directory, SITE_CA))?,
            site_name: site_name.to_owned(),
            directory,
            validity: Validity::from_days(365),
        })
    }

    /// The directory's absolute path.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// The CA certificate that clients trust.
    pub fn public_ca_certificate(&self) -> PathBuf {
        name_files(&self.directory, PUBLIC_CA).certificate
    }

    /// The certificate that clients see.
    pub fn server_certificate(&self) -> CertificateFiles {
        name_files(&self.directory, SERVER_CERTIFICATE)
    }

    /// Replaces the certificate that clients see with one for loopback addresses that browsers
    /// accept through `serverCertificateHashes`, and returns its SHA-256 hash. They require a
    /// validity of under two weeks.
    pub fn issue_browser_certificate(&self) -> Result<Vec<u8>, ConfigError> {
        let files = self.server_certificate();
        let names = ["localhost", "127.0.0.1"].map(String::from);
        CertificateAuthority::load(&name_files(&self.directory, PUBLIC_CA))?
            .issue_server_certificate(&names, Validity::from_days(13), &files)?;
        Ok(digest(&SHA256, &files.load()?.chain[0]).as_ref().to_vec())
    }

    /// Writes `ROLE.pem` and `ROLE.key`.
    pub fn issue_credentials(&self, role: Role) -> Result<SiteCredentialFiles, ConfigError> {
        self.write_credentials(role, |_| Ok(()))
    }

    /// Like [`Self::issue_credentials`], but changes nothing unless a member can load the result.
    pub fn renew_credentials(&self, role: Role) -> Result<SiteCredentialFiles, ConfigError> {
        self.write_credentials(role, |staged| {
            let result = SiteCredentials::load_for_role(staged, &self.site_name, role);
            result.map(drop).map_err(|error| {
                let reason =
                    format_args!("issues an invalid certificate, so nothing was changed: {error}");
                ConfigError::invalid(&staged.ca_certificate, reason)
            })
        })
    }

    fn write_credentials(
        &self,
        role: Role,
        check_files: impl FnOnce(&SiteCredentialFiles) -> Result<(), ConfigError>,
    ) -> Result<SiteCredentialFiles, ConfigError> {
        let identity = SiteIdentity {
            site: self.site_name.clone(),
            role,
        };
        let files = name_files(&self.directory, &role.to_string());
        let staged =
            (self.site_authority).stage_site_certificate(&identity, self.validity, &files)?;
        let ca_certificate = name_files(&self.directory, SITE_CA).certificate;
        check_files(&SiteCredentialFiles {
            ca_certificate: ca_certificate.clone(),
            certificate: staged.certificate.temporary_path().into(),
            private_key: staged.private_key.temporary_path().into(),
        })?;
        staged.commit()?;
        Ok(SiteCredentialFiles {
            ca_certificate,
            certificate: files.certificate,
            private_key: files.private_key,
        })
    }

    /// Creates a token without seeds that is valid for `lifetime`, and for a node's the key of its issuer.
    pub fn create_join_token(
        &self,
        kind: MemberKind,
        lifetime: Duration,
    ) -> Result<(JoinToken, Option<WrappingKey>), ConfigError> {
        let roots = load_trust_roots(&name_files(&self.directory, SITE_CA).certificate)?;
        let (authority, site_name) = (&self.site_authority, &self.site_name);
        JoinToken::create(authority, &roots, site_name, kind, lifetime, self.validity)
    }

    /// Issues a node's credentials, and returns its configuration with default settings.
    pub fn create_node_config(
        &self,
        server_id: ServerId,
        site: SiteConfig,
        service: ServiceConfig,
        application_name: &str,
    ) -> Result<NodeConfig, ConfigError> {
        Ok(NodeConfig {
            server_id,
            workers: get_default_worker_count(),
            metrics_address: None,
            keyring: self.directory.join(Self::KEYRING_FILE),
            node_keyring: self.directory.join(Self::NODE_KEYRING_FILE),
            site,
            credentials: self.issue_credentials(Role::Node(server_id))?,
            service,
            tls: TlsConfig {
                client_ca: None,
                require_client_certificate: None,
                preferred_cipher_suite: None,
                certificates: vec![self.server_certificate()],
            },
            application: ApplicationConfig {
                name: application_name.to_owned(),
                settings: toml::Table::new(),
            },
            limits: Default::default(),
            drain: Default::default(),
            handoff: Default::default(),
            transport: Default::default(),
            fast_path: Default::default(),
            replication: Default::default(),
            xdp: None,
            bandwidth_mbit_s: None,
            labels: Default::default(),
        })
    }

    /// Returns a router's configuration with default settings.
    pub fn create_router_config(&self, site: SiteConfig, service: ServiceConfig) -> RouterConfig {
        RouterConfig {
            labels: Default::default(),
            drain: Default::default(),
            fast_path: Default::default(),
            workers: get_default_worker_count(),
            routing_lag: Default::default(),
            metrics_address: None,
            keyring: self.directory.join(Self::KEYRING_FILE),
            site,
            service,
        }
    }

    /// Issues an administrator's credentials, and returns their configuration.
    pub fn create_admin_config(&self, nodes: Vec<SocketAddr>) -> Result<AdminConfig, ConfigError> {
        Ok(AdminConfig {
            site_name: self.site_name.clone(),
            nodes,
            credentials: self.issue_credentials(Role::Admin)?,
        })
    }
}

fn name_files(directory: &Path, stem: &str) -> CertificateFiles {
    CertificateFiles {
        certificate: directory.join(format!("{stem}.pem")),
        private_key: directory.join(format!("{stem}.key")),
    }
}
