//! Decides what happens to a client datagram whose connection is not on this worker.

use quic_handoff_peer::Route;
use quic_handoff_transport::PacketKind;
use quic_handoff_types::{ConnectionKey, ResetToken, WorkerId};

use crate::packet::PacketOrigin;

/// What a worker knows about the destination connection ID of a datagram.
#[derive(Clone, Copy)]
pub(crate) enum Destination {
    /// The ID with which a client began a handshake on this worker.
    Handshake,
    /// An ID that this site did not issue.
    Foreign,
    /// An ID that this site issued.
    Issued(IssuedId),
}

#[derive(Clone, Copy)]
pub(crate) struct IssuedId {
    pub(super) key: ConnectionKey,
    /// Where the connection was last known to be, and the route that reached that worker.
    pub(super) redirect: Option<(WorkerId, Route)>,
    /// The worker that issued the ID, if that is another one, and is live and not drained.
    pub(super) remote_issuer: Option<WorkerId>,
    /// The ID's token, if its serial is that of a connection that has ended. Another process of the
    /// same node may have issued that serial too, and with another token.
    pub(super) reset_token: Option<ResetToken>,
}

/// What to do with a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Queue it for admission.
    Admit,
    /// Send it to the connection's owner, until that acknowledges it.
    Forward(WorkerId, Route),
    /// Send it to its ID's issuer once, as a router would.
    Route(WorkerId),
    /// Answer it with a stateless reset, and hold it for a lookup in case the token is the wrong one.
    Reset(ConnectionKey, ResetToken),
    /// Hold it while the connection's owner is looked up.
    LookUp(ConnectionKey),
    /// Count it as invalid.
    Discard,
}

pub(super) fn classify_packet(
    origin: PacketOrigin,
    kind: PacketKind,
    destination: Destination,
) -> Action {
    let starts_handshake = matches!(kind, PacketKind::Initial | PacketKind::UnsupportedVersion);
    let Destination::Issued(id) = destination else {
        return match starts_handshake {
            true => Action::Admit,
            false => Action::Discard,
        };
    };
    let reset_token = id.reset_token.filter(|_| kind == PacketKind::Short);
    // A client uses its owner's IDs, so an old redirect would send each of its packets through every
    // later owner. An issuer that is no longer the owner has a redirect of its own.
    let is_issuer_closer = |owner| {
        origin == PacketOrigin::Balancer && id.remote_issuer.is_some_and(|issuer| issuer != owner)
    };
    if let Some((owner, route)) = id.redirect
        && !is_issuer_closer(owner)
        && (origin.can_forward() || reset_token.is_none())
    {
        return Action::Forward(owner, route);
    }
    // A router that hashed the ID may know better that the issuer is gone, so a lookup decides. A
    // handshake, however, is normally on its issuer.
    let trusts_issuer = match origin {
        PacketOrigin::Balancer => true,
        PacketOrigin::Router => kind != PacketKind::Short,
        PacketOrigin::Peer { .. } | PacketOrigin::Rehashed { .. } => false,
    };
    match (kind, id.remote_issuer, reset_token) {
        (_, Some(issuer), _) if trusts_issuer => Action::Route(issuer),
        (_, _, Some(token)) => Action::Reset(id.key, token),
        _ if starts_handshake => Action::Admit,
        (PacketKind::Short | PacketKind::Handshake, ..) => Action::LookUp(id.key),
        _ => Action::Discard,
    }
}

#[cfg(test)]
mod tests {
    use PacketKind::{Handshake, Initial, Short};
    use PacketOrigin::{Balancer, Router};
    use quic_handoff_types::ServerId;

    use super::*;

    const KEY: ConnectionKey = ConnectionKey::from_bits(7);
    const PEER: PacketOrigin = PacketOrigin::Peer { hop_count: 1 };
    const WORKER: WorkerId = WorkerId {
        server_id: ServerId(2),
        index: 1,
    };
    const UNKNOWN_ID: IssuedId = IssuedId {
        key: KEY,
        redirect: None,
        remote_issuer: None,
        reset_token: None,
    };

