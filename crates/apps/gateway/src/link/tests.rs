use std::io::Read;
use std::net::TcpListener;

use quic_handoff_application::ConnectionKey;

use super::cipher::tests::{create_cipher, create_packet_cipher};
use super::*;
use crate::protocol::read_frames;

fn create_link_end(datagram_address: Option<SocketAddr>) -> LinkEnd {
    LinkEnd {
        packet_size: 1200,
        datagram_address,
        ..LinkEnd::new(LinkStream::new(create_cipher()), create_packet_cipher())
    }
}

#[test]
fn datagrams_that_take_tcp_precede_the_close_of_their_session() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let datagram_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut end = create_link_end(None);
    let (mut output, key) = (Output::default(), ConnectionKey::from_bits(1));
    output.push(key, Frame::Datagram(b"last"));
    output.push(key, Frame::Close);
    let (epoll, mut counters) = (Epoll::new().unwrap(), LinkCounters::default());
    (end.transmit((&socket, &datagram_socket), &epoll, &output, &mut counters)).unwrap();
    drop(socket);

    let (mut records, mut frames) = (Vec::new(), Vec::new());
    (listener.accept().unwrap().0.read_to_end(&mut records)).unwrap();
    create_cipher().open(&records, &mut frames).unwrap();
    let mut close_flags = Vec::new();
    read_frames(&frames, |_, frame| {
        close_flags.push(matches!(frame, Frame::Close))
    });
    assert_eq!(close_flags, [false, true]);
}

/// On a slow path, datagrams would otherwise take the capacity for which TCP backs off.
#[test]
fn datagrams_lose_their_rate_while_the_path_drops_half_of_them() {
    const DATAGRAM_COUNT: u64 = 30_000;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let sockets = [(); 2].map(|()| bind_datagram_socket(([127, 0, 0, 1], 0).into()).unwrap());
    let mut ends = [1, 0].map(|index| create_link_end(sockets[index].local_addr().ok()));
    let (epoll, mut counters) = (Epoll::new().unwrap(), LinkCounters::default());
    // Nothing reads the TCP connection, so these bytes stay behind like those of a starved one.
    socket.set_nonblocking(true).unwrap();
    ends[0].stream.register(&socket, &epoll, 0).unwrap();
    SockRef::from(&socket)
        .set_send_buffer_size(1 << 16)
        .unwrap();
    ends[0].stream.queue_frames(&vec![0; 3 << 20]);
    let (mut output, mut buffer) = (Output::default(), [0; 2000]);
    output.push(ConnectionKey::from_bits(1), Frame::Datagram(&[0; 1000]));
    let (mut offered_count, mut packet_count) = (0, 0);
    // Loopback delivers a packet long before the next 100 are sent.
    while offered_count < DATAGRAM_COUNT && offered_count < packet_count + 100 {
        (ends[0].transmit((&socket, &sockets[0]), &epoll, &output, &mut counters)).unwrap();
        offered_count += 1;
        while let Ok(length) = sockets[1].recv(&mut buffer) {
            packet_count += 1;
            if packet_count % 2 == 0 {
                counters.open_packet(Some(&mut ends[1]), &sockets[1], &mut buffer[..length]);
            }
        }
        while let Ok(length) = sockets[0].recv(&mut buffer) {
            counters.open_packet(Some(&mut ends[0]), &sockets[0], &mut buffer[..length]);
        }
        std::thread::sleep(std::time::Duration::from_micros(500));
    }
    assert!(
        offered_count < DATAGRAM_COUNT,
        "the link's UDP has no congestion control"
    );
    // The first report of loss needs three samples of 32 packets.
    assert!(
        packet_count >= 96,
        "datagrams were dropped after only {packet_count} packets"
    );
}
