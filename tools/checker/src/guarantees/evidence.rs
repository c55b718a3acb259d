//! A history with holes could hide a violation, so a hole fails the check too.

use rangemap::RangeSet;

use super::fail;
use super::forwarding::ACKNOWLEDGMENT_TIMEOUT_US;
use crate::connection::Connection;
use crate::wire::{KeyId, Trace};
use crate::{Counts, Fault, FaultKind, Promise, Report, Run, Violation};

/// From this packet number on, a node skips single numbers on purpose.
const MIN_SKIPPED_NUMBER: u64 = 64;

pub(super) fn check_completeness(run: &Run, connections: &[Connection], report: &mut Report) {
    if run.capture_drop_count > 0 {
        let description = format!("the capture lost {} packets", run.capture_drop_count);
        report.add_violation(Promise::Evidence, 0, description);
    }
    let is_confirmed = |connection: &Connection| connection.trace.confirmed_us.is_some();
    if !connections.iter().any(is_confirmed) {
        let description = "the histories hold no completed handshake that the key log decrypts";
        report.add_violation(Promise::Evidence, 0, description.into());
    }
}

/// A connection that carried replies must appear on the wire, decrypted in both directions.
pub(super) fn check_replies_were_captured(
    run: &Run,
    connection: &Connection,
    _: &mut Counts,
) -> Result<(), Violation> {
    let Some(reply) = connection.client.replies.first() else {
        return Ok(());
    };
    let trace = connection.trace;
    let missing = if trace.received.is_empty() {
        "1-RTT packet of the client"
    } else if !trace.has_sent_data {
        "STREAM or DATAGRAM frame of a node"
    } else if trace.acknowledged.is_empty() && !can_lose_acks_before_capture(run, trace) {
        "1-RTT acknowledgment"
    } else {
        return Ok(());
    };
    let description = format!("the client got a reply, but no {missing} was decrypted");
    fail(reply.time_us, description)
}

/// A qdisc or firewall drops packets before they are captured, and a retransmission need not repeat
/// their ACK frame ([RFC 9000 §13.3](https://www.rfc-editor.org/rfc/rfc9000#section-13.3)). So this
/// requires a dropped packet for the first ACK, and for each later one that was due.
fn can_lose_acks_before_capture(run: &Run, trace: &Trace) -> bool {
    let last_sent_us = trace.periods.last().map_or(0, |period| period.last_us);
    let eliciting = trace.received.iter().filter(|it| it.is_ack_eliciting);
    let arrival_times: Vec<u64> = (eliciting.enumerate())
        .filter(|(index, it)| *index == 0 || it.time_us + ACKNOWLEDGMENT_TIMEOUT_US <= last_sent_us)
        .map(|(_, packet)| packet.time_us)
        .collect();
    let sent = collect_sent_numbers(trace);
    // The number of each dropped packet, and the first arrival time that it permits.
    let mut assignments: Vec<(u64, u64)> = Vec::new();
    let has_drop = |&arrival_us: &u64| {
        list_drops_after(run, trace, &sent, arrival_us).any(|number| {
            match assignments.iter().find(|it| it.0 == number) {
                // One ACK can cover only the packets of one timeout.
                Some(&(_, first_us)) => arrival_us <= first_us + ACKNOWLEDGMENT_TIMEOUT_US,
                None => {
                    assignments.push((number, arrival_us));
                    true
                }
            }
        })
    };
    !arrival_times.is_empty() && arrival_times.iter().all(has_drop)
}

/// The numbers that the owner's packets lack within [`ACKNOWLEDGMENT_TIMEOUT_US`] of `arrival_us`,
/// while its link to the routers had a fault.
fn list_drops_after(
    run: &Run,
    trace: &Trace,
    sent: &RangeSet<u64>,
    arrival_us: u64,
) -> impl Iterator<Item = u64> + use<> {
    let owner = trace.find_period(arrival_us).filter(|period| {
        !run.drains.iter().any(|drain| {
            drain.server_id == period.server_id
                && drain.is_safe_to_stop
                && (period.last_us..arrival_us).contains(&drain.end_us)
        })
    });
    let deadline_us = arrival_us + ACKNOWLEDGMENT_TIMEOUT_US;
    let (mut next_number, mut gaps) = (0, Vec::new());
    for packet in trace.sent.iter().filter(|it| it.key > KeyId::Handshake) {
        let can_cause_gap = |fault: &Fault| {
            let (FaultKind::Degradation(id) | FaultKind::Outage(id)) = fault.kind else {
                return false;
            };
            (id == packet.server_id || owner.is_some_and(|it| it.server_id == id))
                && fault.start_us.max(arrival_us)
                    <= fault.end_us.min(packet.time_us).min(deadline_us)
        };
        let first_number = next_number + u64::from(next_number >= MIN_SKIPPED_NUMBER);
        if first_number < packet.number && run.faults.iter().any(can_cause_gap) {
            gaps.extend(sent.gaps(&(first_number..packet.number)));
        }
        if packet.time_us > deadline_us {
            break;
        }
        next_number = packet.number + 1;
    }
    gaps.into_iter().flatten()
}

