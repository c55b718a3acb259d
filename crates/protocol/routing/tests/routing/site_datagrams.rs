use std::time::Duration;

use proptest::prelude::*;
use quic_handoff_routing::{
    Channel, Destination, Endpoint, ForwardTag, Incarnation, IngressId, OpenError, RecordHeader,
    RecordKind, SiteReceiver, SiteSender,
};
use quic_handoff_types::{Ecn, Instant};
use rand::seq::SliceRandom;

use crate::{create_random, create_site_keyring, create_worker_id};

type Record = (RecordHeader, Vec<u8>);

const INCARNATION: Incarnation = Incarnation(42);
const START: Instant = Instant::from_micros(0);

fn create_destination() -> Destination {
    let site_address = ([127, 0, 0, 1], 7000).into();
    Endpoint {
        site_address,
        incarnation: INCARNATION,
        worker_count: 2,
    }
    .get_destination(1, Channel::Tunnel)
}

fn create_pair(site_mtu: usize) -> (SiteSender, SiteReceiver) {
    let keyring = create_site_keyring(0, &[]);
    (
        SiteSender::new(keyring.clone(), site_mtu, &mut create_random(1)),
        SiteReceiver::new(keyring, INCARNATION, 1),
    )
}

fn create_record(variant: u8, length: usize) -> Record {
    let client_address = if variant & 1 == 0 {
        "192.0.2.1:443"
    } else {
        "[2001:db8::1]:443"
    };
    let (client_address, ecn) = (
        client_address.parse().unwrap(),
        Ecn::from_bits(variant >> 1),
    );
    let tag = ForwardTag {
        origin: create_worker_id(200, variant),
        sequence: u64::MAX - u64::from(variant),
        route: variant,
    };
    let kind = match variant % 3 {
        1 if variant & 64 != 0 => RecordKind::ForwardProbe(tag),
        2 if variant & 64 != 0 => RecordKind::ForwardAck(tag),
        0 => RecordKind::Client {
            client_address,
            ecn,
            held_for: Duration::from_micros(u64::from(variant) * 1000),
            hop_count: variant,
            is_routed: variant & 8 != 0,
            tag: (variant & 32 != 0).then_some(tag),
            ingress: IngressId::from_bits(0x0101_0101_0101 * u64::from(variant))
                .filter(|_| variant & 16 == 0),
        },
        1 => RecordKind::Reply {
            client_address,
            ecn,
        },
        _ => RecordKind::Peer {
            origin: create_worker_id(300, variant),
        },
    };
    let relay_to = (variant & 16 != 0).then(|| create_worker_id(400, variant));
    (
        RecordHeader { kind, relay_to },
        (0..length).map(|index| index as u8 ^ variant).collect(),
    )
}

fn send_records(sender: &mut SiteSender, records: &[Record]) -> Vec<Vec<u8>> {
    for (header, payload) in records {
        assert!(sender.push(&create_destination(), *header, payload));
    }
    let mut datagrams = Vec::new();
    sender.flush(START, |gso_batch| {
        assert_eq!(gso_batch.address.port(), 7003);
        assert!(gso_batch.bytes.len() <= 65_507 && gso_batch.datagrams().count() <= 64);
        datagrams.extend(gso_batch.datagrams().map(<[u8]>::to_vec));
    });
    datagrams
}

fn receive_records(
    receiver: &mut SiteReceiver,
    now: Instant,
    datagram: &[u8],
) -> Result<Vec<Record>, OpenError> {
    let mut datagram = datagram.to_vec();
    let mut records = receiver.open(now, &mut datagram)?;
    Ok(std::iter::from_fn(|| {
        records
            .next_record()
            .map(|(header, payload)| (header, payload.to_vec()))
    })
    .collect())
}

fn receive_all(receiver: &mut SiteReceiver, datagrams: &[Vec<u8>]) -> Vec<Record> {
    datagrams
        .iter()
        .flat_map(|datagram| receive_records(receiver, START, datagram).unwrap())
        .collect()
}

proptest! {
    #[test]
    fn records_arrive_in_order_within_the_mtu(
        site_mtu in prop_oneof![Just(1280_usize), Just(1500), Just(9000), Just(65_535)],
        shapes in proptest::collection::vec((any::<u8>(), prop_oneof![0..400_usize, 1150..1600_usize, 0..9000_usize]), 1..80),
    ) {
        let (mut sender, mut receiver) = create_pair(site_mtu);
        let records: Vec<_> = shapes.iter().map(|&(variant, length)| create_record(variant, length)).collect();
        let datagrams = send_records(&mut sender, &records);
        prop_assert!(datagrams.iter().all(|datagram| datagram.len() + 48 <= site_mtu));
        prop_assert_eq!(receive_all(&mut receiver, &datagrams), records);
    }
}

#[test]
fn full_size_client_packets_survive_reordering() {
    let (mut sender, mut receiver) = create_pair(1500);
    let records: Vec<_> = (0..40)
        .map(|variant| create_record(variant, 1472))
        .collect();
    let mut datagrams = send_records(&mut sender, &records);
    datagrams.shuffle(&mut create_random(3));
    let mut received = receive_all(&mut receiver, &datagrams);
    received.sort_by_key(|(_, payload)| payload[0]);
    assert_eq!(received, records);
}

