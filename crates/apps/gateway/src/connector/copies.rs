//! Copies the channels' buffers to a new process while this one serves.
//!
//! Slow readers keep their buffers full, and those change slowly. So the freeze carries only the bytes
//! that were appended since the copy.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::channel::BUFFER_COUNT;
use super::{Backend, Connector, SocketId};
use crate::protocol::byte_queue;

/// A smaller buffer travels in the freeze.
const MIN_COPY_SIZE: usize = 1 << 10;
/// The worker serves its sockets between two batches of about this size.
const BATCH_SIZE: usize = 512 << 10;

/// A channel, and the index of one of its buffers.
type BufferId = (SocketId, usize);

/// The content of one buffer at some time before the freeze.
#[derive(Serialize, Deserialize)]
pub struct BufferCopy {
    id: BufferId,
    #[serde(with = "byte_queue")]
    bytes: VecDeque<u8>,
}

/// The old process's record of what it has copied.
#[derive(Default)]
pub struct CopyProgress {
    remaining_ids: Vec<BufferId>,
    /// The offset and the length of each copy.
    ranges: BTreeMap<BufferId, (u64, usize)>,
}

/// The buffers whose start the saved state omits, each with the index of that start in its copy.
#[derive(Default, Serialize, Deserialize)]
pub struct OmittedBytes(Vec<(BufferId, usize)>);

impl<B: Backend> Connector<B> {
    fn find_buffer(&mut self, (id, index): BufferId) -> Option<(u64, &mut VecDeque<u8>)> {
        if let Some(pipe) = self.http.find_pipe(id) {
            return pipe.get_buffers().into_iter().nth(index);
        }
        let session = self.sessions.get_mut(&id.key)?;
        let channel_index = session.find_channel(id.channel?)?;
        session.channels[channel_index]
            .get_buffers()
            .into_iter()
            .nth(index)
    }

    /// Starts to copy the buffers of the channels that exist now.
    pub fn start_copy(&self) -> CopyProgress {
        let channels = self.sessions.values().flat_map(|session| {
            let (key, channels) = (
                session.key,
                session.channels.iter().map(|it| Some(it.number)),
            );
            channels.map(move |channel| SocketId { key, channel })
        });
        let ids = (channels.chain(self.http.list_channels()))
            .flat_map(|id| (0..BUFFER_COUNT).map(move |index| (id, index)));
        CopyProgress {
            remaining_ids: ids.collect(),
            ranges: BTreeMap::new(),
        }
    }

    /// The next batch of copies. It is empty after the last.
    pub fn copy_buffers(&mut self, progress: &mut CopyProgress) -> Vec<BufferCopy> {
        let (mut copies, mut size) = (Vec::new(), 0);
        while size < BATCH_SIZE
            && let Some(id) = progress.remaining_ids.pop()
        {
            if let Some((offset, buffer)) = self.find_buffer(id)
                && buffer.len() >= MIN_COPY_SIZE
            {
                size += buffer.len();
                progress.ranges.insert(id, (offset, buffer.len()));
                let bytes = buffer.clone();
                copies.push(BufferCopy { id, bytes });
            }
        }
        copies
    }

    /// Calls `save` while the buffers lack the bytes that `progress` has copied.
    pub fn omit_copied_bytes<T>(
        &mut self,
        progress: &CopyProgress,
        save: impl FnOnce(&Self, OmittedBytes) -> T,
    ) -> T {
        let (mut omitted, mut originals) = (Vec::new(), Vec::new());
        for (&id, &(copy_offset, copy_length)) in &progress.ranges {
            if let Some((offset, buffer)) = self.find_buffer(id)
                && let start = offset.wrapping_sub(copy_offset) as usize
                && start < copy_length
            {
                let rest = buffer.range(copy_length - start..).copied().collect();
                originals.push((id, std::mem::replace(buffer, rest)));
                omitted.push((id, start));
            }
        }
        let result = save(self, OmittedBytes(omitted));
        for (id, original) in originals {
            *self.find_buffer(id).expect("`save` removes no channel").1 = original;
        }
        result
    }

    /// Completes the buffers of the restored sessions.
    pub fn insert_copies(&mut self, copies: Vec<BufferCopy>, omitted: OmittedBytes) -> Result<()> {
        let mut copies: BTreeMap<_, _> = copies.into_iter().map(|it| (it.id, it.bytes)).collect();
        for (id, start) in omitted.0 {
            let mut bytes = copies.remove(&id).context("a copied buffer is missing")?;
            let (_, buffer) = self.find_buffer(id).context("a copy has no channel")?;
            ensure!(start < bytes.len(), "a copy ends before its buffer starts");
            bytes.drain(..start);
            bytes.append(buffer);
            *buffer = bytes;
        }
        self.schedule_unsent_output();
        Ok(())
    }
}
