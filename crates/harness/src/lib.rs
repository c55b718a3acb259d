//! Tests an [`Application`] in memory, with a handoff at every step.
//!
//! [`compare_handoffs`] runs one client script twice against production workers in virtual time:
//! once on a single node, and once with the connection moving between two nodes after each step.
//! State that the application forgets to save makes the two runs differ.
//!
//! ```
//! use quic_handoff_harness::compare_handoffs;
//! use quic_handoff_probe::Probe;
//!
//! let transcript = compare_handoffs(
//!     |_context| Probe::default(),
//!     |session| {
//!         let stream = session.open_stream();
//!         session.write(stream, &[7]);
//!     },
//! );
//! assert_eq!(transcript.close, Some((1, "unknown request kind 7".to_owned())));
//! ```

mod client;
mod site;

use std::time::Duration;

use quic_handoff_application::{Application, Direction, StreamId, WorkerContext};

pub use client::{StreamEnd, StreamTranscript, Transcript};

use client::Client;
use site::Site;

/// The virtual time of one step. It exceeds the cooldown between two handoffs.
pub const STEP_DURATION: Duration = Duration::from_millis(60);
/// The interval at which packets cross between the client and the site.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(1);
/// A write that makes no progress for this many steps fails the test.
const MAX_BLOCKED_STEPS: usize = 100;

/// Runs `script` without handoffs and with one after every step, and returns what the first
/// client got.
///
/// The nodes have the server IDs 1 and 2. Output that contains those needs a [`Session`] and a
/// comparison of its own.
///
/// # Panics
/// If any client gets different results in the two runs.
pub fn compare_handoffs<A: Application>(
    mut create_application: impl FnMut(WorkerContext) -> A,
    mut script: impl FnMut(&mut Session<A>),
) -> Transcript {
    let [expected, mut actual] = [Handoffs::Never, Handoffs::EveryStep]
        .map(|handoffs| run_script(&mut create_application, handoffs, &mut script).0);
    assert_eq!(expected, actual, "the run with handoffs (right) differs");
    actual.swap_remove(0)
}

/// Runs `script` with replication: once without a crash, and then once for each of its steps, with a
/// crash in that step. Returns what the first client got. It shows state that a checkpoint omits,
/// or that a stateless callback changes.
///
/// # Panics
/// If any client gets different results in two runs.
pub fn compare_takeovers<A: Application>(
    mut create_application: impl FnMut(WorkerContext) -> A,
    mut script: impl FnMut(&mut Session<A>),
) -> Transcript {
    let mut run_with_crash = |step| {
        let handoffs = Handoffs::CrashInStep(step);
        run_script(&mut create_application, handoffs, &mut script)
    };
    let (mut expected, step_count) = run_with_crash(usize::MAX);
    for step in 1..step_count {
        let actual = run_with_crash(step).0;
        assert_eq!(
            expected, actual,
            "the run with a crash in step {step} (right) differs"
        );
    }
    expected.swap_remove(0)
}

/// Returns what each client got, and the number of steps.
fn run_script<A: Application>(
    create_application: impl FnMut(WorkerContext) -> A,
    handoffs: Handoffs,
    script: impl FnOnce(&mut Session<A>),
) -> (Vec<Transcript>, usize) {
    let mut session = Session::connect(create_application, handoffs);
    script(&mut session);
    session.step();
    let transcripts = session.clients.into_iter().map(|client| client.transcript);
    (transcripts.collect(), session.step_count)
}

/// When a [`Session`] moves its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handoffs {
    /// A connection moves only to join a group.
    Never,
    /// The connection changes node at the end of each step, unless the application delays that.
    EveryStep,
    /// The nodes replicate. In the middle of this step the node with the connections crashes, and the
    /// other takes over. The first handshake is step 1.
    CrashInStep(usize),
}

impl Handoffs {
    fn has_replication(self) -> bool {
        matches!(self, Self::CrashInStep(_))
    }
}

/// One or more quinn clients that are connected to a site of two nodes. Each action takes one step.
///
/// The methods panic if the client cannot do what is asked, which fails the test.
pub struct Session<A: Application> {
    site: Site<A>,
    protocol: Vec<u8>,
    clients: Vec<Client>,
    /// The index of the client that acts.
    selected: usize,
    handoffs: Handoffs,
    step_count: usize,
    /// Set during [`Self::run_in_one_step`].
    is_step_deferred: bool,
    /// The number of further steps in which the nodes' packets do not reach the clients.
    outage_step_count: u128,
}

