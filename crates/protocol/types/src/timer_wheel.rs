//! One timer for each connection slot, in a hashed wheel.
//!
//! The entries are a dense array apart from the connections, so moving a timer, which nearly every
//! packet does, touches no other connection's memory.

use crate::{ChunkedVec, Instant};

/// A timer that is more ticks away than this stays in its bucket for several turns of the wheel.
const BUCKET_COUNT: usize = 1 << 14;
const NO_SLOT: u32 = u32::MAX;
const NO_TICK: u64 = u64::MAX;

/// Timers that never fire early, and at most one tick of `TICK_MICROS` microseconds late.
pub struct TimerWheel<const TICK_MICROS: u64 = 512> {
    entries: ChunkedVec<Entry>,
    /// The first slot of each bucket's doubly linked list.
    heads: Box<[u32]>,
    /// One bit for each bucket that is not empty.
    occupancy: Box<[u64]>,
    /// Every earlier tick has been expired.
    next_tick: u64,
}

#[derive(Clone, Copy)]
struct Entry {
    tick: u64,
    previous: u32,
    next: u32,
}

impl Default for Entry {
    fn default() -> Self {
        Self {
            tick: NO_TICK,
            previous: NO_SLOT,
            next: NO_SLOT,
        }
    }
}

impl<const TICK_MICROS: u64> TimerWheel<TICK_MICROS> {
    /// A wheel without timers.
    pub fn new(now: Instant) -> Self {
        Self {
            entries: ChunkedVec::default(),
            heads: vec![NO_SLOT; BUCKET_COUNT].into(),
            occupancy: vec![0; BUCKET_COUNT / 64].into(),
            next_tick: now.as_micros() / TICK_MICROS,
        }
    }

    /// The memory that [`Self::set`] reads first for `slot`, so that a caller can prefetch it.
    #[inline]
    pub fn get_entry(&self, slot: u32) -> Option<&impl Sized> {
        self.entries.get(slot as usize)
    }

    /// Sets the timer of `slot`. [`Instant::NEVER`] clears it.
    pub fn set(&mut self, slot: u32, deadline: Instant) {
        let tick = match deadline {
            Instant::NEVER => NO_TICK,
            _ => (deadline.as_micros().div_ceil(TICK_MICROS)).max(self.next_tick),
        };
        if self.entries.get_or_extend(slot as usize).tick == tick {
            return;
        }
        self.unlink(slot);
        if tick != NO_TICK {
            self.link(slot, tick);
        }
    }

    /// Clears the timers that are due at `now`, and appends their slots to `expired`, oldest first.
    pub fn expire(&mut self, now: Instant, expired: &mut Vec<u32>) {
        let end_tick = now.as_micros() / TICK_MICROS + 1;
        for tick in (self.next_tick..end_tick).take(BUCKET_COUNT) {
            let first_index = expired.len();
            let mut slot = self.heads[get_bucket(tick)];
            while slot != NO_SLOT {
                let entry = self.entries[slot as usize];
                if entry.tick < end_tick {
                    self.unlink(slot);
                    expired.push(slot);
                }
                slot = entry.next;
            }
            expired[first_index..].reverse();
        }
        self.next_tick = self.next_tick.max(end_tick);
    }

    /// The start of the first tick that has not expired.
    pub fn next_tick_time(&self) -> Instant {
        Instant::from_micros(self.next_tick * TICK_MICROS)
    }

    /// No timer is due before this instant.
    pub fn next_deadline(&self) -> Instant {
        let mut tick = self.next_tick;
        while tick < self.next_tick + BUCKET_COUNT as u64 {
            let bucket = get_bucket(tick);
            let bits = self.occupancy[bucket / 64] >> (bucket % 64);
            if bits != 0 {
                tick += u64::from(bits.trailing_zeros());
                return Instant::from_micros(tick * TICK_MICROS);
            }
            tick += 64 - tick % 64;
        }
        Instant::NEVER
    }

    fn link(&mut self, slot: u32, tick: u64) {
        let bucket = get_bucket(tick);
        let next = std::mem::replace(&mut self.heads[bucket], slot);
        if next != NO_SLOT {
            self.entries[next as usize].previous = slot;
        }
        self.occupancy[bucket / 64] |= 1 << (bucket % 64);
        self.entries[slot as usize] = Entry {
            tick,
            previous: NO_SLOT,
            next,
        };
    }

    fn unlink(&mut self, slot: u32) {
        let entry = std::mem::take(&mut self.entries[slot as usize]);
        if entry.tick == NO_TICK {
            return;
        }
        if entry.next != NO_SLOT {
            self.entries[entry.next as usize].previous = entry.previous;
        }
        if entry.previous != NO_SLOT {
            self.entries[entry.previous as usize].next = entry.next;
            return;
        }
        let bucket = get_bucket(entry.tick);
        self.heads[bucket] = entry.next;
        if entry.next == NO_SLOT {
            self.occupancy[bucket / 64] &= !(1 << (bucket % 64));
        }
    }
}

fn get_bucket(tick: u64) -> usize {
    tick as usize % BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Random;

    #[test]
    fn timers_fire_once_never_early_and_at_most_one_tick_late() {
        let tick = Duration::from_micros(512);
        let mut random = Random::seed_from_u64(1);
        let mut draw_duration = move || {
            let bit_count = random.random_range(1..26);
            Duration::from_micros(random.random_range(1..1 << bit_count))
        };
        let mut now = Instant::from_micros(123_456_789);
        let mut wheel = TimerWheel::<512>::new(now);
        let mut deadlines = BTreeMap::new();
        let mut expired = Vec::new();
        for step in 0..20_000 {
            let slot = step * 7 % 61;
            if step % 9 == 0 {
                wheel.set(slot, Instant::NEVER);
                deadlines.remove(&slot);
            } else {
                let deadline = now + draw_duration();
                wheel.set(slot, deadline);
                deadlines.insert(slot, deadline);
            }
            if let Some(&earliest) = deadlines.values().min() {
                assert!(wheel.next_deadline() <= earliest + tick);
            }
            if step % 5 == 0 {
                now += draw_duration();
                wheel.expire(now, &mut expired);
                for slot in expired.drain(..) {
                    assert!(deadlines.remove(&slot).unwrap() <= now);
                }
                assert!(deadlines.values().all(|&deadline| deadline + tick > now));
            }
        }
    }
}
