//! One local TCP client, and its stream.

use std::io;
use std::time::{Duration, Instant};

use anyhow::Result;
use quic_handoff_gateway::protocol::DELIVERY_TIMEOUT;
use quic_handoff_io::count_unacknowledged_bytes;
use quinn::{ReadError, WriteError};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::tunnel::{Tunnel, describe_code};

const FLUSH_INTERVAL: Duration = Duration::from_millis(10);

/// Copies both directions. A failure on either side becomes a reset on the other, after the bytes
/// that came before it.
pub(super) async fn forward_stream(mut socket: TcpStream, tunnel: &Tunnel) -> Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let (mut send, mut receive) = tunnel.open_stream().await?;
    let (mut reader, mut writer) = socket.split();
    let upload = async {
        // An empty STREAM frame connects the backend, which may be the first to write.
        send.write(&[]).await?;
        match tokio::io::copy(&mut reader, &mut send).await {
            // What the backend wrote before it closed is still on its way.
            Err(error) if matches!(get_cause(&error), Some(WriteError::Stopped(_))) => Ok(()),
            result => result.and_then(|_| Ok(send.finish()?)),
        }
    };
    let download = async {
        match tokio::io::copy(&mut receive, &mut writer).await {
            // The local client sent its FIN before it closed, so its upload is complete.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                // It fails only if the stream has ended.
                let _ = receive.stop(0u32.into());
                Ok(())
            }
            result => result.map(drop),
        }?;
        // It fails only on a connection that has ended, which the upload reports.
        let _ = writer.shutdown().await;
        Ok(())
    };
    let result: io::Result<_> = tokio::try_join!(upload, download);
    if result.is_err() {
        // It fails only if the stream has ended.
        let _ = send.reset(0u32.into());
    }
    flush_socket(&socket).await;
    let Err(error) = result else {
        return Ok(SockRef::from(&socket).set_linger(None)?);
    };
    match get_cause(&error) {
        Some(ReadError::Reset(code)) => anyhow::bail!("stream reset {}", describe_code(*code)),
        // The end of a connection is reported once, and a local client knows of its own failure.
        _ => Ok(()),
    }
}

/// Waits until the local client's machine has all output, which a reset would discard. Its input is
/// discarded meanwhile, because it may read only after it has written.
async fn flush_socket(socket: &TcpStream) {
    let (mut least_count, mut progress_time) = (usize::MAX, Instant::now());
    // A connection that has been reset has no peer.
    while let (Ok(count @ 1..), Ok(_)) = (count_unacknowledged_bytes(socket), socket.peer_addr())
        && progress_time.elapsed() < DELIVERY_TIMEOUT
    {
        if count < least_count {
            (least_count, progress_time) = (count, Instant::now());
        }
        let _ = socket.try_read_buf(&mut Vec::with_capacity(1 << 20));
        tokio::time::sleep(FLUSH_INTERVAL).await;
    }
}

fn get_cause<E: std::error::Error + 'static>(error: &io::Error) -> Option<&E> {
    error.get_ref()?.downcast_ref()
}
