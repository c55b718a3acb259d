//! Records the wire history at the network interface, after the qdisc and outside the nodes.

mod fence;
mod ring;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufWriter};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use quic_handoff_history::{Direction, HistoryWriter, WireRecord};
use quic_handoff_routing::{CaptureReader, RecordKind};

use crate::topology::Topology;
use fence::UnrelayedReplies;
use ring::{BLOCK_TIMEOUT_MS, CapturedPacket, PacketRing};

const UDP_HEADER_LENGTH: usize = 8;

/// A capture that runs on its own thread.
pub(crate) struct Capture {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<io::Result<CaptureSummary>>,
}

pub(crate) struct CaptureSummary {
    /// The packets that the capture lost.
    pub drop_count: u64,
    /// The server ID and the time of each reply that no router has sent on, if routers were captured.
    pub unrelayed_replies: BTreeSet<(u16, u64)>,
}

impl Capture {
    /// Captures the traffic of this machine's nodes, with a ring of `ring_size` bytes. With
    /// `includes_routers`, it also finds the replies that the routers drop.
    pub fn start(
        topology: &Topology,
        directory: &Path,
        ring_size: usize,
        includes_routers: bool,
    ) -> Result<Self> {
        let mut addresses = topology.list_local_node_ips();
        addresses.extend(includes_routers.then_some(topology.router_ip));
        let interface = &topology.interface;
        let mut ring = PacketRing::open(interface, &addresses, ring_size)
            .with_context(|| format!("cannot capture on {interface}, which needs CAP_NET_RAW"))?;
        let mut recorder = Recorder {
            topology: topology.clone(),
            reader: CaptureReader::default(),
            unrelayed: includes_routers.then(UnrelayedReplies::default),
            writer: HistoryWriter::create_in::<WireRecord>(directory)?.into_buffered(),
        };
        let (stop, stop_requests) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let block_timeout = Duration::from_millis(BLOCK_TIMEOUT_MS.into());
            while stop_requests.recv_timeout(block_timeout / 4) == Err(RecvTimeoutError::Timeout) {
                while ring.read_block(|packet| recorder.record_packet(packet))? {}
            }
            std::thread::sleep(block_timeout * 5);
            while ring.read_block(|packet| recorder.record_packet(packet))? {}
            recorder.writer.flush()?;
            Ok(CaptureSummary {
                drop_count: ring.take_drop_count()?,
                unrelayed_replies: recorder.unrelayed.unwrap_or_default().into_senders(),
            })
        });
        Ok(Self { stop, thread })
    }

    pub fn stop(self) -> Result<CaptureSummary> {
        drop(self.stop);
        let result = self.thread.join();
        let result = result.map_err(|_| anyhow!("the capture thread panicked"))?;
        result.context("cannot write the wire history")
    }
}

struct Recorder {
    topology: Topology,
    reader: CaptureReader,
    unrelayed: Option<UnrelayedReplies>,
    writer: HistoryWriter<BufWriter<File>>,
}

impl Recorder {
    fn record_packet(&mut self, packet: CapturedPacket) -> io::Result<()> {
        let Some((source, destination, payload)) = parse_udp_packet(packet.bytes) else {
            return Ok(());
        };
        let segment_size = match packet.segment_size {
            0 => usize::MAX,
            size => size,
        };
        if let Some(unrelayed) = &mut self.unrelayed
            && packet.is_outgoing
            && self.topology.get_service_address() == source.into()
        {
            (payload.chunks(segment_size)).for_each(|reply| unrelayed.remove_reply(reply));
        }
        let (node, peer) = match packet.is_outgoing {
            true => (source, destination),
            false => (destination, source),
        };
        let Some(server_id) = self.topology.find_server_id(node) else {
            return Ok(());
        };
        if *peer.ip() != self.topology.router_ip {
            return Ok(());
        }
        for segment in payload.chunks_mut(segment_size) {
            let Some(mut records) = self.reader.read_records(segment) else {
                continue;
            };
            while let Some((header, datagram)) = records.next_record() {
                let (direction, client_address) = match (header.kind, packet.is_outgoing) {
                    (RecordKind::Reply { client_address, .. }, true) => {
                        (Direction::ToClient, client_address)
                    }
                    // A packet that another node forwarded was recorded when it reached that node.
                    (
                        RecordKind::Client {
                            client_address,
                            hop_count: 0,
                            ..
                        },
                        false,
                    ) => (Direction::FromClient, client_address),
                    _ => continue,
                };
                if let (Some(unrelayed), Direction::ToClient) = (&mut self.unrelayed, direction) {
                    unrelayed.insert_reply(datagram, server_id, packet.time_us);
                }
                self.writer.append(&WireRecord {
                    time_us: packet.time_us,
                    server_id,
                    direction,
                    client_address,
                    datagram,
                })?;
            }
        }
        Ok(())
    }
}

/// Returns the source, destination and payload of an IPv4 packet that holds UDP.
fn parse_udp_packet(packet: &mut [u8]) -> Option<(SocketAddrV4, SocketAddrV4, &mut [u8])> {
    let ip: [u8; 20] = *packet.first_chunk()?;
    if ip[0] >> 4 != 4 || i32::from(ip[9]) != libc::IPPROTO_UDP {
        return None;
    }
    let (header_length, total_length) = (4 * (ip[0] & 0x0f), u16::from_be_bytes([ip[2], ip[3]]));
    let datagram = packet.get_mut(header_length.into()..total_length.into())?;
    let (udp, payload) = datagram.split_first_chunk_mut::<UDP_HEADER_LENGTH>()?;
    let read_address = |ip_offset: usize, port_offset: usize| {
        let octets: [u8; 4] = std::array::from_fn(|index| ip[ip_offset + index]);
        let port = u16::from_be_bytes([udp[port_offset], udp[port_offset + 1]]);
        SocketAddrV4::new(Ipv4Addr::from(octets), port)
    };
    Some((read_address(12, 0), read_address(16, 2), payload))
}
