//! Which peers this node has dialled, and which link keys its workers hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation, MemberTable};
use quic_handoff_types::{Instant, ReplyMode, ServerId};
use quic_handoff_worker_messages::Usage;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::action::Action;
use crate::capabilities::Capabilities;
use crate::environment::{Environment, Mismatch};

/// How long a failed dial keeps a node from being a target.
const REDIAL_DELAY: Duration = Duration::from_secs(2);
/// How long workers keep the key of a process that is not in the member table. It outlasts the
/// partitions that a client's connection can outlast.
const KEY_RETENTION: Duration = Duration::from_secs(120);
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// What each end of a new link tells the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's process.
    pub endpoint: Endpoint,
    /// The snapshots that it writes and reads.
    pub capabilities: Capabilities,
    /// What its connections depend on.
    #[serde(default)]
    pub environment: Option<Box<Environment>>,
    /// What its application's connections need.
    #[serde(default)]
    pub dependencies: Vec<String>,
    /// In an answer, why the sender's application cannot meet the dialer's `dependencies`.
    #[serde(default)]
    pub dependency_errors: Vec<String>,
    /// Whether the sender runs under the interim ID of its certificate's node.
    #[serde(default)]
    pub is_interim: bool,
    /// See [`Controller::set_seed_aliases`](crate::Controller::set_seed_aliases).
    #[serde(default)]
    pub seed_aliases: Vec<std::net::SocketAddr>,
}

impl Hello {
    /// Whether `target` reads the sender's snapshots, and itself refuses those connections of
    /// one address family that it cannot serve.
    pub(crate) fn can_move_to(&self, target: &Self, is_ipv6: bool) -> bool {
        self.capabilities.check_target(&target.capabilities).is_ok()
            && !(list_mismatches(self, target).iter()).any(|it| it.excludes_family(is_ipv6))
    }
}

/// The result of a mutual TLS session with another node.
pub struct Link {
    /// The server ID in the peer's certificate.
    pub peer: ServerId,
    /// What the peer said.
    pub hello: Hello,
    /// The key exported from the session.
    pub key: Zeroizing<[u8; 32]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DialState {
    Pending,
    Ready,
    /// The peer lacks something, and the workers count the connections that need it.
    CollectingUsage(Vec<Mismatch>),
    /// The dial failed, or the peer cannot serve all of this node's connections.
    Unusable {
        reason: String,
        redial_time: Instant,
        /// Whether it refuses those by itself, and can serve the others.
        is_partial: bool,
    },
}

#[derive(Default)]
pub(crate) struct Links {
    dials: BTreeMap<ServerId, (Incarnation, DialState)>,
    /// For each key that the workers hold, the peer's process and when it was last seen.
    keys: BTreeMap<ServerId, (Incarnation, Instant)>,
    /// The peers whose latest key is that of a process with replication.
    replicating_peers: BTreeSet<ServerId>,
    /// The reply mode of each peer at its latest dial.
    reply_modes: BTreeMap<ServerId, ReplyMode>,
    next_sweep: Instant,
    /// When a drained node next replaces keys, and the peers whose key is from after its drain.
    rekey_time: Option<Instant>,
    rekeyed_peers: BTreeSet<ServerId>,
    needs_usage: bool,
    actions: VecDeque<Action>,
}

impl Links {
    /// The state of the latest dial to this process, unless it is due to be repeated.
    pub(crate) fn get_dial_state(
        &self,
        now: Instant,
        peer: ServerId,
        endpoint: &Endpoint,
    ) -> Option<&DialState> {
        let (incarnation, state) = self.dials.get(&peer)?;
        match state {
            DialState::Pending => Some(state),
            DialState::Unusable { redial_time, .. } if *redial_time <= now => None,
            _ => (*incarnation == endpoint.incarnation).then_some(state),
        }
    }

    pub(crate) fn dial(&mut self, peer: ServerId, endpoint: Endpoint) {
        self.dials
            .insert(peer, (endpoint.incarnation, DialState::Pending));
        self.actions.push_back(Action::Dial { peer, endpoint });
    }

    pub(crate) fn finish_dial(
        &mut self,
        now: Instant,
        peer: ServerId,
        result: Result<&Hello, String>,
        local: &Hello,
    ) {
        let Some((incarnation, state)) = self.dials.get_mut(&peer) else {
            return;
        };
        let result = result
            .map_err(|reason| format!("the peer link failed: {reason}"))
            .and_then(|hello| {
                *incarnation = hello.endpoint.incarnation;
                (self.reply_modes).extend(hello.environment.iter().map(|it| (peer, it.reply_mode)));
                local.capabilities.check_target(&hello.capabilities)?;
                Ok(list_mismatches(local, hello))
            });
        *state = match result {
            Ok(mismatches) if mismatches.is_empty() => DialState::Ready,
            Ok(mismatches) => {
                self.needs_usage = true;
                DialState::CollectingUsage(mismatches)
            }
            Err(reason) => DialState::new_unusable(now, peer, reason, false),
        };
    }

