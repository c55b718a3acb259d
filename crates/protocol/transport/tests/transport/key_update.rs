//! Key updates that race with a handoff, and the AEAD limits.

use std::time::Duration;

use quic_handoff_snapshot::{Keys, Snapshot};
use quic_handoff_transport::ErrorCode;
use quic_handoff_transport::frame::Frame;

use crate::pair::{Pair, create_test_data};
use crate::scripted::*;

const MESSAGE: Frame = Frame::Datagram { data: b"message" };

/// The Key Phase bit of the packet that echoes [`MESSAGE`].
fn find_echo_phase(packets: &[Packet]) -> Option<bool> {
    packets
        .iter()
        .find(|packet| packet.iter_frames().any(|frame| frame == MESSAGE))
        .map(|packet| packet.key_phase)
}

fn hand_off_with_edited_keys(client: &mut ScriptedClient, edit: impl FnOnce(&mut Keys)) {
    let mut snapshot = Snapshot::decode(&client.server.freeze(client.elapsed)).unwrap();
    edit(snapshot.transport.as_mut().unwrap().keys.as_mut().unwrap());
    client
        .server
        .activate(client.elapsed, &snapshot.encode(), Duration::ZERO);
}

#[test]
fn target_follows_an_update_that_was_in_flight_during_the_freeze() {
    let mut client = ScriptedClient::connect_default();
    for generation in 1..5 {
        client.generation = generation;
        let held = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
        client.server.hand_off(client.elapsed);
        assert_eq!(
            find_echo_phase(&client.send_datagram(held)),
            Some(generation % 2 == 1)
        );
        assert_eq!(
            client.server.connection().key_generation(),
            generation as u64
        );
    }
}

#[test]
fn target_acknowledges_with_the_keys_that_the_source_updated_to() {
    let mut client = ScriptedClient::connect_default();
    client.generation = 1;
    let datagram = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
    client.deliver(datagram);
    assert_eq!(find_echo_phase(&client.hand_off()), Some(true));
}

#[test]
fn previous_key_moves_and_is_discarded_within_a_second() {
    let mut client = ScriptedClient::connect_default();
    let [late, too_late] = [(); 2].map(|()| client.seal(ONE_RTT, &encode_frames(&[MESSAGE])));
    client.generation = 1;
    client.send(&[MESSAGE]);
    client.hand_off();
    assert_eq!(find_echo_phase(&client.send_datagram(late)), Some(true));
    client.wait(Duration::from_secs(1));
    assert_eq!(find_echo_phase(&client.send_datagram(too_late)), None);
    assert_eq!(client.server.connection().key_generation(), 1);
}

#[test]
fn previous_key_waits_for_a_packet_that_a_slow_source_forwards() {
    let mut client = ScriptedClient::connect_default();
    let forwarded = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
    client.hand_off();
    client.generation = 1;
    let packets = client.send(&[MESSAGE]);
    client.acknowledge(&packets);
    client.wait(Duration::from_millis(300));
    assert_eq!(
        find_echo_phase(&client.send_datagram(forwarded)),
        Some(true)
    );
}

/// Seals `count` packets that wait on the source, and then moves the connection.
fn hand_off_with_backlog(client: &mut ScriptedClient, count: usize) -> Vec<Vec<u8>> {
    let backlog = (0..count).map(|_| client.seal(ONE_RTT, &encode_frames(&[MESSAGE])));
    let backlog = backlog.collect();
    client.hand_off();
    backlog
}

/// Sends `datagram`, acknowledges the answer, and returns whether that echoes [`MESSAGE`].
fn is_echoed(client: &mut ScriptedClient, datagram: Vec<u8>) -> bool {
    let packets = client.send_datagram(datagram);
    if !packets.is_empty() {
        client.acknowledge(&packets);
    }
    find_echo_phase(&packets).is_some()
}

#[test]
fn backlog_of_a_source_is_read_after_hundreds_of_later_packets() {
    for generation in [0, 1] {
        let mut client = ScriptedClient::connect_default();
        client.number_length = 1;
        let backlog = hand_off_with_backlog(&mut client, 100);
        client.generation = generation;
        for (index, forwarded) in backlog.into_iter().enumerate() {
            for _ in 0..3 {
                let direct = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
                assert!(is_echoed(&mut client, direct), "direct packet {index}");
            }
            client.wait(Duration::from_millis(50));
            // Every tenth was lost on its way to the site.
            if index % 10 != 5 {
                assert!(is_echoed(&mut client, forwarded.clone()), "packet {index}");
                assert!(!is_echoed(&mut client, forwarded), "copy of packet {index}");
            }
        }
    }
}

