//! Generates the BPF program that steers client packets by connection ID.
//!
//! Whatever the program does not take continues to the kernel's stack and the service socket, so a
//! stale key, a full ring or an unusual packet costs only speed.

use std::net::{IpAddr, SocketAddr};

use quic_handoff_types::ServerId;

use crate::aes::{self, Decryption};
use crate::assembler::Condition::{Equal, Greater, HasAnyBit, Less, NotEqual};
use crate::assembler::Operation::{Add, And, Modulo, Multiply, Or, ShiftLeft, ShiftRight};
use crate::assembler::Register::{R0, R1, R2, R3, R4, R5, R6, R7, R8, R9, R10};
use crate::assembler::Size::{U8, U16, U32, U64};
use crate::assembler::{Assembler, Helper, Label, Register};
use crate::bpf::{BpfArray, BpfCounters};

/// The layout of the only value of [`Maps::state`]: the AES tables, and then these.
pub(crate) const ACTIVE_WORKERS_OFFSET: usize = aes::TABLES_LENGTH;
/// For each config ID, the first octet of its IDs (0 if there is no key) in 8 bytes, and round keys.
pub(crate) const KEYS_OFFSET: usize = ACTIVE_WORKERS_OFFSET + 8;
pub(crate) const KEY_LENGTH: usize = 8 + aes::ROUND_KEYS_LENGTH;
pub(crate) const STATE_LENGTH: usize = KEYS_OFFSET + 8 * KEY_LENGTH;

/// A value of [`Maps::targets`] is the frame's two MAC addresses, a [`Forwarding`] for IPv4 and one
/// for IPv6, and the length of the longest frame to forward (2 bytes).
pub(crate) const TARGET_LENGTH: usize = 16;
pub(crate) const FORWARDING_OFFSET: usize = 12;
pub(crate) const MAX_FRAME_LENGTH_OFFSET: usize = 14;
pub(crate) const ETHERNET_HEADER_LENGTH: usize = 14;

/// What a router's program does with a node's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Forwarding {
    Off = 0,
    /// It forwards a copy, and also gives the packet to a worker.
    Trial = 1,
    On = 2,
}

/// A ring's record starts with the payload's length (2 bytes), the source port (2, big-endian), the
/// traffic class (1), the payload's offset in the frame (1), the hop limit (1), padding (1), the source
/// address (16), the source MAC address (6) and the EtherType (2).
pub(crate) const RECORD_HEADER_LENGTH: usize = 32;
pub(crate) const IPV4_PAYLOAD_OFFSET: u8 = 14 + 20 + 8;
const IPV6_PAYLOAD_OFFSET: u8 = 14 + 40 + 8;
/// The hop limit of a frame that a router has forwarded. No packet from another network has it.
pub(crate) const FORWARDED_HOP_LIMIT: u8 = 255;
/// A frame with a higher hop limit may be a forwarded one that a gateway has routed back, as behind
/// proxy ARP. Forwarding it again would reset its hop limit, so it would circulate for ever.
const MAX_FORWARDABLE_HOP_LIMIT: i32 = FORWARDED_HOP_LIMIT as i32 - 8;
/// A reservation's size must be a constant.
pub(crate) const RECORD_SIZES: [i32; 4] = [120, 248, 504, 2040];

/// Stack offsets.
const RECORD: i16 = -(RECORD_HEADER_LENGTH as i16);
const MAP_KEY: i16 = RECORD - 8;
const SCRATCH: i16 = MAP_KEY - aes::SCRATCH_LENGTH;
/// The copy of the UDP header. The IP header ends there, and [`PAYLOAD_PREFIX_LENGTH`] bytes follow.
const UDP: i16 = SCRATCH - 32;
const PAYLOAD: i16 = UDP + 8;
/// A short header's first byte and its connection ID.
const PAYLOAD_PREFIX_LENGTH: i32 = 18;

