//! Passes tunnel datagrams between the workers of one process in memory.
//!
//! Without a router, the kernel gives a client's packets to the worker of its handshake, which forwards
//! all of them once the connection has joined a group on another (`journal/groups.md`).

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quic_handoff_io::{Poller, Waker};
use quic_handoff_routing::Channel;

/// As much as a socket's receive buffer.
const MAX_INBOX_BYTES: usize = 16 << 20;
/// What a batch keeps of its allocation after a burst.
const RETAINED_BYTES: usize = 64 << 10;

/// Datagrams, back to back.
#[derive(Default)]
pub(super) struct LocalBatch {
    bytes: Vec<u8>,
    lengths: Vec<usize>,
}

impl LocalBatch {
    pub(super) fn iter_mut(&mut self) -> impl ExactSizeIterator<Item = &mut [u8]> {
        let mut rest = &mut self.bytes[..];
        (self.lengths.iter()).map(move |length| rest.split_off_mut(..*length).unwrap_or_default())
    }
}

struct Inbox {
    address: SocketAddr,
    batch: Mutex<LocalBatch>,
    waker: Waker,
}

impl Inbox {
    fn lock_batch(&self) -> MutexGuard<'_, LocalBatch> {
        self.batch.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One inbox for each worker. Clones share them.
#[derive(Clone)]
pub(super) struct LocalTunnel(Arc<[Inbox]>);

impl LocalTunnel {
    pub(super) fn new(site_address: SocketAddr, pollers: &[Poller]) -> Self {
        let create_inbox = |(index, poller): (u8, &Poller)| Inbox {
            address: Channel::Tunnel.get_address(site_address, index),
            batch: Mutex::default(),
            waker: poller.waker(),
        };
        Self((0..=u8::MAX).zip(pollers).map(create_inbox).collect())
    }

    /// Returns false unless `destination` is a worker of this process whose inbox has space.
    pub(super) fn send_datagram(&self, destination: SocketAddr, datagram: &[u8]) -> bool {
        let Some(inbox) = self.0.iter().find(|inbox| inbox.address == destination) else {
            return false;
        };
        let mut batch = inbox.lock_batch();
        if batch.bytes.len() >= MAX_INBOX_BYTES {
            return false;
        }
        batch.bytes.extend_from_slice(datagram);
        batch.lengths.push(datagram.len());
        let is_first = batch.lengths.len() == 1;
        drop(batch);
        if is_first {
            inbox.waker.wake();
        }
        true
    }

    /// Replaces `batch` with the datagrams for the worker at `index`, and returns that one's address.
    pub(super) fn receive_batch(&self, index: usize, batch: &mut LocalBatch) -> SocketAddr {
        batch.bytes.clear();
        batch.bytes.shrink_to(RETAINED_BYTES);
        batch.lengths.clear();
        std::mem::swap(batch, &mut self.0[index].lock_batch());
        self.0[index].address
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::time::Duration;

    use super::*;

    #[test]
    fn inbox_wakes_its_worker_keeps_the_order_and_is_bounded() {
        let mut pollers = [(); 2].map(|()| Poller::new().unwrap());
        let site_address = SocketAddr::from(([127, 0, 0, 1], 4000));
        let tunnel = LocalTunnel::new(site_address, &pollers);
        let get_address = |index| Channel::Tunnel.get_address(site_address, index);
        assert!(!tunnel.send_datagram(get_address(2), &[0]));
        let datagrams =
            (0..=u8::MAX).map(|index| vec![index; MAX_INBOX_BYTES / 64 + usize::from(index)]);
        let expected: Vec<_> =
            (datagrams.take_while(|it| tunnel.send_datagram(get_address(1), it))).collect();
        assert_eq!(expected.len(), 64);
        // It would block forever without the wake-up.
        assert!(pollers[1].wait(None::<File>, Duration::MAX).is_ok());
        let mut batch = LocalBatch::default();
        tunnel.receive_batch(1, &mut batch);
        assert_eq!(batch.iter_mut().collect::<Vec<_>>(), expected);
        tunnel.receive_batch(1, &mut batch);
        assert_eq!(batch.iter_mut().len(), 0);
    }
}