#[test]
fn previous_key_waits_30_seconds_at_most_for_the_backlog_of_a_source() {
    let mut client = ScriptedClient::connect_default();
    let backlog = hand_off_with_backlog(&mut client, 2);
    client.generation = 1;
    for (forwarded, expected) in backlog.into_iter().zip([true, false]) {
        for _ in 0..16 {
            let direct = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
            assert!(is_echoed(&mut client, direct));
            client.wait(Duration::from_secs(1));
        }
        assert_eq!(is_echoed(&mut client, forwarded), expected);
    }
}

#[test]
fn server_keeps_the_previous_key_and_starts_no_second_update_until_the_client_follows() {
    let mut client = ScriptedClient::connect_default();
    for _ in 0..2 {
        client.server.connection().request_key_update();
        client.receive();
        client.hand_off();
        client.wait(Duration::from_secs(5));
        assert_eq!(find_echo_phase(&client.send(&[MESSAGE])), Some(true));
    }
    client.generation = 1;
    let packets = client.send(&[MESSAGE]);
    client.acknowledge(&packets);
    assert_eq!(client.server.connection().key_generation(), 1);
    client.wait(Duration::from_secs(1));
    assert_eq!(client.server.connection().key_generation(), 2);
}

#[test]
fn forged_key_phase_changes_nothing() {
    let mut client = ScriptedClient::connect_default();
    client.flipped_header_bits = 0x04;
    assert!(client.send(&[MESSAGE]).is_empty());
    client.flipped_header_bits = 0;
    assert_eq!(find_echo_phase(&client.send(&[MESSAGE])), Some(false));
}

#[test]
fn newer_keys_on_a_lower_packet_number_are_a_key_update_error() {
    let mut client = ScriptedClient::connect_default();
    client.generation = 1;
    let lower = client.seal(ONE_RTT, &encode_frames(&[MESSAGE]));
    client.generation = 0;
    client.send(&[MESSAGE]);
    client.hand_off();
    assert_eq!(
        find_close_code(&client.send_datagram(lower)),
        Some(ErrorCode::KEY_UPDATE_ERROR)
    );
}

/// s2n-quic 1.91 sends with the keys of the latest packet that it has received, even a delayed one.
#[test]
fn client_that_briefly_returns_to_its_previous_keys_survives_reordering() {
    let mut client = connect_quietly();
    client.server.connection().request_key_update();
    client.receive();
    let [first, second, third] = [1, 0, 1].map(|generation| {
        client.generation = generation;
        client.seal(ONE_RTT, &encode_frames(&[MESSAGE]))
    });
    assert_eq!(find_echo_phase(&client.send_datagram(second)), Some(true));
    client.hand_off();
    assert_eq!(find_close_code(&client.send_datagram(first)), None);
    assert_eq!(find_echo_phase(&client.send_datagram(third)), Some(true));
}

/// Otherwise that client would keep its previous keys, and the server would drop all its packets.
#[test]
fn client_that_stays_with_its_previous_keys_gets_one_packet_with_the_current_ones() {
    for silence in [Duration::ZERO, Duration::from_secs(2)] {
        let mut client = connect_quietly();
        client.server.connection().request_key_update();
        let packets = client.receive();
        client.generation = 1;
        client.acknowledge(&packets);
        client.wait(silence);
        client.generation = 0;
        let packets = client.send(&[MESSAGE]);
        assert_eq!(find_echo_phase(&packets), None);
        assert!(iter_frames(&packets).any(|frame| frame == Frame::Ping));
        assert!(packets.iter().all(|packet| packet.key_phase));
        assert!(client.send(&[MESSAGE]).is_empty());
    }
}

#[test]
fn server_updates_after_the_configured_packet_count() {
    let mut pair = Pair::connect_default();
    pair.server.node.config.key_update_interval = 20;
    for _ in 0..10 {
        pair.check_echo(&create_test_data(30_000));
        pair.run_for(Duration::from_millis(500));
    }
    assert!(pair.server.connection().key_generation() >= 10);
}

#[test]
fn key_near_its_confidentiality_limit_is_updated_or_ends_the_connection() {
    for (can_update, expected) in [(true, None), (false, Some(ErrorCode::AEAD_LIMIT_REACHED))] {
        let mut client = ScriptedClient::new_default();
        let packets = client.connect();
        if can_update {
            client.acknowledge(&packets);
        }
        hand_off_with_edited_keys(&mut client, |keys| keys.sealed_count = (1 << 23) - 1000);
        assert_eq!(find_close_code(&client.receive()), expected);
        assert_eq!(
            client.server.connection().key_generation(),
            u64::from(can_update)
        );
    }
}

#[test]
fn forgery_beyond_the_integrity_limit_ends_the_connection() {
    let mut client = ScriptedClient::connect_default();
    hand_off_with_edited_keys(&mut client, |keys| keys.failure_count = (1 << 52) - 1);
    for expected in [None, Some(ErrorCode::AEAD_LIMIT_REACHED)] {
        assert_eq!(
            find_close_code(&client.send_datagram(vec![0x40; 60])),
            expected
        );
    }
}
