use std::io::{Read, Write};
use std::time::Duration;

use quic_handoff_config::SiteCredentialFiles;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use super::*;
use crate::connector::handover::receive_message;
use crate::connector::{BufferCopy, SocketId};
use crate::link::bind_datagram_socket;

const IO_TIMEOUT: Option<Duration> = Some(Duration::from_secs(30));

fn create_worker() -> Worker {
    let address = ([127, 0, 0, 1], 0).into();
    let credentials = SiteCredentialFiles {
        ca_certificate: "unused".into(),
        certificate: "unused".into(),
        private_key: "unused".into(),
    };
    let config = ConnectorConfig::new("site", address, Vec::new(), credentials);
    let epoll = Epoll::new().unwrap();
    let mailbox = Mailbox::new(&epoll, MAILBOX_TOKEN).unwrap();
    let socket = Arc::new(bind_datagram_socket(address).unwrap());
    let budget = Arc::new(DescriptorBudget::new(1));
    Worker::new(
        &config,
        epoll,
        mailbox,
        socket,
        budget,
        Arc::default(),
        Arc::default(),
    )
    .unwrap()
}

/// Returns the number of bytes that it has written.
fn fill_channel(mut channel: &UnixStream) -> usize {
    channel.set_nonblocking(true).unwrap();
    let size = std::iter::from_fn(|| channel.write(&[0; 4096]).ok()).sum();
    channel.set_nonblocking(false).unwrap();
    size
}

#[test]
fn socket_list_does_not_block_the_worker_while_the_new_process_reads_nothing() {
    let mut worker = create_worker();
    let (channel, mut peer) = UnixStream::pair().unwrap();
    channel.set_write_timeout(IO_TIMEOUT).unwrap();
    peer.set_read_timeout(IO_TIMEOUT).unwrap();
    let filler_size = fill_channel(&channel);

    // This thread is also the only reader, so a write on it would time out and end the channel.
    worker.send_sockets(Arc::new(channel));
    peer.read_exact(&mut vec![0; filler_size]).unwrap();
    let (ids, _) = receive_message::<Vec<SocketId>>(&peer).unwrap();
    assert!(ids.is_empty());
}

#[test]
fn copy_does_not_block_the_worker_while_the_new_process_reads_nothing() {
    let mut worker = create_worker();
    let (channel, mut peer) = UnixStream::pair().unwrap();
    channel.set_write_timeout(IO_TIMEOUT).unwrap();
    peer.set_read_timeout(IO_TIMEOUT).unwrap();
    let channel = Arc::new(channel);
    worker.send_sockets(channel.clone());
    receive_message::<Vec<SocketId>>(&peer).unwrap();
    let filler_size = fill_channel(&channel);

    // This thread is also the only reader, so a write on it would time out and end the channel.
    worker.send_copies();
    peer.read_exact(&mut vec![0; filler_size]).unwrap();
    let (batch, _) = receive_message::<Vec<BufferCopy>>(&peer).unwrap();
    assert!(batch.is_empty());
}

/// The backlog exceeds one event's packets only if `net.core.rmem_max` is at least 1 MiB.
#[test]
fn close_follows_a_backlog_of_more_packets_than_one_event_reads() {
    let mut worker = create_worker();
    // Each core has its own queue for loopback packets.
    let mut cores = CpuSet::new();
    cores.set(sched_getcpu());
    sched_setaffinity(None, &cores).unwrap();
    let node = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = worker.socket.local_addr().unwrap();
    for _ in 0..2 * MAX_PACKETS_PER_EVENT {
        node.send_to(&[0], address).unwrap();
    }
    // Loopback delivery can be deferred, and this packet is queued behind the others.
    node.send_to(&[0], node.local_addr().unwrap()).unwrap();
    node.set_read_timeout(IO_TIMEOUT).unwrap();
    node.recv(&mut [0]).unwrap();

    worker.close_sessions(
        read_clock(),
        LINK_TOKEN_BIT,
        vec![ConnectionKey::from_bits(1)],
    );
    let unread_count = std::iter::from_fn(|| worker.socket.recv(&mut [0]).ok()).count();
    assert_eq!(unread_count, 0);
}
