use quic_handoff_checker::Promise::{self, Evidence, P1, P2, P3, P4, P5, P6};
use quic_handoff_checker::{Fault, FaultKind, Histories, OwnerChange, check_histories};
use quic_handoff_history::{ApplicationRecord, ClientRecord, Direction, Outcome, WireRecord};

use crate::recording::{CLOSE_US, CONNECTION_KEY, HANDOFF_US, Options, record_histories};

#[track_caller]
pub fn assert_violates(
    expected: &[Promise],
    text: &str,
    mutate: impl FnOnce(&mut Histories<'static>),
) {
    let mut histories = record_histories(Options::default());
    mutate(&mut histories);
    histories.wire.sort_by_key(|record| record.time_us);
    let report = check_histories(&histories, 1);
    assert_eq!(report.list_violated(), expected, "\n{report}");
    assert!(report.to_string().contains(text), "\n{report}");
}

pub fn find_sent_index(histories: &Histories, time_us: u64) -> usize {
    let mut wire = histories.wire.iter();
    wire.position(|record| record.direction == Direction::ToClient && record.time_us >= time_us)
        .unwrap()
}

pub fn set_outcome(histories: &mut Histories, time_us: u64, outcome: Outcome) {
    *histories.clients.last_mut().unwrap() = ClientRecord::Ended {
        connection: 1,
        time_us,
        outcome,
        detail: "",
    };
}

pub fn add_fault(histories: &mut Histories, kind: FaultKind, start_us: u64, is_before_ready: bool) {
    histories.run.faults.push(Fault {
        is_before_ready,
        ..Fault::new(kind, start_us, start_us + 500_000)
    });
}

pub fn edit_reply(histories: &mut Histories, edit: impl FnOnce(&mut u64, &mut Option<u64>)) {
    for record in &mut histories.clients {
        if let ClientRecord::Reply {
            time_us: HANDOFF_US,
            delay_us,
            request_count,
            ..
        } = record
        {
            return edit(delay_us, request_count);
        }
    }
}

/// Leaves the connection silent from the handoff on, as if no node owned it.
pub fn lose_connection_in_handoff(histories: &mut Histories) {
    histories.wire.retain(|record| record.time_us < HANDOFF_US);
    set_outcome(histories, HANDOFF_US + 5_000_000, Outcome::TimedOut);
}

pub fn fail_handshake(histories: &mut Histories, outcome: Outcome) {
    let first_reply_index = find_sent_index(histories, 0);
    histories.wire.truncate(first_reply_index + 1);
    histories.applications.clear();
    histories.clients.truncate(2);
    set_outcome(histories, 9_000_000, outcome);
}

pub fn skip_initial_packet(datagram: &[u8]) -> &[u8] {
    if datagram[0] & 0xb0 != 0x80 {
        return datagram;
    }
    // Two connection IDs and the token precede the 2-byte length.
    let offset = (0..3).fold(5, |offset, _| offset + 1 + usize::from(datagram[offset]));
    let length = u16::from_be_bytes([datagram[offset] & 0x3f, datagram[offset + 1]]);
    &datagram[offset + 2 + usize::from(length)..]
}

#[test]
fn bytes_delivered_twice_violate_p1() {
    assert_violates(&[P1], "a second time", |histories| {
        histories
            .applications
            .push(histories.applications[50].clone());
    });
}

#[test]
fn gap_in_delivered_bytes_violates_p1() {
    assert_violates(&[P1], "but no node got", |histories| {
        histories.applications.remove(50);
    });
}

#[test]
fn wrong_bytes_violate_p1() {
    assert_violates(&[P1], "that the client did not send", |histories| {
        if let ApplicationRecord::Received { crc, .. } = &mut histories.applications[50] {
            *crc ^= 1;
        }
    });
}

#[test]
fn acknowledged_but_undelivered_bytes_violate_p1() {
    assert_violates(&[P1], "were acknowledged", |histories| {
        histories.applications.pop();
    });
}

#[test]
fn bytes_that_are_undelivered_at_the_clients_close_violate_p1() {
    assert_violates(&[P1], "were acknowledged", |histories| {
        histories.applications.pop();
        set_outcome(histories, CLOSE_US, Outcome::Abandoned);
    });
}

#[test]
fn router_fault_that_ends_a_connection_excuses_no_undelivered_bytes() {
    assert_violates(&[P1], "were acknowledged", |histories| {
        histories.applications.pop();
        set_outcome(histories, CLOSE_US, Outcome::TimedOut);
        histories.run.faults.push(Fault::new(
            FaultKind::Router,
            CLOSE_US,
            CLOSE_US + 60_000_000,
        ));
    });
}

#[test]
fn clean_end_of_unfinished_stream_violates_p1() {
    assert_violates(&[P1], "clean end", |histories| {
        histories.applications = vec![ApplicationRecord::Finished {
            server_id: 1,
            connection_key: CONNECTION_KEY,
            stream: 0,
            offset: 0,
        }];
    });
}

#[test]
fn repeated_request_count_violates_p1() {
    assert_violates(&[P1], "request_count 1 follows 1", |histories| {
        edit_reply(histories, |_, request_count| *request_count = Some(1));
    });
}

#[test]
fn repeated_initial_1_rtt_or_close_packet_violates_p2() {
    for (time_us, key) in [
        (0, "Initial(0)"),
        (2_000_000, "OneRtt"),
        (CLOSE_US, "OneRtt"),
    ] {
        assert_violates(&[P2], key, |histories| {
            let record = histories.wire[find_sent_index(histories, time_us)];
            histories.wire.push(record);
        });
    }
}

#[test]
fn late_packet_from_source_violates_p3() {
    assert_violates(&[P3], "after node 2 sent packet", |histories| {
        let index = find_sent_index(histories, HANDOFF_US - 50_000);
        histories.wire[index].time_us = HANDOFF_US + 50_000;
    });
}

#[test]
fn handshake_that_two_nodes_continue_violates_p2_and_p3() {
    for key in ["Initial(0)", "Handshake"] {
        assert_violates(&[P2, P3], key, |histories| {
            let mut record = *(histories.wire.iter())
                .filter(|record| record.direction == Direction::ToClient)
                .find(|record| {
                    key != "Handshake" || !skip_initial_packet(record.datagram).is_empty()
                })
                .unwrap();
            if key == "Handshake" {
                record.datagram = skip_initial_packet(record.datagram);
            }
            (record.server_id, record.time_us) = (2, record.time_us + 1);
            histories.wire.push(record);
        });
    }
}

#[test]
fn stale_source_is_found_key_generations_later() {
    assert_violates(&[P2, P3], "after node 2 sent packet", |histories| {
        let mut record = histories.wire[find_sent_index(histories, 200_000)];
        record.time_us = CLOSE_US - 50_000;
        histories.wire.push(record);
    });
}

#[test]
fn packet_after_safe_to_stop_violates_p3() {
    assert_violates(&[P3], "safe to stop", |histories| {
        histories.run.drains[0].end_us = HANDOFF_US - 100_000;
    });
}

#[test]
fn loss_without_fault_violates_p4() {
    assert_violates(&[P4], "no fault explains", lose_connection_in_handoff);
}

#[test]
fn loss_to_target_that_died_before_ready_violates_p4() {
    assert_violates(&[P4], "no fault explains", |histories| {
        lose_connection_in_handoff(histories);
        add_fault(histories, FaultKind::Crash(2), HANDOFF_US, true);
    });
}

#[test]
fn loss_to_cut_peer_link_violates_p4() {
    assert_violates(&[P4], "no fault explains", |histories| {
        lose_connection_in_handoff(histories);
        add_fault(histories, FaultKind::PeerLink(1, 2), HANDOFF_US, false);
    });
}

#[test]
fn loss_after_crash_of_former_owner_violates_p4() {
    assert_violates(&[P4], "no fault explains", |histories| {
        set_outcome(histories, CLOSE_US, Outcome::TimedOut);
        add_fault(histories, FaultKind::Crash(1), HANDOFF_US + 100_000, false);
    });
}

#[test]
fn crash_of_the_last_sender_explains_no_loss_after_an_activation_elsewhere() {
    for (server_id, expected) in [(3, &[][..]), (1, &[P4])] {
        assert_violates(expected, "safe failure", |histories| {
            lose_connection_in_handoff(histories);
            histories.run.activations.push(OwnerChange {
                key: CONNECTION_KEY,
                server_id: 3,
                time_us: HANDOFF_US,
            });
            add_fault(histories, FaultKind::Crash(server_id), HANDOFF_US, true);
        });
    }
}

#[test]
fn crash_of_a_target_explains_only_the_loss_of_a_connection_that_was_committed_to_it() {
    for (server_id, expected) in [(2, &[][..]), (3, &[P4])] {
        assert_violates(expected, "safe failure", |histories| {
            lose_connection_in_handoff(histories);
            histories.run.commits = Some(vec![OwnerChange {
                key: CONNECTION_KEY,
                server_id,
                time_us: HANDOFF_US,
            }]);
            add_fault(histories, FaultKind::Crash(2), HANDOFF_US, false);
        });
    }
}

#[test]
fn loss_with_owner_or_prepared_target_is_allowed() {
    for (server_id, text) in [(1, "1 connections lost with"), (2, "1 in doubt")] {
        assert_violates(&[], text, |histories| {
            lose_connection_in_handoff(histories);
            add_fault(histories, FaultKind::Crash(server_id), HANDOFF_US, false);
        });
    }
}

#[test]
fn crash_permits_the_loss_of_a_joining_connection_only_during_the_join() {
    for (delay_us, expected) in [(0, &[][..]), (6_000_000, &[P4])] {
        assert_violates(expected, "safe failure", |histories| {
            lose_connection_in_handoff(histories);
            set_outcome(histories, HANDOFF_US + 30_000_000, Outcome::TimedOut);
            histories.run.drains.clear();
            histories.clients.push(ClientRecord::Joining {
                connection: 1,
                time_us: HANDOFF_US,
                is_pending: true,
            });
            add_fault(histories, FaultKind::Crash(2), HANDOFF_US + delay_us, false);
        });
    }
}

#[test]
fn outage_permits_loss_only_if_it_outlasts_the_idle_timeout() {
    // The recorded connection negotiates 30 s.
    for (duration_us, expected) in [(30_000_000, &[][..]), (28_000_000, &[P4])] {
        assert_violates(expected, "safe failure", |histories| {
            lose_connection_in_handoff(histories);
            set_outcome(histories, HANDOFF_US + 31_000_000, Outcome::Reset);
            add_fault(histories, FaultKind::Outage(1), HANDOFF_US, true);
            histories.run.faults[0].end_us = HANDOFF_US + duration_us;
        });
    }
}

#[test]
fn crash_permits_only_a_handshake_that_reached_the_node() {
    for (server_id, expected) in [(1, &[Evidence][..]), (3, &[P4, Evidence])] {
        assert_violates(expected, "no completed handshake", |histories| {
            fail_handshake(histories, Outcome::TimedOut);
            add_fault(histories, FaultKind::Crash(server_id), 0, true);
        });
    }
}

#[test]
fn drain_may_not_end_a_handshake() {
    for has_impairment in [true, false] {
        assert_violates(&[P4, Evidence], "no completed handshake", |histories| {
            fail_handshake(histories, Outcome::TimedOut);
            if let ClientRecord::Opened { is_impaired, .. } = &mut histories.clients[0] {
                *is_impaired = has_impairment;
            }
            let drain = &mut histories.run.drains[0];
            drain.end_us = drain.start_us + 4_000_000;
        });
    }
}

#[test]
fn refused_handshake_violates_p4_unless_peers_were_full() {
    for (may_be_refused, expected) in [(true, &[Evidence][..]), (false, &[P4, Evidence])] {
        assert_violates(expected, "no completed handshake", |histories| {
            fail_handshake(histories, Outcome::ClosedByServer);
            histories.run.drains[0].may_be_refused = may_be_refused;
        });
    }
}

#[test]
fn outage_of_former_owner_permits_no_stall() {
    for (server_id, expected) in [(2, &[][..]), (1, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            let outage_us = HANDOFF_US + 7_000_000;
            histories.run.drains[0].end_us = outage_us;
            add_fault(histories, FaultKind::Outage(server_id), outage_us, true);
            let mut records = histories.clients.iter_mut();
            let last_reply = records.rfind(|record| matches!(record, ClientRecord::Reply { .. }));
            if let Some(ClientRecord::Reply {
                time_us, delay_us, ..
            }) = last_reply
            {
                (*time_us, *delay_us) = (outage_us + 400_000, 301_000);
            }
        });
    }
}

