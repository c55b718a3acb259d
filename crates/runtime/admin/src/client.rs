use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quic_handoff_types::{ConnectionKey, ServerId};

use crate::{
    Channel, ConnectionReport, ConnectionSearch, DrainOptions, DrainPhase, DrainPlan,
    DrainProgress, HandshakeSettings, IdRotationStatus, MemberStatus, NewToken, NodeState,
    NodeStatus, Protocol, Request, Response, SiteTls, TokenStatus,
};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than any wait that a node imposes by itself.
pub(crate) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// A client that gets no progress for this long may have missed the end of its drain.
const MAX_PROGRESS_DELAY: Duration = PROGRESS_INTERVAL.saturating_mul(2);

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The node could not be reached, or did not accept the certificate.
    #[error("cannot reach the admin API at {address}: {cause}")]
    Connection {
        /// The node's site address.
        address: SocketAddr,
        /// The socket or TLS error.
        cause: io::Error,
    },
    /// The node refused or failed the request.
    #[error("{0}")]
    Failed(String),
}

impl Error {
    /// Whether the node or its network was slow or silent, so that the same request may succeed later.
    /// A machine that refuses the connection has answered.
    pub fn is_timeout(&self) -> bool {
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
        match self {
            Self::Connection { cause, .. } => {
                matches!(
                    cause.kind(),
                    TimedOut | HostUnreachable | NetworkUnreachable
                )
            }
            // The protocol has only text for the node's own timeouts.
            Self::Failed(message) => (["within 10s", "a thread does not answer"].iter())
                .any(|suffix| message.ends_with(suffix)),
        }
    }
}

/// A blocking connection to one node's admin API.
pub struct Client {
    address: SocketAddr,
    channel: Channel,
}

/// Sends a request, and unwraps the response variant that answers it.
macro_rules! call {
    ($client:expr, $request:expr, $variant:ident) => {
        match $client.send_request(&$request)? {
            Response::$variant(value) => Ok(value),
            Response::Error(message) => Err(Error::Failed(message)),
            other => Err(Error::Failed(format!("unexpected response {other:?}"))),
        }
    };
}

impl Client {
    /// Connects to the node whose site address is `address`. A node closes a connection that has
    /// been idle for 10 minutes.
    pub fn connect(tls: &SiteTls, address: SocketAddr) -> Result<Self, Error> {
        tls.connect(address, Protocol::Admin, CONNECT_TIMEOUT)
            .map(|channel| Self { address, channel })
            .map_err(|cause| Error::Connection { address, cause })
    }

    /// The node's state and counters.
    pub fn get_status(&mut self) -> Result<NodeStatus, Error> {
        call!(self, Request::GetStatus, Status).map(|status| *status)
    }

    /// The live nodes and routers that the node knows, itself included.
    pub fn list_members(&mut self) -> Result<Vec<MemberStatus>, Error> {
        call!(self, Request::ListMembers, Members)
    }

    /// Checks capacity and versions as a drain would, and changes nothing.
    pub fn plan_drain(&mut self, options: &DrainOptions) -> Result<DrainPlan, Error> {
        call!(self, Request::PlanDrain(options.clone()), Plan)
    }

    /// Starts a drain, or joins a full drain that is in progress or has succeeded. Returns once it
    /// has left [`DrainPhase::Starting`](crate::DrainPhase::Starting), so a refusal shows. The
    /// drain goes on if the client disconnects.
    pub fn start_drain(&mut self, options: &DrainOptions) -> Result<DrainProgress, Error> {
        call!(self, Request::StartDrain(options.clone()), Progress)
    }

    /// Returns as soon as the drain has finished, or else after `timeout` (at most 10 s).
    pub fn wait_for_drain(&mut self, timeout: Duration) -> Result<DrainProgress, Error> {
        let timeout_ms = timeout.as_millis().try_into().unwrap_or(u64::MAX);
        call!(self, Request::WaitForDrain { timeout_ms }, Progress)
    }

