use std::io::Read;
use std::net::TcpListener;

use quic_handoff_application::ConnectionKey;

use super::cipher::tests::{create_cipher, create_packet_cipher};
use super::stream::Protection;
use super::*;
use crate::protocol::read_frames;

fn create_link_end(datagram_address: Option<SocketAddr>) -> LinkEnd {
    LinkEnd {
        stream: LinkStream::new(Protection::Records(Box::new(create_cipher()))),
        cipher: create_packet_cipher(),
        packet_size: 1200,
        datagram_address,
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

/// On a slow path, such datagrams take the capacity for which TCP backs off.
#[test]
#[should_panic(expected = "the link's UDP has no congestion control")]
fn known_issue_datagrams_keep_their_rate_while_the_link_delivers_nothing() {
    const DATAGRAM_COUNT: usize = 10_000;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let [datagram_socket, peer] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut end = create_link_end(peer.local_addr().ok());
    let (epoll, mut counters) = (Epoll::new().unwrap(), LinkCounters::default());
    end.stream.register(&socket, &epoll, 0).unwrap();
    let (mut output, key) = (Output::default(), ConnectionKey::from_bits(1));
    output.push(key, Frame::Datagram(&[0; 1000]));
    output.push(key, Frame::Ping);
    for _ in 0..DATAGRAM_COUNT {
        (end.transmit((&socket, &datagram_socket), &epoll, &output, &mut counters)).unwrap();
    }
    // A packet's counter follows the link's ID, and starts at 1.
    let counter = u64::from_be_bytes(*end.cipher.seal(&[], false)[8..].first_chunk().unwrap());
    assert!(
        counter <= DATAGRAM_COUNT as u64,
        "the link's UDP has no congestion control"
    );
}
