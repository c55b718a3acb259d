//! The role and site that a certificate carries, as the DNS name
//! `ROLE.SITE.quic-handoff.internal`.

use std::fmt;
use std::str::FromStr;

use quic_handoff_types::ServerId;
use rustls::CommonState;
use rustls::pki_types::{CertificateDer, ServerName};

use crate::certificates::CertificateSummary;

const DOMAIN: &str = "quic-handoff.internal";

/// What the holder of a site certificate may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Owns connections. Only nodes receive snapshots.
    Node(ServerId),
    /// Forwards packets.
    Router,
    /// Calls the admin API.
    Admin,
    /// Holds the gateway application's backend sockets.
    Connector,
    /// Holds a join token, and may only ask for admission.
    Joiner(MemberKind),
}

/// What a machine joins as.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberKind {
    /// A node.
    Node,
    /// A router.
    Router,
}

impl fmt::Display for MemberKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Node => "node",
            Self::Router => "router",
        })
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(server_id) => write!(formatter, "node-{server_id}"),
            Self::Router => formatter.write_str("router"),
            Self::Admin => formatter.write_str("admin"),
            Self::Connector => formatter.write_str("connector"),
            Self::Joiner(kind) => write!(formatter, "joining-{kind}"),
        }
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "router" => Ok(Self::Router),
            "admin" => Ok(Self::Admin),
            "connector" => Ok(Self::Connector),
            "joining-node" => Ok(Self::Joiner(MemberKind::Node)),
            "joining-router" => Ok(Self::Joiner(MemberKind::Router)),
            _ => text
                .strip_prefix("node-")
                .and_then(|digits| digits.parse().ok())
                .map(|server_id| Self::Node(ServerId(server_id)))
                .ok_or_else(|| {
                    format!("role {text:?} is not `node-ID`, `router`, `admin` or `connector`")
                }),
        }
    }
}

/// The holder of a site certificate. It is displayed as its DNS name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SiteIdentity {
    /// The site's name.
    pub site: String,
    /// The holder's role.
    pub role: Role,
}

impl SiteIdentity {
    /// Reads the identity from the subject alternative names. Does not verify the certificate.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, String> {
        let names = CertificateSummary::parse(certificate)?.dns_names;
        let mut identities = names.iter().filter_map(|name| Self::parse_dns_name(name));
        match (identities.next(), identities.next()) {
            (Some(identity), None) => Ok(identity),
            _ => Err(format!(
                "the certificate must have exactly one DNS name of the form ROLE.SITE.{DOMAIN}, but has {names:?}"
            )),
        }
    }

    /// The role of the peer of a completed handshake. Fails unless the peer belongs to `site`.
    pub fn read_peer_role(connection: &CommonState, site: &str) -> Result<Role, String> {
        let certificate = connection.peer_certificates().and_then(<[_]>::first);
        let peer = Self::from_certificate(certificate.ok_or("the peer has no certificate")?)?;
        if peer.site != site {
            return Err(format!(
                "the peer belongs to site {:?}, not {site:?}",
                peer.site
            ));
        }
        Ok(peer.role)
    }

    /// The TLS server name that only this identity's certificate is valid for.
    ///
    /// # Panics
    /// If `site` is not a DNS label. A loaded configuration's site name always is.
    pub fn to_server_name(&self) -> ServerName<'static> {
        ServerName::try_from(self.to_string()).expect("the site name is a DNS label")
    }

    /// The TLS server name that every node certificate of `site` is valid for, to reach a node
    /// whose server ID is not known yet.
    ///
    /// # Panics
    /// If `site` is not a DNS label.
    pub fn site_server_name(site: &str) -> ServerName<'static> {
        ServerName::try_from(format!("node.{site}.{DOMAIN}")).expect("the site name is a DNS label")
    }

    /// The domain of the names in `site`, and the names in it that are not those of nodes.
    pub(crate) fn list_node_name_constraints(site: &str) -> (String, Vec<String>) {
        let joiners = [MemberKind::Node, MemberKind::Router].map(Role::Joiner);
        let roles = [Role::Router, Role::Admin, Role::Connector].into_iter();
        let domain = format!("{site}.{DOMAIN}");
        let names = roles.chain(joiners).map(|role| format!("{role}.{domain}"));
        (domain.clone(), names.collect())
    }

    /// The DNS names that this identity's certificate must have.
    pub(crate) fn list_dns_names(&self) -> Vec<String> {
        let mut names = vec![self.to_string()];
        if let Role::Node(_) = self.role {
            names.push(Self::site_server_name(&self.site).to_str().into_owned());
        }
        names
    }

    fn parse_dns_name(name: &str) -> Option<Self> {
        let labels = name.strip_suffix(DOMAIN)?.strip_suffix('.')?;
        let (role, site) = labels.split_once('.')?;
        Some(Self {
            site: site.to_owned(),
            role: role.parse().ok()?,
        })
    }
}

impl fmt::Display for SiteIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{DOMAIN}", self.role, self.site)
    }
}