/// Each 1-RTT packet that either side acknowledged must appear on the wire.
pub(super) fn check_acknowledged_were_captured(
    _: &Run,
    connection: &Connection,
    _: &mut Counts,
) -> Result<(), Violation> {
    let trace = connection.trace;
    let received = collect_numbers(trace.received.iter().map(|packet| packet.number));
    let sent = collect_sent_numbers(trace);
    for (sender, acknowledged, captured) in [
        ("client", &trace.acknowledged, received),
        ("server", &trace.acknowledged_by_client, sent),
    ] {
        if let Some(gap) = (acknowledged.iter()).find_map(|range| captured.gaps(range).next()) {
            return fail(
                connection.end.time_us,
                format!("{sender} packets {gap:?} were acknowledged, but never recorded at a node"),
            );
        }
    }
    Ok(())
}

fn collect_sent_numbers(trace: &Trace) -> RangeSet<u64> {
    let packets = trace.sent.iter().filter(|it| it.key > KeyId::Handshake);
    collect_numbers(packets.map(|packet| packet.number))
}

fn collect_numbers(numbers: impl Iterator<Item = u64>) -> RangeSet<u64> {
    numbers.map(|number| number..number + 1).collect()
}

#[cfg(test)]
mod tests {
    use quic_handoff_history::Outcome;

    use super::*;
    use crate::Drain;
    use crate::clients::{Client, End, Reply};
    use crate::wire::{ReceivedPacket, SentPacket};

    const REQUEST_US: u64 = 1_000_000;

    /// Before `edit`, node 1's qdisc has dropped packet 0 with the only ACK frame, and packet 1
    /// repeats the reply.
    fn check_lost_ack(edit: fn(&mut Fault, &mut Trace)) -> Result<(), String> {
        check_lost_ack_with_drains(Vec::new(), edit)
    }

    fn check_lost_ack_with_drains(
        drains: Vec<Drain>,
        edit: fn(&mut Fault, &mut Trace),
    ) -> Result<(), String> {
        let mut fault = Fault::new(FaultKind::Degradation(1), 0, 2 * REQUEST_US);
        let mut trace = Trace {
            received: vec![ReceivedPacket {
                time_us: REQUEST_US,
                number: 0,
                key: KeyId::OneRtt(0),
                server_id: 1,
                is_ack_eliciting: true,
            }],
            sent: vec![SentPacket {
                handshake_index: None,
                time_us: REQUEST_US + 100_000,
                number: 1,
                key: KeyId::OneRtt(0),
                server_id: 1,
                length: 100,
            }],
            has_sent_data: true,
            ..Trace::default()
        };
        edit(&mut fault, &mut trace);
        trace.finish();
        let time_us = REQUEST_US + 150_000;
        let connection = Connection {
            history_end_us: 0,
            client: &Client {
                replies: vec![Reply {
                    time_us,
                    delay_us: 0,
                    server_id: 1,
                    request_count: Some(1),
                }],
                ..Client::default()
            },
            end: End {
                time_us,
                outcome: Outcome::Completed,
                detail: "",
            },
            key: None,
            deliveries: Vec::new(),
            trace: &trace,
        };
        let run = Run {
            drains,
            faults: vec![fault],
            ..Run::default()
        };
        check_replies_were_captured(&run, &connection, &mut Counts::default())
            .map_err(|violation| violation.description)
    }

    #[track_caller]
    fn assert_missing(expected: &str, edit: fn(&mut Fault, &mut Trace)) {
        let description = check_lost_ack(edit).unwrap_err();
        assert!(description.contains(expected), "{description}");
    }

    #[test]
    fn qdisc_may_drop_the_only_ack() {
        assert_eq!(check_lost_ack(|_, _| {}), Ok(()));
    }

