//! Cache prefetching.
//!
//! With thousands of connections on a worker, a connection has left the caches before its next
//! packet arrives. Its cache lines then load in parallel if they are requested together, and one
//! after another if they are not. See `journal/transport-speed.md`.

use std::collections::VecDeque;

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load `value` into the cache.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_prefix(value, size_of_val(value));
}

/// Starts to load the first element of `queue`, and the slot for the next one.
#[inline(always)]
pub(crate) fn prefetch_ends<T>(queue: &VecDeque<T>) {
    let (front, back) = queue.as_slices();
    prefetch_line(front.as_ptr().cast());
    prefetch_line(
        if back.is_empty() { front } else { back }
            .as_ptr_range()
            .end
            .cast(),
    );
}

/// Starts to load the first `length` bytes of `value` into the cache.
#[inline(always)]
pub fn prefetch_prefix<T: ?Sized>(value: &T, length: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // The last byte may be on a further line, because `value` need not start on a line boundary.
    for offset in (0..length)
        .step_by(CACHE_LINE_SIZE)
        .chain(length.checked_sub(1))
    {
        prefetch_line(start.wrapping_add(offset));
    }
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that accesses no memory and cannot fault. Each x86-64 CPU has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
