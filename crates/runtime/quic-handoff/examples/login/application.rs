//! Logs clients in and sells them items, through asynchronous calls that must not run twice.
//!
//! A client sends an item's name on a stream, ends it, and gets a receipt. Its datagrams are echoed.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, Sender};
use std::task::Waker;

use quic_handoff::{
    Application, Connection, ConnectionKey, Connections, Descriptor, Event, Incoming, Instant,
    RestoreError, StreamId, WorkerContext,
};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

pub const REFUSED: u64 = 1;
const MAX_ITEM_LENGTH: usize = 256;

/// What the example calls in place of a database or an HTTP service.
pub trait Database: Clone + Send + 'static {
    fn check_login(self, server_name: String) -> impl Future<Output = bool> + Send;

    /// Returns the receipt.
    fn purchase(self, item: Vec<u8>) -> impl Future<Output = Vec<u8>> + Send;
}

#[derive(Default, Serialize, Deserialize)]
pub struct Client {
    running_call_count: usize,
    purchases: BTreeMap<u64, Purchase>,
}

#[derive(Serialize, Deserialize)]
enum Purchase {
    Reading(Vec<u8>),
    /// The item's name is complete, and the call waits for the end of a handoff.
    Deferred(Vec<u8>),
    Running,
    /// The part of the receipt that the stream has not accepted yet.
    Replying(Vec<u8>),
}

enum CallResult {
    Login(bool),
    Receipt(StreamId, Vec<u8>),
}

pub struct Login<D> {
    database: D,
    runtime: Handle,
    waker: Waker,
    result_sender: Sender<(ConnectionKey, CallResult)>,
    results: Receiver<(ConnectionKey, CallResult)>,
}

impl<D: Database> Login<D> {
    pub fn new(context: WorkerContext, runtime: Handle, database: D) -> Self {
        let (result_sender, results) = mpsc::channel();
        Self {
            database,
            runtime,
            waker: context.waker,
            result_sender,
            results,
        }
    }

    /// The connection stays on this worker until `poll` has the result of `call`.
    fn start_call(
        &self,
        client: &mut Client,
        key: ConnectionKey,
        call: impl Future<Output = CallResult> + Send + 'static,
    ) {
        client.running_call_count += 1;
        let (sender, waker) = (self.result_sender.clone(), self.waker.clone());
        self.runtime.spawn(async move {
            let _ = sender.send((key, call.await));
            waker.wake();
        });
    }

    fn start_deferred_calls(&self, client: &mut Client, connection: &mut dyn Connection) {
        for id in Vec::from_iter(client.purchases.keys().copied()) {
            self.advance_purchase(client, connection, StreamId(id));
        }
    }

    fn advance_purchase(
        &self,
        client: &mut Client,
        connection: &mut dyn Connection,
        stream: StreamId,
    ) {
        let purchase = client.purchases.remove(&stream.0);
        let mut purchase = purchase.unwrap_or(Purchase::Reading(Vec::new()));
        loop {
            purchase = match purchase {
                Purchase::Reading(mut item) => match connection.peek(stream) {
                    Incoming::Data(bytes) if item.len() + bytes.len() <= MAX_ITEM_LENGTH => {
                        let length = bytes.len();
                        item.extend(bytes);
                        connection.consume(stream, length);
                        Purchase::Reading(item)
                    }
                    Incoming::Finished => Purchase::Deferred(item),
                    Incoming::Pending => break client.insert(stream, Purchase::Reading(item)),
                    Incoming::Closed => break,
                    _ => {
                        connection.stop(stream, REFUSED);
                        break connection.reset(stream, REFUSED);
                    }
                },
                Purchase::Deferred(item) if !connection.is_preparing_freeze() => {
                    let receipt = self.database.clone().purchase(item);
                    let call = async move { CallResult::Receipt(stream, receipt.await) };
                    self.start_call(client, connection.key(), call);
                    Purchase::Running
                }
                Purchase::Replying(mut receipt) => match connection.write(stream, &receipt) {
                    Ok(length) if length < receipt.len() => {
                        break client.insert(stream, Purchase::Replying(receipt.split_off(length)));
                    }
                    _ => break connection.finish(stream),
                },
                Purchase::Deferred(_) | Purchase::Running => break client.insert(stream, purchase),
            }
        }
    }
}

impl Client {
    fn insert(&mut self, stream: StreamId, purchase: Purchase) {
        self.purchases.insert(stream.0, purchase);
    }
}

impl<D: Database> Application for Login<D> {
    type State = Client;

    fn describe(&self) -> Descriptor {
        Descriptor::new("login", b"login/1")
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> Client {
        connection.hold_input();
        let mut client = Client::default();
        let server_name = connection.server_name().unwrap_or_default().to_owned();
        let verdict = self.database.clone().check_login(server_name);
        let call = async move { CallResult::Login(verdict.await) };
        self.start_call(&mut client, connection.key(), call);
        client
    }

    fn handle_event(&mut self, client: &mut Client, connection: &mut dyn Connection, event: Event) {
        match event {
            Event::Datagram(payload) => _ = connection.send_datagram(&[payload]),
            Event::Readable(stream) | Event::Writable(stream) | Event::Stopped { stream, .. } => {
                self.advance_purchase(client, connection, stream);
            }
            _ => {}
        }
    }

    fn poll(&mut self, connections: &mut dyn Connections<Client>) -> Instant {
        for (key, mut result) in self.results.try_iter() {
            // It fails only if the connection has closed.
            let _ = connections.access(key, &mut |client, connection| {
                client.running_call_count -= 1;
                match &mut result {
                    CallResult::Login(true) => connection.admit(),
                    CallResult::Login(false) => connection.close(REFUSED, "the login failed"),
                    CallResult::Receipt(stream, receipt) => {
                        client.insert(*stream, Purchase::Replying(std::mem::take(receipt)));
                        self.advance_purchase(client, connection, *stream);
                    }
                }
            });
        }
        Instant::NEVER
    }

    /// Keeps a closed connection until its deferred calls have started.
    fn count_pending_input(&self, client: &Client) -> usize {
        let is_deferred = |purchase: &&Purchase| matches!(purchase, Purchase::Deferred(_));
        client.purchases.values().filter(is_deferred).count()
    }

    fn can_freeze(&self, client: &Client) -> bool {
        client.running_call_count == 0
    }

    fn cancel_freeze(&mut self, client: &mut Client, connection: &mut dyn Connection) {
        self.start_deferred_calls(client, connection);
    }

    fn activate(&mut self, client: &mut Client, connection: &mut dyn Connection) {
        self.start_deferred_calls(client, connection);
    }

    fn save(&self, client: &Client, output: &mut Vec<u8>) {
        postcard::to_io(client, output).expect("postcard encodes each field of Client");
    }

    fn restore(&self, _version: u32, bytes: &[u8]) -> Result<Client, RestoreError> {
        Ok(postcard::from_bytes(bytes)?)
    }
}
