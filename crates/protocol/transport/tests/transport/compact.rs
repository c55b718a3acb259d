//! Idle connections that are kept, and moved, as their encoded snapshots.

use std::time::Duration;

use quic_handoff_snapshot::{CompactTransport, Transport};
use quic_handoff_transport::{Connection, LazyConnection, Prepared};
use quic_handoff_types::{Instant, StreamId};
use quinn_proto::Dir;

use crate::pair::{Pair, create_test_data};
use crate::server::KEY;

const SILENCE: Duration = Duration::from_secs(5);

/// A connection that has had a transfer and a key update, and has one open stream.
fn create_idle_pair() -> Pair {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(100_000));
    pair.client.force_key_update();
    let id = pair.client.streams().open(Dir::Bi).unwrap();
    pair.client.send_stream(id).write(b"open").unwrap();
    pair.run_for(SILENCE);
    pair
}

fn get_time(pair: &mut Pair) -> Instant {
    pair.server.node.create_context(pair.elapsed).now
}

/// Takes the server's connection, and tries to compact it.
fn take_compacted(pair: &mut Pair) -> LazyConnection {
    let mut connection = LazyConnection::from(pair.server.connection.take().unwrap());
    connection.make_compact(&mut pair.server.node.create_context(pair.elapsed));
    connection
}

/// Takes the server's connection, and freezes it `age` after its compaction.
fn freeze_compacted(pair: &mut Pair, age: Duration) -> CompactTransport {
    let connection = take_compacted(pair);
    assert!(connection.is_dormant());
    pair.elapsed += age;
    let frozen = connection.freeze(get_time(pair)).ok().unwrap();
    frozen.encode_compact().unwrap()
}

/// The results of the queries that a [`LazyConnection`] answers without a restore.
macro_rules! list_results {
    ($connection:expr, $now:expr) => {
        (
            $connection.client_address(),
            $connection.protocol().to_vec(),
            $connection.next_timeout(),
            $connection.idle_timeout(),
            $connection.round_trip_time(),
            $connection.get_id_config(),
            $connection.is_rotating_connection_ids(),
            $connection.estimate_snapshot_size(),
            [1, 60].map(|it| $connection.is_idle_since($now - Duration::from_secs(it))),
        )
    };
}

#[test]
fn compaction_changes_nothing_that_the_owner_can_observe() {
    let mut pair = create_idle_pair();
    let later = get_time(&mut pair) + SILENCE;
    let observe = |it: &Connection| {
        let state = (it.inspect(later), it.path_statistics(later));
        (
            list_results!(it, later),
            it.get_client_response(later),
            state,
        )
    };
    let expected = observe(pair.server.connection());
    let connection = take_compacted(&mut pair);
    assert_eq!(list_results!(connection, later), expected.0);
    assert_eq!(connection.get_client_response(later), expected.1);
    assert!(connection.is_dormant());
    assert_eq!(observe(&connection), expected);
    assert!(!connection.is_dormant());
    pair.server.connection = Some(connection.into_connection());
    pair.check_echo(b"after the restore");
}

#[test]
fn compactions_between_requests_leave_the_servers_packets_unchanged() {
    let [expected, actual] = [false, true].map(|is_compacting| {
        let mut pair = create_idle_pair();
        pair.server_datagrams.clear();
        for length in [10, 50_000, 10, 3_000] {
            if is_compacting {
                let connection = take_compacted(&mut pair);
                assert!(connection.is_dormant());
                pair.server.connection = Some(connection.into_connection());
            }
            pair.check_echo(&create_test_data(length));
            pair.run_for(SILENCE);
        }
        pair.server_datagrams
    });
    assert_eq!(actual, expected);
}

#[test]
fn connection_with_work_or_data_is_not_compacted() {
    let changes: [fn(&mut Pair); 6] = [
        |pair| pair.server.connection().request_ping(),
        |pair| pair.server.connection().request_key_update(),
        |pair| pair.server.connection().rotate_connection_ids(),
        |pair| {
            let (server, id) = (&mut pair.server, StreamId(4));
            let connection = server.connection.as_mut().unwrap();
            connection
                .write(id, b"unsent", &mut server.node.buffers)
                .unwrap();
        },
        |pair| {
            pair.server.handler = Box::new(|_, _, _| {});
            pair.client
                .datagrams()
                .send("unread".into(), false)
                .unwrap();
            pair.run_for(SILENCE);
        },
        |pair| {
            // It stops between the PING and its ACK.
            let now = get_time(pair);
            pair.client.ping();
            pair.run_until(|pair| !pair.server.connection().is_idle_since(now));
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut pair = create_idle_pair();
        change(&mut pair);
        assert!(!take_compacted(&mut pair).is_dormant(), "change {index}");
    }
}

#[test]
fn compact_arrival_keeps_its_deadline_and_stays_compact_until_its_next_packet() {
    let mut pair = create_idle_pair();
    let deadline = pair.server.connection().next_timeout();
    let mut saved = freeze_compacted(&mut pair, SILENCE);
    let frozen_for = Duration::from_millis(3);
    for is_last_move in [false, true] {
        pair.elapsed += frozen_for;
        let context = &mut pair.server.node.create_context(pair.elapsed);
        let prepared = Prepared::restore_compact(&saved, KEY, context).unwrap();
        let (mut connection, now) = (prepared.activate_lazily(context, frozen_for), context.now);
        assert!(!connection.is_dormant(), "its new IDs are due");
        connection.defer_id_rotation();
        let results = list_results!(connection, now);
        assert!(connection.is_dormant());
        assert_eq!(connection.next_timeout(), deadline);
        if is_last_move {
            let connection = connection.into_connection();
            assert_eq!(list_results!(connection, now), results);
            pair.server.connection = Some(connection);
        } else {
            pair.elapsed += Duration::from_secs(1);
            let frozen = connection.freeze(get_time(&mut pair)).ok().unwrap();
            saved = frozen.encode_compact().unwrap();
        }
    }
    assert!(pair.server.poll_transmit(pair.elapsed).is_none());
    pair.check_echo(b"after two moves");
}

#[test]
fn target_accepts_a_damaged_compact_snapshot_exactly_if_it_can_restore_it() {
    let mut pair = create_idle_pair();
    let saved = freeze_compacted(&mut pair, Duration::ZERO);
    let context = &mut pair.server.node.create_context(pair.elapsed);
    let mut outcome_counts = [0, 0];
    for index in 0..saved.transport.as_ref().unwrap().value.len() {
        for mask in [0x01, 0x08, 0x40, 0x80] {
            let mut damaged = saved.clone();
            let bytes = &mut damaged.transport.as_mut().unwrap().value;
            bytes[index] ^= mask;
            let expected = Transport::decode_compact(bytes)
                .is_some_and(|it| Prepared::restore(&it, KEY, context).is_ok());
            let result = Prepared::restore_compact(&damaged, KEY, context);
            assert_eq!(result.is_ok(), expected, "byte {index}, mask {mask:#x}");
            outcome_counts[usize::from(expected)] += 1;
            if let Ok(prepared) = result {
                prepared.activate(context, SILENCE).release(context.buffers);
            }
        }
    }
    assert!(
        outcome_counts.iter().all(|&count| count > 100),
        "{outcome_counts:?}"
    );
}
