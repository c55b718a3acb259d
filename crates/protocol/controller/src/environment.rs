//! What a connection needs from a node besides the ability to restore its snapshot.

use std::net::SocketAddr;

use quic_handoff_application::Descriptor;
use quic_handoff_routing::IdKeyring;
use quic_handoff_types::ReplyMode;
use quic_handoff_worker_messages::{REGISTRATION_ERROR, Usage};
use serde::{Deserialize, Serialize};

/// The part of a node's configuration that its connections depend on.
///
/// A snapshot carries every negotiated limit and timeout, so those may differ between nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Environment {
    /// How its replies reach clients.
    pub reply_mode: ReplyMode,
    /// The addresses that its replies come from.
    pub service_addresses: Vec<SocketAddr>,
    /// The site addresses of the routers that it hears.
    pub routers: Vec<SocketAddr>,
    /// The ALPN protocols that it serves.
    pub protocols: Vec<Vec<u8>>,
    /// Identifies each of its connection ID keys, the active one first.
    pub id_keys: Vec<u64>,
}

/// Something that a node has and its target lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Mismatch {
    scope: Scope,
    reason: String,
    /// Whether the target itself refuses the connections in `scope`, so that it can take the others.
    is_checked_by_target: bool,
}

/// The connections that a mismatch affects.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Scope {
    All,
    /// Those that need a dependency of the application, which only it can tell apart.
    Dependency,
    Family {
        is_ipv6: bool,
    },
    Protocol(Vec<u8>),
}

impl Environment {
    /// The environment of a node that hears no router yet.
    pub fn new(
        reply_mode: ReplyMode,
        service_addresses: &[SocketAddr],
        application: &Descriptor,
        id_keyring: &IdKeyring,
    ) -> Self {
        Self {
            reply_mode,
            service_addresses: service_addresses.to_vec(),
            routers: Vec::new(),
            protocols: application.protocols.clone(),
            id_keys: id_keyring.list_fingerprints(),
        }
    }

    /// Everything that this node's connections could miss on `target`.
    pub(crate) fn compare_target(&self, target: &Self) -> Vec<Mismatch> {
        let mut mismatches = Vec::new();
        let mut add = |scope, is_checked_by_target, reason| {
            mismatches.push(Mismatch {
                scope,
                reason,
                is_checked_by_target,
            })
        };
        let decodes = |reader: &Self, issuer: &Self| {
            (issuer.id_keys.first()).is_none_or(|key| reader.id_keys.contains(key))
        };
        if !decodes(target, self) {
            let reason = "its keyring lacks this node's active connection ID key";
            add(Scope::All, false, reason.to_owned());
        } else if !decodes(self, target) {
            let reason = "its active connection ID key is not in this node's keyring";
            add(Scope::All, false, reason.to_owned());
        }
        let is_relayed = |node: &Self| node.reply_mode == ReplyMode::Relay;
        let has_common_router = self.routers.iter().any(|r| target.routers.contains(r));
        let needs_router = !is_relayed(self) || !self.routers.is_empty();
        if is_relayed(target) && needs_router && !has_common_router {
            let reason = "its service.mode is \"relay\", but it hears none of this node's routers";
            add(Scope::All, false, reason.to_owned());
        } else if needs_router {
            let addresses = &target.service_addresses;
            for address in (self.service_addresses.iter()).filter(|a| !addresses.contains(a)) {
                let is_ipv6 = address.is_ipv6();
                let lacks_family = addresses.iter().all(|other| other.is_ipv6() != is_ipv6);
                let reason = format!(
                    "it cannot reply from the service address {address}, only from {addresses:?}"
                );
                add(
                    Scope::Family { is_ipv6 },
                    lacks_family || is_relayed(self) && is_relayed(target),
                    reason,
                );
            }
        }
        for protocol in (self.protocols.iter()).filter(|p| !target.protocols.contains(p)) {
            let name = String::from_utf8_lossy(protocol);
            let reason = format!("it does not serve the ALPN protocol {name:?}");
            add(Scope::Protocol(protocol.clone()), true, reason);
        }
        mismatches
    }
}

