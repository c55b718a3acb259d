//! A download over the kernel's TCP.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use quic_handoff_cluster::VethNetwork;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use socket2::SockRef;

const BUFFER_SIZE: usize = 1 << 16;

/// Dropping it ends the connection and its two threads.
pub(super) struct TcpDownload {
    sockets: [Arc<TcpStream>; 2],
    byte_count: Arc<AtomicU64>,
}

impl TcpDownload {
    /// Starts to download from the service address, with the congestion controller `algorithm`.
    pub fn start(network: &VethNetwork, algorithm: &str) -> Result<Self> {
        let namespace = File::open(format!("/proc/{}/ns/net", network.get_member_pid(0)))?;
        let bind_listener = move || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            TcpListener::bind((VethNetwork::SERVICE_ADDRESS.ip(), 0))
        };
        let listener = (std::thread::spawn(bind_listener).join()).expect("it does not panic")?;
        (SockRef::from(&listener).set_tcp_congestion(algorithm.as_bytes()))
            .with_context(|| format!("the kernel has no TCP congestion controller {algorithm}"))?;
        let receiver = Arc::new(TcpStream::connect(listener.local_addr()?)?);
        let sender = Arc::new(listener.accept()?.0);
        let download = Self {
            sockets: [sender.clone(), receiver.clone()],
            byte_count: Arc::default(),
        };
        let byte_count = download.byte_count.clone();
        std::thread::spawn(move || while (&*sender).write_all(&[0; BUFFER_SIZE]).is_ok() {});
        std::thread::spawn(move || {
            let mut buffer = vec![0; BUFFER_SIZE];
            while let Ok(length @ 1..) = (&*receiver).read(&mut buffer) {
                byte_count.fetch_add(length as u64, Ordering::Relaxed);
            }
        });
        Ok(download)
    }

    pub fn count_bytes(&self) -> u64 {
        self.byte_count.load(Ordering::Relaxed)
    }
}

impl Drop for TcpDownload {
    fn drop(&mut self) {
        for socket in &self.sockets {
            // The unsent bytes must not enter the next run's queue.
            (SockRef::from(&**socket).set_linger(Some(Default::default()))).ok();
            socket.shutdown(Shutdown::Both).ok();
        }
    }
}