/// Offsets in `struct __sk_buff`.
const SKB_PACKET_TYPE: i16 = 4;
const SKB_PROTOCOL: i16 = 16;
const SKB_VLAN_PRESENT: i16 = 20;
const SKB_INTERFACE_INDEX: i16 = 40;
const SKB_GSO_SIZE: i16 = 176;
const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;

/// Registers that keep one meaning.
const SKB: Register = R6;
const STATE: Register = R7;
const PAYLOAD_LENGTH: Register = R9;

/// Whose packets the program takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Steering {
    /// A node's own connection IDs go to the worker that issued them.
    Node(ServerId),
    /// Packets go to a router worker by flow, unless the kernel can forward them to their node.
    Router {
        /// Whether the site's nodes reply themselves, which forwarding requires.
        is_direct: bool,
    },
}

pub(crate) struct Maps {
    pub(crate) state: BpfArray,
    /// One ring buffer for each worker.
    pub(crate) rings: BpfArray,
    /// By server ID.
    pub(crate) targets: BpfArray,
    /// The number of forwarded packets.
    pub(crate) counters: BpfCounters,
}

pub(crate) fn generate_program(
    steering: Steering,
    service_addresses: &[SocketAddr],
    maps: &Maps,
) -> Vec<[u8; 8]> {
    let mut program = Assembler::default();
    let pass = program.create_label();
    let mut generator = Generator {
        program,
        maps,
        pass,
    };
    generator.emit_header_checks(service_addresses);
    match steering {
        Steering::Node(server_id) => generator.emit_node_steering(server_id),
        Steering::Router { is_direct } => generator.emit_router_steering(is_direct),
    }
    generator.emit_enqueue();
    generator.program.place_label(pass);
    generator.emit_return(TCX_NEXT);
    generator.program.finish()
}

struct Generator<'a> {
    program: Assembler,
    maps: &'a Maps,
    /// Leaves the packet to the kernel.
    pass: Label,
}

