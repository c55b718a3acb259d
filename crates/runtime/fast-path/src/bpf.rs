//! BPF maps, ring buffers and the programs on an interface (`bpf(2)`).
#![allow(unsafe_code, reason = "this module wraps system calls")]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::slice;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};

const MAP_CREATE: u32 = 0;
const MAP_LOOKUP_ELEM: u32 = 1;
const MAP_UPDATE_ELEM: u32 = 2;
const PROG_LOAD: u32 = 5;
const LINK_CREATE: u32 = 28;
const MAP_TYPE_HASH: u32 = 1;
const MAP_TYPE_ARRAY: u32 = 2;
const MAP_TYPE_PERCPU_ARRAY: u32 = 6;
const MAP_TYPE_ARRAY_OF_MAPS: u32 = 12;
const MAP_TYPE_RINGBUF: u32 = 27;
const PROG_TYPE_SCHED_CLS: u32 = 3;
const MAP_FLAG_NO_PREALLOC: u32 = 1;
const MAP_FLAG_MMAPABLE: u32 = 1 << 10;
const CACHE_LINE_SIZE: usize = 64;
/// The largest `NR_CPUS` of any kernel configuration.
const MAX_CPU_COUNT: usize = 8192;

const RECORD_HEADER_LENGTH: usize = 8;
const RECORD_BUSY: u32 = 1 << 31;
const RECORD_DISCARDED: u32 = 1 << 30;

/// An array that BPF programs share with this process.
pub(crate) struct BpfArray {
    descriptor: OwnedFd,
    value_length: usize,
}

impl BpfArray {
    /// `length` zeroed values of `value_length` bytes.
    pub(crate) fn new(length: u32, value_length: u32) -> io::Result<Self> {
        Ok(Self {
            descriptor: create_map([MAP_TYPE_ARRAY, 4, value_length, length, 0, 0])?,
            value_length: value_length as usize,
        })
    }

    /// An array of `rings`, which must not be empty.
    pub(crate) fn from_rings(rings: &[BpfRing]) -> io::Result<Self> {
        let get_number = |ring: &BpfRing| ring.as_fd().as_raw_fd() as u32;
        let (length, template) = (rings.len() as u32, get_number(&rings[0]));
        let array = Self {
            descriptor: create_map([MAP_TYPE_ARRAY_OF_MAPS, 4, 4, length, 0, template])?,
            value_length: 4,
        };
        for (index, ring) in (0..).zip(rings) {
            array.set_value(index, &get_number(ring).to_ne_bytes())?;
        }
        Ok(array)
    }

    /// Overwrites one value. A running program may see a mixture of old and new bytes.
    pub(crate) fn set_value(&self, index: u32, value: &[u8]) -> io::Result<()> {
        assert_eq!(value.len(), self.value_length);
        let value = value.as_ptr().cast_mut();
        // SAFETY: the call only reads `value`, which has the map's value length.
        unsafe { access_element(MAP_UPDATE_ELEM, &self.descriptor, &index, value) }
    }
}

impl AsFd for BpfArray {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

/// A map from 64-bit keys to 32-bit values.
pub(crate) struct BpfHashMap(OwnedFd);

impl BpfHashMap {
    pub(crate) fn new(max_length: u32) -> io::Result<Self> {
        create_map([MAP_TYPE_HASH, 8, 4, max_length, MAP_FLAG_NO_PREALLOC, 0]).map(Self)
    }

    pub(crate) fn insert(&self, key: u64, mut value: u32) -> io::Result<()> {
        // SAFETY: the key and the value have the map's lengths.
        unsafe { access_element(MAP_UPDATE_ELEM, &self.0, &key, (&raw mut value).cast()) }
    }
}

impl AsFd for BpfHashMap {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// An array of pairs of 64-bit words in this process's memory, each at the start of its own cache line.
pub(crate) struct BpfCells {
    descriptor: OwnedFd,
    memory: MmapRaw,
}

impl BpfCells {
    pub(crate) fn new(length: u32) -> io::Result<Self> {
        let size = CACHE_LINE_SIZE as u32;
        let descriptor = create_map([MAP_TYPE_ARRAY, 4, size, length, MAP_FLAG_MMAPABLE, 0])?;
        let memory = (MmapOptions::new().len(length as usize * CACHE_LINE_SIZE))
            .map_raw(descriptor.as_raw_fd())?;
        Ok(Self { descriptor, memory })
    }

