//! The public API on loopback sockets.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use quic_handoff_io::{Poller, ReceiveBatch, SendQueue, SocketOptions, UdpSocket};
use quic_handoff_types::Ecn;

const TIMEOUT: Duration = Duration::from_secs(30);

fn bind_socket(address: &str) -> UdpSocket {
    UdpSocket::bind(address.parse().unwrap(), &SocketOptions::default()).unwrap()
}

fn receive_datagrams(socket: &UdpSocket, count: usize) -> Vec<(SocketAddr, Ecn, Vec<u8>)> {
    let mut poller = Poller::new().unwrap();
    let mut batch = ReceiveBatch::new(4, ReceiveBatch::MAX_SLOT_SIZE);
    let mut datagrams = Vec::new();
    while datagrams.len() < count {
        assert_eq!(
            poller.wait([socket], TIMEOUT).unwrap().collect::<Vec<_>>(),
            [0]
        );
        batch.receive(socket).unwrap();
        datagrams.extend(
            batch
                .iter_mut()
                .map(|datagram| (datagram.source, datagram.ecn, datagram.payload.to_vec())),
        );
    }
    datagrams
}

#[test]
fn trains_keep_datagram_boundaries_order_and_ecn() {
    let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
    for address in ["127.0.0.1:0"]
        .into_iter()
        .chain(has_ipv6.then_some("[::1]:0"))
    {
        let (sender, receiver) = (bind_socket(address), bind_socket(address));
        let mut queue = SendQueue::new(1 << 20);
        let mut expected = Vec::new();
        let lengths = [100; 70].into_iter().chain([40, 100, 1200, 1200, 1]);
        for (index, length) in lengths.enumerate() {
            let ecn = Ecn::from_bits(index as u8 / 24);
            let payload = vec![index as u8; length];
            assert!(queue.push(receiver.local_address(), ecn, &payload));
            expected.push((sender.local_address(), ecn, payload));
        }
        assert!(queue.flush(&sender));
        assert_eq!(receive_datagrams(&receiver, expected.len()), expected);
        assert_eq!(queue.counters().sent_datagrams, 75);
        assert_eq!(sender.count_unsent_bytes().unwrap(), 0);
    }
}

#[test]
fn timestamped_gso_batch_keeps_its_boundaries_and_ecn() {
    let options = SocketOptions {
        receive_timestamps: true,
        ..SocketOptions::default()
    };
    let receiver = UdpSocket::bind("127.0.0.1:0".parse().unwrap(), &options).unwrap();
    let mut queue = SendQueue::new(1000);
    for payload in [b"one", b"two"] {
        queue.push(receiver.local_address(), Ecn::Ect0, payload);
    }
    let earliest = SystemTime::now() - Duration::from_micros(1);
    assert!(queue.flush(&bind_socket("127.0.0.1:0")));
    let mut batch = ReceiveBatch::new(4, ReceiveBatch::MAX_SLOT_SIZE);
    let mut payloads = Vec::new();
    while payloads.len() < 2 {
        Poller::new().unwrap().peek([&receiver], TIMEOUT).unwrap();
        assert_ne!(batch.receive(&receiver).unwrap(), 0);
        for datagram in batch.iter_mut() {
            assert_eq!((datagram.ecn, datagram.payload.len()), (Ecn::Ect0, 3));
            assert!((earliest..=SystemTime::now()).contains(&datagram.receive_time.unwrap()));
            payloads.push(datagram.payload.to_vec());
        }
    }
    assert_eq!(payloads, [b"one", b"two"]);
}

#[test]
fn further_sender_uses_the_address_of_the_first_socket() {
    for (address, receiver_address) in [("127.0.0.2:0", "127.0.0.1:0"), ("[::1]:0", "[::1]:0")] {
        let (first, receiver) = (bind_socket(address), bind_socket(receiver_address));
        let source = first.local_address();
        let sender = UdpSocket::bind_sender(source, &SocketOptions::default()).unwrap();
        let mut queue = SendQueue::new(1000);
        queue.set_source_address(source.ip());
        queue.push(receiver.local_address(), Ecn::Ect0, b"one");
        queue.push(receiver.local_address(), Ecn::Ect0, b"two");
        assert!(queue.flush(&sender));
        let expected = [b"one", b"two"].map(|payload| (source, Ecn::Ect0, payload.to_vec()));
        assert_eq!(receive_datagrams(&receiver, 2), expected);
        receiver.send_to(b"reply", source).unwrap();
        assert_eq!(receive_datagrams(&first, 1)[0].2, b"reply");
    }
}

#[test]
fn queue_counts_overflow_and_skips_refused_datagrams() {
    let (sender, receiver) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    let mut queue = SendQueue::new(12);
    let invalid_destination = "127.0.0.1:0".parse().unwrap();
    queue.push(invalid_destination, Ecn::NotEct, b"aaaa");
    queue.push(invalid_destination, Ecn::NotEct, b"bbbb");
    queue.push(receiver.local_address(), Ecn::NotEct, b"cccc");
    assert!(!queue.push(receiver.local_address(), Ecn::NotEct, b"d"));
    assert!(queue.flush(&sender));
    assert_eq!(receive_datagrams(&receiver, 1)[0].2, b"cccc");
    assert_eq!(
        (
            queue.counters().error_drops,
            queue.counters().overflow_drops
        ),
        (2, 1)
    );
}

#[test]
fn datagram_above_the_mtu_is_no_send_error() {
    let options = SocketOptions {
        dont_fragment: true,
        ..SocketOptions::default()
    };
    let sender = UdpSocket::bind("127.0.0.1:0".parse().unwrap(), &options).unwrap();
    let mut queue = SendQueue::new(1 << 20);
    // With its headers it exceeds the MTU of loopback, 65,536 bytes.
    queue.push(sender.local_address(), Ecn::NotEct, &vec![0; 65_520]);
    assert!(queue.flush(&sender));
    assert_eq!(
        (
            queue.counters().oversize_drops,
            queue.counters().error_drops
        ),
        (1, 0)
    );
}

