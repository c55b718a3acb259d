//! Changes of the registry that other threads wait for, the expiry of tokens, and the effects of removals.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::SystemTime;

use quic_handoff_admin::NodeState;
use quic_handoff_membership::{Change, Refusal, Token};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId};

use super::{ControlThread, MAX_WAIT};
use crate::worker::Message;

pub(crate) type ChangeReply = Sender<Result<Option<ServerId>, ChangeError>>;

#[derive(Clone, Copy)]
pub(crate) enum ChangeError {
    Refused(Refusal),
    NoQuorum,
    NotApplied,
    Stopped,
}

/// What a thread that admits a member reads.
pub(crate) struct AdmissionView {
    /// Whether each live member is a node that is expected to stay, and its site address.
    pub(crate) members: Vec<(bool, SocketAddr)>,
    pub(crate) tokens: Vec<Token>,
}

#[derive(Default)]
pub(super) struct Admissions {
    pending_changes: Vec<(Change, Instant, ChangeReply)>,
    /// The revision of the registry that `first_expiry` and the shared list of removed nodes are from.
    revision: u64,
    first_expiry: Option<u64>,
    /// The local node's state when it learned of its removal.
    state_at_removal: Option<NodeState>,
}

impl Admissions {
    /// Whether the process has started, or returned to service, after its node's removal.
    pub(super) fn has_outlived_removal(&self) -> bool {
        (self.state_at_removal).is_some_and(|state| state != NodeState::Drained)
    }
}

impl ControlThread {
    pub(super) fn start_change(&mut self, now: Instant, change: Change, reply: ChangeReply) {
        self.controller.registry_mut().request_change(now, &change);
        self.admissions.pending_changes.push((change, now, reply));
    }

    pub(super) fn get_admission_view(&self) -> AdmissionView {
        let membership = self.controller.membership();
        let members = [membership.local()].into_iter().chain(membership.members());
        let members = members.map(|info| {
            let is_machine = info.role.server_id().is_some_and(|id| !id.is_interim());
            let is_staying = info.state != MemberState::Drained;
            (is_machine && is_staying, info.endpoint.site_address)
        });
        AdmissionView {
            members: members.collect(),
            tokens: membership.registry().iter_tokens().collect(),
        }
    }

    /// Runs at least once for each heartbeat interval.
    pub(super) fn advance_admissions(&mut self, now: Instant) {
        let (admissions, registry) = (&mut self.admissions, self.controller.registry_mut());
        if std::mem::replace(&mut admissions.revision, registry.revision()) != registry.revision() {
            admissions.first_expiry = registry.iter_tokens().map(|it| it.expiry).min();
            let removed_nodes = registry.get_removed_nodes();
            if *self.shared.lock_removed_nodes() != removed_nodes {
                let ids = Arc::<[ServerId]>::from(removed_nodes.list_ids());
                for worker in &self.shared.workers {
                    worker.post(Message::SetRemovedNodes(ids.clone()));
                }
                *self.shared.lock_removed_nodes() = removed_nodes;
            }
            let server_id = self.shared.get_settings().config.server_id;
            if registry.is_node_removed(server_id) && admissions.state_at_removal.is_none() {
                tracing::warn!("this node has been removed from its site");
                admissions.state_at_removal = Some(self.controller.get_state());
                self.start_shutdown(now);
            }
        }
        self.delete_expired_tokens(now);
        let registry = self.controller.registry_mut();
        (self.admissions.pending_changes).retain(|(change, start_time, reply)| {
            let result = match registry.get_outcome(change, *start_time) {
                Some(outcome) => outcome.map_err(ChangeError::Refused),
                None if now < *start_time + MAX_WAIT => {
                    // Another request for the same change may have cancelled it.
                    registry.request_change(now, change);
                    return true;
                }
                None if registry.get_leader(now).is_none() => Err(ChangeError::NoQuorum),
                None => Err(ChangeError::NotApplied),
            };
            registry.cancel_change(change);
            let _ = reply.send(result);
            false
        });
    }

    /// TLS refuses an expired token. This deletes the key of its issuer.
    fn delete_expired_tokens(&mut self, now: Instant) {
        let has_passed =
            |expiry| (SystemTime::UNIX_EPOCH.elapsed()).is_ok_and(|it| it.as_secs() > expiry);
        let registry = self.controller.registry_mut();
        if self.admissions.first_expiry.is_some_and(has_passed) && registry.is_voter(now) {
            for token in Vec::from_iter(registry.iter_tokens().filter(|it| has_passed(it.expiry))) {
                registry.request_change(now, &Change::delete_token(token.id));
            }
        }
    }
}
