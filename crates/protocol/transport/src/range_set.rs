//! A set of integers, stored as sorted ranges.

use std::ops::Range;

use quic_handoff_snapshot::{InvalidField, require};
use smallvec::SmallVec;

/// Half-open ranges in ascending order, none of which is empty or adjacent to another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSet {
    ranges: SmallVec<[Range<u64>; 1]>,
}

impl From<Range<u64>> for RangeSet {
    fn from(range: Range<u64>) -> Self {
        let mut set = Self::default();
        set.insert(range);
        set
    }
}

impl RangeSet {
    /// Adds every value of `range`.
    #[inline]
    pub fn insert(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        match self.ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.merge_range(range),
        }
    }

    fn merge_range(&mut self, range: Range<u64>) {
        let first = self.ranges.partition_point(|other| other.end < range.start);
        let end = self
            .ranges
            .partition_point(|other| other.start <= range.end);
        if first == end {
            self.ranges.insert(first, range);
        } else {
            self.ranges[first] =
                range.start.min(self.ranges[first].start)..range.end.max(self.ranges[end - 1].end);
            self.ranges.drain(first + 1..end);
        }
    }

    /// Removes every value of `range`.
    pub fn remove(&mut self, range: Range<u64>) {
        let first = self
            .ranges
            .partition_point(|other| other.end <= range.start);
        let end = self.ranges.partition_point(|other| other.start < range.end);
        if range.is_empty() || first >= end {
            return;
        }
        let before = self.ranges[first].start..range.start;
        let after = range.end..self.ranges[end - 1].end;
        self.ranges.drain(first..end);
        for remainder in [after, before] {
            if !remainder.is_empty() {
                self.ranges.insert(first, remainder);
            }
        }
    }

    /// The values that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        let mut difference = Self::default();
        let mut others = other.iter().peekable();
        for Range { mut start, end } in self.iter() {
            while let Some(other) = others.peek().filter(|other| other.start < end) {
                difference.insert(start..other.start);
                start = start.max(other.end);
                if other.end > end {
                    break;
                }
                others.next();
            }
            difference.insert(start..end);
        }
        difference
    }

    /// Whether `value` is in the set.
    #[inline]
    pub fn contains(&self, value: u64) -> bool {
        if self.ranges.last().is_none_or(|last| value >= last.end) {
            return false;
        }
        let index = self.ranges.partition_point(|range| range.end <= value);
        self.ranges[index].start <= value
    }

    /// The lowest range.
    #[inline]
    pub fn first(&self) -> Option<Range<u64>> {
        self.ranges.first().cloned()
    }

    /// The highest range.
    #[inline]
    pub fn last(&self) -> Option<Range<u64>> {
        self.ranges.last().cloned()
    }

    /// Starts to load the highest ranges into the cache.
    #[inline]
    pub fn prefetch_last(&self) {
        crate::prefetch_value(&self.ranges[self.ranges.len().saturating_sub(2)..]);
    }

    /// Removes and returns the lowest range.
    pub fn pop_first(&mut self) -> Option<Range<u64>> {
        (!self.is_empty()).then(|| self.ranges.remove(0))
    }

    /// Removes all but the highest `range_count` ranges, and returns the end of the removed ones.
    pub fn keep_highest(&mut self, range_count: usize) -> Option<u64> {
        let last_index = self.ranges.len().checked_sub(range_count + 1)?;
        let end = self.ranges.drain(..=last_index).next_back()?.end;
        if self.ranges.capacity() > 4 * range_count {
            self.ranges.shrink_to_fit();
        }
        Some(end)
    }

    /// The ranges that end above `value`, lowest first.
    pub fn iter_from(
        &self,
        value: u64,
    ) -> impl DoubleEndedIterator<Item = Range<u64>> + ExactSizeIterator + '_ {
        let index = self.ranges.partition_point(|range| range.end <= value);
        self.ranges[index..].iter().cloned()
    }

    /// The ranges, lowest first.
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + '_ {
        self.ranges.iter().cloned()
    }

    /// The number of ranges.
    #[inline]
    pub fn range_count(&self) -> usize {
        self.ranges.len()
    }

    /// Whether the set has no value.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Encodes the ranges as alternating gaps and lengths from `base`, which is at most the
    /// lowest value.
    pub fn to_snapshot(&self, base: u64) -> Vec<u64> {
        let Self { ranges } = self;
        let mut encoded = Vec::with_capacity(2 * ranges.len());
        let mut position = base;
        for range in ranges {
            encoded.extend([range.start - position, range.end - range.start]);
            position = range.end;
        }
        encoded
    }

    /// Decodes the snapshot field `field`, whose ranges start from `bounds.start` and must lie
    /// within `bounds`.
    pub fn from_snapshot(
        encoded: &[u64],
        bounds: Range<u64>,
        field: &'static str,
    ) -> Result<Self, InvalidField> {
        let (pairs, remainder) = encoded.as_chunks();
        require(
            remainder.is_empty(),
            field,
            encoded.len(),
            "an even number of values",
        )?;
        let mut ranges = SmallVec::with_capacity(pairs.len());
        let mut position = bounds.start;
        for &[gap, length] in pairs {
            let start = position.saturating_add(gap);
            position = start.saturating_add(length);
            require(
                length > 0 && (gap > 0 || ranges.is_empty()) && position <= bounds.end,
                field,
                start..position,
                "non-empty, non-adjacent ranges within bounds",
            )?;
            ranges.push(start..position);
        }
        Ok(Self { ranges })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn range_set_matches_a_set_of_integers(operations: Vec<(bool, u8, u8)>) {
            let (mut set, mut expected) = (RangeSet::default(), BTreeSet::new());
            for (is_insertion, start, length) in operations {
                let range = u64::from(start)..u64::from(start) + u64::from(length % 24);
                if is_insertion {
                    set.insert(range.clone());
                    expected.extend(range);
                } else {
                    set.remove(range.clone());
                    expected.retain(|value| !range.contains(value));
                }
                prop_assert!(set.iter().flatten().eq(expected.iter().copied()));
                prop_assert!((0..300).all(|value| set.contains(value) == expected.contains(&value)));
                // The restore also refuses empty and adjacent ranges.
                let restored = RangeSet::from_snapshot(&set.to_snapshot(0), 0..300, "set");
                prop_assert_eq!(restored.as_ref(), Ok(&set));
            }
        }
    }

    #[test]
    fn restore_refuses_malformed_ranges() {
        for encoded in [&[1][..], &[1, 0], &[0, 1, 0, 1], &[5, 6], &[u64::MAX, 2]] {
            assert!(
                RangeSet::from_snapshot(encoded, 10..20, "set").is_err(),
                "{encoded:?}"
            );
        }
    }
}