#[test]
fn long_stall_violates_p5_unless_owner_was_paused() {
    let delay_reply = |histories: &mut Histories| {
        edit_reply(histories, |delay_us, _| *delay_us = 301_000);
    };
    assert_violates(&[P5], "301 ms late", delay_reply);
    for (server_id, expected) in [(1, &[][..]), (3, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            delay_reply(histories);
            add_fault(
                histories,
                FaultKind::Outage(server_id),
                HANDOFF_US - 300_000,
                true,
            );
        });
    }
}

#[test]
fn stall_after_outage_is_allowed_only_behind_its_backlog() {
    // The outage affects replies that are due until 2 s, and the last of those arrives at 2.5 s.
    for (due_us, expected) in [(2_400_000, &[][..]), (2_600_000, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            add_fault(histories, FaultKind::Outage(1), 0, true);
            for (time_us, delay_us) in [(2_500_000, 2_200_000), (due_us + 301_000, 301_000)] {
                histories.clients.push(ClientRecord::Reply {
                    connection: 1,
                    time_us,
                    delay_us,
                    server_id: 2,
                    request_count: None,
                });
            }
        });
    }
}

#[test]
fn unfinished_planned_drain_violates_p5() {
    assert_violates(&[P5], "the drain of node 1", |histories| {
        histories.run.drains[0].is_safe_to_stop = false;
    });
}