#[test]
fn socket_counts_receive_buffer_overflow() {
    let options = SocketOptions {
        receive_buffer_size: 4096,
        ..SocketOptions::default()
    };
    let receiver = UdpSocket::bind("127.0.0.1:0".parse().unwrap(), &options).unwrap();
    let sender = bind_socket("127.0.0.1:0");
    for _ in 0..100 {
        sender
            .send_to(&[0; 1000], receiver.local_address())
            .unwrap();
    }
    assert!(receiver.count_receive_drops().unwrap() > 0);
}

#[test]
fn waker_interrupts_a_peek_and_the_following_wait() {
    let mut poller = Poller::new().unwrap();
    let waker = poller.waker();
    let start = std::time::Instant::now();
    std::thread::spawn(move || waker.wake());
    let socket = bind_socket("127.0.0.1:0");
    poller.peek([&socket], 2 * TIMEOUT).unwrap();
    assert_eq!(poller.wait([&socket], 2 * TIMEOUT).unwrap().count(), 0);
    assert!(start.elapsed() < 2 * TIMEOUT);
}

#[test]
fn send_only_socket_shares_an_address_and_receives_nothing() {
    let options = SocketOptions {
        reuse_port: true,
        ..SocketOptions::default()
    };
    let receiver = UdpSocket::bind("127.0.0.1:0".parse().unwrap(), &options).unwrap();
    let address = receiver.local_address();
    let sender = UdpSocket::bind(
        address,
        &SocketOptions {
            is_send_only: true,
            ..options
        },
    )
    .unwrap();
    let clients: Vec<_> = (0..32).map(|_| bind_socket("127.0.0.1:0")).collect();
    for client in &clients {
        client.send_to(b"request", address).unwrap();
        sender.send_to(b"reply", client.local_address()).unwrap();
        assert_eq!(receive_datagrams(client, 1)[0].0, address);
    }
    assert_eq!(receive_datagrams(&receiver, 32).len(), 32);
}

#[test]
fn sockets_keep_their_share_when_one_stops_receiving_and_another_binds() {
    const CLIENT_COUNT: usize = 128;
    let options = SocketOptions {
        reuse_port: true,
        ..SocketOptions::default()
    };
    // The kernel looks for a group at the newest IPv4 socket, and at the oldest IPv6 socket.
    for local_address in ["127.0.0.1:0", "[::1]:0"] {
        for stopped_index in 0..3 {
            let first = UdpSocket::bind(local_address.parse().unwrap(), &options).unwrap();
            let address = first.local_address();
            let bind_member = || UdpSocket::bind(address, &options).unwrap();
            let mut receivers = vec![first, bind_member(), bind_member()];
            let stopped = receivers.remove(stopped_index);
            stopped.stop_receiving().unwrap();
            receivers.push(bind_member());

            let mut queue = SendQueue::new(1 << 10);
            let clients = [(); CLIENT_COUNT].map(|()| bind_socket(local_address));
            for client in &clients {
                client.send_to(b"request", address).unwrap();
                queue.push(client.local_address(), Ecn::NotEct, b"reply");
                assert!(queue.flush(&stopped));
                assert_eq!(receive_datagrams(client, 1)[0].0, address);
            }
            let mut poller = Poller::new().unwrap();
            let mut batch = ReceiveBatch::new(4, ReceiveBatch::MAX_SLOT_SIZE);
            let mut counts = [0; 3];
            while counts.iter().sum::<usize>() < CLIENT_COUNT {
                let index = poller.wait(&receivers, TIMEOUT).unwrap().next().unwrap();
                batch.receive(&receivers[index]).unwrap();
                counts[index] += batch.iter_mut().count();
            }
            assert!(
                !counts.contains(&0),
                "{address} without socket {stopped_index}: {counts:?}"
            );
        }
    }
}

#[test]
fn socket_that_stops_receiving_keeps_its_queued_datagrams() {
    let (socket, client) = (bind_socket("127.0.0.1:0"), bind_socket("127.0.0.1:0"));
    client.send_to(b"request", socket.local_address()).unwrap();
    let mut poller = Poller::new().unwrap();
    assert_eq!(poller.wait([&socket], TIMEOUT).unwrap().count(), 1);
    socket.stop_receiving().unwrap();
    assert_eq!(receive_datagrams(&socket, 1)[0].2, b"request");
}

#[test]
fn send_only_socket_takes_no_datagram_while_it_binds() {
    for local_address in ["127.0.0.1:0", "[::1]:0"] {
        let mut options = SocketOptions {
            reuse_port: true,
            ..SocketOptions::default()
        };
        let receiver = UdpSocket::bind(local_address.parse().unwrap(), &options).unwrap();
        let address = receiver.local_address();
        options.is_send_only = true;
        let binder = std::thread::spawn(move || {
            let mut batch = ReceiveBatch::new(4, ReceiveBatch::MAX_SLOT_SIZE);
            let count_datagrams = |_| {
                let socket = UdpSocket::bind(address, &options).unwrap();
                batch.receive(&socket).unwrap();
                batch.iter_mut().count()
            };
            (0..5000).map(count_datagrams).sum::<usize>()
        });
        let clients = [(); 16].map(|()| bind_socket(local_address));
        for client in clients.iter().cycle().take_while(|_| !binder.is_finished()) {
            client.send_to(b"request", address).unwrap();
        }
        assert_eq!(binder.join().unwrap(), 0);
    }
}