impl<A: Application> Session<A> {
    /// Connects with the application's first ALPN protocol.
    pub fn connect(create_application: impl FnMut(WorkerContext) -> A, handoffs: Handoffs) -> Self {
        let site = Site::new(create_application, handoffs.has_replication());
        let protocol = site.get_application(0).describe().protocols.swap_remove(0);
        Self::start(site, handoffs, protocol)
    }

    /// Connects with the ALPN `protocol`.
    pub fn connect_with_protocol(
        create_application: impl FnMut(WorkerContext) -> A,
        handoffs: Handoffs,
        protocol: &[u8],
    ) -> Self {
        Self::start(
            Site::new(create_application, handoffs.has_replication()),
            handoffs,
            protocol.to_vec(),
        )
    }

    fn start(site: Site<A>, handoffs: Handoffs, protocol: Vec<u8>) -> Self {
        let mut session = Self {
            site,
            protocol,
            clients: Vec::new(),
            selected: 0,
            handoffs,
            step_count: 0,
            is_step_deferred: false,
            outage_step_count: 0,
        };
        session.add_client();
        session
    }

    /// Connects another client, selects it, and returns its index. Clients start on nodes 1 and 2
    /// in turn, so the members of a group have to move to it.
    pub fn add_client(&mut self) -> usize {
        self.selected = self.clients.len();
        let certificate = self.site.certificate().clone();
        (self.clients).push(Client::connect(
            self.selected,
            certificate,
            self.protocol.clone(),
        ));
        self.step();
        assert!(self.get_client().is_connected(), "the handshake failed");
        self.selected
    }

    /// Makes the other methods act as the client with this `index`. The first has index 0.
    pub fn select_client(&mut self, index: usize) {
        assert!(index < self.clients.len(), "there is no client {index}");
        self.selected = index;
    }

    fn get_client(&mut self) -> &mut Client {
        &mut self.clients[self.selected]
    }

    /// Exchanges packets for [`STEP_DURATION`], and then hands the connections off.
    pub fn step(&mut self) {
        if self.is_step_deferred {
            return;
        }
        let is_path_open = self.outage_step_count == 0;
        self.outage_step_count = self.outage_step_count.saturating_sub(1);
        self.step_count += 1;
        let exchange_count = STEP_DURATION.as_millis() / EXCHANGE_INTERVAL.as_millis();
        for index in 0..exchange_count {
            // The takeover ends within the step, so the client's next datagram is not lost.
            if index == exchange_count / 2
                && self.handoffs == Handoffs::CrashInStep(self.step_count)
            {
                self.site.crash_owner();
            }
            self.site.advance_clock(EXCHANGE_INTERVAL);
            for (index, client) in self.clients.iter_mut().enumerate() {
                client.advance_clock(EXCHANGE_INTERVAL);
                client.transmit(|datagram| self.site.receive(index, datagram));
            }
            (self.site).run(|index, datagram| {
                if is_path_open {
                    self.clients[index].receive(datagram);
                }
            });
        }
        if self.handoffs == Handoffs::EveryStep {
            self.site.hand_off();
        }
    }

    /// Takes one step for all of `actions`, so that their frames share a packet if they fit.
    pub fn run_in_one_step(&mut self, actions: impl FnOnce(&mut Self)) {
        self.is_step_deferred = true;
        actions(self);
        self.is_step_deferred = false;
        self.step();
    }

    /// Drops the nodes' packets to all clients for `duration`, in whole steps.
    pub fn drop_replies(&mut self, duration: Duration) {
        self.outage_step_count = duration.as_micros().div_ceil(STEP_DURATION.as_micros());
    }

