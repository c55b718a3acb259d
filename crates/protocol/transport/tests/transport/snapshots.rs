//! Compatibility of the snapshot format, and restore from corrupt snapshots.

use std::time::Duration;

use proptest::prelude::*;
use proptest::sample::Index;
use prost::encoding::{decode_varint, encode_varint};
use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::{Incoming, Prepared};
use quic_handoff_types::{Ecn, StreamId};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;

use crate::exchange::Exchange;
use crate::pair::{Pair, create_client_config};
use crate::server::{
    KEY, PROTOCOL, SERVER_NAME, Server, create_default_client_tls, create_server_config,
};

/// Written by release 0.1.0 and never regenerated. The keys are those of a test connection. After
/// one key update, the client sent "hello, " and, after a gap, "world" with FIN on stream 0. The
/// application consumed "hello", and wrote "reply", which is unacknowledged.
const GOLDEN_SNAPSHOT: &[u8] = include_bytes!("golden/version-2.snapshot");
/// The client's next datagram, which fills the gap with "new ".
const GOLDEN_DATAGRAM: &[u8] = include_bytes!("golden/version-2.datagram");

#[test]
fn version_2_snapshot_keeps_every_field() {
    let snapshot = Snapshot::decode(GOLDEN_SNAPSHOT).unwrap();
    assert_eq!(*snapshot.clone().encode(), GOLDEN_SNAPSHOT);
    assert_eq!(
        (
            snapshot.format_version,
            snapshot.connection_key,
            snapshot.epoch,
        ),
        (2, KEY.to_bits(), 3)
    );
    let application = snapshot.application.unwrap();
    assert_eq!(
        (&*application.name, application.version, &*application.state),
        ("golden", 2, &b"state"[..])
    );
    assert_eq!(
        (
            application.connection_age_micros,
            application.timer_age_micros
        ),
        (7000, Some(9000))
    );
}

#[test]
fn version_2_snapshot_continues_its_connection() {
    let mut server = Server::new(create_server_config(), 1);
    server.handler = Box::new(|_, _, _| {});
    server.activate(Duration::ZERO, GOLDEN_SNAPSHOT, Duration::ZERO);
    let decode_transport = |bytes: &[u8]| Snapshot::decode(bytes).unwrap().transport.unwrap();
    let saved_again = server.freeze(Duration::ZERO);
    let (mut expected, actual) = (
        decode_transport(GOLDEN_SNAPSHOT),
        decode_transport(&saved_again),
    );
    // A restore limits the first burst to the initial window.
    expected.recovery.as_mut().unwrap().pacer_tokens = 12_000;
    assert_eq!(
        (actual.recovery, actual.streams, actual.datagrams),
        (expected.recovery, expected.streams, expected.datagrams)
    );

    server.activate(Duration::ZERO, GOLDEN_SNAPSHOT, Duration::ZERO);
    let (id, connection) = (StreamId(0), server.connection());
    let address = connection.client_address();
    assert_eq!(address.to_string(), "192.0.2.1:40000");
    assert_eq!(
        (
            connection.protocol(),
            connection.server_name(),
            connection.key_generation()
        ),
        (PROTOCOL, Some(SERVER_NAME), 1)
    );
    assert_eq!(connection.peek_datagram(), Some(&b"unread"[..]));
    assert_eq!(connection.peek(id), Incoming::Data(b", "));
    server.handle_datagram(
        Duration::ZERO,
        address,
        Ecn::NotEct,
        &mut GOLDEN_DATAGRAM.to_vec(),
    );
    let (connection, buffers) = (
        server.connection.as_mut().unwrap(),
        &mut server.node.buffers,
    );
    assert_eq!(connection.peek(id), Incoming::Data(b", new world"));
    connection.consume(id, 11, buffers);
    assert_eq!(connection.peek(id), Incoming::Finished);
}

/// A field of a Protocol Buffers message whose schema is unknown.
#[derive(Clone)]
struct Field {
    key: u64,
    value: Value,
}

#[derive(Clone)]
enum Value {
    Varint(u64),
    Fixed64([u8; 8]),
    Bytes(Vec<u8>),
    Message(Vec<Field>),
}

