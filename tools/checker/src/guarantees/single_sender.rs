//! P3: at any instant at most one machine sends for a connection, and a fenced source stops.

use std::cell::LazyCell;

use super::fail;
use crate::connection::Connection;
use crate::wire::{KeyId, SendingPeriod, SentPacket};
use crate::{Counts, Run, Violation};

/// A connection has one packet number counter, which moves with its ownership. So a packet that
/// leaves one node after another node has sent a later one comes from an old owner.
pub(super) fn check_sender_order(
    run: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let trace = connection.trace;
    counts.owner_changes += trace.periods.len().saturating_sub(1) as u64;
    let is_moved_early =
        |period: &SendingPeriod| period.first_us <= trace.confirmed_us.unwrap_or(u64::MAX);
    counts.moved_handshakes += u64::from(trace.periods.get(1).is_some_and(is_moved_early));
    let replaced_owners = LazyCell::new(|| trace.list_replaced_owners());
    let is_fenced = |it: &SentPacket| {
        run.fenced_packets.contains(&(it.server_id, it.time_us))
            && (run.has_fault_of_node(it.server_id, it.time_us)
                || replaced_owners.contains(&it.server_id))
    };
    let (mut initial, protected): (Vec<&SentPacket>, Vec<_>) = (trace.sent.iter())
        .filter(|packet| !is_fenced(packet))
        .partition(|packet| packet.key < KeyId::Handshake);
    // Each handshake that answered the client's Initial packet has its own counter and owner.
    initial.retain(|packet| packet.handshake_index.is_some());
    initial.sort_by_key(|packet| packet.handshake_index);
    (initial.chunk_by(|first, second| first.handshake_index == second.handshake_index))
        .chain([&protected[..]])
        .try_for_each(|packets| check_packet_order(run, packets))
}

/// `packets` are in order of time.
fn check_packet_order(run: &Run, packets: &[&SentPacket]) -> Result<(), Violation> {
    let rank = |packet: &SentPacket| (packet.key > KeyId::Handshake, packet.number);
    // Each node's highest packet among those that certainly left before the current one.
    let mut highest: Vec<&SentPacket> = Vec::new();
    let mut earlier_count = 0;
    for (index, packet) in packets.iter().enumerate() {
        while earlier_count < index
            && packets[earlier_count].time_us + run.clock_uncertainty_us <= packet.time_us
        {
            let earlier = packets[earlier_count];
            match highest
                .iter_mut()
                .find(|known| known.server_id == earlier.server_id)
            {
                Some(known) => *known = std::cmp::max_by_key(*known, earlier, |sent| rank(sent)),
                None => highest.push(earlier),
            }
            earlier_count += 1;
        }
        let successor = highest
            .iter()
            .find(|other| other.server_id != packet.server_id && rank(other) >= rank(packet));
        if let Some(successor) = successor {
            let description = format!(
                "node {} sent packet {} {} us after node {} sent packet {}",
                packet.server_id,
                packet.number,
                packet.time_us - successor.time_us,
                successor.server_id,
                successor.number
            );
            return fail(packet.time_us, description);
        }
    }
    Ok(())
}

pub(super) fn check_drained_node_is_silent(
    run: &Run,
    connection: &Connection,
    _: &mut Counts,
) -> Result<(), Violation> {
    for drain in run.drains.iter().filter(|drain| drain.is_safe_to_stop) {
        let silence_start_us = drain.end_us + run.clock_uncertainty_us + 1;
        let silence = silence_start_us..drain.rejoined_us.unwrap_or(u64::MAX);
        let late_packet = connection.trace.sent.iter().find(|packet| {
            packet.server_id == drain.server_id
                && (packet.key >= KeyId::Handshake || packet.handshake_index.is_some())
                && silence.contains(&packet.time_us)
        });
        if let Some(packet) = late_packet {
            let description = format!(
                "node {} sent packet {} after it had reported safe to stop",
                packet.server_id, packet.number
            );
            return fail(packet.time_us, description);
        }
    }
    Ok(())
}
