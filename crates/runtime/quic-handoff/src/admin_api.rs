//! The TCP listener on the site address: who may connect, and what they may do.

use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use quic_handoff_admin::{
    Channel, DrainPhase, HandshakeSettings, IdRotationStatus, Protocol, Request, Response,
};
use quic_handoff_config::{ReplyMode, Role};
use quic_handoff_io::{ConnectionSlot, TcpServer};
use quic_handoff_membership::Change;
use quic_handoff_routing as routing;

use crate::admission::{answer_change, answer_join, check_revocation, create_token};
use crate::connection_requests::{
    describe_connection, find_connections, list_keys, search_workers,
};
use crate::control::{Event, MAX_WAIT, Requester};
use crate::peer_link::answer_peer;
use crate::shared::{Shared, THREAD_TIMEOUT};
use crate::worker::Message;

/// Allows every other node of the largest site to dial at once, beside the operators.
const MAX_CONNECTIONS: usize = 448;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const SEND_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves peers and operators until the result is dropped.
pub(crate) fn start_listener(shared: Arc<Shared>) -> io::Result<TcpServer> {
    let address = shared.get_settings().config.site.address;
    TcpServer::start(address, MAX_CONNECTIONS, move |socket, slot| {
        let _span = shared.create_span().entered();
        let client = socket.peer_addr().ok();
        match serve_connection(&shared, socket, slot) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                tracing::warn!(?client, %error, "refused a member of the site");
            }
            // Anybody who can reach the port can cause these, so they are not worth a warning.
            Err(error) => tracing::debug!(?client, %error, "a TCP connection ended"),
            Ok(()) => {}
        }
    })
}

/// Answers `request`. Whatever may take long runs on the calling thread, not the control thread.
/// `connection` identifies the sender's admin connection, and is dead once that has closed.
pub(crate) fn handle_request(shared: &Shared, request: Request, connection: Weak<()>) -> Response {
    let mut workers = shared.workers.iter();
    let response = match request {
        Request::ListConnections { limit } => list_keys(shared, limit).map(Response::Connections),
        Request::StartSearch(search) => workers
            .try_for_each(|it| it.call(THREAD_TIMEOUT, |reply| Message::StartSearch(search, reply)))
            .map(|()| Response::Reports(Vec::new())),
        Request::FindConnections { search, limit } => {
            find_connections(shared, search, limit).map(Response::Reports)
        }
        Request::CloseConnection { key } => {
            search_workers(shared, |reply| Message::CloseConnection { key, reply })
                .map(|report| Response::Reports(Vec::from_iter(report)))
        }
        Request::InspectConnection { key } => {
            search_workers(shared, |reply| Message::InspectConnection { key, reply })
                .map(|inspection| Response::Connection(inspection.map(describe_connection)))
        }
        Request::CollectQlog { key } => {
            search_workers(shared, |reply| Message::CollectQlog { key, reply }).map(Response::Qlog)
        }
        Request::GetIdRotation => {
            let total = workers.try_fold(IdRotationStatus::default(), |mut total, worker| {
                let status = worker.call(THREAD_TIMEOUT, Message::GetIdRotation)?;
                total.pending_connections += status.pending_connections;
                total.activated_connections += status.activated_connections;
                *total.old_key_activations.get_or_insert(0) += status.old_key_activations?;
                Some(total)
            });
            total.map(Response::IdRotation)
        }
        Request::GetHandshakeSettings => {
            Some(Response::HandshakeSettings(describe_handshakes(shared)))
        }
        Request::CreateToken(token) => Some(create_token(shared, token)),
        Request::ListTokens => Some(answer_change(shared, Change::default())),
        Request::RevokeToken { id } => Some(answer_change(shared, Change::delete_token(id))),
        Request::EndHold { server_id } => Some(answer_change(shared, Change::end_hold(server_id))),
        Request::RemoveMember { server_id, address } => {
            let role = server_id.map_or(routing::Role::Router, routing::Role::Node);
            Some(answer_change(shared, Change::remove_member(role, address)))
        }
        Request::ReloadConfig => Some(match shared.reload_config() {
            Ok(()) => handle_request(shared, Request::GetStatus, connection),
            Err(error) => Response::Error(error.to_string()),
        }),
        _ => shared.control.call(MAX_WAIT + THREAD_TIMEOUT, |reply| {
            Event::Request(request, Requester::Client(connection), reply)
        }),
    };
    response.unwrap_or_else(|| {
        Response::Error("the node has stopped, or a thread does not answer".into())
    })
}

