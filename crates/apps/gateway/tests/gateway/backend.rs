//! An echo server behind sockets that are plain buffers.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;

use quic_handoff_gateway::connector::{Backend, BackendDatagramSocket, BackendStream, SocketId};

#[derive(Default)]
pub struct Socket {
    /// Everything that the backend has got.
    pub received: Vec<u8>,
    pub has_clean_end: bool,
    pub is_reset: bool,
    /// How many more bytes the backend takes before it blocks.
    pub credit: usize,
    /// How much of `received` the backend has echoed.
    pub echoed_length: usize,
    /// The backend has reset the connection.
    pub has_failed: bool,
    /// How much of `received` counts as not read.
    pub unread_length: usize,
    /// The backend is on another machine, so the connector cannot learn that.
    pub is_remote: bool,
    /// How often the connector has asked for it.
    pub query_count: usize,
    pub datagrams: VecDeque<Vec<u8>>,
    read_length: usize,
}

/// Every socket that was ever opened.
#[derive(Clone, Default)]
pub struct FakeBackend(pub Rc<RefCell<BTreeMap<SocketId, Rc<RefCell<Socket>>>>>);

pub struct SocketHandle {
    socket: Rc<RefCell<Socket>>,
    is_closed: bool,
}

impl FakeBackend {
    /// Another handle of a socket that is open.
    pub fn adopt_socket(&self, id: SocketId) -> SocketHandle {
        SocketHandle {
            socket: self.0.borrow()[&id].clone(),
            is_closed: false,
        }
    }
}

impl Backend for FakeBackend {
    type Stream = SocketHandle;
    type DatagramSocket = SocketHandle;

    fn connect_stream(&mut self, id: SocketId, _address: SocketAddr) -> io::Result<SocketHandle> {
        let socket = Rc::<RefCell<Socket>>::default();
        assert!(
            self.0.borrow_mut().insert(id, socket.clone()).is_none(),
            "{id:?} was connected twice"
        );
        Ok(SocketHandle {
            socket,
            is_closed: false,
        })
    }

    fn connect_datagram_socket(
        &mut self,
        id: SocketId,
        address: SocketAddr,
    ) -> io::Result<SocketHandle> {
        self.connect_stream(id, address)
    }
}

impl io::Read for SocketHandle {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = &mut *self.socket.borrow_mut();
        if socket.has_failed {
            return Err(ErrorKind::ConnectionReset.into());
        }
        let length = (&socket.received[socket.read_length..socket.echoed_length]).read(buffer)?;
        socket.read_length += length;
        let has_ended = socket.has_clean_end && socket.read_length == socket.received.len();
        if length == 0 && !has_ended {
            Err(ErrorKind::WouldBlock.into())
        } else {
            Ok(length)
        }
    }
}

impl io::Write for SocketHandle {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let socket = &mut *self.socket.borrow_mut();
        assert!(!socket.has_clean_end);
        let length = bytes.len().min(socket.credit);
        socket.received.extend_from_slice(&bytes[..length]);
        socket.credit -= length;
        if length == 0 {
            Err(ErrorKind::WouldBlock.into())
        } else {
            Ok(length)
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl BackendStream for SocketHandle {
    fn complete_connect(&mut self) -> Option<io::Error> {
        None
    }

    fn finish(&mut self) {
        assert!(!std::mem::replace(
            &mut self.socket.borrow_mut().has_clean_end,
            true
        ));
    }

    fn count_unread_bytes(&self) -> Option<usize> {
        self.socket.borrow_mut().query_count += 1;
        let socket = self.socket.borrow();
        (!socket.is_remote).then_some(socket.unread_length)
    }

    fn close(mut self) {
        assert!(self.socket.borrow().has_clean_end);
        self.is_closed = true;
    }
}

impl Drop for SocketHandle {
    fn drop(&mut self) {
        self.socket.borrow_mut().is_reset = !self.is_closed;
    }
}

impl BackendDatagramSocket for SocketHandle {
    fn send(&mut self, _header: &[u8], payload: &[u8]) {
        self.socket
            .borrow_mut()
            .datagrams
            .push_back(payload.to_vec());
    }

    fn receive(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let payload = self.socket.borrow_mut().datagrams.pop_front()?;
        buffer[..payload.len()].copy_from_slice(&payload);
        Some(payload.len())
    }
}
