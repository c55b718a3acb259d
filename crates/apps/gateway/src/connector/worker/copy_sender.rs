//! Writes the early sockets and the copies of a handover on a thread of its own, so that a new
//! process that does not read cannot block the worker.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread::{Builder, JoinHandle};

use crossbeam_channel::Sender;
use socket2::Socket;

use super::Message;
use super::transfer::close_on_error;
use crate::connector::handover::send_message;
use crate::connector::{BufferCopy, SocketId};
use crate::link::MailboxSender;

/// After a drop, the thread writes the sockets and the batch that are still queued, and ends.
pub(super) struct CopySender {
    batches: Sender<Vec<BufferCopy>>,
    thread: JoinHandle<()>,
}

impl CopySender {
    /// The thread first sends `sockets`. It wakes `worker` whenever the queue has room for the next batch.
    pub fn start(
        channel: Arc<UnixStream>,
        sockets: Vec<(SocketId, Arc<Socket>)>,
        worker: MailboxSender<Message>,
    ) -> io::Result<Self> {
        let (batches, receiver) = crossbeam_channel::bounded(1);
        let write_batches = move || {
            let (ids, descriptors): (Vec<_>, Vec<_>) = (sockets.iter())
                .map(|(id, socket)| (*id, socket.as_fd()))
                .unzip();
            let result = send_message(&channel, &ids, &descriptors);
            drop(sockets);
            let result = result.and_then(|()| {
                receiver.iter().try_for_each(|batch| {
                    worker.send(Message::Wake);
                    send_message(&channel, &batch, &[])
                })
            });
            close_on_error(&channel, result);
        };
        let thread = (Builder::new().name("handover-copy".into())).spawn(write_batches)?;
        Ok(Self { batches, thread })
    }

    pub fn has_failed(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn has_capacity(&self) -> bool {
        !self.batches.is_full()
    }

    /// Blocks unless [`has_capacity`](Self::has_capacity) is true.
    pub fn queue_batch(&self, batch: Vec<BufferCopy>) {
        // It fails only after a write error, which the thread has logged.
        let _ = self.batches.send(batch);
    }
}
