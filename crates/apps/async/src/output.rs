//! Bytes that a stream has not accepted yet.

use std::collections::VecDeque;

use bytes::Buf;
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
    /// Whether the stream ends after the pages.
    pub(crate) is_finished: bool,
}

impl Output {
    pub(crate) fn append(&mut self, mut bytes: Bytes) {
        self.length += bytes.len();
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

    /// Takes the pages of a decoded output from the start of `bytes`, if that is long enough.
    pub(crate) fn restore_pages(&mut self, bytes: &mut Bytes) -> Option<()> {
        let length = std::mem::take(&mut self.length);
        (length <= bytes.len()).then(|| self.append(bytes.split_to(length)))
    }
}
