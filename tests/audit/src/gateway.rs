//! Both ends of a stream through the gateway: a QUIC client, and a TCP backend that echoes.
//!
//! The stream is the connection's `id` in 8 bytes, and then bytes that depend on `id` and on their
//! offset. So the backend can record whether it got an exact prefix, and how that prefix ended.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::client::Session;
use crate::record::{Exchange, RecordFile, read_clock_us};
use crate::workloads::sleep_random_ms;

pub async fn exchange_stream(session: &Session) -> Result<()> {
    let (mut sender, mut receiver) = session.connection.open_bi().await?;
    let id = session.record.borrow().id;
    // The end offset and send time of each chunk whose echo is incomplete.
    let pending = RefCell::new(VecDeque::new());
    let send = async {
        sender.write_all(&id.to_be_bytes()).await?;
        let mut offset = 0;
        while session.is_running() {
            let max_length = if rand::random_ratio(1, 200) {
                200_000
            } else {
                1000
            };
            let chunk = generate_bytes(id, offset, rand::random_range(1..max_length));
            offset += chunk.len() as u64;
            session.record.borrow_mut().sent_length = offset;
            pending.borrow_mut().push_back((offset, read_clock_us()));
            sender.write_all(&chunk).await?;
            sleep_random_ms(10..150).await;
        }
        session.record.borrow_mut().has_sent_fin = true;
        anyhow::Ok(sender.finish()?)
    };
    let receive = async {
        while let Some(chunk) = receiver.read_chunk(usize::MAX, true).await? {
            let expected = generate_bytes(id, chunk.offset, chunk.bytes.len());
            ensure!(
                chunk.bytes == expected,
                "the echo at offset {} is wrong",
                chunk.offset
            );
            let (mut record, mut pending) = (session.record.borrow_mut(), pending.borrow_mut());
            record.verified_bytes += expected.len() as u64;
            let echoed_count = pending.partition_point(|it| it.0 <= record.verified_bytes);
            for (_, sent_us) in pending.drain(..echoed_count) {
                let number = record.exchanges.len() as u64 + 1;
                let exchange = Exchange(sent_us, read_clock_us(), 0, 0, number, 0);
                record.exchanges.push(exchange);
            }
        }
        let record = session.record.borrow();
        ensure!(
            record.has_sent_fin && record.verified_bytes == record.sent_length,
            "the echo has a clean end at offset {}, which the backend did not send",
            record.verified_bytes
        );
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}

pub struct Backend {
    open_socket_count: Arc<AtomicUsize>,
}

impl Backend {
    /// Returns when the end of every accepted socket is recorded, or at `deadline_us`.
    pub fn wait_for_socket_ends(&self, deadline_us: u64) {
        while self.open_socket_count.load(Ordering::SeqCst) > 0 && read_clock_us() < deadline_us {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

pub fn start_backend(address: SocketAddr, records: RecordFile) -> Result<Backend> {
    let listener = TcpListener::bind(address)?;
    socket2::SockRef::from(&listener).listen(4096)?;
    let records = Arc::new(records);
    let open_socket_count = Arc::new(AtomicUsize::new(0));
    let backend = Backend {
        open_socket_count: open_socket_count.clone(),
    };
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let (records, open_socket_count) = (records.clone(), open_socket_count.clone());
            open_socket_count.fetch_add(1, Ordering::SeqCst);
            thread::spawn(move || {
                let result = echo_socket(socket, &records);
                open_socket_count.fetch_sub(1, Ordering::SeqCst);
                result
            });
        }
    });
    Ok(backend)
}

fn echo_socket(mut socket: TcpStream, records: &RecordFile) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let mut id_bytes = [0; 8];
    socket.read_exact(&mut id_bytes)?;
    let id = u64::from_be_bytes(id_bytes);
    records.append_record(&json!({"id": id, "event": "opened", "length": 0}));
    let mut length = 0;
    let event = echo_until_end(&mut socket, id, &mut length).unwrap_or("reset");
    records.append_record(&json!({"id": id, "event": event, "length": length}));
    Ok(())
}

fn echo_until_end(socket: &mut TcpStream, id: u64, offset: &mut u64) -> io::Result<&'static str> {
    let mut buffer = [0; 16_384];
    loop {
        let length = socket.read(&mut buffer)?;
        if length == 0 {
            return Ok("clean_end");
        }
        if buffer[..length] != generate_bytes(id, *offset, length) {
            return Ok("wrong_byte");
        }
        *offset += length as u64;
        socket.write_all(&buffer[..length])?;
    }
}

fn generate_bytes(id: u64, offset: u64, length: usize) -> Vec<u8> {
    let generate_byte = |offset: u64| {
        let product = (id << 40 | offset).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (product.wrapping_mul(product >> 32) >> 56) as u8
    };
    (offset..).take(length).map(generate_byte).collect()
}