fn parse_message(mut bytes: &[u8]) -> Option<Vec<Field>> {
    let mut fields = Vec::new();
    while !bytes.is_empty() {
        let key = decode_varint(&mut bytes)
            .ok()
            .filter(|key| (8..256).contains(key))?;
        let value = match key & 7 {
            0 => Value::Varint(decode_varint(&mut bytes).ok()?),
            1 => Value::Fixed64(bytes.split_off(..8)?.try_into().unwrap()),
            2 => {
                let length = decode_varint(&mut bytes).ok()?;
                let body = bytes.split_off(..length as usize)?;
                parse_message(body).map_or_else(|| Value::Bytes(body.to_vec()), Value::Message)
            }
            _ => return None,
        };
        fields.push(Field { key, value });
    }
    Some(fields)
}

fn encode_message(fields: &[Field]) -> Vec<u8> {
    let mut output = Vec::new();
    for Field { key, value } in fields {
        encode_varint(*key, &mut output);
        let body = match value {
            Value::Varint(value) => {
                encode_varint(*value, &mut output);
                continue;
            }
            Value::Fixed64(bytes) => {
                output.extend(bytes);
                continue;
            }
            Value::Bytes(bytes) => bytes.clone(),
            Value::Message(fields) => encode_message(fields),
        };
        encode_varint(body.len() as u64, &mut output);
        output.extend(body);
    }
    output
}

/// A change of one field that leaves the message well-formed, so that it reaches the validation.
#[derive(Clone, Debug)]
struct Corruption {
    /// Selects a field at each level of nesting.
    path: [Index; 8],
    kind: u8,
    number: u64,
}

