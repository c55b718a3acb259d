use std::time::Duration;

/// How a client has responded since its connection last started to run on a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientResponse {
    /// It has acknowledged a packet that this worker sent.
    pub is_confirmed: bool,
    /// It has acknowledged the previous owner's last packet.
    pub is_previous_owner_confirmed: bool,
    /// It has acknowledged an earlier owner's packet of QUIC's minimum datagram size or more.
    pub is_previous_full_size_confirmed: bool,
    /// The first full-size packet for its confirmation was lost.
    pub has_lost_request: bool,
    /// It had lost many of the earlier owners' packets.
    pub was_lossy: bool,
    /// It had stopped acknowledging packets before, or its handshake is not complete.
    pub was_silent: bool,
    /// It had gone on sending although it had stopped acknowledging.
    pub was_only_sending: bool,
    /// Packets were being exchanged just before.
    pub was_active: bool,
    /// It has sent a packet at a time when it should have had this worker's first.
    pub is_sending: bool,
    /// Either side has closed the connection.
    pub is_closed: bool,
    /// The server has closed the connection.
    pub is_closed_by_server: bool,
    /// Set if the worker had processed a packet of the client before that close, which the client
    /// may therefore have caused. It is a hash of the client's IPv4 address or IPv6 /64 prefix.
    pub closing_client_hash: Option<u8>,
    /// Whether its address is an IPv6 address.
    pub is_ipv6: bool,
    /// The number of probe timeouts, without backoff, for which the connection has run here.
    pub elapsed_timeout_count: u8,
    /// Roughly how long it would take to acknowledge a packet that is sent now. The longer it has
    /// been silent, the longer that is.
    pub expected_delay: Duration,
    /// The connection's negotiated idle timeout.
    pub idle_timeout: Duration,
}
