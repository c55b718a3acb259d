//! A worker's part of a handover.
//!
//! Passing and registering a socket takes several microseconds, so the sockets go first, while the
//! old worker serves, and then copies of their buffers. The freeze carries only the state, the links and the sockets opened since.

use std::collections::BTreeMap;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use anyhow::{Context, Result};
use quic_handoff_io::read_clock;
use serde_bytes::ByteBuf;

use super::copy_sender::CopySender;
use super::{Link, Worker};
use crate::connector::backend::{BackendSocket, SocketBackend};
use crate::connector::handover::{HandoverStep, reach_step, receive_message, send_message};
use crate::connector::{BufferCopy, Connector, OmittedBytes, SessionSocket, SocketId};
use crate::link::LinkEnd;

/// What follows the sessions: the links with their peers, and each backend socket with whether it was
/// sent before. The descriptors of the links and of the other sockets go with it, in that order.
/// The quarantined ports come third.
type SavedWorker<End, Peer, Ports> = (Vec<(End, Peer)>, Vec<(SocketId, bool)>, Ports, OmittedBytes);

/// What arrived before the freeze. The sockets are registered, and belong to no session yet.
pub(in crate::connector) struct EarlySockets(BTreeMap<SocketId, BackendSocket>, Vec<BufferCopy>);

/// The end of the channel ends the new process.
pub(super) fn close_on_error(channel: &UnixStream, result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(
            cause = format!("{error:#}"),
            "cannot send to the new process"
        );
        let _ = channel.shutdown(Shutdown::Both);
    }
}

fn list_sockets(
    connector: &Connector<SocketBackend>,
) -> impl Iterator<Item = (SocketId, &BackendSocket)> {
    (connector.list_sockets())
        .map(|(id, SessionSocket::Stream(socket) | SessionSocket::Datagram(socket))| (id, socket))
}

impl Worker {
    pub(super) fn send_sockets(&mut self, channel: Arc<UnixStream>) {
        let sockets = list_sockets(&self.connector)
            .inspect(|(_, socket)| socket.is_sent.set(true))
            .map(|(id, socket)| (id, socket.share_socket()))
            .collect();
        self.copy_progress = self.connector.start_copy();
        self.copy_sender = None;
        let result = CopySender::start(channel.clone(), sockets, self.mailbox.create_sender())
            .map(|sender| self.copy_sender = Some(sender));
        close_on_error(&channel, result.context("start the thread for the copies"));
    }

    /// Queues the next batch of copies, if a handover waits for one. It never blocks.
    pub(super) fn send_copies(&mut self) {
        self.copy_sender.take_if(|sender| sender.has_failed());
        if let Some(sender) = self.copy_sender.take_if(|sender| sender.has_capacity()) {
            let copies = self.connector.copy_buffers(&mut self.copy_progress);
            let has_more = !copies.is_empty();
            sender.queue_batch(copies);
            self.copy_sender = has_more.then_some(sender);
        }
    }

    pub(super) fn send_state(&mut self, channel: &UnixStream) {
        reach_step(HandoverStep::Frozen);
        let progress = std::mem::take(&mut self.copy_progress);
        let result = (self.connector).omit_copied_bytes(&progress, |connector, omitted| {
            let (links, mut descriptors): (Vec<_>, Vec<_>) = (self.links.values())
                .map(|link| ((&link.end, &link.peer), link.socket.as_fd()))
                .unzip();
            let mut sockets = Vec::new();
            for (id, socket) in list_sockets(connector) {
                sockets.push((id, socket.is_sent.get()));
                descriptors.extend((!socket.is_sent.get()).then(|| socket.as_fd()));
            }
            let ports = self.registry.quarantine.save();
            let saved: SavedWorker<_, _, _> = (links, sockets, ports, omitted);
            (connector.save_sessions())
                .try_for_each(|part| send_message(channel, &ByteBuf::from(part), &[]))?;
            send_message(channel, &saved, &descriptors)
        });
        close_on_error(channel, result);
        reach_step(HandoverStep::Sent);
    }

    /// Neither this nor [`receive_state`](Self::receive_state) reads or writes any of the sockets,
    /// because the old process serves them or may resume.
    pub fn receive_sockets(&self, channel: &UnixStream) -> Result<EarlySockets> {
        let (ids, descriptors): (Vec<SocketId>, _) = receive_message(channel)?;
        let backend = SocketBackend(self.registry.clone());
        let sockets = (ids.into_iter().zip(descriptors))
            .map(|(id, descriptor)| Ok((id, backend.adopt(id, descriptor.into())?)));
        let mut early = EarlySockets(sockets.collect::<Result<_>>()?, Vec::new());
        while let (batch, _) = receive_message::<Vec<BufferCopy>>(channel)?
            && !batch.is_empty()
        {
            early.1.extend(batch);
        }
        Ok(early)
    }

    /// The early sockets that the old process has closed since are dropped.
    pub fn receive_state(&mut self, channel: &UnixStream, mut early: EarlySockets) -> Result<()> {
        let read_part = || Ok(receive_message::<ByteBuf>(channel)?.0.into_vec());
        let link_ids = self.connector.restore_sessions(read_part)?;
        let ((links, sockets, ports, omitted), descriptors) =
            receive_message::<SavedWorker<LinkEnd, String, _>>(channel)?;
        self.registry.quarantine.restore(ports);
        self.connector.insert_copies(early.1, omitted)?;
        reach_step(HandoverStep::Received);
        let mut descriptors = descriptors.into_iter();
        let mut take_descriptor = || descriptors.next().context("a socket is missing");
        for (end, peer) in links {
            let socket = take_descriptor()?.into();
            self.register_link(Link::new(end, socket, peer))?;
        }
        for id in (link_ids.into_iter()).filter(|id| !self.links.contains_key(id)) {
            self.connector.remove_link(read_clock(), id);
        }
        let backend = SocketBackend(self.registry.clone());
        for (id, is_sent) in sockets {
            let socket = match is_sent {
                true => early.0.remove(&id).context("an early socket is missing")?,
                false => backend.adopt(id, take_descriptor()?.into())?,
            };
            let socket = match id.channel {
                Some(_) => SessionSocket::Stream(socket),
                None => SessionSocket::Datagram(socket),
            };
            self.connector.insert_socket(id, socket)?;
        }
        Ok(())
    }
}