    /// Takes steps until `duration` has passed.
    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_micros().div_ceil(STEP_DURATION.as_micros()) {
            self.step();
        }
    }

    /// Opens a bidirectional stream. The server learns of it with its first bytes.
    pub fn open_stream(&mut self) -> StreamId {
        self.get_client().open_stream(Direction::Bidirectional)
    }

    /// Opens a unidirectional stream. The server learns of it with its first bytes.
    pub fn open_unidirectional_stream(&mut self) -> StreamId {
        self.get_client().open_stream(Direction::Unidirectional)
    }

    /// Sends `bytes` on `stream`, in more steps than one if flow control requires it.
    pub fn write(&mut self, stream: StreamId, mut bytes: &[u8]) {
        let mut blocked_steps = 0;
        while !bytes.is_empty() {
            let length = self.get_client().write(stream, bytes);
            bytes = &bytes[length..];
            blocked_steps = if length == 0 { blocked_steps + 1 } else { 0 };
            assert!(
                blocked_steps < MAX_BLOCKED_STEPS,
                "stream {stream} stays blocked"
            );
            self.step();
        }
    }

    /// Ends the client's side of `stream`.
    pub fn finish(&mut self, stream: StreamId) {
        self.get_client().finish(stream);
        self.step();
    }

    /// Sends RESET_STREAM.
    pub fn reset(&mut self, stream: StreamId, error_code: u32) {
        self.get_client().reset(stream, error_code);
        self.step();
    }

    /// Sends STOP_SENDING.
    pub fn stop(&mut self, stream: StreamId, error_code: u32) {
        self.get_client().stop(stream, error_code);
        self.step();
    }

    /// Sends one datagram.
    pub fn send_datagram(&mut self, payload: &[u8]) {
        self.get_client().send_datagram(payload);
        self.step();
    }

    /// Closes the connection.
    pub fn close(&mut self, error_code: u32, reason: &str) {
        self.get_client().close(error_code, reason);
        self.step();
    }

    /// Sets whether the client reads its streams. While it does not, flow control blocks the server.
    pub fn set_reading(&mut self, is_reading: bool) {
        self.get_client().is_reading = is_reading;
    }

    /// Delays each message between the nodes, so that a join or a commit takes time. It excludes
    /// [`Handoffs::EveryStep`].
    pub fn set_peer_delay(&mut self, delay: Duration) {
        self.site.set_peer_delay(delay);
    }

    /// Makes a node's handoff logic read a clock that is `duration` ahead, as after a long poll.
    pub fn set_processing_time(&mut self, duration: Duration) {
        self.site.set_processing_time(duration);
    }

    /// Drops the messages between the nodes for `duration`, from the next COMMIT on. After 150 ms the
    /// target gives that handoff up, and the source restores the states that it has saved.
    pub fn cut_link_at_next_commit(&mut self, duration: Duration) {
        self.site.cut_link_at_next_commit(duration);
    }

    /// Delays the next OFFER to node 1 (`node_index` 0) or node 2 (`node_index` 1), and the messages
    /// of the next 105 ms. The source gives that handoff up, and the target restores it too late.
    pub fn delay_next_offer(&mut self, node_index: usize, delay: Duration) {
        self.site.delay_next_offer(node_index, delay);
    }

    /// Moves everything from node 1 (`node_index` 0) or node 2 (`node_index` 1) to the other in the
    /// following steps, until [`cancel_drain`](Self::cancel_drain). It needs [`Handoffs::Never`].
    pub fn start_drain(&mut self, node_index: usize) {
        self.site.start_drain(node_index);
    }

    /// Ends [`start_drain`](Self::start_drain). Handoffs that have frozen their connections continue.
    pub fn cancel_drain(&mut self, node_index: usize) {
        self.site.cancel_drain(node_index);
    }

    /// Closes the connections of a node, as one does that must stop and has no target for them.
    pub fn close_connections(&mut self, node_index: usize) {
        self.site.close_connections(node_index);
    }

    /// What the client has got so far.
    pub fn transcript(&self) -> &Transcript {
        &self.clients[self.selected].transcript
    }

    /// The number of completed handoffs.
    pub fn count_handoffs(&self) -> u64 {
        self.site.count_handoffs()
    }

    /// The number of connections that a standby has taken over.
    pub fn count_takeovers(&self) -> u64 {
        self.site.count_takeovers()
    }

    /// The number of connections that handoffs have lost.
    pub fn count_lost_connections(&self) -> u64 {
        self.site.count_lost_connections()
    }

    /// The application on node 1 (`node_index` 0) or node 2 (`node_index` 1).
    pub fn get_application(&self, node_index: usize) -> &A {
        self.site.get_application(node_index)
    }
}
