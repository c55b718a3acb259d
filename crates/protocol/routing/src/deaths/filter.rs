//! A set of connection keys that fits in one record, however many keys it has.

use quic_handoff_types::ConnectionKey;

use crate::table::mix_bits;

/// The most bytes of an encoded filter. It holds 15,000 keys at full precision.
const MAX_ENCODED_LENGTH: usize = 48_000;

/// A set of connection keys with false positives, and without false negatives.
///
/// It keeps 32-bit fingerprints, and shortens them when they would not fit in a record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KeyFilter {
    /// How many low bits each fingerprint has lost.
    shift: u32,
    /// Sorted, without duplicates.
    fingerprints: Vec<u32>,
}

impl KeyFilter {
    /// Whether `key` may be in the set.
    pub fn may_contain(&self, key: ConnectionKey) -> bool {
        let fingerprint = compute_fingerprint(key) >> self.shift;
        self.fingerprints.binary_search(&fingerprint).is_ok()
    }

    /// Adds the keys of `other`.
    pub fn merge(&mut self, other: &Self) {
        if other.fingerprints.is_empty() {
            return;
        }
        self.shorten(other.shift.saturating_sub(self.shift));
        let extra_shift = self.shift - other.shift;
        (self.fingerprints).extend(other.fingerprints.iter().map(|bits| bits >> extra_shift));
        self.normalize();
    }

    /// The shift, and the differences between successive fingerprints.
    pub fn encode(&self) -> (u32, Vec<u32>) {
        (self.shift, self.iter_differences().collect())
    }

    /// Returns `None` if a value is out of range.
    pub fn decode(shift: u32, differences: &[u32]) -> Option<Self> {
        let mut sum = 0_u32;
        let fingerprints = differences.iter().map(|&difference| {
            sum = sum.checked_add(difference)?;
            (sum.leading_zeros() >= shift).then_some(sum)
        });
        let fingerprints = fingerprints.collect::<Option<_>>()?;
        (shift < u32::BITS).then_some(Self {
            shift,
            fingerprints,
        })
    }

    fn iter_differences(&self) -> impl Iterator<Item = u32> {
        let previous = [&0].into_iter().chain(&self.fingerprints);
        (self.fingerprints.iter().zip(previous)).map(|(bits, previous)| bits - previous)
    }

    fn shorten(&mut self, bit_count: u32) {
        self.shift += bit_count;
        (self.fingerprints.iter_mut()).for_each(|bits| *bits >>= bit_count);
        self.fingerprints.dedup();
    }

    fn normalize(&mut self) {
        self.fingerprints.sort();
        self.fingerprints.dedup();
        let measure = |difference: u32| prost::length_delimiter_len(difference as usize);
        while self.iter_differences().map(measure).sum::<usize>() > MAX_ENCODED_LENGTH {
            self.shorten(1);
        }
    }
}

impl FromIterator<ConnectionKey> for KeyFilter {
    fn from_iter<I: IntoIterator<Item = ConnectionKey>>(keys: I) -> Self {
        let mut filter = Self {
            shift: 0,
            fingerprints: keys.into_iter().map(compute_fingerprint).collect(),
        };
        filter.normalize();
        filter
    }
}

fn compute_fingerprint(key: ConnectionKey) -> u32 {
    (mix_bits(key.to_bits()) >> 32) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_filter_keeps_every_key_at_any_size() {
        let list_keys = |range: std::ops::Range<u64>| range.map(ConnectionKey::from_bits);
        for (count, max_false_positives) in [(15_000, 0), (30_000, 100), (1_000_000, 10_000)] {
            let mut filter: KeyFilter = list_keys(0..100).collect();
            filter.merge(&list_keys(100..count).collect());
            let (shift, differences) = filter.encode();
            assert!(differences.len() <= MAX_ENCODED_LENGTH);
            let filter = KeyFilter::decode(shift, &differences).unwrap();
            assert!(list_keys(0..count).all(|key| filter.may_contain(key)));
            let matches = list_keys(count..count + 10_000).filter(|&key| filter.may_contain(key));
            assert!(matches.count() <= max_false_positives, "{count} keys");
        }
    }
}
