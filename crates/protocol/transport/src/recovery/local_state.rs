//! The part of [`Recovery`] that a compact connection keeps beside its snapshot.

use std::time::Duration;

use quic_handoff_types::{ClientResponse, Instant};

use super::confirmation::{Restart, SILENCE_DIVISOR};
use super::{Bbr, CongestionController, Cubic, MtuDiscovery, Pacer, Recovery, RttEstimator};

/// The fields that a snapshot omits or shortens, because a target measures them again.
pub struct LocalRecoveryState {
    rtt: RttEstimator,
    controller: CongestionController,
    congestion: Cubic,
    model: Option<Box<Bbr>>,
    pacer: Pacer,
    mtu: MtuDiscovery,
    bytes_in_flight_after_send: u64,
    rtt_sample_floor: u64,
    pre_reduction_number: u64,
    long_pto_micros: u32,
    restart: Restart,
    backlog_start: u64,
    has_unreported_gap: bool,
    pto: Duration,
}

impl Recovery {
    /// Whether no packet is in flight or due, and no timer is set.
    pub fn is_quiescent(&self) -> bool {
        self.bytes_in_flight == 0
            && self.application.received.is_quiescent()
            && self.count_probes() == 0
            && self.pto_count == 0
            && self.next_timeout(false) == Instant::NEVER
    }

    pub fn get_last_received_time(&self) -> Instant {
        self.application.received.largest_received_at
    }

    /// Only a release may follow.
    pub fn take_local_state(&mut self) -> LocalRecoveryState {
        LocalRecoveryState {
            pto: self.pto(),
            rtt: self.rtt,
            controller: self.controller,
            congestion: self.congestion.clone(),
            model: self.model.take(),
            pacer: self.pacer,
            mtu: self.mtu,
            bytes_in_flight_after_send: self.bytes_in_flight_after_send,
            rtt_sample_floor: self.rtt_sample_floor,
            pre_reduction_number: self.pre_reduction_number,
            long_pto_micros: self.long_pto_micros,
            restart: self.restart,
            backlog_start: self.application.received.backlog_start,
            has_unreported_gap: self.application.received.has_unreported_gap,
        }
    }

    /// Follows [`Self::from_snapshot`] in place of [`Self::resume`], on the owner that took the snapshot.
    pub fn restore_local_state(&mut self, state: &LocalRecoveryState) {
        let LocalRecoveryState {
            rtt,
            controller,
            ref congestion,
            ref model,
            pacer,
            mtu,
            bytes_in_flight_after_send,
            rtt_sample_floor,
            pre_reduction_number,
            long_pto_micros,
            restart,
            backlog_start,
            has_unreported_gap,
            pto: _,
        } = *state;
        (self.rtt, self.controller, self.pacer, self.mtu) = (rtt, controller, pacer, mtu);
        (self.congestion, self.model) = (congestion.clone(), model.clone());
        self.bytes_in_flight_after_send = bytes_in_flight_after_send;
        self.rtt_sample_floor = rtt_sample_floor;
        self.pre_reduction_number = pre_reduction_number;
        self.long_pto_micros = long_pto_micros;
        self.restart = restart;
        self.application.received.backlog_start = backlog_start;
        self.application.received.has_unreported_gap = has_unreported_gap;
    }
}

impl LocalRecoveryState {
    /// The `response` of `saved_at` at `now`, if the client has sent nothing in between.
    pub fn advance_client_response(
        &self,
        response: ClientResponse,
        saved_at: Instant,
        now: Instant,
    ) -> ClientResponse {
        ClientResponse {
            elapsed_timeout_count: self.restart.count_elapsed_timeouts(now, self.pto),
            expected_delay: response.expected_delay + (now - saved_at) / SILENCE_DIVISOR,
            ..response
        }
    }
}
