//! Optional overrides. A field that is `None` keeps the default of the crate that uses it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::error::{Validation, require_range};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The `[handoff]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HandoffConfig {
    /// How long the source waits for READY before it resumes a batch.
    #[serde(with = "crate::duration")]
    pub ready_timeout: Option<Duration>,
    /// How long the target waits for COMMIT before it releases a batch.
    #[serde(with = "crate::duration")]
    pub commit_timeout: Option<Duration>,
    /// The longest predicted stall with which a connection is still frozen.
    #[serde(with = "crate::duration")]
    pub stall_budget: Option<Duration>,
    /// The time over which a drain spreads its handoffs, so that clients see no burst of work.
    #[serde(with = "crate::duration")]
    pub drain_duration: Option<Duration>,
    /// The most connections in one batch.
    pub max_batch_connections: Option<usize>,
    /// The most snapshot bytes in one batch.
    pub max_batch_bytes: Option<usize>,
    /// Unset, connections move off a worker with too much load. `false` keeps each on its worker.
    /// `true` also concentrates those of a large node on few workers, which halves the CPU time of a
    /// moderate load. That is off by default, because a sudden load then stalls clients. Turn it on
    /// where the load changes gradually (`journal/worker-balancing.md`).
    pub balance_workers: Option<bool>,
}

impl HandoffConfig {
    pub(crate) fn validate(&self) -> Validation {
        let longest = Duration::from_secs(60);
        for (key, duration) in [
            ("handoff.ready_timeout", self.ready_timeout),
            ("handoff.commit_timeout", self.commit_timeout),
            ("handoff.stall_budget", self.stall_budget),
        ] {
            require_range(key, duration, MILLISECOND, longest)?;
        }
        require_range(
            "handoff.drain_duration",
            self.drain_duration,
            Duration::ZERO,
            longest,
        )?;
        require_range(
            "handoff.max_batch_connections",
            self.max_batch_connections,
            1,
            128,
        )?;
        require_range(
            "handoff.max_batch_bytes",
            self.max_batch_bytes,
            1024,
            64 << 20,
        )
    }
}

/// The `[transport]` section: QUIC transport parameters
/// ([RFC 9000 §18.2](https://www.rfc-editor.org/rfc/rfc9000#section-18.2)).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// `max_idle_timeout`.
    #[serde(with = "crate::duration")]
    pub idle_timeout: Option<Duration>,
    /// How long a handshake may take.
    #[serde(with = "crate::duration")]
    pub handshake_timeout: Option<Duration>,
    /// The interval at which the node sends a PING frame on an idle connection.
    #[serde(with = "crate::duration")]
    pub keep_alive_interval: Option<Duration>,
    /// The number of packets after which the node updates a connection's keys.
    pub key_update_interval: Option<u64>,
    /// `max_udp_payload_size`.
    pub max_udp_payload_size: Option<u16>,
    /// The congestion control algorithm.
    pub congestion_controller: Option<CongestionController>,
    /// Whether packets are marked as ECN-capable.
    pub ecn: Option<bool>,
    /// Whether clients that support the ACK frequency extension are asked for fewer ACKs.
    pub ack_frequency: Option<bool>,
    /// `max_ack_delay`.
    #[serde(with = "crate::duration")]
    pub max_ack_delay: Option<Duration>,
    /// The most bidirectional streams that a client may have open.
    pub max_bidirectional_streams: Option<u64>,
    /// The most unidirectional streams that a client may have open.
    pub max_unidirectional_streams: Option<u64>,
    /// The flow control window of one stream, in bytes.
    pub stream_receive_window: Option<u64>,
    /// The flow control window of one connection, in bytes.
    pub connection_receive_window: Option<u64>,
}

/// A value of `transport.congestion_controller`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CongestionController {
    /// BBR version 3.
    Bbr,
    /// CUBIC with HyStart++.
    Cubic,
}

impl TransportConfig {
    pub(crate) fn validate(&self) -> Validation {
        for (key, duration) in [
            ("transport.idle_timeout", self.idle_timeout),
            ("transport.handshake_timeout", self.handshake_timeout),
            ("transport.keep_alive_interval", self.keep_alive_interval),
        ] {
            require_range(key, duration, MILLISECOND * 100, Duration::from_secs(3600))?;
        }
        require_range(
            "transport.key_update_interval",
            self.key_update_interval,
            100,
            1 << 22,
        )?;
        require_range(
            "transport.max_udp_payload_size",
            self.max_udp_payload_size,
            1200,
            65527,
        )?;
        require_range(
            "transport.max_ack_delay",
            self.max_ack_delay,
            MILLISECOND,
            Duration::from_secs(16),
        )?;
        for (key, count) in [
            (
                "transport.max_bidirectional_streams",
                self.max_bidirectional_streams,
            ),
            (
                "transport.max_unidirectional_streams",
                self.max_unidirectional_streams,
            ),
        ] {
            require_range(key, count, 0, 65536)?;
        }
        for (key, size) in [
            (
                "transport.stream_receive_window",
                self.stream_receive_window,
            ),
            (
                "transport.connection_receive_window",
                self.connection_receive_window,
            ),
        ] {
            require_range(key, size, 1024, 1 << 30)?;
        }
        Ok(())
    }
}