fn generate_corruption() -> impl Strategy<Value = Corruption> {
    let boundary = (
        prop::sample::select(&[8, 16, 30, 31, 32, 60, 61, 62, 63, 64]),
        -2..=1i128,
    )
        .prop_map(|(bits, delta)| ((1i128 << bits) + delta) as u64);
    let any_magnitude = (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
    (
        any::<[Index; 8]>(),
        0..12u8,
        prop_oneof![0..5u64, boundary, any_magnitude],
    )
        .prop_map(|(path, kind, number)| Corruption { path, kind, number })
}

/// Nested messages are selected more often, because they have more to corrupt.
fn weigh_field(field: &Field) -> usize {
    match &field.value {
        Value::Message(fields) => 1 + fields.iter().map(weigh_field).sum::<usize>().min(60),
        _ => 1,
    }
}

fn corrupt_message(fields: &mut Vec<Field>, corruption: &Corruption, depth: usize) {
    let Corruption { path, kind, number } = *corruption;
    let choices: Vec<_> = fields
        .iter()
        .enumerate()
        .flat_map(|(index, field)| std::iter::repeat_n(index, weigh_field(field)))
        .collect();
    // A field with its default value is absent, so it can only be corrupted by adding it.
    let added_field = Field {
        key: (1 + path[7].index(14) as u64) << 3,
        value: Value::Varint(number),
    };
    if choices.is_empty() {
        return fields.push(added_field);
    }
    let index = *path[depth].get(&choices);
    let is_descending = depth < 6 && (depth == 0 || path[depth + 1].index(1 << 16) % 16 != 0);
    match (&mut fields[index].value, kind) {
        (Value::Message(inner), _) if is_descending => {
            corrupt_message(inner, corruption, depth + 1)
        }
        (_, 0) => drop(fields.remove(index)),
        (_, 1) => fields.push(fields[index].clone()),
        (Value::Varint(value), 2) => *value = value.wrapping_add(1),
        (Value::Varint(value), 3) => *value = value.wrapping_sub(1),
        (Value::Varint(value), 4..9) => *value = number,
        (Value::Bytes(bytes), 2..4) => bytes.resize(number as usize % (2 * bytes.len() + 2), 1),
        (Value::Bytes(bytes), 4..9) if !bytes.is_empty() => *path[7].get_mut(bytes) = number as u8,
        _ => fields.push(added_field),
    }
}

proptest! {
    #[test]
    fn corrupt_snapshot_is_refused_or_runs_without_a_panic(
        seed in any::<u64>(),
        step_count in 0..450,
        corruptions in prop::collection::vec(prop::collection::vec(generate_corruption(), 1..3), 8),
    ) {
        let mut exchange = Exchange::new(TLS13_AES_128_GCM_SHA256, seed);
        for _ in 0..step_count {
            exchange.run_step().unwrap();
        }
        // Corruptions accumulate on one connection for as long as it survives them.
        for corruptions in corruptions {
            let (server, elapsed) = (&mut exchange.pair.server, exchange.pair.elapsed);
            let original = server.freeze(elapsed);
            let mut fields = parse_message(&original).unwrap();
            corruptions.iter().for_each(|corruption| corrupt_message(&mut fields, corruption, 0));
            let corrupt = encode_message(&fields);
            let is_accepted = Snapshot::decode(&corrupt).is_ok_and(|snapshot| {
                assert_eq!(Snapshot::decode(&snapshot.clone().encode()).as_ref(), Ok(&snapshot));
                Prepared::restore(&snapshot.transport.unwrap(), KEY, &mut server.node.create_context(elapsed)).is_ok()
            });
            server.activate(elapsed, if is_accepted { &corrupt } else { &original }, Duration::ZERO);
            if !is_accepted {
                continue;
            }
            if (0..40).any(|_| exchange.run_step().is_err()) || !exchange.pair.server.connection().can_freeze() {
                break;
            }
            // A corrupt counter may have run past what a restore accepts.
            let server = &mut exchange.pair.server;
            let next = server.freeze(exchange.pair.elapsed);
            let transport = Snapshot::decode(&next).unwrap().transport.unwrap();
            let context = &mut server.node.create_context(exchange.pair.elapsed);
            let Ok(prepared) = Prepared::restore(&transport, KEY, context) else { break };
            server.connection = Some(prepared.activate(context, Duration::ZERO));
        }
    }

    #[test]
    fn corrupt_handshake_snapshot_is_refused_or_runs_without_a_panic(
        seed in any::<u64>(),
        step_count in 0..4_u32,
        corruptions in prop::collection::vec(generate_corruption(), 24),
    ) {
        let client_config = create_client_config(create_default_client_tls());
        let mut pair = Pair::new(create_server_config(), client_config, seed);
        (pair.link.jitter, pair.finished_drop_count) = (Duration::from_millis(5), 1);
        pair.run_until(|pair| pair.server.connection.is_some());
        pair.run_for(Duration::from_millis(7) * step_count);
        let (server, elapsed) = (&mut pair.server, pair.elapsed);
        let original = parse_message(&server.freeze(elapsed)).unwrap();
        for corruption in corruptions {
            let mut fields = original.clone();
            corrupt_message(&mut fields, &corruption, 0);
            let Ok(snapshot) = Snapshot::decode(&encode_message(&fields)) else { continue };
            let context = &mut server.node.create_context(elapsed);
            let Ok(prepared) = Prepared::restore(&snapshot.transport.unwrap(), KEY, context) else { continue };
            server.connection = Some(prepared.activate(context, Duration::ZERO));
            for seconds in [0, 1, 3, 40] {
                let transmits = std::iter::from_fn(|| server.poll_transmit(elapsed + Duration::from_secs(seconds)));
                prop_assert!(transmits.take(100).count() < 100);
            }
        }
    }

    #[test]
    fn snapshot_with_changed_bytes_is_refused_or_restored_without_a_panic(
        changes in prop::collection::vec(any::<(Index, u8)>(), 1..4),
        removed_count in prop_oneof![Just(0), 0..GOLDEN_SNAPSHOT.len()],
    ) {
        let mut bytes = GOLDEN_SNAPSHOT[..GOLDEN_SNAPSHOT.len() - removed_count].to_vec();
        for (index, byte) in changes {
            *index.get_mut(&mut bytes) = byte;
        }
        let mut server = Server::new(create_server_config(), 1);
        let context = &mut server.node.create_context(Duration::ZERO);
        match Snapshot::decode(&bytes).map(|snapshot| Prepared::restore(&snapshot.transport.unwrap(), KEY, context)) {
            Ok(Ok(prepared)) => {
                server.connection = Some(prepared.activate(context, Duration::ZERO));
                let packet_count = std::iter::from_fn(|| server.poll_transmit(Duration::from_secs(1))).take(100).count();
                prop_assert!(packet_count < 100);
            }
            Ok(Err(error)) => prop_assert!(error.to_string().contains(error.field)),
            Err(error) => prop_assert!(error.to_string().contains("snapshot")),
        }
    }
}