    /// Runs a drain to its end, and calls `report_progress` five times a second until then.
    pub fn run_drain(
        &mut self,
        options: &DrainOptions,
        report_progress: impl FnMut(&DrainProgress),
    ) -> Result<DrainProgress, Error> {
        let progress = self.start_drain(options)?;
        self.follow_drain(options, progress, report_progress)
    }

    /// The rest of [`run_drain`](Self::run_drain), for a drain with `options` that has made `progress`.
    pub fn follow_drain(
        &mut self,
        options: &DrainOptions,
        mut progress: DrainProgress,
        mut report_progress: impl FnMut(&DrainProgress),
    ) -> Result<DrainProgress, Error> {
        let mut was_delayed = false;
        while !progress.phase.is_finished() {
            let start_time = Instant::now();
            report_progress(&progress);
            progress = self.wait_for_drain(PROGRESS_INTERVAL)?;
            was_delayed |= start_time.elapsed() > MAX_PROGRESS_DELAY;
        }
        // The node reports its latest drain, which an operator may have replaced or ended meanwhile.
        let is_superseded = match progress.phase {
            DrainPhase::LimitReached => options.limit.is_none(),
            DrainPhase::SafeToStop if was_delayed => {
                (self.get_status()).is_ok_and(|status| status.state != NodeState::Drained)
            }
            _ => false,
        };
        if is_superseded {
            progress.phase = DrainPhase::Cancelled;
            progress.safe_to_stop_ms = None;
            progress.reasons = vec!["another command has ended the drain".into()];
        }
        Ok(progress)
    }

    /// Cancels or ends a drain or a cordon. Returns once routers send the node new connections.
    pub fn undrain(&mut self) -> Result<NodeStatus, Error> {
        call!(self, Request::Undrain, Status).map(|status| *status)
    }

    /// Stops new connections and handoffs to the node, and cancels any drain. Returns once routers
    /// have applied that.
    pub fn cordon(&mut self) -> Result<NodeStatus, Error> {
        call!(self, Request::Cordon, Status).map(|status| *status)
    }

    /// Tells the site that the machine of node `server_id` is off, so that its clients are reset.
    /// Returns the incarnations of it that this node has heard of. Fails if the node is live.
    pub fn declare_dead(&mut self, server_id: ServerId) -> Result<Vec<u64>, Error> {
        let is_forced = false;
        call!(
            self,
            Request::DeclareDead {
                server_id,
                is_forced
            },
            Dead
        )
    }

    /// Like [`Self::declare_dead`], although the node that is asked may be the one that is cut off.
    pub fn force_declaration(&mut self, server_id: ServerId) -> Result<Vec<u64>, Error> {
        let is_forced = true;
        call!(
            self,
            Request::DeclareDead {
                server_id,
                is_forced
            },
            Dead
        )
    }

    /// Keeps the node's later processes drained, until [`Self::undrain`].
    pub fn set_hold(&mut self, reason: String) -> Result<NodeStatus, Error> {
        call!(self, Request::SetHold { reason }, Status).map(|status| *status)
    }

    /// Passes `command`, if there is one, to the router with the site address `address`, and returns its status.
    pub fn call_router(
        &mut self,
        address: SocketAddr,
        command: Option<crate::RouterCommand>,
    ) -> Result<crate::RouterStatus, Error> {
        call!(self, Request::CallRouter { address, command }, Router).map(|status| *status)
    }

    /// Replaces a registry that has lost its quorum with one whose first voter is this node.
    pub fn recover_registry(&mut self) -> Result<NodeStatus, Error> {
        call!(self, Request::RecoverRegistry, Status).map(|status| *status)
    }

    /// Stores a join token in the registry.
    pub fn create_token(&mut self, token: NewToken) -> Result<(), Error> {
        call!(self, Request::CreateToken(token), Tokens).map(drop)
    }

