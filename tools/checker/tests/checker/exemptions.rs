//! Each exemption ends where its cause does.

use quic_handoff_checker::Promise::{Evidence, P1, P3, P4, P5, P6};
use quic_handoff_checker::{Drain, Fault, FaultKind, Histories, OwnerChange, check_histories};
use quic_handoff_history::{ApplicationRecord, ClientRecord, Direction, Outcome, WireRecord};

use crate::mutated_histories::{
    add_fault, assert_violates, edit_reply, fail_handshake, find_sent_index,
    lose_connection_in_handoff, remove_server_hello, skip_initial_packet,
};
use crate::recording::{CONNECTION_KEY, HANDOFF_US, Options, record_histories};

fn delay_reply(histories: &mut Histories, expected_us: u64) {
    edit_reply(histories, |delay_us, _| *delay_us = expected_us);
}

/// The drain ends after `duration_us`, during a fault of 500 ms that affects 2 s.
fn prolong_drain(histories: &mut Histories, kind: FaultKind, duration_us: u64) {
    let drain = &mut histories.run.drains[0];
    drain.end_us = drain.start_us + duration_us;
    add_fault(histories, kind, HANDOFF_US, true);
}

#[test]
fn acknowledged_but_undelivered_fin_violates_p1() {
    let mut histories = record_histories(Options {
        sends_fin: true,
        ..Options::default()
    });
    let report = check_histories(&histories, 1);
    assert!(report.is_passed(), "{report}");
    histories.applications.pop();
    let report = check_histories(&histories, 1);
    assert_eq!(report.list_violated(), [P1], "{report}");
    assert!(report.to_string().contains("and the FIN were acknowledged"));
}

#[test]
fn fault_extends_the_bound_of_a_drain_only_by_its_own_time() {
    for (duration_us, expected) in [(12_000_000, &[][..]), (12_000_001, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            prolong_drain(histories, FaultKind::PeerLink(1, 3), duration_us);
        });
    }
}

#[test]
fn fault_permits_a_failed_drain_only_at_its_source_or_without_a_healthy_target() {
    for (server_id, has_healthy_target, expected) in
        [(1, true, &[][..]), (3, false, &[]), (3, true, &[P5])]
    {
        assert_violates(expected, "bounded stall", |histories| {
            prolong_drain(histories, FaultKind::Outage(server_id), 400_000);
            let drain = &mut histories.run.drains[0];
            (drain.is_safe_to_stop, drain.has_healthy_target) = (false, has_healthy_target);
        });
    }
}

#[test]
fn fault_of_a_target_after_ready_permits_a_failed_drain() {
    assert_violates(&[], "bounded stall", |histories| {
        add_fault(histories, FaultKind::Outage(2), HANDOFF_US, false);
        let drain = &mut histories.run.drains[0];
        (drain.is_safe_to_stop, drain.has_healthy_target) = (false, true);
    });
}

#[test]
fn used_target_permits_no_failed_drain_behind_routers_or_without_an_outage() {
    for (kind, has_routers) in [
        (FaultKind::Outage(2), true),
        (FaultKind::Degradation(2), false),
        (FaultKind::Crash(3), false),
    ] {
        assert_violates(&[P5], "is_safe_to_stop = false", |histories| {
            add_fault(histories, kind, HANDOFF_US, false);
            histories.run.has_routers = has_routers;
            let drain = &mut histories.run.drains[0];
            (drain.is_safe_to_stop, drain.has_healthy_target) = (false, true);
        });
    }
}

#[test]
fn drain_of_a_node_that_only_passed_the_initial_on_permits_no_keyless_packet() {
    assert_violates(&[P6, Evidence], "no key decrypts", |histories| {
        // The packet's source ID is node 1's, which has not drained.
        remove_server_hello(histories, 3);
        histories.wire.insert(
            0,
            WireRecord {
                server_id: 2,
                ..histories.wire[0]
            },
        );
        let drain = &mut histories.run.drains[0];
        (drain.server_id, drain.start_us) = (2, 0);
    });
}

#[test]
fn refusable_drain_permits_no_refused_handshake_before_it() {
    assert_violates(&[P4, Evidence], "no fault explains", |histories| {
        fail_handshake(histories, Outcome::ClosedByServer);
        histories.run.drains.push(Drain {
            server_id: 2,
            start_us: 10_000_000,
            end_us: 11_000_000,
            may_be_refused: true,
            ..Drain::default()
        });
    });
}

#[test]
fn crash_of_another_node_permits_no_refused_handshake_without_a_drain() {
    assert_violates(&[P4, Evidence], "no fault explains", |histories| {
        fail_handshake(histories, Outcome::ClosedByServer);
        histories.run.drains.clear();
        add_fault(histories, FaultKind::Crash(3), 9_000_000, true);
    });
}

#[test]
fn router_fault_permits_only_the_stall_of_its_own_clients() {
    for (number, expected) in [(1, &[][..]), (2, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            delay_reply(histories, 301_000);
            add_fault(histories, FaultKind::Router, HANDOFF_US - 300_000, false);
            histories.run.faults[0].connections = Some(vec![number]);
        });
    }
}

#[test]
fn lasting_fault_permits_only_the_stall_that_the_recovery_takes() {
    for (delay_us, expected) in [(500_000, &[][..]), (501_000, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            delay_reply(histories, delay_us);
            histories.run.faults.push(Fault {
                max_stall_us: Some(500_000),
                ..Fault::new(FaultKind::Degradation(2), 0, 12_000_000)
            });
        });
    }
}

