//! Optional overrides. A field that is `None` keeps the default of the crate that uses it. The schema
//! states those defaults, and a test of the crate `quic-handoff` compares them.

use std::time::Duration;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::{Validation, require_range};

const MILLISECOND: Duration = Duration::from_millis(1);

/// The `[handoff]` section.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HandoffConfig {
    /// How long the source waits for READY before it resumes a batch. A slow path extends it.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "100ms"))]
    pub ready_timeout: Option<Duration>,
    /// How long the target waits for COMMIT before it releases a batch. A slow path extends it.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "150ms"))]
    pub commit_timeout: Option<Duration>,
    /// The longest freeze of a connection before COMMIT.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "210ms"))]
    pub stall_budget: Option<Duration>,
    /// Slows a drain of 2,400 to 12,000 connections for each worker to this duration, within its timeout.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "0s"))]
    pub drain_duration: Option<Duration>,
    /// The most connections in one batch, up to 128. A target within 2 ms gets at most 16.
    #[schemars(extend("default" = 32))]
    pub max_batch_connections: Option<usize>,
    /// The most snapshot bytes in one batch. A larger snapshot travels alone.
    #[schemars(extend("default" = 32768))]
    pub max_batch_bytes: Option<usize>,
    /// By default, connections move off a saturated worker. `false` prevents that, and `true` also packs a
    /// light load onto few workers.
    ///
    /// Packing halves the CPU time of a moderate load. It is off by default, because a sudden load then
    /// stalls clients. Turn it on where the load changes gradually (`journal/worker-balancing.md`).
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TransportConfig {
    /// QUIC's `max_idle_timeout`. A client may shorten it.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "60s"))]
    pub idle_timeout: Option<Duration>,
    /// How long a handshake may take, or three times that while the client's packets arrive.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "10s"))]
    pub handshake_timeout: Option<Duration>,
    /// If set, the node sends a PING frame after this much silence.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>")]
    pub keep_alive_interval: Option<Duration>,
    /// The number of packets between key updates, from 100 to the default.
    #[schemars(extend("default" = 4194304))]
    pub key_update_interval: Option<u64>,
    /// The upper bound of path MTU discovery.
    #[schemars(extend("default" = 1452))]
    pub max_udp_payload_size: Option<u16>,
    /// `"bbr"` or `"cubic"`.
    #[schemars(extend("default" = "bbr"))]
    pub congestion_controller: Option<CongestionController>,
    /// Whether packets are marked as ECN-capable.
    #[schemars(extend("default" = true))]
    pub ecn: Option<bool>,
    /// Whether capable clients are asked for fewer ACKs.
    #[schemars(extend("default" = true))]
    pub ack_frequency: Option<bool>,
    /// QUIC's `max_ack_delay`.
    #[serde(with = "crate::duration")]
    #[schemars(with = "Option<String>", extend("default" = "25ms"))]
    pub max_ack_delay: Option<Duration>,
    /// The limit of a client's open bidirectional streams.
    #[schemars(extend("default" = 128))]
    pub max_bidirectional_streams: Option<u64>,
    /// The limit of a client's open unidirectional streams.
    #[schemars(extend("default" = 128))]
    pub max_unidirectional_streams: Option<u64>,
    /// The largest flow control window of a stream, in bytes.
    #[schemars(extend("default" = 4194304))]
    pub stream_receive_window: Option<u64>,
    /// The largest flow control window of a connection, in bytes.
    #[schemars(extend("default" = 6291456))]
    pub connection_receive_window: Option<u64>,
}

/// A value of `transport.congestion_controller`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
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