    #[inline]
    pub(crate) fn get_words(&self, index: u32) -> &[AtomicU64; 2] {
        let offset = index as usize * CACHE_LINE_SIZE;
        assert!(offset < self.memory.len());
        // SAFETY: the cell is aligned and within the mapping, and programs access only whole words of it.
        unsafe { &*self.memory.as_mut_ptr().add(offset).cast() }
    }
}

impl AsFd for BpfCells {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

/// An array of 64-bit counters, of which each CPU has its own copy.
pub(crate) struct BpfCounters(OwnedFd);

impl BpfCounters {
    /// `length` counters at zero.
    pub(crate) fn new(length: u32) -> io::Result<Self> {
        create_map([MAP_TYPE_PERCPU_ARRAY, 4, 8, length, 0, 0]).map(Self)
    }

    /// The sum of counter `index` over all CPUs.
    pub(crate) fn read_total(&self, index: u32) -> io::Result<u64> {
        let mut values = vec![0u64; MAX_CPU_COUNT];
        // SAFETY: the call writes 8 bytes for each possible CPU.
        unsafe { access_element(MAP_LOOKUP_ELEM, &self.0, &index, values.as_mut_ptr().cast()) }?;
        Ok(values.iter().sum())
    }
}

impl AsFd for BpfCounters {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// The consumer of a ring buffer that programs on any CPU write to. Its descriptor is readable
/// while it has records, provided that [`prepare_wait`](Self::prepare_wait) came first.
pub(crate) struct BpfRing {
    descriptor: OwnedFd,
    consumer_page: MmapRaw,
    /// The producer's page, and then the data twice, so that no record wraps.
    producer_pages: MmapRaw,
    page_size: usize,
    capacity: usize,
    position: u64,
}

impl BpfRing {
    /// A ring of `capacity` bytes, which must be a power of two of at least a page.
    pub(crate) fn new(capacity: usize) -> io::Result<Self> {
        let descriptor = create_map([MAP_TYPE_RINGBUF, 0, 0, capacity as u32, 0, 0])?;
        // SAFETY: the call has no precondition.
        let page_size = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let number = descriptor.as_raw_fd();
        Ok(Self {
            consumer_page: MmapOptions::new().len(page_size).map_raw(number)?,
            producer_pages: (MmapOptions::new().offset(page_size as u64))
                .len(page_size + 2 * capacity)
                .map_raw_read_only(number)?,
            descriptor,
            page_size,
            capacity,
            position: 0,
        })
    }

    /// Passes records to `handle_record` until that returns false. Returns whether it did.
    #[inline]
    pub(crate) fn read_records(&mut self, mut handle_record: impl FnMut(&[u8]) -> bool) -> bool {
        let (start, end) = (self.position, self.load_producer_position());
        std::sync::atomic::fence(Ordering::Acquire);
        let mut should_continue = true;
        while should_continue && self.position != end {
            let offset = self.page_size + self.position as usize % self.capacity;
            let record = self.producer_pages.as_mut_ptr().wrapping_add(offset);
            // SAFETY: an aligned record header starts at every position before `end`.
            let header = unsafe { AtomicU32::from_ptr(record.cast()) }.load(Ordering::Relaxed);
            std::sync::atomic::fence(Ordering::Acquire);
            if header & RECORD_BUSY != 0 {
                break;
            }
            let length = (header & !RECORD_DISCARDED) as usize;
            if header & RECORD_DISCARDED == 0 {
                // SAFETY: the record is committed, and is not reused before its position is published.
                let bytes =
                    unsafe { slice::from_raw_parts(record.add(RECORD_HEADER_LENGTH), length) };
                should_continue = handle_record(bytes);
            }
            self.position += (RECORD_HEADER_LENGTH + length).next_multiple_of(8) as u64;
        }
        if self.position != start {
            // The kernel raises an interrupt for a record at exactly the published position. A
            // position that is slightly behind frees the space, and spares a running thread that.
            self.publish_position(self.position - 8);
        }
        !should_continue
    }

    /// Whether every record has been read.
    pub(crate) fn is_empty(&self) -> bool {
        self.load_producer_position() == self.position
    }

    /// Makes the next record wake a poller. While records wait, the descriptor is readable anyway.
    pub(crate) fn prepare_wait(&self) {
        if self.is_empty() {
            self.publish_position(self.position);
        }
    }