    /// The join tokens that have not expired. It needs the registry's quorum.
    pub fn list_tokens(&mut self) -> Result<Vec<TokenStatus>, Error> {
        call!(self, Request::ListTokens, Tokens)
    }

    /// Deletes the join token `id` from the registry.
    pub fn revoke_token(&mut self, id: u64) -> Result<(), Error> {
        call!(self, Request::RevokeToken { id }, Tokens).map(drop)
    }

    /// Ends the hold of the node `server_id`, which does not run.
    pub fn end_hold(&mut self, server_id: ServerId) -> Result<(), Error> {
        call!(self, Request::EndHold { server_id }, Tokens).map(drop)
    }

    /// Removes the drained or dead node `server_id`, or without one the router at `address`.
    pub fn remove_member(
        &mut self,
        server_id: Option<ServerId>,
        address: Option<SocketAddr>,
    ) -> Result<(), Error> {
        call!(self, Request::RemoveMember { server_id, address }, Tokens).map(drop)
    }

    /// The keys of up to `limit` (at most 100,000) of the node's connections.
    pub fn list_connections(&mut self, limit: usize) -> Result<Vec<ConnectionKey>, Error> {
        call!(self, Request::ListConnections { limit }, Connections)
    }

    /// Makes [`find_connections`](Self::find_connections) include the connections that leave the node from
    /// now on. A search that has started on every node before it asks any misses no connection.
    pub fn start_search(&mut self, search: ConnectionSearch) -> Result<(), Error> {
        call!(self, Request::StartSearch(search), Reports).map(drop)
    }

    /// Up to `limit` (at most 10,001) of the node's connections whose clients match `search`.
    pub fn find_connections(
        &mut self,
        search: ConnectionSearch,
        limit: usize,
    ) -> Result<Vec<ConnectionReport>, Error> {
        call!(self, Request::FindConnections { search, limit }, Reports)
    }

    /// Closes a connection. Returns `None` if it is not running on this node.
    pub fn close_connection(
        &mut self,
        key: ConnectionKey,
    ) -> Result<Option<ConnectionReport>, Error> {
        call!(self, Request::CloseConnection { key }, Reports).map(|mut reports| reports.pop())
    }

    /// A connection's state without secrets or payloads, or `None` if it is not on this node.
    pub fn inspect_connection(
        &mut self,
        key: ConnectionKey,
    ) -> Result<Option<serde_json::Value>, Error> {
        call!(self, Request::InspectConnection { key }, Connection)
    }

    /// A connection's qlog records since the previous call, or `None` if it is not running on this
    /// node. The first call starts the trace, which ends 30 seconds after the last call.
    pub fn collect_qlog(&mut self, key: ConnectionKey) -> Result<Option<String>, Error> {
        call!(self, Request::CollectQlog { key }, Qlog)
    }

    /// Counts the connections that the removal of an old connection ID key could end.
    pub fn get_id_rotation(&mut self) -> Result<IdRotationStatus, Error> {
        call!(self, Request::GetIdRotation, IdRotation)
    }

    /// What new clients depend on, or `None` if the node's release is 0.1.1.
    pub fn get_handshake_settings(&mut self) -> Result<Option<HandshakeSettings>, Error> {
        match call!(self, Request::GetHandshakeSettings, HandshakeSettings) {
            Err(Error::Failed(message)) if message.contains("does not understand") => Ok(None),
            result => result.map(Some),
        }
    }

    /// Does what SIGHUP does, and reports the error if the node keeps its old values.
    pub fn reload_config(&mut self) -> Result<NodeStatus, Error> {
        call!(self, Request::ReloadConfig, Status).map(|status| *status)
    }

    /// Sends any request, and returns its response as it is.
    pub fn send_request(&mut self, request: &Request) -> Result<Response, Error> {
        self.channel
            .send_message(request, RESPONSE_TIMEOUT)
            .and_then(|()| self.channel.receive_message(RESPONSE_TIMEOUT))
            .map_err(|cause| Error::Connection {
                address: self.address,
                cause,
            })
    }
}