fn describe_handshakes(shared: &Shared) -> HandshakeSettings {
    let settings = shared.get_settings();
    let (config, credentials) = (&settings.config, &settings.public_credentials);
    let worker = quic_handoff_types::WorkerId {
        server_id: config.server_id,
        index: 0,
    };
    // No connection has the key, and no process the incarnation.
    let incarnation = quic_handoff_routing::Incarnation(rand::random());
    let mut issuer =
        quic_handoff_routing::IdIssuer::new(settings.id_keyring.clone(), worker, incarnation);
    let key = quic_handoff_types::ConnectionKey::from_bits(rand::random::<u64>() >> 8);
    HandshakeSettings {
        initial_id: hex::encode(&*issuer.issue_id(key).0),
        chains: (credentials.certificates.iter())
            .map(|certificate| certificate.chain.iter().map(hex::encode).collect())
            .collect(),
        protocols: (shared.application.protocols.iter())
            .map(|protocol| protocol.escape_ascii().to_string())
            .collect(),
        client_roots: (credentials.client_roots.as_ref())
            .map(|roots| roots.iter().map(hex::encode).collect()),
        requires_client_certificate: credentials.client_roots.is_some()
            && config.tls.require_client_certificate != Some(false),
        service_addresses: (config.service.mode == ReplyMode::Direct)
            .then(|| config.service.addresses.clone()),
    }
}

fn serve_connection(shared: &Shared, socket: TcpStream, slot: &ConnectionSlot) -> io::Result<()> {
    let channel = shared.get_site_tls().accept(socket, HANDSHAKE_TIMEOUT)?;
    slot.mark_authenticated();
    match (channel.protocol(), channel.peer_role()) {
        (Some(Protocol::PeerLink), Role::Node(_)) => {
            check_revocation(shared, channel.peer_role())?;
            answer_peer(shared, channel)
        }
        (Some(Protocol::Join), Role::Joiner(kind)) => answer_join(shared, channel, kind),
        (Some(Protocol::Admin), Role::Node(_) | Role::Admin) => serve_requests(shared, channel),
        (protocol, role) => Err(io::Error::new(
            io::ErrorKind::PermissionDenied,
            format!("the role {role} may not use the protocol {protocol:?}"),
        )),
    }
}

fn serve_requests(shared: &Shared, mut channel: Channel) -> io::Result<()> {
    let _span = tracing::info_span!("admin", role = %channel.peer_role()).entered();
    let connection = Arc::new(());
    loop {
        let message = channel.receive_message(IDLE_TIMEOUT)?;
        if let Err(error) = check_revocation(shared, channel.peer_role()) {
            channel.send_message(&Response::Error(error.to_string()), SEND_TIMEOUT)?;
            return Err(error);
        }
        let response = match serde_json::from_value(message) {
            Ok(request) => {
                if matches!(
                    request,
                    Request::StartDrain(_)
                        | Request::ReserveUpgrade
                        | Request::HandOver { .. }
                        | Request::Exit { .. }
                        | Request::Undrain
                        | Request::Cordon
                        | Request::DeclareDead { .. }
                        | Request::RecoverRegistry
                        | Request::SetHold { .. }
                        | Request::CallRouter {
                            command: Some(_),
                            ..
                        }
                        | Request::CreateToken(_)
                        | Request::RevokeToken { .. }
                        | Request::RemoveMember { .. }
                        | Request::EndHold { .. }
                        | Request::CloseConnection { .. }
                        | Request::ReloadConfig
                ) {
                    tracing::info!(?request, "received an admin request");
                }
                let is_hold = is_hold_request(&request);
                let response = handle_request(shared, request, Arc::downgrade(&connection));
                if is_hold && !is_refusal(&response) {
                    shared.lock_process().hold_count += 1;
                }
                response
            }
            Err(error) => Response::Error(format!(
                "release {} does not understand the request: {error}",
                shared.hello.capabilities.release
            )),
        };
        channel.send_message(&response, SEND_TIMEOUT)?;
    }
}

/// Whether the sender expects the node to stay out of service.
fn is_hold_request(request: &Request) -> bool {
    match request {
        Request::StartDrain(options) => options.limit.is_none() && !options.is_temporary,
        request => *request == Request::Cordon,
    }
}

fn is_refusal(response: &Response) -> bool {
    match response {
        Response::Progress(progress) => progress.phase == DrainPhase::Refused,
        response => matches!(response, Response::Error(_)),
    }
}
