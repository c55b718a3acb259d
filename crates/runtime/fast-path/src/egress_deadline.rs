//! Makes the kernel drop a worker's replies after a deadline, wherever that worker is paused.
//!
//! A BPF program on the egress of every interface finds the deadline by the packet's socket. The kernel
//! does not preempt a thread between that program and the interface's queue.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use quic_handoff_io::UdpSocket;
use quic_handoff_types::Instant;

use crate::assembler::Condition::{Equal, Less};
use crate::assembler::Operation::Add;
use crate::assembler::Register::{R0, R1, R2, R6, R7, R10};
use crate::assembler::Size::U64;
use crate::assembler::{Assembler, Helper};
use crate::bpf::{BpfCells, BpfHashMap, Hook, attach_program, load_program};
use crate::netlink::Netlink;

/// The most sockets that a process's workers open on the service addresses in its lifetime.
const MAX_SOCKET_COUNT: u32 = 1 << 16;
/// A new interface gets the program within this time.
const INTERFACE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The values of `enum tcx_action_base`.
const TCX_NEXT: i32 = -1;
const TCX_DROP: i32 = 2;

struct Maps {
    /// The worker index of each socket's cookie.
    sockets: BpfHashMap,
    /// Each worker's deadline, in nanoseconds of `CLOCK_MONOTONIC`, and then the number of its rejected messages.
    deadlines: BpfCells,
}

/// One worker's deadline. The program is detached once every handle is dropped, or the process ends.
#[derive(Clone)]
pub struct EgressDeadline {
    maps: Arc<Maps>,
    worker_index: u32,
}

impl EgressDeadline {
    /// Attaches the program, and returns the handles of `worker_count` workers, which have no deadline yet.
    pub fn attach(worker_count: u8) -> io::Result<Vec<Self>> {
        let maps = Arc::new(Maps {
            sockets: BpfHashMap::new(MAX_SOCKET_COUNT)?,
            deadlines: BpfCells::new(worker_count.into())?,
        });
        let changes = Netlink::subscribe_to_changes()?;
        let mut attachments = Attachments {
            program: load_program(&generate_program(&maps))?,
            links: BTreeMap::new(),
        };
        attachments.update_links()?;
        let weak_maps = Arc::downgrade(&maps);
        std::thread::Builder::new()
            .name("egress-links".into())
            .spawn(move || attachments.follow_interfaces(changes, weak_maps))?;
        let create_handle = |index: u8| {
            let handle = Self {
                maps: maps.clone(),
                worker_index: index.into(),
            };
            handle.set_deadline(Instant::NEVER);
            handle
        };
        Ok((0..worker_count).map(create_handle).collect())
    }

    /// Applies the deadline to everything that `socket` sends.
    pub fn add_socket(&self, socket: &UdpSocket) -> io::Result<()> {
        (socket.list_cookies()?.into_iter())
            .try_for_each(|cookie| self.maps.sockets.insert(cookie, self.worker_index))
    }

    /// Replaces the deadline, without a system call.
    #[inline]
    pub fn set_deadline(&self, deadline: Instant) {
        let nanoseconds = deadline.as_micros().saturating_mul(1_000);
        self.maps.deadlines.get_words(self.worker_index)[0].store(nanoseconds, Ordering::Release);
    }

    /// The messages that the kernel has dropped for the deadline. A GSO batch is one message.
    #[inline]
    pub fn count_rejections(&self) -> u64 {
        self.maps.deadlines.get_words(self.worker_index)[1].load(Ordering::Acquire)
    }
}

struct Attachments {
    program: OwnedFd,
    /// By interface index.
    links: BTreeMap<u32, OwnedFd>,
}

impl Attachments {
    fn update_links(&mut self) -> io::Result<()> {
        let interfaces = Netlink::connect()?.list_interfaces()?;
        (self.links).retain(|index, _| interfaces.iter().any(|it| it.index == *index));
        for interface in interfaces {
            if !self.links.contains_key(&interface.index) {
                match attach_program(&self.program, interface.index, Hook::Egress) {
                    Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {}
                    link => drop(self.links.insert(interface.index, link?)),
                }
            }
        }
        Ok(())
    }

    fn follow_interfaces(mut self, mut changes: Netlink, maps: Weak<Maps>) {
        while maps.strong_count() > 0 {
            std::thread::sleep(INTERFACE_POLL_INTERVAL);
            if changes.poll_changes()
                && let Err(error) = self.update_links()
            {
                tracing::error!(%error, "cannot apply the egress deadline to a new interface");
            }
        }
    }
}

fn generate_program(maps: &Maps) -> Vec<[u8; 8]> {
    let mut assembler = Assembler::default();
    let (pass, cookie) = (assembler.create_label(), (R10, -8));
    assembler.call(Helper::GetSocketCookie);
    assembler.store(U64, cookie, R0);
    assembler.set_map(R1, &maps.sockets);
    assembler.set_address(R2, cookie);
    assembler.call(Helper::MapLookupElem);
    assembler.jump_if(R0, Equal, 0, pass);
    assembler.set_map(R1, &maps.deadlines);
    assembler.set(R2, R0);
    assembler.call(Helper::MapLookupElem);
    assembler.jump_if(R0, Equal, 0, pass);
    assembler.set(R7, R0);
    assembler.load(U64, R6, (R7, 0));
    assembler.call(Helper::KtimeGetNs);
    assembler.jump_if(R0, Less, R6, pass);
    let rejection_count = (R7, 8);
    assembler.load(U64, R1, rejection_count);
    assembler.apply(Add, R1, 1);
    assembler.store(U64, rejection_count, R1);
    assembler.set(R0, TCX_DROP);
    assembler.exit();
    assembler.place_label(pass);
    assembler.set(R0, TCX_NEXT);
    assembler.exit();
    assembler.finish()
}