#[test]
fn target_fault_permits_only_the_stall_of_a_connection_that_was_committed_to_it() {
    for (server_id, expected) in [(3, &[][..]), (2, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            delay_reply(histories, 301_000);
            histories.run.commits = Some(vec![OwnerChange {
                key: CONNECTION_KEY,
                server_id,
                time_us: HANDOFF_US - 200_000,
            }]);
            add_fault(histories, FaultKind::Outage(3), HANDOFF_US - 200_000, false);
        });
    }
}

#[test]
fn silence_of_the_site_violates_p5_for_an_impaired_client() {
    for (silence_us, expected) in [(250_000, &[][..]), (301_000, &[P5])] {
        assert_violates(expected, "bounded stall", |histories| {
            if let ClientRecord::Opened { is_impaired, .. } = &mut histories.clients[0] {
                *is_impaired = true;
            }
            // Everything after one packet of the client happens later.
            let index = (histories.wire.iter())
                .position(|it| it.direction == Direction::FromClient && it.time_us == 2_000_000)
                .unwrap();
            let records = histories.wire[index + 1..].iter_mut();
            let first_reply_us = (records.as_slice().iter())
                .find(|it| it.direction == Direction::ToClient)
                .unwrap()
                .time_us;
            let shift_us = silence_us - (first_reply_us - 2_000_000);
            records.for_each(|record| record.time_us += shift_us);
        });
    }
}

#[test]
fn undecryptable_packet_of_the_continued_handshake_violates_p6_at_a_node_that_got_the_initial() {
    assert_violates(&[P6], "no key decrypts", |histories| {
        let initial = histories.wire[0];
        let is_handshake_reply = |record: &&WireRecord| {
            record.direction == Direction::ToClient
                && !skip_initial_packet(record.datagram).is_empty()
        };
        let reply = *histories.wire.iter().find(is_handshake_reply).unwrap();
        let mut datagram = skip_initial_packet(reply.datagram).to_vec();
        // Two connection IDs precede the 2-byte length. A 1-RTT packet can follow this one.
        let offset = (0..2).fold(5, |offset, _| offset + 1 + usize::from(datagram[offset]));
        let length = u16::from_be_bytes([datagram[offset] & 0x3f, datagram[offset + 1]]);
        datagram.truncate(offset + 2 + usize::from(length));
        *datagram.last_mut().unwrap() ^= 1;
        let datagram = datagram.leak();
        for record in [initial, WireRecord { datagram, ..reply }] {
            histories.wire.push(WireRecord {
                server_id: 3,
                time_us: reply.time_us + 1,
                ..record
            });
        }
    });
}

#[test]
fn second_failure_permits_a_loss_only_with_the_owner_or_with_both_of_its_partners() {
    for (kind, start_us, expected) in [
        (FaultKind::Outage(1), HANDOFF_US, &[][..]),
        (FaultKind::Outage(4), HANDOFF_US, &[P4]),
        (FaultKind::Router, HANDOFF_US, &[]),
        // The owner has outlasted both.
        (FaultKind::Router, HANDOFF_US - 300_000, &[P4]),
    ] {
        assert_violates(expected, "safe failure", |histories| {
            lose_connection_in_handoff(histories);
            (histories.clients).retain(|it| {
                !matches!(
                    it,
                    ClientRecord::Reply {
                        time_us: HANDOFF_US..,
                        ..
                    }
                )
            });
            (histories.run.has_replication, histories.run.has_routers) = (true, true);
            add_fault(histories, kind, start_us, true);
            add_fault(histories, FaultKind::Crash(3), start_us, true);
        });
    }
}

#[test]
fn second_failure_of_other_nodes_permits_no_stall() {
    assert_violates(&[P5], "bounded stall", |histories| {
        delay_reply(histories, 301_000);
        histories.run.has_replication = true;
        for server_id in [3, 4] {
            add_fault(
                histories,
                FaultKind::Crash(server_id),
                HANDOFF_US - 300_000,
                true,
            );
        }
    });
}

#[test]
fn late_packet_that_no_router_sent_is_permitted_only_for_a_replaced_owner() {
    for (server_id, expected) in [(1, &[][..]), (3, &[P3])] {
        assert_violates(expected, "one sender", |histories| {
            let index = find_sent_index(histories, HANDOFF_US - 50_000);
            histories.wire[index].time_us = HANDOFF_US + 50_000;
            histories.run.has_replication = true;
            (histories.run.fenced_packets).insert((1, HANDOFF_US + 50_000));
            add_fault(histories, FaultKind::Outage(server_id), HANDOFF_US, true);
        });
    }
}

#[test]
fn input_runs_again_only_with_replication_after_a_fault_of_its_reader() {
    for (has_replication, faulty_id, expected) in
        [(true, 1, &[][..]), (true, 3, &[P1]), (false, 1, &[P1])]
    {
        assert_violates(expected, "P1", |histories| {
            let mut record = histories.applications[0].clone();
            if let ApplicationRecord::Received { server_id, .. } = &mut record {
                *server_id = 2;
            }
            histories.applications.push(record);
            histories.run.has_replication = has_replication;
            add_fault(histories, FaultKind::Outage(faulty_id), HANDOFF_US, true);
        });
    }
}

#[test]
fn eviction_of_a_node_without_a_fault_as_long_as_the_timeout_violates_p4() {
    let cases = [
        (3, HANDOFF_US, &[][..]),
        (4, HANDOFF_US, &[P4]),
        (3, HANDOFF_US / 2, &[P4]),
    ];
    for (server_id, outage_us, expected) in cases {
        assert_violates(expected, "safe failure", |histories| {
            add_fault(histories, FaultKind::Outage(server_id), 0, true);
            add_fault(histories, FaultKind::Crash(3), HANDOFF_US, true);
            histories.run.faults[0].end_us = outage_us;
            histories.run.faults[1].end_us = 2 * HANDOFF_US;
            histories.run.faults[1].evicted_exit_us = Some(u64::MAX);
        });
    }
}
