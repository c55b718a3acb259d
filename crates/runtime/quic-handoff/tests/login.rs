//! The `login` example, whose calls run once whenever its connections move.

#[path = "../examples/login/application.rs"]
mod application;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use application::{Database, Login, REFUSED};
use quic_handoff_harness::{Handoffs, Session};
use tokio::runtime::Runtime;

/// It exceeds what a stream accepts while the client does not read.
const RECEIPT_LENGTH: usize = 3 << 20;

#[derive(Clone)]
struct Recorder {
    server_name: &'static str,
    calls: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Database for Recorder {
    async fn check_login(self, server_name: String) -> bool {
        self.calls.lock().unwrap().push(b"login".to_vec());
        server_name == self.server_name
    }

    async fn purchase(self, item: Vec<u8>) -> Vec<u8> {
        self.calls.lock().unwrap().push(item.clone());
        item.repeat(RECEIPT_LENGTH / item.len())
    }
}

struct Shop {
    /// Its tasks run only in [`Shop::finish_calls`].
    runtime: Runtime,
    database: Recorder,
    session: Session<Login<Recorder>>,
}

impl Shop {
    fn connect(server_name: &'static str, handoffs: Handoffs) -> Self {
        let runtime = (tokio::runtime::Builder::new_current_thread().build()).unwrap();
        let calls = Arc::default();
        let database = Recorder { server_name, calls };
        let create = |context| Login::new(context, runtime.handle().clone(), database.clone());
        Self {
            session: Session::connect(create, handoffs),
            runtime,
            database,
        }
    }

    fn finish_calls(&mut self) {
        self.runtime.block_on(async {
            while self.runtime.metrics().num_alive_tasks() > 0 {
                tokio::task::yield_now().await;
            }
        });
        self.session.run_for(Duration::from_millis(120));
    }

    fn order_item(&mut self, item: &[u8]) -> quic_handoff::StreamId {
        let stream = self.session.open_stream();
        self.session.write(stream, item);
        self.session.finish(stream);
        stream
    }

    fn list_calls(&self) -> Vec<Vec<u8>> {
        self.database.calls.lock().unwrap().clone()
    }
}

#[test]
fn input_waits_for_the_one_login_call_and_a_refused_client_reaches_no_handler() {
    for (server_name, is_accepted) in [("localhost", true), ("other", false)] {
        let mut shop = Shop::connect(server_name, Handoffs::EveryStep);
        shop.session.send_datagram(b"a");
        shop.session.send_datagram(b"b");
        assert_eq!(shop.session.count_handoffs(), 0);
        assert!(shop.session.transcript().datagrams.is_empty());

        shop.finish_calls();
        assert_eq!(shop.list_calls(), [b"login"]);
        let transcript = shop.session.transcript();
        if is_accepted {
            assert_eq!(transcript.datagrams, [b"a", b"b"]);
            assert!(shop.session.count_handoffs() > 0);
        } else {
            assert!(transcript.datagrams.is_empty());
            assert_eq!(transcript.close, Some((REFUSED, "the login failed".into())));
        }
    }
}

#[test]
fn purchases_around_a_drain_run_once_and_their_large_receipts_arrive() {
    let mut shop = Shop::connect("localhost", Handoffs::Never);
    shop.finish_calls();
    shop.session.set_reading(false);
    let first_stream = shop.order_item(b"hat");
    shop.session.start_drain(0);
    shop.session.step();
    let second_stream = shop.order_item(b"axe");
    shop.finish_calls();
    assert_eq!(shop.list_calls(), [&b"login"[..], b"hat"]);
    shop.session.run_for(Duration::from_secs(1));
    assert_eq!(shop.session.count_handoffs(), 1);

    shop.finish_calls();
    shop.session.set_reading(true);
    shop.session.run_for(Duration::from_secs(3));
    assert_eq!(shop.list_calls(), [&b"login"[..], b"hat", b"axe"]);
    for (stream, item) in [(first_stream, b"hat"), (second_stream, b"axe")] {
        let receipt = &shop.session.transcript().streams[&stream].bytes;
        assert!(*receipt == item.repeat(RECEIPT_LENGTH / 3), "{stream}");
    }
}

#[test]
fn deferred_purchase_runs_although_its_client_has_closed() {
    for is_drain_cancelled in [false, true] {
        let mut shop = Shop::connect("localhost", Handoffs::Never);
        shop.finish_calls();
        shop.order_item(b"hat");
        shop.session.start_drain(0);
        shop.session.step();
        shop.order_item(b"axe");
        shop.session.close(0, "");
        if is_drain_cancelled {
            shop.session.cancel_drain(0);
        }
        shop.finish_calls();
        shop.session.run_for(Duration::from_secs(1));
        shop.finish_calls();
        assert_eq!(shop.list_calls(), [&b"login"[..], b"hat", b"axe"]);
    }
}