impl Mismatch {
    /// A dependency that the target's application cannot meet.
    pub(crate) fn new_for_application(reason: &str) -> Self {
        Self {
            // A node that is not registered refuses each group itself.
            scope: match reason == REGISTRATION_ERROR {
                true => Scope::All,
                false => Scope::Dependency,
            },
            reason: format!("its application cannot serve this node's connections: {reason}"),
            is_checked_by_target: true,
        }
    }

    pub(crate) fn is_checked_by_target(&self, usage: &Usage) -> bool {
        self.is_checked_by_target
            && (self.scope != Scope::Dependency || usage.checks_dependencies_in_restore)
    }

    /// Whether a connection of this address family must not be offered to the target.
    pub(crate) fn excludes_family(&self, is_ipv6: bool) -> bool {
        !self.is_checked_by_target && self.scope != Scope::Family { is_ipv6: !is_ipv6 }
    }

    /// Describes the mismatch, if it affects a connection in `usage`.
    pub(crate) fn describe(&self, usage: &Usage) -> Option<String> {
        let count = match &self.scope {
            Scope::All | Scope::Dependency => return Some(self.reason.clone()),
            Scope::Family { is_ipv6: false } => usage.ipv4_count,
            Scope::Family { is_ipv6: true } => usage.ipv6_count,
            Scope::Protocol(protocol) => usage.protocol_counts.get(protocol).copied().unwrap_or(0),
        };
        (count > 0).then(|| format!("{}, and {count} connections need that", self.reason))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_addresses(addresses: &[&str]) -> Vec<SocketAddr> {
        addresses.iter().map(|text| text.parse().unwrap()).collect()
    }

    /// The reasons against a target that differs from a `direct` source with 3 IPv6 connections.
    fn list_reasons(change_target: impl Fn(&mut Environment)) -> Vec<String> {
        let source = Environment {
            reply_mode: ReplyMode::Direct,
            service_addresses: parse_addresses(&["192.0.2.1:443", "[2001:db8::1]:443"]),
            routers: parse_addresses(&["10.0.0.1:7000"]),
            protocols: vec![b"h3".to_vec(), b"unused".to_vec()],
            id_keys: vec![1, 2],
        };
        let usage = Usage {
            checks_dependencies_in_restore: false,
            ipv4_count: 0,
            ipv6_count: 3,
            protocol_counts: [(b"h3".to_vec(), 3)].into(),
        };
        let mut target = source.clone();
        change_target(&mut target);
        let mismatches = source.compare_target(&target);
        mismatches
            .iter()
            .filter_map(|m| m.describe(&usage))
            .collect()
    }

    #[test]
    fn difference_that_no_connection_depends_on_is_accepted() {
        let changes: [fn(&mut Environment); 6] = [
            |_| {},
            |target| _ = target.service_addresses.remove(0),
            |target| _ = target.protocols.pop(),
            |target| target.id_keys = vec![2, 1],
            |target| target.id_keys = vec![1],
            |target| target.reply_mode = ReplyMode::Relay,
        ];
        for change in changes {
            assert_eq!(list_reasons(change), [""; 0]);
        }
    }

    #[test]
    fn each_missing_dependency_is_named() {
        type Change = fn(&mut Environment);
        let cases: [(Change, &str); 6] = [
            (
                |target| _ = target.service_addresses.pop(),
                "[2001:db8::1]:443, only from [192.0.2.1:443], and 3 connections",
            ),
            (
                |target| target.service_addresses[1].set_port(444),
                "[2001:db8::1]:443",
            ),
            (|target| _ = target.protocols.remove(0), "protocol \"h3\""),
            (|target| target.id_keys = vec![2], "its keyring lacks"),
            (|target| target.id_keys = vec![3, 1], "its active"),
            (
                |target| (target.reply_mode, target.routers) = (ReplyMode::Relay, Vec::new()),
                "none of this node's routers",
            ),
        ];
        for (change, expected) in cases {
            let reasons = list_reasons(change);
            assert!(
                reasons.len() == 1 && reasons[0].contains(expected),
                "{reasons:?}"
            );
        }
    }
}
