//! An array that grows in constant time.
//!
//! Doubling a `Vec` of 8,192 connections stops a worker for milliseconds, and a target grows while
//! connections are frozen (`journal/drain-stall.md`).

const CHUNK_LENGTH: usize = 256;

/// An array whose elements never move.
pub struct ChunkedVec<T> {
    /// All but the last are full.
    chunks: Vec<Vec<T>>,
}

impl<T> Default for ChunkedVec<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> ChunkedVec<T> {
    /// The element at `index`, after appending default values until there is one.
    #[inline]
    pub fn get_or_extend(&mut self, index: usize) -> &mut T
    where
        T: Default,
    {
        while self.get(index).is_none() {
            self.push(T::default());
        }
        &mut self[index]
    }

    /// Appends `value`, and returns its index.
    pub fn push(&mut self, value: T) -> usize {
        if (self.chunks.last()).is_none_or(|chunk| chunk.len() == CHUNK_LENGTH) {
            self.chunks.push(Vec::with_capacity(CHUNK_LENGTH));
        }
        let chunk_index = self.chunks.len() - 1;
        let chunk = &mut self.chunks[chunk_index];
        chunk.push(value);
        chunk_index * CHUNK_LENGTH + chunk.len() - 1
    }

    /// The element at `index`.
    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (self.chunks.get(index / CHUNK_LENGTH)?).get(index % CHUNK_LENGTH)
    }

    /// The element at `index`.
    #[inline]
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        (self.chunks.get_mut(index / CHUNK_LENGTH)?).get_mut(index % CHUNK_LENGTH)
    }

    /// All elements, in the order of their indices.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flatten()
    }
}

impl<T> std::ops::Index<usize> for ChunkedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        self.get(index).expect("the index is within the length")
    }
}

impl<T> std::ops::IndexMut<usize> for ChunkedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.get_mut(index).expect("the index is within the length")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_keeps_indices_and_moves_no_element() {
        let (mut values, length) = (ChunkedVec::default(), 3 * CHUNK_LENGTH + 1);
        values.push(0);
        let first_address = std::ptr::from_ref(&values[0]);
        for value in 1..length {
            assert_eq!(values.push(value), value);
        }
        assert_eq!(std::ptr::from_ref(&values[0]), first_address);
        assert!((0..length).all(|index| values[index] == index));
        assert!(values.iter().copied().eq(0..length));
        assert_eq!(values.get_mut(length), None);
    }
}
