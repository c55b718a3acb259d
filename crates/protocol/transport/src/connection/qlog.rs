//! A qlog 0.3 trace in JSON text sequences, for connections that the operator chooses.
//!
//! It has packet headers, frame fields and recovery metrics, but no keys, tokens or payloads. The
//! trace moves with its connection, so its records form one sequence across all owners.

use std::fmt::Write;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::{ConnectionKey, Instant};
use serde_json::{Value, json};

use super::{CloseReason, Connection};
use crate::codec::Reader;
use crate::frame::Frame;
use crate::recovery::{Recovery, Space};

/// Events are dropped, and counted, while this many bytes wait for [`Connection::collect_qlog`].
const MAX_BUFFERED_BYTES: usize = 1 << 20;
/// A trace that is not collected for this long ends, so an abandoned one costs nothing.
const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Qlog {
    text: String,
    /// The trace's time at `clock_base`.
    base_time: Duration,
    clock_base: Instant,
    /// The trace's time at the latest collection.
    collection_time: Duration,
    dropped_count: u64,
    /// The smoothed RTT and the congestion window in the latest metrics event.
    metrics: (Duration, usize),
    mtu: usize,
}

impl Connection {
    /// The qlog records since the previous call, on this or an earlier owner. The first call starts
    /// the trace and returns its header. The trace ends 30 seconds after the last call.
    pub fn collect_qlog(&mut self, now: Instant) -> String {
        let qlog = self
            .qlog
            .get_or_insert_with(|| Qlog::new(self.control.key, now));
        qlog.collection_time = qlog.get_time(now);
        std::mem::take(&mut qlog.text)
    }
}

/// The record with which a trace of the connection `key` starts.
pub fn format_qlog_header(key: ConnectionKey) -> String {
    let mut qlog = Qlog::default();
    qlog.append_record(&json!({
        "qlog_version": "0.3",
        "qlog_format": "JSON-SEQ",
        "trace": {
            "vantage_point": {"name": "quic-handoff", "type": "server"},
            "common_fields": {
                "group_id": key.to_string(),
                "time_format": "relative",
                "reference_time": 0,
            },
        },
    }));
    qlog.text
}

impl Qlog {
    fn new(key: ConnectionKey, now: Instant) -> Box<Self> {
        Box::new(Self {
            text: format_qlog_header(key),
            clock_base: now,
            ..Self::default()
        })
    }

    pub(super) fn is_abandoned(&self, now: Instant) -> bool {
        self.get_time(now) > self.collection_time + COLLECTION_TIMEOUT
    }

    pub(super) fn buffered_bytes(&self) -> usize {
        self.text.len()
    }

    /// `event` is `packet_sent` or `packet_received`.
    #[cold]
    pub(super) fn record_packet(
        &mut self,
        now: Instant,
        event: &str,
        space: Space,
        number: u64,
        payload: &[u8],
    ) {
        let packet_type = match space {
            Space::Initial => "initial",
            Space::Handshake => "handshake",
            Space::Application => "1RTT",
        };
        let mut reader = Reader::new(payload);
        let frames: Vec<_> = std::iter::from_fn(|| Frame::parse(&mut reader).ok())
            .map(|(_, frame)| describe_frame(frame))
            .collect();
        let data = json!({"header": {"packet_type": packet_type, "packet_number": number}, "raw": {"payload_length": payload.len()}, "frames": frames});
        self.record_event(now, &format!("transport:{event}"), data);
    }

    #[cold]
    pub(super) fn record_metrics(&mut self, now: Instant, recovery: &Recovery) {
        let (metrics, mtu) = (
            (recovery.rtt(), recovery.congestion_window()),
            recovery.mtu(),
        );
        if std::mem::replace(&mut self.metrics, metrics) != metrics {
            let (rtt, window) = metrics;
            let data = json!({"smoothed_rtt": convert_to_millis(rtt), "congestion_window": window});
            self.record_event(now, "recovery:metrics_updated", data);
        }
        if std::mem::replace(&mut self.mtu, mtu) != mtu {
            self.record_event(now, "connectivity:mtu_updated", json!({"new": mtu}));
        }
    }

    /// `base` is the instant that stands for the freeze.
    pub(super) fn record_restart(&mut self, base: Instant, now: Instant, frozen_for: Duration) {
        self.base_time = self.get_time(base) + frozen_for;
        self.clock_base = now;
        self.record_event(
            now,
            "handoff:connection_resumed",
            json!({"frozen_for": convert_to_millis(frozen_for)}),
        );
    }

    pub(super) fn record_close(&mut self, now: Instant, reason: &CloseReason) {
        self.record_event(
            now,
            "connectivity:connection_closed",
            json!({"reason": format!("{reason:?}")}),
        );
    }

    fn record_event(&mut self, now: Instant, name: &str, data: Value) {
        if self.text.len() >= MAX_BUFFERED_BYTES {
            self.dropped_count = self.dropped_count.saturating_add(1);
            return;
        }
        let time = convert_to_millis(self.get_time(now));
        if self.dropped_count > 0 {
            let message = format!(
                "{} events were dropped",
                std::mem::take(&mut self.dropped_count)
            );
            self.append_record(
                &json!({"time": time, "name": "generic:warning", "data": {"message": message}}),
            );
        }
        self.append_record(&json!({"time": time, "name": name, "data": data}));
    }

