use std::net::SocketAddr;

use quic_handoff_types::{ConnectionKey, ServerId};
use serde::{Deserialize, Serialize};

use crate::{
    ConnectionReport, ConnectionSearch, DrainOptions, DrainPlan, DrainProgress, HandshakeSettings,
    IdRotationStatus, MemberStatus, NewToken, NodeStatus, RouterCommand, RouterStatus, TokenStatus,
};

/// A request to a node. The method of the admin crate's `Client` with the same name describes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "documented on the client's methods")]
pub enum Request {
    GetStatus,
    ListMembers,
    PlanDrain(DrainOptions),
    StartDrain(DrainOptions),
    WaitForDrain {
        timeout_ms: u64,
    },
    /// Makes `StartDrain`, `Cordon`, `Undrain` and itself fail on other connections until this one
    /// ends, and then returns the status.
    ReserveUpgrade,
    /// Drains to another process of the same machine. The node serves again if that one fails.
    HandOver {
        successor: ServerId,
    },
    /// Ends the process after a successful `HandOver`.
    Exit {
        successor_pid: u32,
    },
    Undrain,
    Cordon,
    DeclareDead {
        server_id: ServerId,
        /// Whether to accept it although the node that is asked may be cut off.
        #[serde(default)]
        is_forced: bool,
    },
    /// Replaces a registry without a quorum, and returns the status once the new one has a leader.
    RecoverRegistry,
    /// Makes the node's later processes drain, until `Undrain`. Returns the status once the registry has that.
    SetHold {
        reason: String,
    },
    CallRouter {
        address: SocketAddr,
        command: Option<RouterCommand>,
    },
    CreateToken(NewToken),
    ListTokens,
    RevokeToken {
        id: u64,
    },
    EndHold {
        server_id: ServerId,
    },
    RemoveMember {
        /// `None` for a router.
        server_id: Option<ServerId>,
        address: Option<SocketAddr>,
    },
    ListConnections {
        limit: usize,
    },
    StartSearch(ConnectionSearch),
    FindConnections {
        search: ConnectionSearch,
        limit: usize,
    },
    CloseConnection {
        key: ConnectionKey,
    },
    InspectConnection {
        key: ConnectionKey,
    },
    CollectQlog {
        key: ConnectionKey,
    },
    GetIdRotation,
    GetHandshakeSettings,
    ReloadConfig,
}

/// A node's answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    /// The node's status, after the request took effect.
    Status(Box<NodeStatus>),
    /// A router's status, after the command if that applied.
    Router(Box<RouterStatus>),
    /// The live members.
    Members(Vec<MemberStatus>),
    /// What a drain would do.
    Plan(DrainPlan),
    /// The state of the drain.
    Progress(DrainProgress),
    /// Keys of connections on the node.
    Connections(Vec<ConnectionKey>),
    /// The connections that were found, or the one that was closed.
    Reports(Vec<ConnectionReport>),
    /// A connection's redacted state, if it is on the node.
    Connection(Option<serde_json::Value>),
    /// A connection's new qlog records, if it is running on the node.
    Qlog(Option<String>),
    /// The progress of the replacement of connection IDs.
    IdRotation(IdRotationStatus),
    /// What new clients depend on.
    HandshakeSettings(HandshakeSettings),
    /// The incarnations of processes that are dead.
    Dead(Vec<u64>),
    /// The registry's join tokens, after the request took effect.
    Tokens(Vec<TokenStatus>),
    /// Why the request failed.
    Error(String),
}