/// A COMMIT waits only for the tunnel socket, so a reply on the handoff socket could break P3.
#[test]
fn reply_leaves_from_the_tunnel_socket_before_and_after_a_probe() {
    use Channel::{Handoff, Tunnel};
    let (mut sender, _) = create_pair(1500);
    let (probe, reply) = (create_record(64, 0), create_record(1, 100));
    for (source_channels, expected_channel) in [
        (&[Handoff, Tunnel][..], Tunnel),
        (&[Tunnel, Handoff], Tunnel),
        (&[Handoff, Handoff], Handoff),
    ] {
        for &channel in source_channels {
            let (header, payload) = if channel == Tunnel { &reply } else { &probe };
            assert!(sender.push_from_channel(channel, &create_destination(), *header, payload));
        }
        let mut channels = Vec::new();
        sender.flush(START, |gso_batch| channels.push(gso_batch.channel));
        assert_eq!(channels, [expected_channel], "{source_channels:?}");
    }
}

#[test]
fn gaps_count_lost_and_overtaken_datagrams() {
    let (mut sender, mut receiver) = create_pair(1500);
    let mut datagrams = send_records(&mut sender, &vec![create_record(0, 1000); 10]);
    datagrams.drain(2..5);
    datagrams.swap(4, 5);
    receive_all(&mut receiver, &datagrams);
    assert_eq!(receiver.count_gaps(), (4, 1));
}

#[test]
fn longest_peer_message_fills_one_datagram_and_longest_payload_is_the_limit() {
    let (mut sender, mut receiver) = create_pair(1500);
    let relayed_message = create_record(17, sender.max_peer_message_length());
    assert!(matches!(
        relayed_message.0,
        RecordHeader {
            kind: RecordKind::Peer { .. },
            relay_to: Some(_)
        }
    ));
    let datagrams = send_records(&mut sender, &[relayed_message]);
    assert_eq!(datagrams.iter().map(Vec::len).collect::<Vec<_>>(), [1452]);

    let records = [create_record(21, SiteSender::MAX_PAYLOAD_LENGTH)];
    assert_eq!(
        receive_all(&mut receiver, &send_records(&mut sender, &records)),
        records
    );
    let (header, payload) = create_record(0, SiteSender::MAX_PAYLOAD_LENGTH + 1);
    assert!(!sender.push(&create_destination(), header, &payload));
    assert!(send_records(&mut sender, &[]).is_empty());
}

#[test]
fn modified_or_truncated_datagram_is_rejected() {
    let (mut sender, mut receiver) = create_pair(1500);
    receive_all(
        &mut receiver,
        &send_records(&mut sender, &[create_record(0, 1)]),
    );
    let datagram = send_records(&mut sender, &[create_record(0, 40)]).remove(0);
    for index in 0..datagram.len() {
        let mut modified = datagram.clone();
        modified[index] ^= 0x10;
        assert!(receive_records(&mut receiver, START, &modified).is_err());
        assert!(receive_records(&mut receiver, START, &datagram[..index]).is_err());
    }
    assert!(receive_records(&mut receiver, START, &datagram).is_ok());
}

#[test]
fn replay_is_rejected_within_the_window_beyond_it_and_after_idleness() {
    let (mut sender, mut receiver) = create_pair(1500);
    let datagrams = send_records(&mut sender, &vec![create_record(0, 1000); 3000]);
    let (last, earlier) = datagrams.split_last().unwrap();
    receive_all(&mut receiver, earlier);
    for minutes in 0..4 {
        let now = START + Duration::from_secs(60 * minutes);
        for index in [0, 1900, 2998] {
            let result = receive_records(&mut receiver, now, &earlier[index]);
            assert_eq!(result, Err(OpenError::Replayed(index as u32)));
        }
    }
    assert!(receive_records(&mut receiver, START + Duration::from_secs(600), last).is_ok());
}

#[test]
fn replay_to_another_worker_or_a_restarted_process_is_rejected() {
    let (mut sender, _) = create_pair(1500);
    let datagram = send_records(&mut sender, &[create_record(0, 40)]).remove(0);
    for (incarnation, worker_index) in [(INCARNATION, 0), (Incarnation(43), 1)] {
        let mut receiver =
            SiteReceiver::new(create_site_keyring(0, &[]), incarnation, worker_index);
        assert_eq!(
            receive_records(&mut receiver, START, &datagram),
            Err(OpenError::NotAuthentic)
        );
    }
}

#[test]
fn key_rotation_loses_nothing_and_revokes_the_removed_key() {
    let (mut sender, mut receiver) = create_pair(1500);
    let records = [create_record(0, 40)];
    let mut old_datagrams = Vec::new();
    for _ in 0..3 {
        old_datagrams.extend(send_records(&mut sender, &records));
    }
    assert_eq!(receive_all(&mut receiver, &old_datagrams[..1]), records);
    receiver.set_keyring(create_site_keyring(0, &[1]));
    sender.set_keyring(create_site_keyring(1, &[0]));
    assert_eq!(
        receive_records(&mut receiver, START, &old_datagrams[0]),
        Err(OpenError::Replayed(0))
    );
    assert_eq!(receive_all(&mut receiver, &old_datagrams[1..2]), records);
    assert_eq!(
        receive_all(&mut receiver, &send_records(&mut sender, &records)),
        records
    );
    receiver.set_keyring(create_site_keyring(1, &[]));
    assert_eq!(
        receive_records(&mut receiver, START, &old_datagrams[2]),
        Err(OpenError::UnknownKey(0))
    );
    assert_eq!(
        receive_all(&mut receiver, &send_records(&mut sender, &records)),
        records
    );
}
