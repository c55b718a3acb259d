//! A hash map whose growth never rehashes all entries at once.
//!
//! Doubling a map of 230,000 entries stops a worker for milliseconds, and the maps of a drain grow
//! while connections are frozen (`journal/idle-handoffs.md`).

use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};

const SHARD_COUNT: usize = 64;
/// A shard's own table uses the lowest and the highest bits of a hash, and not those from this one on.
const SHARD_SHIFT: u32 = 40;

/// A map for keys that no client chooses. Its order of iteration depends only on its history.
pub struct ShardedMap<Key, Value> {
    shards: Box<[FxHashMap<Key, Value>; SHARD_COUNT]>,
    length: usize,
    /// The shard of the next [`Self::retain_next_shard`].
    next_shard_index: usize,
}

impl<Key, Value> Default for ShardedMap<Key, Value> {
    fn default() -> Self {
        Self {
            shards: Box::new(std::array::from_fn(|_| FxHashMap::default())),
            length: 0,
            next_shard_index: 0,
        }
    }
}

impl<Key: Eq + Hash, Value> ShardedMap<Key, Value> {
    /// The number of entries.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &Key) -> Option<&Value> {
        self.shards[select_shard(key)].get(key)
    }

    /// The value of `key`.
    #[inline]
    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Value> {
        self.shards[select_shard(key)].get_mut(key)
    }

    /// Sets the value of `key`, and returns the previous one.
    pub fn insert(&mut self, key: Key, value: Value) -> Option<Value> {
        let previous = self.shards[select_shard(&key)].insert(key, value);
        self.length += usize::from(previous.is_none());
        previous
    }

    /// Removes the entry of `key`, and returns its value.
    #[inline]
    pub fn remove(&mut self, key: &Key) -> Option<Value> {
        if self.is_empty() {
            return None;
        }
        let previous = self.shards[select_shard(key)].remove(key);
        self.length -= usize::from(previous.is_some());
        previous
    }

    /// All entries.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Value)> {
        self.shards.iter().flatten()
    }

    /// All values.
    pub fn values(&self) -> impl Iterator<Item = &Value> {
        self.iter().map(|(_, value)| value)
    }

    /// Removes the entries for which `is_kept` returns `false`, and frees their memory.
    pub fn retain(&mut self, mut is_kept: impl FnMut(&Key, &mut Value) -> bool) {
        for _ in 0..SHARD_COUNT {
            self.retain_next_shard(&mut is_kept);
        }
    }

    /// Like [`Self::retain`], for the next part of the entries. Returns whether that ended a pass
    /// over all parts.
    pub fn retain_next_shard(&mut self, is_kept: impl FnMut(&Key, &mut Value) -> bool) -> bool {
        let shard = &mut self.shards[self.next_shard_index];
        self.length -= shard.len();
        shard.retain(is_kept);
        shard.shrink_to(2 * shard.len());
        self.length += shard.len();
        self.next_shard_index = (self.next_shard_index + 1) % SHARD_COUNT;
        self.next_shard_index == 0
    }
}

impl<Key: Eq + Hash, Value> std::ops::Index<&Key> for ShardedMap<Key, Value> {
    type Output = Value;

    fn index(&self, key: &Key) -> &Value {
        self.get(key).expect("the key has an entry")
    }
}

#[inline]
fn select_shard(key: &impl Hash) -> usize {
    (FxBuildHasher.hash_one(key) >> SHARD_SHIFT) as usize % SHARD_COUNT
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::Random;

    #[test]
    fn map_agrees_with_an_ordered_map() {
        let mut random = Random::seed_from_u64(1);
        let (mut map, mut expected) = (ShardedMap::default(), BTreeMap::new());
        for value in 0..20_000 {
            let key = random.random_range(0..2_000_u64);
            match random.random_range(0..1_000) {
                0 => {
                    while !map.retain_next_shard(|key, _| key % 3 != 0) {}
                    expected.retain(|key, _| key % 3 != 0);
                }
                1..400 => assert_eq!(map.remove(&key), expected.remove(&key)),
                _ => assert_eq!(map.insert(key, value), expected.insert(key, value)),
            }
            assert_eq!(
                (map.len(), map.get(&key)),
                (expected.len(), expected.get(&key))
            );
        }
        assert_eq!(
            BTreeMap::from_iter(map.iter()),
            BTreeMap::from_iter(&expected)
        );
    }

    #[test]
    fn growth_rehashes_a_small_part_of_the_entries() {
        const LENGTH: usize = 100_000;
        let mut random = Random::seed_from_u64(1);
        let mut draw_key = |_| random.random::<u64>() >> 8;
        for get_key in [&mut draw_key as &mut dyn FnMut(u64) -> u64, &mut |it| it] {
            let mut map = ShardedMap::default();
            (0..LENGTH as u64).for_each(|index| _ = map.insert(get_key(index), ()));
            let max_length = map.shards.iter().map(FxHashMap::len).max();
            assert!(max_length < Some(LENGTH / 50), "{max_length:?}");
        }
    }
}
