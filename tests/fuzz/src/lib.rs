//! What the fuzz targets share. The client and the server are those of the transport's tests.

pub mod memory_connection;
#[path = "../../../crates/protocol/transport/tests/transport/scripted.rs"]
pub mod scripted;
#[path = "../../../crates/protocol/transport/tests/transport/server.rs"]
pub mod server;
#[path = "../../../crates/protocol/transport/tests/transport/standby.rs"]
pub mod standby;

use std::cell::RefCell;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use quic_handoff_transport::ServerConfig;
use quic_handoff_transport::frame::Frame;
use quic_handoff_types::StreamId;

use crate::scripted::{ScriptedClient, create_new_id};
use crate::server::{Server, create_server_config};

/// One configuration for all runs, because a new one generates a key and a certificate.
pub static CONFIG: LazyLock<ServerConfig> = LazyLock::new(create_server_config);

/// Overwrites bytes of a valid message, which reaches further than arbitrary bytes do.
#[derive(Arbitrary, Debug)]
pub struct Patch {
    edits: Vec<(u16, u8)>,
    truncated_length: Option<u16>,
    suffix: Vec<u8>,
}

impl Patch {
    pub fn apply(&self, message: &mut Vec<u8>) {
        for &(index, value) in &self.edits {
            if let Some(index) = usize::from(index).checked_rem(message.len()) {
                message[index] = value;
            }
        }
        message.truncate(self.truncated_length.map_or(usize::MAX, usize::from));
        message.extend(&self.suffix);
    }
}

/// Calls `run` with a client whose server has no connection, and the snapshot of the client's
/// connection. It has data in flight, a stream with a gap, a spare ID and a key update.
pub fn with_frozen_connection(run: impl FnOnce(&mut ScriptedClient, &[u8])) {
    thread_local! {
        static FROZEN: RefCell<(ScriptedClient, Vec<u8>)> = RefCell::new(create_frozen_connection());
    }
    FROZEN.with_borrow_mut(|(client, snapshot)| {
        let saved = (
            client.elapsed,
            client.address,
            client.next_number,
            client.generation,
            client.largest_received,
        );
        client.server = Server::new(CONFIG.clone(), 1);
        run(client, snapshot);
        (
            client.elapsed,
            client.address,
            client.next_number,
            client.generation,
            client.largest_received,
        ) = saved;
    });
}

fn create_frozen_connection() -> (ScriptedClient, Vec<u8>) {
    let mut client = ScriptedClient::new_default();
    client.connect();
    client.generation = 1;
    let create_stream_frame = |id, offset| Frame::Stream {
        id: StreamId(id),
        offset,
        data: b"data",
        fin: false,
    };
    client.send(&[
        create_new_id(1, 0),
        create_stream_frame(0, 0),
        create_stream_frame(2, 9),
    ]);
    client.wait(Duration::from_millis(1));
    let snapshot = client.server.freeze(client.elapsed);
    (client, snapshot)
}
