//! Bytes that a stream has not accepted yet.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};
use quic_handoff_application::{Bytes, Connection, StreamId};
use serde::{Deserialize, Serialize};

/// Only the first page of an output changes during a copy, so a freeze sends at most this much of it.
const PAGE_LENGTH: usize = 16 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Output {
    /// They follow the encoded state, which has only their `length`.
    #[serde(skip)]
    pages: VecDeque<Bytes>,
    length: usize,
    /// The bytes that have been appended since the latest [`Self::append_changes`].
    #[serde(skip)]
    appended_length: usize,
    /// Whether the stream ends after the pages.
    pub(crate) is_finished: bool,
}

impl Output {
    pub(crate) fn append(&mut self, mut bytes: Bytes) {
        self.length += bytes.len();
        self.appended_length = self.appended_length.saturating_add(bytes.len());
        while bytes.len() > PAGE_LENGTH {
            self.pages.push_back(bytes.split_to(PAGE_LENGTH));
        }
        self.pages.extend((!bytes.is_empty()).then_some(bytes));
    }

    /// Writes what `stream` accepts. Returns whether the stream's sending side has ended.
    pub(crate) fn flush(&mut self, connection: &mut dyn Connection, stream: StreamId) -> bool {
        while let Some(page) = self.pages.front_mut() {
            let result = (!connection.is_closed()).then(|| connection.write(stream, page));
            let Some(Ok(length)) = result else {
                (self.pages, self.length) = Default::default();
                break;
            };
            self.length -= length;
            page.advance(length);
            if !page.is_empty() {
                return false;
            }
            self.pages.pop_front();
        }
        if self.is_finished {
            connection.finish(stream);
        }
        self.is_finished
    }

    /// The bytes of the pages and of their handles, so that short writes count too.
    pub(crate) fn measure_memory(&self) -> usize {
        self.length + self.pages.len() * size_of::<Bytes>()
    }

    pub(crate) fn iter_pages(&self) -> impl Iterator<Item = &Bytes> {
        self.pages.iter()
    }

    /// Makes the next [`Self::append_changes`] write all pages.
    pub(crate) fn mark_all_changed(&mut self) {
        self.appended_length = self.length;
    }

    /// Appends the length and the bytes of what is new since the previous call.
    pub(crate) fn append_changes(&mut self, output: &mut Vec<u8>) {
        let new_length = std::mem::take(&mut self.appended_length).min(self.length);
        output.put_u64(new_length as u64);
        let mut end = output.len() + new_length;
        let (start, mut pages) = (output.len(), self.pages.iter());
        output.resize(end, 0);
        while end > start
            && let Some(page) = pages.next_back()
        {
            let length = page.len().min(end - start);
            output[end - length..end].copy_from_slice(&page[page.len() - length..]);
            end -= length;
        }
    }

    /// Gives a decoded output its pages: the end of `previous`, and then what [`Self::append_changes`]
    /// has written at the start of `changes`. Returns `None` if those are too short.
    pub(crate) fn apply_changes(
        &mut self,
        previous: Option<Self>,
        changes: &mut &[u8],
    ) -> Option<()> {
        let new_length = changes.try_get_u64().ok()?.try_into().ok()?;
        let new_bytes = Bytes::copy_from_slice(changes.split_off(..new_length)?);
        let previous = previous.unwrap_or_default();
        self.length = self.length.checked_sub(new_length)?;
        let mut sent_length = previous.length.checked_sub(self.length)?;
        self.pages = previous.pages;
        while let Some(page) = self.pages.pop_front_if(|page| page.len() <= sent_length) {
            sent_length -= page.len();
        }
        self.pages
            .front_mut()
            .into_iter()
            .for_each(|page| page.advance(sent_length));
        self.append(new_bytes);
        Some(())
    }

    /// Takes the pages of a decoded output from the start of `bytes`, if that is long enough.
    pub(crate) fn restore_pages(&mut self, bytes: &mut Bytes) -> Option<()> {
        let length = std::mem::take(&mut self.length);
        (length <= bytes.len()).then(|| self.append(bytes.split_to(length)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn discard_bytes(output: &mut Output, length: usize) {
        let bytes = collect_bytes(output);
        let appended_length = output.appended_length;
        *output = Output::default();
        output.append(Bytes::copy_from_slice(&bytes[length.min(bytes.len())..]));
        output.appended_length = appended_length;
    }

    fn collect_bytes(output: &Output) -> Vec<u8> {
        output.iter_pages().flatten().copied().collect()
    }

    #[test]
    fn changes_rebuild_an_output_and_hold_each_byte_at_most_once() {
        let (mut output, mut replica) = (Output::default(), None);
        for (appended_length, sent_length) in [
            (50_000, 0),
            (0, 17_000),
            (3, 16_384),
            (40_000, 30_000),
            (9, 99_999),
        ] {
            output.append(
                (0..appended_length)
                    .map(|index| (index % 251) as u8)
                    .collect(),
            );
            discard_bytes(&mut output, sent_length);
            let mut changes = Vec::new();
            output.append_changes(&mut changes);
            assert!(changes.len() <= size_of::<u64>() + appended_length);
            let mut decoded = Output {
                length: output.length,
                ..Output::default()
            };
            decoded
                .apply_changes(replica.take(), &mut &changes[..])
                .unwrap();
            assert!(collect_bytes(&decoded) == collect_bytes(&output));
            assert_eq!(decoded.length, output.length);
            replica = Some(decoded);
        }
    }
}
