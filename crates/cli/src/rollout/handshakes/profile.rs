//! What clients can rely on in their handshakes with a node, and what a patch takes away of it.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use quic_handoff_admin::HandshakeSettings;
use serde::{Deserialize, Serialize};

use super::chain::{Authority, Chain, Roots};
use super::trial::Baseline;
use crate::output::format_list;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    chains: Vec<Chain>,
    protocols: Vec<String>,
    client_roots: Option<Vec<Authority>>,
    requires_client_certificate: bool,
    service_addresses: Option<Vec<SocketAddr>>,
    /// What a real client has found.
    #[serde(default)]
    pub trials: Baseline,
}

impl Profile {
    pub fn describe(settings: &HandshakeSettings, roots: &Roots) -> Result<Self> {
        let parse_roots = |roots: &Vec<String>| {
            roots
                .iter()
                .map(|it| Authority::parse_subject(it))
                .collect::<Result<_>>()
        };
        Ok(Self {
            chains: (settings.chains.iter())
                .map(|chain| Chain::describe(chain, roots))
                .collect::<Result<_>>()
                .context("cannot parse its tls.certificates")?,
            protocols: settings.protocols.clone(),
            client_roots: (settings.client_roots.as_ref().map(parse_roots).transpose())
                .context("cannot parse its tls.client_ca")?,
            requires_client_certificate: settings.requires_client_certificate,
            service_addresses: settings.service_addresses.clone(),
            trials: Baseline::new(),
        })
    }

    /// A name for which the node has a certificate.
    pub fn get_server_name(&self) -> String {
        let name = self.chains.iter().flat_map(|it| &it.names).next();
        name.map_or("localhost".into(), |it| it.replace('*', "rollout"))
    }

    /// Describes a client that could connect to a node with the profile `old`, and cannot now.
    pub fn find_regression(&self, old: &Self, roots: &Roots) -> Option<String> {
        if let Some(protocol) = (old.protocols.iter()).find(|it| !self.protocols.contains(it)) {
            return Some(format!("it no longer serves the ALPN protocol {protocol}"));
        }
        if let (Some(old), Some(new)) = (&old.service_addresses, &self.service_addresses)
            && let Some(address) = old.iter().find(|it| !new.contains(it))
        {
            return Some(format!("it no longer has the service address {address}"));
        }
        if self.requires_client_certificate && !old.requires_client_certificate {
            return Some("it now requires a client certificate".into());
        }
        if let (Some(old), Some(new)) = (&old.client_roots, &self.client_roots)
            && let Some(root) = old.iter().find(|old| !new.iter().any(|it| it.is_same(old)))
        {
            return Some(format!(
                "tls.client_ca no longer has the CA {:?}",
                root.name
            ));
        }
        let mut names = old.chains.iter().flat_map(|chain| &chain.names);
        names.find_map(|name| {
            [true, false].into_iter().find_map(|needs_common_key| {
                let old = old.select_chain(name, needs_common_key)?;
                let Some(new) = self.select_chain(name, needs_common_key) else {
                    return Some(match self.select_chain(name, false) {
                        Some(_) => format!("the key for {name:?} is not RSA, P-256 or P-384"),
                        None => format!("it has no certificate for {name:?}"),
                    });
                };
                let reason = compare_chains(old, new, roots)?;
                Some(format!("the certificate for {name:?} {reason}"))
            })
        })
    }

    /// The chain that a client of `name` gets, if that is valid for the name. A client of an IP
    /// address sends no name ([RFC 6066 §3](https://www.rfc-editor.org/rfc/rfc6066#section-3)).
    fn select_chain(&self, name: &str, needs_common_key: bool) -> Option<&Chain> {
        let candidate_count = name.parse::<IpAddr>().map_or(usize::MAX, |_| 1);
        let usable = (self.chains.iter()).filter(|it| it.has_common_key || !needs_common_key);
        usable.take(candidate_count).find(|it| it.covers_name(name))
    }
}

fn compare_chains(old: &Chain, new: &Chain, roots: &Roots) -> Option<String> {
    if let (None, Some(defect)) = (&old.defect, &new.defect) {
        return Some(format!("is rejected: {defect}"));
    }
    let has_anchor = |is_match: fn(&Authority, &Authority) -> bool| {
        (old.anchors.iter()).any(|old| new.issuers.iter().any(|it| is_match(it, old)))
    };
    let has_old_anchor = has_anchor(Authority::is_same);
    if has_old_anchor
        && !old.is_trusted
        && !new.is_trusted
        && old.signature != new.signature
        && !has_anchor(|new, old| new.is_same(old) && new.compare_keys(old).is_some())
    {
        let name = &old.anchors[0].name;
        return Some(format!(
            "or the earlier one has no authority key identifier, so its CA may be another than {name:?} of the same name \
             (--ca-certificate names the CAs that clients trust)"
        ));
    }
    // Clients of a private CA need not trust the public ones.
    let is_accepted = match (old.is_trusted, new.is_trusted) {
        (true, is_trusted) => is_trusted,
        (false, is_trusted) => has_old_anchor || is_trusted && roots.named.is_some(),
    };
    let list_anchors =
        |chain: &Chain| format_list(chain.anchors.iter().map(|it| format!("{:?}", it.name)));
    (!is_accepted).then(|| {
        format!(
            "has another CA, or lacks an intermediate certificate: its chain ends at {}, and ended at {} \
             (--ca-certificate names the CAs that clients trust)",
            list_anchors(new),
            list_anchors(old)
        )
    })
}
