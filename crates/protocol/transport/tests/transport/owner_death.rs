//! What a connection's owner holds only in its memory.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_transport::{Event, Incoming};
use quinn_proto::{Dir, StreamEvent};

use crate::pair::{Pair, create_test_data};

const UPLOAD_LENGTH: usize = 4_000;

/// The application reads at most `read_limit` bytes of an upload before its owner dies. Returns the
/// number of bytes that the client knows to be acknowledged, and that the application never got.
fn count_lost_acknowledged_bytes(read_limit: usize) -> usize {
    let mut pair = Pair::connect_default();
    let read_length = Rc::new(Cell::new(0));
    let counter = read_length.clone();
    pair.server.handler = Box::new(move |connection, buffers, event| {
        let Event::Readable(id) = *event else { return };
        while counter.get() < read_limit
            && let Incoming::Data(bytes) = connection.peek(id)
        {
            let length = bytes.len().min(read_limit - counter.get());
            connection.consume(id, length, buffers);
            counter.set(counter.get() + length);
        }
    });
    let id = pair.client.streams().open(Dir::Uni).unwrap();
    let mut stream = pair.client.send_stream(id);
    assert_eq!(
        stream.write(&create_test_data(UPLOAD_LENGTH)),
        Ok(UPLOAD_LENGTH)
    );
    stream.finish().unwrap();
    pair.run_for(Duration::from_secs(1));
    // The owner dies without a snapshot.
    pair.server.connection = None;

    let is_acknowledged = (pair.client_events.iter()).any(|event| {
        matches!(
            event,
            quinn_proto::Event::Stream(StreamEvent::Finished { .. })
        )
    });
    if is_acknowledged {
        UPLOAD_LENGTH - read_length.get()
    } else {
        0
    }
}

#[test]
#[should_panic(expected = "acknowledged bytes were unread when their owner died")]
fn known_issue_acknowledged_unread_bytes_die_with_their_owner() {
    assert_eq!(count_lost_acknowledged_bytes(UPLOAD_LENGTH), 0);
    let lost_length = count_lost_acknowledged_bytes(1_000);
    assert!(
        lost_length == 0,
        "{lost_length} acknowledged bytes were unread when their owner died"
    );
}