    #[inline]
    fn load_producer_position(&self) -> u64 {
        // SAFETY: the mapping starts with the aligned position. Relaxed loads may use read-only memory.
        unsafe { AtomicU64::from_ptr(self.producer_pages.as_mut_ptr().cast()) }
            .load(Ordering::Relaxed)
    }

    fn publish_position(&self, position: u64) {
        // SAFETY: the mapping starts with the aligned position.
        unsafe { AtomicU64::from_ptr(self.consumer_page.as_mut_ptr().cast()) }
            .store(position, Ordering::SeqCst);
    }
}

impl AsFd for BpfRing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.descriptor.as_fd()
    }
}

/// Where a program runs, by its value in `enum bpf_attach_type`.
#[derive(Clone, Copy)]
pub(crate) enum Hook {
    Ingress = 46,
    Egress = 47,
}

pub(crate) fn load_program(instructions: &[[u8; 8]]) -> io::Result<OwnedFd> {
    let load_with_log = |log: &mut [u8]| {
        let name = b"quic_handoff\0\0\0\0".as_chunks().0;
        let fields = [
            join_words(PROG_TYPE_SCHED_CLS, instructions.len() as u32),
            instructions.as_ptr() as u64,
            c"MIT OR Apache-2.0".as_ptr() as u64,
            join_words((!log.is_empty()).into(), log.len() as u32),
            if log.is_empty() {
                0
            } else {
                log.as_mut_ptr() as u64
            },
            0,
            u64::from_ne_bytes(name[0]),
            u64::from_ne_bytes(name[1]),
        ];
        // SAFETY: the pointers are valid for the given lengths, and the call returns a new descriptor.
        unsafe { call_bpf(PROG_LOAD, &fields).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
    };
    load_with_log(&mut []).inspect_err(|error| {
        if error.raw_os_error() == Some(libc::EPERM) {
            return;
        }
        let mut log = [0; 1024];
        drop(load_with_log(&mut log));
        let log = String::from_utf8_lossy(&log);
        tracing::warn!(
            log = log.trim_end_matches('\0'),
            "the kernel refused a BPF program"
        );
    })
}

/// Runs `program` on each packet of the interface, after the earlier programs of `hook`, until the
/// returned descriptor is closed. It needs Linux 6.6.
pub(crate) fn attach_program(
    program: &OwnedFd,
    interface_index: u32,
    hook: Hook,
) -> io::Result<OwnedFd> {
    let fields = [
        join_words(program.as_raw_fd() as u32, interface_index),
        join_words(hook as u32, 0),
    ];
    // SAFETY: the fields hold no pointer, and the call returns a new descriptor.
    unsafe { call_bpf(LINK_CREATE, &fields).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
}

fn create_map(
    [kind, key_length, value_length, length, flags, inner_map]: [u32; 6],
) -> io::Result<OwnedFd> {
    let fields = [
        join_words(kind, key_length),
        join_words(value_length, length),
        join_words(flags, inner_map),
    ];
    // SAFETY: the fields hold no pointer, and the call returns a new descriptor.
    unsafe { call_bpf(MAP_CREATE, &fields).map(|descriptor| OwnedFd::from_raw_fd(descriptor)) }
}

/// # Safety
/// `Key` must have the map's key length, and `value` must be valid for what `command` reads or writes.
unsafe fn access_element<Key>(
    command: u32,
    map: &OwnedFd,
    key: &Key,
    value: *mut u8,
) -> io::Result<()> {
    let map = join_words(map.as_raw_fd() as u32, 0);
    // SAFETY: the caller vouches for `key` and `value`.
    unsafe {
        call_bpf(
            command,
            &[map, std::ptr::from_ref(key) as u64, value as u64],
        )
    }
    .map(drop)
}

/// # Safety
/// `fields` is the start of `union bpf_attr`, whose pointers must be valid for `command`.
unsafe fn call_bpf(command: u32, fields: &[u64]) -> io::Result<libc::c_int> {
    // SAFETY: the pointer and the length describe `fields`.
    match unsafe { libc::syscall(libc::SYS_bpf, command, fields.as_ptr(), size_of_val(fields)) } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as libc::c_int),
    }
}

/// Two consecutive 32-bit fields.
fn join_words(first: u32, second: u32) -> u64 {
    let (first, second) = (u64::from(first), u64::from(second));
    if cfg!(target_endian = "little") {
        first | second << 32
    } else {
        first << 32 | second
    }
}
