//! Packets that later ones have overtaken, as on two uplinks with different delays.

use quic_handoff_transport::Event;
use quic_handoff_transport::frame::Frame;

use crate::scripted::*;

/// Sends `datagram`, and returns whether the application got it and whether `number` was acknowledged.
fn send_and_observe(client: &mut ScriptedClient, number: u64, datagram: &[u8]) -> (bool, bool) {
    client.server.events.clear();
    let packets = client.send_datagram(datagram.to_vec());
    let is_acknowledged = iter_frames(&packets).any(|frame| {
        matches!(frame, Frame::Ack(ack) if ack.iter_ranges().any(|range| range.contains(&number)))
    });
    let is_delivered = client.server.events.contains(&Event::DatagramReadable);
    (is_delivered, is_acknowledged)
}

#[test]
fn late_packets_are_delivered_and_acknowledged_once_across_a_handoff() {
    for (number_length, packet_count) in [(1, 1000), (2, 3000)] {
        let mut client = ScriptedClient::connect_default();
        client.number_length = number_length;
        let payload = encode_frames(&[Frame::Datagram { data: &[0; 4] }]);
        let (early, late): (Vec<_>, Vec<_>) = (0..packet_count)
            .map(|_| (client.next_number, client.seal(ONE_RTT, &payload)))
            .partition(|(number, _)| number % 2 == 0);
        for (number, datagram) in &early {
            assert!(send_and_observe(&mut client, *number, datagram).0);
        }
        for (index, (number, datagram)) in late.iter().enumerate() {
            if index == 200 {
                client.hand_off();
            }
            let result = send_and_observe(&mut client, *number, datagram);
            assert_eq!(result, (true, true), "packet {number}");
            for (number, datagram) in [&early[index], &late[index]] {
                assert!(!send_and_observe(&mut client, *number, datagram).0);
            }
        }
    }
}