    #[test]
    fn only_an_initial_packet_may_have_a_foreign_id() {
        let classify = |kind| classify_packet(Router, kind, Destination::Foreign);
        assert_eq!(
            [Initial, Handshake, Short].map(classify),
            [Action::Admit, Action::Discard, Action::Discard]
        );
    }

    #[test]
    fn redirect_precedes_the_issuer() {
        let id = Destination::Issued(IssuedId {
            redirect: Some((WORKER, Route::Relayed(1))),
            remote_issuer: Some(WORKER),
            ..UNKNOWN_ID
        });
        for origin in [Balancer, Router, PEER] {
            let expected = Action::Forward(WORKER, Route::Relayed(1));
            assert_eq!(classify_packet(origin, Short, id), expected);
        }
    }

    #[test]
    fn balancer_packet_goes_to_its_issuer_past_a_redirect_to_another_worker() {
        let former_owner = WorkerId { index: 0, ..WORKER };
        let id = Destination::Issued(IssuedId {
            redirect: Some((former_owner, Route::Direct)),
            remote_issuer: Some(WORKER),
            ..UNKNOWN_ID
        });
        assert_eq!(classify_packet(Balancer, Short, id), Action::Route(WORKER));
        assert_eq!(
            classify_packet(PEER, Short, id),
            Action::Forward(former_owner, Route::Direct)
        );
    }

    #[test]
    fn packet_goes_to_its_issuer_unless_the_sender_knew_better() {
        let id = Destination::Issued(IssuedId {
            remote_issuer: Some(WORKER),
            ..UNKNOWN_ID
        });
        for (origin, kind, expected) in [
            (Balancer, Short, Action::Route(WORKER)),
            (Router, Handshake, Action::Route(WORKER)),
            (Router, Short, Action::LookUp(KEY)),
            (PEER, Handshake, Action::LookUp(KEY)),
            (PEER, Initial, Action::Admit),
        ] {
            assert_eq!(classify_packet(origin, kind, id), expected, "{origin:?}");
        }
    }

    #[test]
    fn known_owner_and_live_issuer_precede_a_reset() {
        let id = IssuedId {
            reset_token: Some([1; 16]),
            remote_issuer: Some(WORKER),
            ..UNKNOWN_ID
        };
        let classify = |origin, id| classify_packet(origin, Short, Destination::Issued(id));
        assert_eq!(classify(Balancer, id), Action::Route(WORKER));
        assert_eq!(classify(PEER, id), Action::Reset(KEY, [1; 16]));
        let redirect = Some((WORKER, Route::Direct));
        assert_eq!(
            classify(Router, IssuedId { redirect, ..id }),
            Action::Forward(WORKER, Route::Direct)
        );
    }

    #[test]
    fn only_a_short_packet_of_an_ended_connection_is_reset() {
        let id = Destination::Issued(IssuedId {
            reset_token: Some([1; 16]),
            ..UNKNOWN_ID
        });
        let classify = |kind| classify_packet(Router, kind, id);
        assert_eq!(
            [Initial, Handshake, Short].map(classify),
            [
                Action::Admit,
                Action::LookUp(KEY),
                Action::Reset(KEY, [1; 16])
            ]
        );
    }

    /// A client whose Finished is unacknowledged may send only such packets, and has the ID's token.
    #[test]
    #[should_panic(expected = "the client gets no reset")]
    fn known_issue_handshake_packet_of_an_ended_connection_is_not_reset() {
        let id = Destination::Issued(IssuedId {
            reset_token: Some([1; 16]),
            ..UNKNOWN_ID
        });
        let action = classify_packet(Router, Handshake, id);
        assert_eq!(
            action,
            Action::Reset(KEY, [1; 16]),
            "the client gets no reset"
        );
    }
}
