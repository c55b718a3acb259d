//! A node drains while a client that has closed still has acknowledged input there.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use quic_handoff::admin::{DrainOptions, DrainPhase, TimeoutAction};
use quic_handoff::{Connection, Event, Incoming};
use quic_handoff_cluster::SERVER_NAME;

use crate::quinn_endpoint::create_endpoint;
use crate::support::{Controls, Site, wait_until};

const UPLOAD_SIZE: usize = 200_000;
const UPLOAD_COUNT: usize = 5;

/// Whether one node reads, and what it has read.
#[derive(Default)]
pub struct HeldInput {
    is_reading: AtomicBool,
    byte_count: AtomicUsize,
    end_count: AtomicUsize,
}

impl HeldInput {
    pub fn hold_connection(connection: &mut dyn Connection) {
        connection.hold_input();
        connection.set_timer(Some(connection.age() + Duration::from_millis(20)));
    }

    pub fn handle_event(&self, connection: &mut dyn Connection, event: Event<'_>) {
        match event {
            Event::Timer if self.is_reading.load(Ordering::Relaxed) => connection.admit(),
            Event::Timer => Self::hold_connection(connection),
            Event::Readable(stream) => loop {
                let length = match connection.peek(stream) {
                    Incoming::Data(bytes) => bytes.len(),
                    end => {
                        let count = usize::from(end == Incoming::Finished);
                        self.end_count.fetch_add(count, Ordering::Relaxed);
                        return;
                    }
                };
                connection.consume(stream, length);
                self.byte_count.fetch_add(length, Ordering::Relaxed);
            },
            _ => {}
        }
    }
}

/// Each client closes once its whole stream is acknowledged.
async fn upload_and_close(site: &Site) {
    let endpoint = create_endpoint(&site.cluster, quic_handoff_probe::PROTOCOL);
    for _ in 0..UPLOAD_COUNT {
        let connecting = endpoint.connect(site.cluster.service_address(), SERVER_NAME);
        let connection = connecting.unwrap().await.unwrap();
        let mut stream = connection.open_uni().await.unwrap();
        stream.write_all(&vec![1; UPLOAD_SIZE]).await.unwrap();
        stream.finish().unwrap();
        assert_eq!(stream.stopped().await, Ok(None));
        connection.close(0_u8.into(), b"");
    }
    endpoint.wait_idle().await;
}

fn upload_to_first_node(site: &Site) {
    site.cluster.cordon(1).unwrap();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    (runtime.enable_all().build().unwrap()).block_on(upload_and_close(site));
    site.cluster.undrain(1).unwrap();
}

#[test]
fn drain_moves_the_unread_input_of_closed_connections() {
    let create_controls = |_| Controls {
        held_input: Some(HeldInput::default()),
        ..Controls::default()
    };
    let site = Site::start_with_controls(2, 1, |_| {}, create_controls);
    upload_to_first_node(&site);

    let progress = site.drain(0);
    assert_eq!(progress.phase, DrainPhase::SafeToStop, "{progress:?}");
    assert_eq!(
        (progress.lost, progress.unrecovered),
        (0, 0),
        "{progress:?}"
    );
    let input = site.nodes[1].1.held_input.as_ref().unwrap();
    input.is_reading.store(true, Ordering::Relaxed);
    wait_until(|| site.get_status(1).connections == 0);
    assert_eq!(
        input.byte_count.load(Ordering::Relaxed),
        UPLOAD_COUNT * UPLOAD_SIZE
    );
    assert_eq!(input.end_count.load(Ordering::Relaxed), UPLOAD_COUNT);
}

#[test]
fn drain_that_closes_at_its_timeout_counts_the_unread_input_that_it_discards() {
    let create_controls = |_| Controls {
        held_input: Some(HeldInput::default()),
        delays_handoffs: true,
        ..Controls::default()
    };
    let site = Site::start_with_controls(2, 1, |_| {}, create_controls);
    upload_to_first_node(&site);
    let connection_count = site.get_status(0).connections;
    assert!(connection_count > 0);
    let options = DrainOptions {
        timeout_ms: 2_000,
        on_timeout: TimeoutAction::Close,
        ..DrainOptions::default()
    };
    let mut admin = site.cluster.connect_admin(0).unwrap();
    let progress = admin.run_drain(&options, |_| {}).unwrap();
    assert_eq!(progress.lost, connection_count, "{progress:?}");
}
