use std::io::Read;
use std::net::TcpListener;

use quic_handoff_application::ConnectionKey;

use super::cipher::tests::{create_cipher, create_packet_cipher};
use super::stream::Protection;
use super::*;
use crate::protocol::read_frames;

#[test]
fn datagrams_that_take_tcp_precede_the_close_of_their_session() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let datagram_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut end = LinkEnd {
        stream: LinkStream::new(Protection::Records(Box::new(create_cipher()))),
        cipher: create_packet_cipher(),
        packet_size: 0,
        datagram_address: None,
    };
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
