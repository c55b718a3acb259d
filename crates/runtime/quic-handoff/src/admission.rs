//! Admits the holders of join tokens, and handles the admin requests about tokens and removals.

use std::io;

use quic_handoff_admin::{Channel, JoinRequest, JoinResponse, NewToken, Response, TokenStatus};
use quic_handoff_config::{
    HostAddress, MAX_SEEDS, MemberFiles, MemberKind, Role, TokenId, WrappingKey,
};
use quic_handoff_membership::{Change, MAX_TOKEN_COUNT, Refusal, Token};
use quic_handoff_types::ServerId;

use crate::control::{ChangeError, Event, MAX_WAIT};
use crate::shared::{Shared, THREAD_TIMEOUT};

/// Answers a machine that has authenticated with a token for a member of `kind`.
pub(crate) fn answer_join(
    shared: &Shared,
    mut channel: Channel,
    kind: MemberKind,
) -> io::Result<()> {
    let token_id = TokenId::from_certificate(channel.peer_certificate());
    let request: JoinRequest = channel.receive_message(JoinRequest::TIMEOUT)?;
    let response = admit_member(shared, token_id, kind, &request).unwrap_or_else(|it| it.into());
    let site_address = request.site_address;
    match &response {
        JoinResponse::Admitted { identity, .. } => {
            let node = identity.as_ref().map(|(server_id, _)| server_id.0);
            tracing::info!(token = %token_id, %site_address, node, "admitted a {kind}");
        }
        JoinResponse::Refused(reason) | JoinResponse::Unavailable(reason) => {
            tracing::warn!(token = %token_id, %site_address, ?reason, "did not admit a {kind}");
        }
    }
    channel.send_message(&response, JoinRequest::TIMEOUT)
}

/// Why a machine is not admitted.
enum JoinError {
    Refused(String),
    Unavailable(String),
}

impl From<JoinError> for JoinResponse {
    fn from(error: JoinError) -> Self {
        match error {
            JoinError::Refused(reason) => Self::Refused(reason),
            JoinError::Unavailable(reason) => Self::Unavailable(reason),
        }
    }
}

impl From<ChangeError> for JoinError {
    fn from(error: ChangeError) -> Self {
        match error {
            ChangeError::Refused(_) => Self::Refused(describe_error(error)),
            _ => Self::Unavailable(describe_error(error)),
        }
    }
}

fn admit_member(
    shared: &Shared,
    token_id: TokenId,
    kind: MemberKind,
    request: &JoinRequest,
) -> Result<JoinResponse, JoinError> {
    let (mut config, address) = (shared.get_settings().config.clone(), request.site_address);
    if shared.is_interim {
        return Err(JoinError::Unavailable("it is an interim node".into()));
    }
    if address.is_ipv4() != config.site.address.is_ipv4() {
        return Err(JoinError::Refused(format!(
            "the site address {address} is not in the address family of the site's, such as {}",
            config.site.address
        )));
    }
    let view = (shared.control.call(THREAD_TIMEOUT, Event::GetAdmissionView))
        .ok_or(ChangeError::Stopped)?;
    if view.members.iter().any(|it| it.1 == address) {
        return Err(JoinError::Refused(format!(
            "a live member has the site address {address}"
        )));
    }
    // A member that is its own seed could start a second site. A host name follows the site's changes.
    let live_nodes = view.members.iter().filter(|it| it.0);
    (config.site.seeds).retain(|seed| matches!(seed, HostAddress::Name(..)));
    (config.site.seeds).extend(live_nodes.take(MAX_SEEDS).map(|it| HostAddress::Ip(it.1)));
    let files = MemberFiles::read_shared(&config, kind)
        .map_err(|error| JoinError::Unavailable(error.to_string()))?;

    let public_key = request.certificate_request.as_ref().map(|it| &*it.0);
    let secret = [&request.nonce, public_key.unwrap_or_default()].concat();
    let attempt_id = token_id.derive_attempt_id(&secret);
    let server_id = apply_change(
        shared,
        Change::admit_member(token_id.0, attempt_id, address),
    )?;
    let identity = match (kind, server_id, &request.certificate_request) {
        (MemberKind::Router, None, None) => None,
        (MemberKind::Node, Some(server_id), Some((public_key, issuer))) => {
            let mut tokens = list_tokens(shared)?.into_iter();
            let key = (tokens.find(|it| it.id == token_id.0))
                .and_then(|token| token.wrapping_key.try_into().ok().map(WrappingKey))
                .ok_or(ChangeError::Refused(Refusal::UnknownToken))?;
            let chain = issuer.issue_certificate(&key, &config.site.name, server_id, public_key);
            Some((server_id, chain.map_err(JoinError::Refused)?))
        }
        _ => return Err(JoinError::Refused(format!("the token is for a {kind}"))),
    };
    Ok(JoinResponse::Admitted { files, identity })
}