#[test]
fn unacknowledged_packet_at_old_owner_violates_p6_despite_a_cut_peer_link() {
    assert_violates(&[P6, Evidence], "never acknowledged", |histories| {
        add_fault(histories, FaultKind::PeerLink(1, 2), HANDOFF_US, false);
        for record in &mut histories.wire {
            if record.direction == Direction::FromClient {
                record.server_id = 1;
            }
        }
        // The server stops repeating an acknowledgment once the client has acknowledged it.
        let silence = HANDOFF_US + 10_000..HANDOFF_US + 400_000;
        (histories.wire).retain(|record| {
            record.direction == Direction::FromClient || !silence.contains(&record.time_us)
        });
    });
}

#[test]
fn stateless_reset_of_live_connection_violates_p6() {
    assert_violates(&[P6], "sent a stateless reset", |histories| {
        let reset = histories.wire.last_mut().unwrap();
        (reset.time_us, reset.server_id) = (HANDOFF_US + 10_000, 1);
    });
}

#[test]
fn packet_just_after_a_reset_violates_p6_unless_its_node_had_crashed() {
    let (reset_us, silence_us) = (CLOSE_US - 200_000, CLOSE_US - 100_000);
    for (crash_us, expected) in [(reset_us, &[][..]), (silence_us, &[P6])] {
        assert_violates(expected, "no drop or reset", |histories| {
            histories.wire.last_mut().unwrap().time_us = reset_us;
            histories.wire.retain(|record| record.time_us < silence_us);
            set_outcome(histories, CLOSE_US, Outcome::Reset);
            add_fault(histories, FaultKind::Crash(2), crash_us, true);
        });
    }
}