    #[test]
    fn missing_ack_needs_a_gap_and_a_fault_at_the_owner_at_that_time() {
        let edits: [fn(&mut Fault, &mut Trace); 8] = [
            |fault, trace| {
                (fault.start_us, trace.sent[0].time_us) = (REQUEST_US + 500_000, fault.end_us);
            },
            |_, trace| {
                trace.sent.push(SentPacket {
                    number: 0,
                    ..trace.sent[0]
                })
            },
            |fault, trace| {
                trace.sent[0].time_us = fault.end_us;
                trace.received.push(ReceivedPacket {
                    time_us: REQUEST_US + 500_000,
                    number: 1,
                    ..trace.received[0]
                });
            },
            |_, trace| trace.sent[0].number = 0,
            |fault, _| fault.kind = FaultKind::Degradation(2),
            |fault, _| fault.kind = FaultKind::PeerLink(1, 2),
            |fault, _| fault.end_us = REQUEST_US - 1,
            |fault, trace| fault.start_us = trace.sent[0].time_us + 1,
        ];
        for edit in edits {
            assert_missing("acknowledgment", edit);
        }
    }

    #[test]
    fn fault_permits_neither_a_missing_request_nor_a_missing_reply() {
        assert_missing("packet of the client", |_, trace| trace.received.clear());
        assert_missing("STREAM", |_, trace| trace.has_sent_data = false);
    }

    #[test]
    fn skipped_number_permits_no_missing_ack() {
        assert_missing("acknowledgment", |_, trace| {
            let numbers = (0..300).filter(|&number| number != 100);
            trace.sent = Vec::from_iter(numbers.map(|number| SentPacket {
                number,
                ..trace.sent[0]
            }));
        });
    }

    #[test]
    fn one_drop_permits_no_missing_ack_of_later_packets() {
        assert_missing("acknowledgment", |fault, trace| {
            fault.end_us = 60 * REQUEST_US;
            for number in 2..300 {
                let time_us = REQUEST_US + number * 100_000;
                trace.received.push(ReceivedPacket {
                    time_us,
                    number,
                    ..trace.received[0]
                });
                trace.sent.push(SentPacket {
                    time_us,
                    number,
                    ..trace.sent[0]
                });
            }
        });
    }

    #[test]
    fn drop_outside_the_fault_permits_no_second_missing_ack() {
        assert_missing("acknowledgment", |fault, trace| {
            fault.end_us = 3 * REQUEST_US;
            trace.received.push(ReceivedPacket {
                time_us: 2 * REQUEST_US,
                number: 1,
                ..trace.received[0]
            });
            // Packet 0 may have had one ACK frame. Packet 2 is missing long after both were due.
            trace.sent[0].time_us = fault.end_us;
            trace.sent.push(SentPacket {
                time_us: 9 * REQUEST_US,
                number: 3,
                ..trace.sent[0]
            });
        });
    }

    #[test]
    fn fault_of_a_former_owner_permits_no_missing_ack() {
        assert_missing("acknowledgment", |_, trace| {
            (trace.sent[0].server_id, trace.sent[0].number) = (2, 3);
            for (number, server_id) in [(0, 1), (1, 2)] {
                trace.sent.push(SentPacket {
                    time_us: number,
                    number,
                    server_id,
                    ..trace.sent[0]
                });
            }
        });
    }

    #[test]
    fn fault_of_the_last_sender_permits_no_missing_ack_after_its_drain() {
        for (end_us, is_permitted) in [(REQUEST_US - 1, false), (REQUEST_US + 1, true)] {
            let drain = Drain {
                server_id: 1,
                end_us,
                is_safe_to_stop: true,
                ..Drain::default()
            };
            let result = check_lost_ack_with_drains(vec![drain], |_, trace| {
                trace.sent.push(SentPacket {
                    time_us: 0,
                    number: 0,
                    ..trace.sent[0]
                });
                (trace.sent[0].server_id, trace.sent[0].number) = (2, 2);
            });
            assert_eq!(result.is_ok(), is_permitted);
        }
    }

    #[test]
    fn reordering_and_a_later_drop_permit_no_missing_ack() {
        assert_missing("acknowledgment", |_, trace| {
            for (delay_us, number) in [(200_000, 0), (500_000, 2), (900_000, 4)] {
                trace.sent.push(SentPacket {
                    time_us: REQUEST_US + delay_us,
                    number,
                    ..trace.sent[0]
                });
            }
        });
    }
}