impl Generator<'_> {
    /// Continues for a single, untagged UDP datagram to a service address, with the record's header
    /// on the stack. Checksums are not verified, because QUIC authenticates the payload.
    fn emit_header_checks(&mut self, service_addresses: &[SocketAddr]) {
        let (program, pass) = (&mut self.program, self.pass);
        program.set(SKB, R1);
        for field in [SKB_PACKET_TYPE, SKB_VLAN_PRESENT, SKB_GSO_SIZE] {
            program.load(U32, R0, (SKB, field));
            program.jump_if(R0, NotEqual, 0, pass);
        }
        for offset in (RECORD..0).step_by(8) {
            program.store(U64, (R10, offset), 0);
        }
        let matched = program.create_label();
        for &address in service_addresses {
            let next_family = self.program.create_label();
            self.emit_address_check(address, next_family);
            self.program.jump(matched);
            self.program.place_label(next_family);
        }
        let program = &mut self.program;
        program.jump(pass);
        program.place_label(matched);
        program.load_big_endian(PAYLOAD_LENGTH, (R10, UDP + 4));
        program.apply(Add, PAYLOAD_LENGTH, -8);
        program.jump_if(PAYLOAD_LENGTH, Less, PAYLOAD_PREFIX_LENGTH, pass);
        program.store(U16, (R10, RECORD), PAYLOAD_LENGTH);
        program.load(U16, R0, (R10, UDP));
        program.store(U16, (R10, RECORD + 2), R0);
        program.set_map_value(STATE, &self.maps.state);
        program.load(U8, R0, (STATE, ACTIVE_WORKERS_OFFSET as i16));
        program.jump_if(R0, Equal, 0, pass);
    }

    fn emit_address_check(&mut self, address: SocketAddr, next_family: Label) {
        let (program, pass) = (&mut self.program, self.pass);
        let (protocol, payload_offset, octets) = match address.ip() {
            IpAddr::V4(ip) => (0x0800_u16, IPV4_PAYLOAD_OFFSET, ip.octets().to_vec()),
            IpAddr::V6(ip) => (0x86dd, IPV6_PAYLOAD_OFFSET, ip.octets().to_vec()),
        };
        program.load(U32, R0, (SKB, SKB_PROTOCOL));
        program.jump_if(R0, NotEqual, i32::from(protocol.to_be()), next_family);
        let headers_length = i16::from(payload_offset) - 14;
        let ip = PAYLOAD - headers_length;
        program.set(R1, SKB);
        // The copy starts with the last 8 bytes of the Ethernet header.
        program.set(R2, 14 - 8);
        program.set_address(R3, (R10, ip - 8));
        program.set(R4, 8 + i32::from(headers_length) + PAYLOAD_PREFIX_LENGTH);
        program.call(Helper::SkbLoadBytes);
        program.jump_if(R0, NotEqual, 0, pass);
        for offset in [0, 4] {
            program.load(U32, R0, (R10, ip - 8 + offset));
            program.store(U32, (R10, RECORD + 24 + offset), R0);
        }
        program.load_big_endian(R0, (R10, UDP + 2));
        program.jump_if(R0, NotEqual, i32::from(address.port()), pass);
        // Both IP headers end with the source address and the destination address.
        let address_length = octets.len() as i16;
        for (offset, word) in (0..).step_by(4).zip(octets.as_chunks().0) {
            program.load(U32, R0, (R10, UDP - address_length + offset));
            program.set_wide(R1, u32::from_ne_bytes(*word).into());
            program.jump_if(R0, NotEqual, R1, pass);
            program.load(U32, R0, (R10, UDP - 2 * address_length + offset));
            program.store(U32, (R10, RECORD + 8 + offset), R0);
        }
        if !address.ip().is_loopback() {
            // The kernel refuses a loopback, multicast or reserved source, and so must this path.
            let max_byte = if address.is_ipv4() { 223 } else { 0xfd };
            program.load(U8, R0, (R10, RECORD + 8));
            program.jump_if(R0, Equal, 0, pass);
            if address.is_ipv4() {
                program.jump_if(R0, Equal, 127, pass);
            }
            program.jump_if(R0, Greater, max_byte, pass);
        }
        let (protocol_offset, hop_limit_offset) = if address.is_ipv4() { (9, 8) } else { (6, 7) };
        program.load(U8, R0, (R10, ip + hop_limit_offset));
        program.store(U8, (R10, RECORD + 6), R0);
        program.load(U8, R0, (R10, ip + protocol_offset));
        program.jump_if(R0, NotEqual, libc::IPPROTO_UDP, pass);
        if address.is_ipv4() {
            // No options, and no fragment.
            program.load(U8, R0, (R10, ip));
            program.jump_if(R0, NotEqual, 0x45, pass);
            program.load_big_endian(R0, (R10, ip + 6));
            program.jump_if(R0, HasAnyBit, 0x3fff, pass);
            program.load(U8, R0, (R10, ip + 1));
        } else {
            program.load_big_endian(R0, (R10, ip));
            program.apply(ShiftRight, R0, 4);
        }
        program.store(U8, (R10, RECORD + 4), R0);
        program.store(U8, (R10, RECORD + 5), i32::from(payload_offset));
    }

    /// Leaves the server ID in R2 and the worker index in R3, or jumps to `failure`.
    fn emit_id_decoding(&mut self, failure: Label) {
        let program = &mut self.program;
        program.load(U8, R0, (R10, PAYLOAD));
        program.jump_if(R0, HasAnyBit, 0x80, failure);
        program.load(U8, R0, (R10, PAYLOAD + 1));
        program.jump_if(R0, Equal, 0, failure);
        program.set(R8, R0);
        program.apply(ShiftRight, R8, 5);
        program.apply(Multiply, R8, KEY_LENGTH as i32);
        program.apply(Add, R8, STATE);
        program.load(U8, R1, (R8, KEYS_OFFSET as i16));
        program.jump_if(R0, NotEqual, R1, failure);
        let decryption = Decryption {
            tables: STATE,
            round_keys: (R8, KEYS_OFFSET as i16 + 8),
            scratch: SCRATCH,
        };
        decryption.emit_rounds(program, PAYLOAD + 2);
        for check_index in [14, 15] {
            decryption.emit_plaintext_byte(program, R0, check_index);
            program.jump_if(R0, NotEqual, 0, failure);
        }
        for (register, index) in [(R2, 0), (R0, 1), (R3, 2)] {
            decryption.emit_plaintext_byte(program, register, index);
        }
        program.apply(ShiftLeft, R2, 8);
        program.apply(Or, R2, R0);
    }

    /// Leaves the ring's index in R3.
    fn emit_node_steering(&mut self, server_id: ServerId) {
        self.emit_id_decoding(self.pass);
        (self.program).jump_if(R2, NotEqual, i32::from(server_id.0), self.pass);
    }

    /// Leaves the ring's index in R3, unless the packet is forwarded.
    fn emit_router_steering(&mut self, is_direct: bool) {
        if is_direct {
            let to_worker = self.program.create_label();
            self.emit_id_decoding(to_worker);
            self.emit_forwarding(to_worker);
            self.program.place_label(to_worker);
        }
        let program = &mut self.program;
        program.set(R1, SKB);
        program.call(Helper::GetHashRecalc);
        program.set(R3, R0);
        program.apply(And, R3, i32::MAX);
        program.load(U8, R1, (STATE, ACTIVE_WORKERS_OFFSET as i16));
        program.apply(Modulo, R3, R1);
    }

    /// Sends the frame to the MAC address of the node in R2.
    fn emit_forwarding(&mut self, to_worker: Label) {
        self.emit_lookup(&self.maps.targets, R2, to_worker);
        let program = &mut self.program;
        program.load(U8, R1, (R10, RECORD + 6));
        program.jump_if(R1, Greater, MAX_FORWARDABLE_HOP_LIMIT, to_worker);
        program.load(U8, R1, (R10, RECORD + 5));
        program.set(R2, PAYLOAD_LENGTH);
        program.apply(Add, R2, R1);
        program.load(U16, R3, (R0, MAX_FRAME_LENGTH_OFFSET as i16));
        program.jump_if(R2, Greater, R3, to_worker);
        let selected = program.create_label();
        program.load(U8, R8, (R0, FORWARDING_OFFSET as i16));
        program.jump_if(R1, Equal, i32::from(IPV4_PAYLOAD_OFFSET), selected);
        program.load(U8, R8, (R0, FORWARDING_OFFSET as i16 + 1));
        program.place_label(selected);
        program.jump_if(R8, Equal, Forwarding::Off as i32, to_worker);
        program.set(R1, SKB);
        program.set(R2, 0);
        program.set(R3, R0);
        program.set(R4, FORWARDING_OFFSET as i32);
        program.set(R5, 0);
        program.call(Helper::SkbStoreBytes);
        program.jump_if(R0, NotEqual, 0, to_worker);
        self.emit_hop_limit_mark(to_worker);
        let program = &mut self.program;
        let trial = program.create_label();
        program.jump_if(R8, Equal, Forwarding::Trial as i32, trial);
        self.emit_count();
        let program = &mut self.program;
        program.load(U32, R1, (SKB, SKB_INTERFACE_INDEX));
        program.set(R2, 0);
        program.call(Helper::Redirect);
        program.exit();
        program.place_label(trial);
        program.set(R1, SKB);
        program.load(U32, R2, (SKB, SKB_INTERFACE_INDEX));
        program.set(R3, 0);
        program.call(Helper::CloneRedirect);
    }

    /// Sets [`FORWARDED_HOP_LIMIT`] in the frame.
    fn emit_hop_limit_mark(&mut self, failure: Label) {
        let program = &mut self.program;
        let store = program.create_label();
        program.set(R2, 14 + 7);
        program.load(U8, R0, (R10, RECORD + 5));
        program.jump_if(R0, NotEqual, i32::from(IPV4_PAYLOAD_OFFSET), store);
        // IPv4's checksum covers the word of the hop limit and the protocol.
        let word = u16::from_ne_bytes([FORWARDED_HOP_LIMIT, libc::IPPROTO_UDP as u8]);
        program.set(R1, SKB);
        program.set(R2, 14 + 10);
        program.load(U16, R3, (R10, UDP - 20 + 8));
        program.set(R4, i32::from(word));
        program.set(R5, 2);
        program.call(Helper::L3CsumReplace);
        program.set(R2, 14 + 8);
        program.place_label(store);
        program.store(U8, (R10, MAP_KEY), i32::from(FORWARDED_HOP_LIMIT));
        program.set(R1, SKB);
        program.set_address(R3, (R10, MAP_KEY));
        program.set(R4, 1);
        program.set(R5, 0);
        program.call(Helper::SkbStoreBytes);
        program.jump_if(R0, NotEqual, 0, failure);
    }

    /// Copies the packet to the ring whose index is in R3, and frees it.
    fn emit_enqueue(&mut self) {
        self.emit_lookup(&self.maps.rings, R3, self.pass);
        let (program, pass) = (&mut self.program, self.pass);
        let [copied, discard] = [(); 2].map(|()| program.create_label());
        for record_size in RECORD_SIZES {
            let next_size = program.create_label();
            let capacity = record_size - RECORD_HEADER_LENGTH as i32;
            program.jump_if(PAYLOAD_LENGTH, Greater, capacity, next_size);
            program.set(R1, R0);
            program.set(R2, record_size);
            program.set(R3, 0);
            program.call(Helper::RingbufReserve);
            program.jump_if(R0, Equal, 0, pass);
            program.set(R8, R0);
            program.set(R1, SKB);
            program.load(U8, R2, (R10, RECORD + 5));
            program.set_address(R3, (R8, RECORD_HEADER_LENGTH as i16));
            program.set(R4, PAYLOAD_LENGTH);
            program.call(Helper::SkbLoadBytes);
            program.jump(copied);
            program.place_label(next_size);
        }
        program.jump(pass);
        program.place_label(copied);
        program.jump_if(R0, NotEqual, 0, discard);
        for offset in (0..RECORD_HEADER_LENGTH as i16).step_by(8) {
            program.load(U64, R0, (R10, RECORD + offset));
            program.store(U64, (R8, offset), R0);
        }
        self.emit_record_end(Helper::RingbufSubmit);
        self.emit_return(TCX_DROP);
        self.program.place_label(discard);
        self.emit_record_end(Helper::RingbufDiscard);
    }

    fn emit_record_end(&mut self, helper: Helper) {
        self.program.set(R1, R8);
        self.program.set(R2, 0);
        self.program.call(helper);
    }

    /// Leaves a pointer to the element of `map` at `index` in R0, or jumps to `absent`.
    fn emit_lookup(&mut self, map: &impl std::os::fd::AsFd, index: Register, absent: Label) {
        let program = &mut self.program;
        program.store(U32, (R10, MAP_KEY), index);
        program.set_map(R1, map);
        program.set_address(R2, (R10, MAP_KEY));
        program.call(Helper::MapLookupElem);
        program.jump_if(R0, Equal, 0, absent);
    }

    fn emit_count(&mut self) {
        let end = self.program.create_label();
        self.program.set(R1, 0);
        self.emit_lookup(&self.maps.counters, R1, end);
        let program = &mut self.program;
        program.load(U64, R1, (R0, 0));
        program.apply(Add, R1, 1);
        program.store(U64, (R0, 0), R1);
        program.place_label(end);
    }

    fn emit_return(&mut self, action: i32) {
        self.program.set(R0, action);
        self.program.exit();
    }
}
