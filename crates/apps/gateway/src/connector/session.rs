//! The backend sockets of one client connection.

use std::io::ErrorKind;

use quic_handoff_application::{ConnectionKey, Instant};
use serde::{Deserialize, Serialize};

use super::channel::Channel;
use super::downlink::{Attached, Downlink};
use super::linger::Linger;
use super::origins::Origin;
use super::proxy::encode_header;
use super::{Backend, BackendDatagramSocket, LinkId, SocketId};
use crate::BackendRange;
use crate::config::is_allowed;
use crate::protocol::{DropCounts, DropReason, Fence, SessionInfo};

const MAX_DATAGRAMS_PER_EVENT: usize = 256;

/// Its serialized form has no sockets.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct BackendSession<B: Backend> {
    pub key: ConnectionKey,
    pub fence: Fence<LinkId>,
    /// In the order of their numbers.
    pub channels: Vec<Channel<B::Stream>>,
    /// When the session ends unless a node attaches.
    #[serde(with = "super::state::instant")]
    pub expires_at: Instant,
    /// No node has the session any longer, and its streams are still being delivered.
    pub is_closed: bool,
    /// The client has gone, and its node sends the rest of its bytes.
    #[serde(skip)]
    pub is_closing: bool,
    /// Of its channels that no node has, as of the latest removal or check.
    #[serde(skip)]
    pub lingering_count: usize,
    /// The target of its handoff, if that is known, and when the source named it.
    #[serde(skip)]
    pub next_owner: Option<Box<(Origin, Instant)>>,
    pub downlink: Downlink,
    next_channel_number: u64,
    #[serde(skip)]
    pub datagram_socket: Option<B::DatagramSocket>,
    /// The PROXY header of its datagrams.
    datagram_header: Vec<u8>,
    info: Box<SessionInfo>,
}

impl<B: Backend> BackendSession<B> {
    pub fn new(key: ConnectionKey, fence: Fence<LinkId>, info: SessionInfo) -> Self {
        Self {
            key,
            fence,
            channels: Vec::new(),
            expires_at: Instant::NEVER,
            is_closed: false,
            is_closing: false,
            lingering_count: 0,
            next_owner: None,
            downlink: Downlink::default(),
            next_channel_number: 0,
            datagram_socket: None,
            datagram_header: Vec::new(),
            info: Box::new(info),
        }
    }

    #[inline]
    pub fn find_channel(&self, number: u64) -> Option<usize> {
        self.channels
            .binary_search_by_key(&number, |channel| channel.number)
            .ok()
    }

    /// Connects for a channel number that is new. A repeated one never connects again, even if its
    /// channel has been removed. Returns whether it was new.
    pub fn open_channel(
        &mut self,
        backend: &mut B,
        number: u64,
        stream: u64,
        allowed_backends: &[BackendRange],
    ) -> bool {
        if !(self.next_channel_number..u64::MAX).contains(&number) {
            return false;
        }
        self.next_channel_number = number + 1;
        let id = SocketId {
            key: self.key,
            channel: Some(number),
        };
        // A handover can have changed the list since the session was opened.
        let socket = match is_allowed(allowed_backends, self.info.backend) {
            true => backend.connect_stream(id, self.info.backend),
            false => Err(ErrorKind::PermissionDenied.into()),
        };
        let client = self.info.client.as_ref();
        let header =
            client.map(|client| encode_header(self.key, client, self.info.backend, Some(stream)));
        if self.channels.is_empty() {
            self.channels.reserve_exact(1);
        }
        self.channels
            .push(Channel::new(number, socket, header.unwrap_or_default()));
        true
    }

    /// Ends the channels that the node has removed. An unfinished one is reset, because its client
    /// has abandoned it, and the others linger. Returns whether any does.
    pub fn remove_channels(&mut self, is_removed: impl Fn(u64) -> bool) -> bool {
        let mut is_lingering = false;
        self.channels.retain_mut(|channel| {
            if channel.linger.is_some() || !is_removed(channel.number) {
                return true;
            }
            if !channel.is_complete() && (channel.pipe.has_end() || channel.has_failed()) {
                (channel.linger, is_lingering) = (Some(Linger::NEW), true);
                self.lingering_count += 1;
            }
            channel.linger.is_some()
        });
        is_lingering
    }

    /// Ends the session for every node. Its channels linger.
    pub fn close(&mut self) {
        (self.is_closed, self.expires_at) = (true, Instant::NEVER);
        self.datagram_socket = None;
        for channel in &mut self.channels {
            channel.linger.get_or_insert(Linger::NEW);
        }
    }

    /// Sends a client's datagram, from a socket that is opened for the first one.
    pub fn send_to_backend(
        &mut self,
        backend: &mut B,
        allowed_backends: &[BackendRange],
        payload: &[u8],
        drops: &mut DropCounts,
    ) {
        if self.datagram_socket.is_none()
            && is_allowed(allowed_backends, self.info.datagram_backend)
        {
            let (key, address) = (self.key, self.info.datagram_backend);
            if let Some(client) = &self.info.client {
                self.datagram_header = encode_header(key, client, address, None);
            }
            let id = SocketId { key, channel: None };
            self.datagram_socket = backend.connect_datagram_socket(id, address).ok();
        }
        match &mut self.datagram_socket {
            Some(socket) => socket.send(&self.datagram_header, payload),
            None => drops.add(DropReason::BackendError, 1),
        }
    }

    /// Passes the backend's waiting datagrams to the client.
    pub fn receive_from_backend(
        &mut self,
        buffer: &mut [u8],
        mut attached: Attached<'_>,
        drops: &mut DropCounts,
    ) {
        for _ in 0..MAX_DATAGRAMS_PER_EVENT {
            let socket = self.datagram_socket.as_mut();
            let Some(length) = socket.and_then(|socket| socket.receive(buffer)) else {
                return;
            };
            let attached = (attached.as_mut()).map(|(link, output)| (*link, &mut **output));
            (self.downlink).send_datagram(self.key, (&buffer[..length], false), attached, drops);
        }
    }
}
