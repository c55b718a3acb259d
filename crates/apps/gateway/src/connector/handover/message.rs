//! Messages with descriptors, on a blocking Unix socket.
//!
//! A message is its length and its descriptor count (4 bytes each), a zero byte for each group of
//! descriptors, and its value in postcard format.

use std::io::{IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use anyhow::{Context, Result, ensure};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

/// The kernel's `SCM_MAX_FD`.
const GROUP_SIZE: usize = 253;
const CONTROL_SIZE: usize = rustix::cmsg_space!(ScmRights(GROUP_SIZE));

pub fn send_message(
    mut socket: &UnixStream,
    value: &impl Serialize,
    descriptors: &[BorrowedFd<'_>],
) -> Result<()> {
    // The value holds keys, and a vector that grows leaves copies behind.
    let length = postcard::experimental::serialized_size(value)?;
    let mut bytes = Zeroizing::new(vec![0; length]);
    postcard::to_slice(value, &mut bytes)?;
    let header = [u32::try_from(length)?, descriptors.len() as u32].map(u32::to_be_bytes);
    socket.write_all(header.as_flattened())?;
    for group in descriptors.chunks(GROUP_SIZE) {
        let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(group));
        let byte = [IoSlice::new(&[0])];
        retry_on_intr(|| sendmsg(socket, &byte, &mut control, SendFlags::NOSIGNAL))?;
    }
    Ok(socket.write_all(&bytes)?)
}

pub fn receive_message<T: DeserializeOwned>(mut socket: &UnixStream) -> Result<(T, Vec<OwnedFd>)> {
    let mut header = [[0; 4]; 2];
    (socket.read_exact(header.as_flattened_mut()))
        .context("the other process has ended, has given up or does not answer")?;
    let [length, count] = header.map(|field| u32::from_be_bytes(field) as usize);
    let mut descriptors = Vec::new();
    for _ in 0..count.div_ceil(GROUP_SIZE) {
        let mut space = [MaybeUninit::uninit(); CONTROL_SIZE];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC;
        retry_on_intr(|| {
            recvmsg(
                socket,
                &mut [IoSliceMut::new(&mut [0])],
                &mut control,
                flags,
            )
        })?;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(group) = message {
                descriptors.extend(group);
            }
        }
    }
    ensure!(
        descriptors.len() == count,
        "only {} of {count} sockets arrived; check this process's descriptor limit",
        descriptors.len()
    );
    let mut bytes = Zeroizing::new(vec![0; length]);
    socket.read_exact(&mut bytes)?;
    Ok((postcard::from_bytes(&bytes)?, descriptors))
}
