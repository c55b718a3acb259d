//! Reads the client packets that the BPF program has steered to one worker.

use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};

use quic_handoff_io::Datagram;
use quic_handoff_types::Ecn;

use crate::bpf::BpfRing;
use crate::forwarding::{MAX_FORWARDER_COUNT, encode_mac};
use crate::program::{FORWARDED_HOP_LIMIT, IPV4_PAYLOAD_OFFSET, RECORD_HEADER_LENGTH};

const MAX_BATCH_SIZE: usize = 128;

/// One worker's ring of client packets, and its latest batch.
pub struct FastReceiver {
    ring: BpfRing,
    /// The ring is read-only, and packets are decrypted in place.
    payloads: Vec<u8>,
    headers: Vec<(SocketAddr, Ecn, usize)>,
    received_count: u64,
    is_from_routers: bool,
    forwarder_macs: Vec<u64>,
}

impl FastReceiver {
    pub(crate) fn new(ring: BpfRing) -> Self {
        Self {
            ring,
            payloads: Vec::new(),
            headers: Vec::new(),
            received_count: 0,
            is_from_routers: false,
            forwarder_macs: Vec::with_capacity(MAX_FORWARDER_COUNT),
        }
    }

    /// Replaces the batch, without a system call. Returns whether more packets may be waiting.
    #[inline]
    pub fn receive(&mut self) -> bool {
        self.payloads.clear();
        self.headers.clear();
        self.is_from_routers = true;
        self.ring.read_records(|record| {
            let (header, rest) = record
                .split_first_chunk::<RECORD_HEADER_LENGTH>()
                .expect("the program writes a header");
            let length = usize::from(u16::from_ne_bytes([header[0], header[1]]));
            let address: [u8; 16] = *header[8..].first_chunk().expect("the header has it");
            let ip = match header[5] {
                IPV4_PAYLOAD_OFFSET => {
                    IpAddr::from([address[0], address[1], address[2], address[3]])
                }
                _ => IpAddr::from(address),
            };
            let source = SocketAddr::new(ip, u16::from_be_bytes([header[2], header[3]]));
            self.headers
                .push((source, Ecn::from_bits(header[4]), length));
            self.payloads.extend_from_slice(&rest[..length]);
            self.received_count += 1;
            if header[6] == FORWARDED_HOP_LIMIT {
                let mac = header[24..].first_chunk().expect("the header has it");
                let mac = encode_mac(*mac, ip.is_ipv6());
                if self.forwarder_macs.len() < MAX_FORWARDER_COUNT
                    && !self.forwarder_macs.contains(&mac)
                {
                    self.forwarder_macs.push(mac);
                }
            } else {
                self.is_from_routers = false;
            }
            self.headers.len() < MAX_BATCH_SIZE
        })
    }

    /// Whether routers forwarded every packet of the batch, and no balancer sent one.
    pub fn is_from_routers(&self) -> bool {
        self.is_from_routers
    }

    /// The sources of the frames that routers have forwarded since the previous call.
    pub fn take_forwarder_macs(&mut self) -> Vec<u64> {
        self.forwarder_macs.drain(..).collect()
    }

    /// The packets of all batches so far.
    pub fn count_received_datagrams(&self) -> u64 {
        self.received_count
    }

    /// The batch in order of arrival.
    #[inline]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Datagram<'_>> {
        let mut rest = &mut self.payloads[..];
        self.headers
            .iter()
            .map(move |&(source, ecn, length)| Datagram {
                source,
                ecn,
                receive_time: None,
                payload: rest
                    .split_off_mut(..length)
                    .expect("each header has its payload"),
            })
    }

    /// The number of packets in the batch.
    pub fn batch_size(&self) -> usize {
        self.headers.len()
    }

    /// Whether a packet waits in the ring. Unlike [`Self::prepare_wait`], it causes no interrupt.
    pub fn has_input(&self) -> bool {
        !self.ring.is_empty()
    }

    /// The descriptor that becomes readable with the next packet.
    pub fn prepare_wait(&self) -> BorrowedFd<'_> {
        self.ring.prepare_wait();
        self.ring.as_fd()
    }
}
