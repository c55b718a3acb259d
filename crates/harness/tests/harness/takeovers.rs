//! The application's side of replication.

use std::time::Duration;

use quic_handoff_application::{Application, Connection, Descriptor, Event, Notice, RestoreError};
use quic_handoff_harness::{Handoffs, Session, compare_takeovers};

/// Its round trip is too short to make a standby late.
const PEER_DELAY: Duration = Duration::from_millis(8);

/// Appends each datagram to a history, and answers with all of that. It only echoes `ping`.
#[derive(Default)]
struct Recorder {
    marks_changes_stateless: bool,
    /// The connection's age at each request for a commit, and at each notice.
    request_ages: Vec<Duration>,
    commit_ages: Vec<Duration>,
}

#[derive(Default)]
struct History {
    bytes: Vec<u8>,
    saved_length: usize,
}

impl Application for Recorder {
    type State = History;

    fn describe(&self) -> Descriptor {
        Descriptor::new("recorder", b"recorder")
    }

    fn accept(&mut self, _connection: &mut dyn Connection) -> History {
        History::default()
    }

    fn handle_event(
        &mut self,
        state: &mut History,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let Event::Datagram(payload) = event else {
            return;
        };
        if payload == b"ping" || self.marks_changes_stateless {
            connection.mark_stateless();
        }
        if payload == b"ping" {
            return connection.send_datagram(&[payload]).unwrap();
        }
        state.bytes.extend(payload);
        connection.send_datagram(&[&state.bytes]).unwrap();
        if !self.marks_changes_stateless {
            connection.request_commit();
            self.request_ages.push(connection.age());
        }
    }

    fn handle_notice(
        &mut self,
        _: &mut History,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        connection.mark_stateless();
        if matches!(notice, Notice::Committed) {
            self.commit_ages.push(connection.age());
        }
    }

    fn save(&self, state: &History, output: &mut Vec<u8>) {
        output.extend(&state.bytes);
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<History, RestoreError> {
        let mut state = History::default();
        self.apply_changes(&mut state, version, bytes)?;
        Ok(state)
    }

    fn save_changes(&self, state: &mut History, output: &mut Vec<u8>) -> bool {
        output.extend(&state.bytes[state.saved_length..]);
        state.saved_length = state.bytes.len();
        true
    }

    fn apply_changes(&self, state: &mut History, _: u32, bytes: &[u8]) -> Result<(), RestoreError> {
        state.bytes.extend(bytes);
        state.saved_length = state.bytes.len();
        Ok(())
    }
}

fn send_letters(session: &mut Session<Recorder>) {
    for payload in [&b"a"[..], b"b", b"ping", b"c"] {
        session.send_datagram(payload);
    }
}

#[test]
fn incremental_state_survives_a_crash_in_any_step() {
    let transcript = compare_takeovers(|_| Recorder::default(), send_letters);
    assert_eq!(transcript.datagrams, [&b"a"[..], b"ab", b"ping", b"abc"]);
}

#[test]
#[should_panic(expected = "the run with a crash in step 2 (right) differs")]
fn comparison_rejects_a_stateless_callback_that_changes_state() {
    let create = |_| Recorder {
        marks_changes_stateless: true,
        ..Recorder::default()
    };
    compare_takeovers(create, send_letters);
}

#[test]
fn state_survives_the_restarts_of_its_replica() {
    let mut session = Session::connect(|_| Recorder::default(), Handoffs::CrashInStep(250));
    (0..=255).for_each(|byte| session.send_datagram(&[byte]));
    assert_eq!(session.count_takeovers(), 1);
    assert_eq!(session.transcript().datagrams[255], Vec::from_iter(0..=255));
}

#[test]
fn notice_waits_for_a_round_trip_to_the_standby_only_if_there_is_one() {
    for (handoffs, min_delay) in [
        (Handoffs::Never, Duration::ZERO),
        (Handoffs::CrashInStep(usize::MAX), 2 * PEER_DELAY),
    ] {
        let mut session = Session::connect(|_| Recorder::default(), handoffs);
        session.set_peer_delay(PEER_DELAY);
        session.send_datagram(b"a");
        let recorder = session.get_application(0);
        assert_eq!(recorder.commit_ages.len(), 1);
        let delay = recorder.commit_ages[0] - recorder.request_ages[0];
        assert!(
            (min_delay..min_delay + PEER_DELAY).contains(&delay),
            "{delay:?}"
        );
    }
}
