//! What the monitor needs from its worker.

use quic_handoff_peer::PeerOutput;
use quic_handoff_types::{ClientResponse, ConnectionKey, ServerId};

/// The connections of a worker, and what their clients have acknowledged.
pub trait HealthHost: PeerOutput {
    /// The epoch of the connection if it is running, frozen or prepared on this worker.
    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64>;

    /// Appends the key of every running connection, including those in their handshake.
    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>);

    /// If `key` names a group, the key and epoch of each member. A group
    /// takes the place of its members in every other method, and so moves whole or not at all.
    fn list_members(&mut self, _key: ConnectionKey) -> Option<Vec<(ConnectionKey, u64)>> {
        None
    }

    /// The key of the group that the connection `key` is in.
    fn find_group(&mut self, _key: ConnectionKey) -> Option<ConnectionKey> {
        None
    }

    /// Whether the unconfirmed connection `key` may go back to `source`, with any group that it is in.
    fn can_return(&mut self, _key: ConnectionKey, _source: ServerId) -> bool {
        true
    }

    /// Whether the worker's replies leave through the routers, as those of the other nodes then do.
    fn replies_through_routers(&self) -> bool {
        false
    }

    /// What the client of a running connection has done since its activation. If it has had nothing
    /// to acknowledge yet, the worker sends it a PING.
    fn poll_client_response(&mut self, key: ConnectionKey) -> Option<ClientResponse>;

    /// The last response of a connection that has been removed, if the server had closed it before
    /// its client confirmed the handoff to this worker.
    fn find_unconfirmed_close(&self, _key: ConnectionKey) -> Option<ClientResponse> {
        None
    }

    /// Makes [`Self::poll_client_response`] send and count only packets of QUIC's minimum datagram
    /// size or more, until the connection's next handoff.
    fn require_full_size_confirmation(&mut self, key: ConnectionKey);

    /// Makes [`Self::poll_client_response`] count only what the client does from now on.
    fn restart_confirmation(&mut self, _key: ConnectionKey) {}

    /// Gives a connection that has just been activated this worker's IDs, even if its client has not
    /// acknowledged the previous owner's.
    fn force_id_rotation(&mut self, _key: ConnectionKey) {}
}

/// The keys of the running connections, with its members in place of each group.
pub(crate) fn list_client_keys(host: &mut impl HealthHost) -> Vec<ConnectionKey> {
    let (mut keys, mut client_keys) = (Vec::new(), Vec::new());
    host.list_connections(&mut keys);
    for key in keys {
        match host.list_members(key) {
            Some(members) => client_keys.extend(members.into_iter().map(|(member, _)| member)),
            None => client_keys.push(key),
        }
    }
    client_keys
}