pub(crate) fn create_token(shared: &Shared, token: NewToken) -> Response {
    let change = Change::create_token(Token {
        id: token.id,
        expiry: token.expiry,
        remaining_uses: token.use_count,
        wrapping_key: token.wrapping_key.map(Vec::from).unwrap_or_default(),
    });
    answer_change(shared, change)
}

/// Applies `change`, and answers with the tokens that the registry then has.
pub(crate) fn answer_change(shared: &Shared, change: Change) -> Response {
    let describe_token = |token: Token| TokenStatus {
        id: token.id,
        is_for_nodes: !token.wrapping_key.is_empty(),
        expiry: token.expiry,
        remaining_uses: token.remaining_uses,
    };
    match apply_change(shared, change).and_then(|_| list_tokens(shared)) {
        Ok(tokens) => Response::Tokens(tokens.into_iter().map(describe_token).collect()),
        Err(error) => Response::Error(describe_error(error)),
    }
}

/// Fails if `role` is that of a node that has been removed.
pub(crate) fn check_revocation(shared: &Shared, role: Role) -> io::Result<()> {
    match role {
        Role::Node(server_id) if shared.lock_removed_nodes().contains(server_id) => {
            Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!("node {server_id} has been removed, so its certificate is revoked"),
            ))
        }
        _ => Ok(()),
    }
}

fn apply_change(shared: &Shared, change: Change) -> Result<Option<ServerId>, ChangeError> {
    let create_event = |reply| Event::ChangeRegistry(change, reply);
    (shared.control.call(MAX_WAIT + THREAD_TIMEOUT, create_event)).ok_or(ChangeError::Stopped)?
}

fn list_tokens(shared: &Shared) -> Result<Vec<Token>, ChangeError> {
    let view = shared.control.call(THREAD_TIMEOUT, Event::GetAdmissionView);
    Ok(view.ok_or(ChangeError::Stopped)?.tokens)
}

fn describe_error(error: ChangeError) -> String {
    match error {
        ChangeError::Refused(Refusal::UnknownToken) => {
            "the token has been revoked or has expired; create another".into()
        }
        ChangeError::Refused(Refusal::UsedUpToken) => {
            "the token is used up; create another, or one with more --uses".into()
        }
        ChangeError::Refused(Refusal::TooManyTokens) => {
            format!("the site has {MAX_TOKEN_COUNT} tokens, which is the maximum; revoke one")
        }
        ChangeError::Refused(Refusal::NoServerId) => "every server ID is in use or removed".into(),
        ChangeError::NoQuorum => format!("the registry has had no quorum within {MAX_WAIT:?}"),
        ChangeError::NotApplied => format!(
            "the registry has not applied the change within {MAX_WAIT:?}; it removes no node that may hold connections"
        ),
        ChangeError::Stopped => "the node has stopped, or a thread does not answer".into(),
    }
}