    /// Whether the workers must count their connections again for [`Self::apply_usage`].
    pub(crate) fn take_usage_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_usage)
    }

    /// Decides whether each peer that lacks something can be a target.
    pub(crate) fn apply_usage(&mut self, now: Instant, usage: &Usage) {
        for (&peer, (_, state)) in &mut self.dials {
            let DialState::CollectingUsage(mismatches) = state else {
                continue;
            };
            mismatches.retain(|mismatch| mismatch.describe(usage).is_some());
            let reasons = mismatches.iter().filter_map(|m| m.describe(usage));
            let reason = reasons.collect::<Vec<_>>().join(", and ");
            let is_partial = mismatches.iter().all(|it| it.is_checked_by_target(usage));
            *state = match mismatches.is_empty() {
                true => DialState::Ready,
                false => DialState::new_unusable(now, peer, reason, is_partial),
            };
        }
    }

    /// Makes the next drain dial its targets again. That checks their certificates against the
    /// current trust bundle, and replaces a key that only one end still has.
    pub(crate) fn forget_dials(&mut self) {
        self.dials
            .retain(|_, (_, state)| *state == DialState::Pending);
    }

    pub(crate) fn get_reply_mode(&self, peer: ServerId) -> Option<ReplyMode> {
        self.reply_modes.get(&peer).copied()
    }

    pub(crate) fn has_key(&self, peer: ServerId, incarnation: Incarnation) -> bool {
        self.keys.get(&peer).is_some_and(|key| key.0 == incarnation)
    }

    /// Whether this process can be a standby, if it has a link.
    pub(crate) fn stores_replicas(&self, peer: ServerId, incarnation: Incarnation) -> Option<bool> {
        (self.has_key(peer, incarnation)).then(|| self.replicating_peers.contains(&peer))
    }

    pub(crate) fn record_key(&mut self, now: Instant, link: &Link) {
        match link.hello.capabilities.replicates {
            true => self.replicating_peers.insert(link.peer),
            false => self.replicating_peers.remove(&link.peer),
        };
        self.keys
            .insert(link.peer, (link.hello.endpoint.incarnation, now));
        self.rekeyed_peers.insert(link.peer);
    }

    /// Replaces each key of a drained node, because it decrypts the snapshots that the node has sent.
    /// The first attempt waits for [`SWEEP_INTERVAL`], in which most drained nodes stop.
    pub(crate) fn replace_used_keys(
        &mut self,
        now: Instant,
        table: &MemberTable,
        is_drained: bool,
    ) {
        if !is_drained {
            self.rekey_time = None;
            return self.rekeyed_peers.clear();
        }
        let rekey_time = self.rekey_time.get_or_insert(now + SWEEP_INTERVAL);
        if now < *rekey_time {
            return;
        }
        *rekey_time = now + SWEEP_INTERVAL;
        for node in table.nodes().iter().filter(|node| node.is_reachable) {
            let peer = node.server_id;
            if self.keys.contains_key(&peer)
                && !self.rekeyed_peers.contains(&peer)
                && self.get_dial_state(now, peer, &node.endpoint) != Some(&DialState::Pending)
            {
                self.dial(peer, node.endpoint);
            }
        }
    }

    /// Returns the peers whose keys the workers should forget.
    pub(crate) fn remove_stale_keys(&mut self, now: Instant, table: &MemberTable) -> Vec<ServerId> {
        let mut stale_peers = Vec::new();
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.keys.retain(|&peer, (incarnation, last_seen)| {
                if table
                    .get_node(peer)
                    .is_some_and(|node| node.endpoint.incarnation == *incarnation)
                {
                    *last_seen = now;
                }
                let is_stale = now - *last_seen > KEY_RETENTION;
                stale_peers.extend(is_stale.then_some(peer));
                !is_stale
            });
            self.dials.retain(|peer, (_, state)| {
                *state == DialState::Pending || !stale_peers.contains(peer)
            });
        }
        stale_peers
    }

    pub(crate) fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}

impl DialState {
    fn new_unusable(now: Instant, peer: ServerId, reason: String, is_partial: bool) -> Self {
        tracing::warn!(%peer, reason, "node cannot be a target");
        Self::Unusable {
            reason,
            redial_time: now + REDIAL_DELAY,
            is_partial,
        }
    }
}

fn list_mismatches(source: &Hello, target: &Hello) -> Vec<Mismatch> {
    let environments = source
        .environment
        .as_deref()
        .zip(target.environment.as_deref());
    let mut mismatches = environments.map_or(Vec::new(), |pair| pair.0.compare_target(pair.1));
    let errors = target.dependency_errors.iter();
    mismatches.extend(errors.map(|reason| Mismatch::new_for_application(reason)));
    mismatches
}
