//! A member that exchanges heartbeats with the site for a moment, and never joins it.

use std::io;

use quic_handoff_membership::{Membership, PortCheck};
use quic_handoff_routing::GsoBatch;
use quic_handoff_types::Instant;

use crate::{Poller, ReceiveBatch, UdpSocket, read_clock};

const RECEIVE_SLOT_COUNT: usize = 32;

/// Runs a [`Membership`] that never joins, on the caller's thread.
pub struct Reporter {
    /// Its view of the site.
    pub membership: Membership,
    batch: ReceiveBatch,
    socket: UdpSocket,
    poller: Poller,
}

impl Reporter {
    /// `socket` is bound to the site address of `membership`.
    pub fn new(mut membership: Membership, socket: UdpSocket) -> io::Result<Self> {
        membership.become_reporter();
        Ok(Self {
            membership,
            batch: ReceiveBatch::new(RECEIVE_SLOT_COUNT, ReceiveBatch::MAX_SLOT_SIZE),
            socket,
            poller: Poller::new()?,
        })
    }

    /// Waits until a timeout, `deadline`, or a datagram on its own socket or on `other_sockets`. Returns
    /// the time after that.
    pub fn receive_heartbeats(
        &mut self,
        other_sockets: &[UdpSocket],
        deadline: Instant,
    ) -> io::Result<Instant> {
        let timeout = self.membership.next_timeout().min(deadline) - read_clock();
        drop((self.poller).wait(other_sockets.iter().chain([&self.socket]), timeout)?);
        let now = read_clock();
        self.batch.receive(&self.socket)?;
        for datagram in self.batch.iter_mut() {
            // Datagrams for an earlier process at this address are rejected.
            let _ = self.membership.handle_datagram(now, datagram.payload);
        }
        self.membership.handle_timeout(now);
        self.membership.poll_table(now);
        Ok(now)
    }

    /// Like [`Self::receive_heartbeats`], and passes the datagrams of `sockets` to `check`, whose
    /// ports they have.
    pub fn receive_probes(
        &mut self,
        check: &mut PortCheck,
        sockets: &[UdpSocket],
    ) -> io::Result<Instant> {
        let now = self.receive_heartbeats(sockets, Instant::NEVER)?;
        for (index, socket) in sockets.iter().enumerate() {
            self.batch.receive(socket)?;
            (self.batch.iter_mut()).for_each(|it| check.handle_datagram(now, index, it.payload));
        }
        Ok(now)
    }

    /// Sends the heartbeats that are due.
    pub fn flush(&mut self, now: Instant) {
        (self.membership).flush(now, |gso_batch| send_heartbeats(&self.socket, &gso_batch));
    }
}

/// Sends each datagram of `gso_batch`, and only logs a failure.
pub fn send_heartbeats(socket: &UdpSocket, gso_batch: &GsoBatch<'_>) {
    for datagram in gso_batch.datagrams() {
        if let Err(error) = socket.send_to(datagram, gso_batch.address) {
            tracing::debug!(destination = %gso_batch.address, %error, "cannot send a heartbeat");
        }
    }
}