#[test]
fn undecryptable_datagram_violates_p6() {
    assert_violates(&[P6, Evidence], "no key decrypts", |histories| {
        let index = find_sent_index(histories, 2_000_000);
        let mut datagram = histories.wire[index].datagram.to_vec();
        *datagram.last_mut().unwrap() ^= 1;
        histories.wire[index].datagram = datagram.leak();
    });
}

#[test]
fn handshake_packet_without_server_hello_is_allowed_only_from_the_node_that_got_the_initial() {
    for (server_id, expected) in [(1, &[Evidence][..]), (3, &[P6, Evidence])] {
        assert_violates(expected, "no completed handshake", |histories| {
            remove_server_hello(histories, server_id);
        });
    }
}

#[test]
fn handshake_without_server_hello_may_move_only_in_a_drain_of_the_node_that_got_the_initial() {
    let (passes, fails) = (&[Evidence][..], &[P6, Evidence][..]);
    for (drained_id, period_us, senders, expected) in [
        (1, (0, HANDOFF_US), &[1, 3, 3][..], passes),
        (2, (0, HANDOFF_US), &[3], fails),
        (1, (HANDOFF_US, HANDOFF_US), &[3], fails),
        (1, (0, 0), &[3], fails),
        (1, (0, HANDOFF_US), &[1, 3, 1], fails),
        (1, (0, HANDOFF_US), &[3, 4], fails),
        (1, (0, HANDOFF_US), &[1, 3, 4], fails),
    ] {
        assert_violates(expected, "no completed handshake", |histories| {
            remove_server_hello(histories, 1);
            let reply = histories.wire.pop().unwrap();
            histories.wire.iter_mut().for_each(|it| it.time_us += 1);
            for (delay_us, &server_id) in (2..).zip(senders) {
                let time_us = reply.time_us + delay_us;
                histories.wire.push(WireRecord {
                    server_id,
                    time_us,
                    ..reply
                });
            }
            let drain = &mut histories.run.drains[0];
            (drain.server_id, (drain.start_us, drain.end_us)) = (drained_id, period_us);
        });
    }
}

/// Leaves one reply: a Handshake packet from node `server_id`.
pub fn remove_server_hello(histories: &mut Histories, server_id: u16) {
    let replies = (histories.wire.iter()).filter(|record| record.direction == Direction::ToClient);
    let mut remainders = replies.map(|record| skip_initial_packet(record.datagram));
    let handshake_packet = remainders.find(|bytes| !bytes.is_empty()).unwrap();
    fail_handshake(histories, Outcome::Abandoned);
    let reply = histories.wire.last_mut().unwrap();
    reply.datagram = handshake_packet;
    reply.server_id = server_id;
}

#[test]
fn incomplete_histories_do_not_pass() {
    assert_violates(&[Evidence], "no completed handshake", |histories| {
        *histories = Histories::default();
    });
    assert_violates(&[P6, Evidence], "no key decrypts", |histories| {
        histories.key_log = "";
    });
    assert_violates(&[Evidence], "capture lost 1", |histories| {
        histories.run.capture_drop_count = 1;
    });
    assert_violates(&[Evidence], "never recorded", |histories| {
        histories.wire.retain(|record| {
            record.direction == Direction::ToClient || record.time_us != 2_000_000
        });
    });
    assert_violates(&[Evidence], "server packets", |histories| {
        histories.wire.remove(find_sent_index(histories, 2_000_000));
    });
}