    fn append_record(&mut self, record: &Value) {
        writeln!(self.text, "\x1e{record}").expect("writing to a String cannot fail");
    }

    fn get_time(&self, now: Instant) -> Duration {
        self.base_time + (now - self.clock_base)
    }

    pub(super) fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Qlog {
        // The next owner reports the metrics again.
        let Self {
            text,
            base_time: _,
            clock_base: _,
            collection_time,
            dropped_count,
            metrics: _,
            mtu: _,
        } = self;
        snapshot::Qlog {
            records: text.clone(),
            time_micros: self.get_time(frozen_at).as_micros() as u64,
            collection_time_micros: collection_time.as_micros() as u64,
            dropped_count: *dropped_count,
        }
    }

    pub(super) fn from_snapshot(
        saved: &snapshot::Qlog,
        base: Instant,
    ) -> Result<Box<Self>, InvalidField> {
        let &snapshot::Qlog {
            ref records,
            time_micros,
            collection_time_micros,
            dropped_count,
        } = saved;
        require(
            collection_time_micros <= time_micros,
            "qlog.collection_time_micros",
            collection_time_micros,
            "at most time_micros",
        )?;
        Ok(Box::new(Self {
            text: records.clone(),
            base_time: Duration::from_micros(time_micros),
            clock_base: base,
            collection_time: Duration::from_micros(collection_time_micros),
            dropped_count,
            ..Self::default()
        }))
    }
}

fn convert_to_millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn describe_frame(frame: Frame) -> Value {
    let get_stream_type = |bidirectional| {
        if bidirectional {
            "bidirectional"
        } else {
            "unidirectional"
        }
    };
    let (frame_type, mut fields) = match frame {
        Frame::Padding => ("padding", json!({})),
        Frame::Ping => ("ping", json!({})),
        Frame::Ack(ack) => (
            "ack",
            json!({"acked_ranges": ack.iter_ranges().map(|range| [range.start, range.end - 1]).collect::<Vec<_>>()}),
        ),
        Frame::ResetStream {
            id,
            error_code,
            final_size,
        } => (
            "reset_stream",
            json!({"stream_id": id.0, "error_code": error_code, "final_size": final_size}),
        ),
        Frame::StopSending { id, error_code } => (
            "stop_sending",
            json!({"stream_id": id.0, "error_code": error_code}),
        ),
        Frame::Crypto { offset, data } => {
            ("crypto", json!({"offset": offset, "length": data.len()}))
        }
        Frame::NewToken { token } => (
            "new_token",
            json!({"token": {"raw": {"length": token.len()}}}),
        ),
        Frame::Stream {
            id,
            offset,
            data,
            fin,
        } => (
            "stream",
            json!({"stream_id": id.0, "offset": offset, "length": data.len(), "fin": fin}),
        ),
        Frame::MaxData { limit } => ("max_data", json!({"maximum": limit})),
        Frame::MaxStreamData { id, limit } => (
            "max_stream_data",
            json!({"stream_id": id.0, "maximum": limit}),
        ),
        Frame::MaxStreams {
            bidirectional,
            limit,
        } => (
            "max_streams",
            json!({"stream_type": get_stream_type(bidirectional), "maximum": limit}),
        ),
        Frame::DataBlocked { limit } => ("data_blocked", json!({"limit": limit})),
        Frame::StreamDataBlocked { id, limit } => (
            "stream_data_blocked",
            json!({"stream_id": id.0, "limit": limit}),
        ),
        Frame::StreamsBlocked {
            bidirectional,
            limit,
        } => (
            "streams_blocked",
            json!({"stream_type": get_stream_type(bidirectional), "limit": limit}),
        ),
        Frame::NewConnectionId {
            sequence,
            retire_prior_to,
            id,
            reset_token: _,
        } => (
            "new_connection_id",
            json!({"sequence_number": sequence, "retire_prior_to": retire_prior_to, "connection_id": format!("{id:?}")}),
        ),
        Frame::RetireConnectionId { sequence } => {
            ("retire_connection_id", json!({"sequence_number": sequence}))
        }
        Frame::PathChallenge { .. } => ("path_challenge", json!({})),
        Frame::PathResponse { .. } => ("path_response", json!({})),
        Frame::TransportClose {
            error_code,
            frame_type,
            reason,
        } => (
            "connection_close",
            json!({"error_space": "transport", "error_code": error_code, "trigger_frame_type": frame_type, "reason": String::from_utf8_lossy(reason)}),
        ),
        Frame::ApplicationClose { error_code, reason } => (
            "connection_close",
            json!({"error_space": "application", "error_code": error_code, "reason": String::from_utf8_lossy(reason)}),
        ),
        Frame::HandshakeDone => ("handshake_done", json!({})),
        Frame::Datagram { data } => ("datagram", json!({"length": data.len()})),
        Frame::ImmediateAck => ("immediate_ack", json!({})),
        Frame::AckFrequency {
            sequence,
            ack_eliciting_threshold,
            max_ack_delay,
            reordering_threshold,
        } => (
            "ack_frequency",
            json!({"sequence_number": sequence, "ack_eliciting_threshold": ack_eliciting_threshold, "request_max_ack_delay": max_ack_delay, "reordering_threshold": reordering_threshold}),
        ),
    };
    fields["frame_type"] = frame_type.into();
    fields
}
