//! HTTP/3 and WebTransport over the probe application. Handoffs never change the output, and a
//! damaged saved state is refused or runs without a panic.

#![no_main]

use std::time::Duration;

use arbitrary::Arbitrary;
use quic_handoff_application::{Application, Event, Incoming, StreamError, StreamId};
use quic_handoff_fuzz::Patch;
use quic_handoff_fuzz::memory_connection::MemoryConnection;
use quic_handoff_probe::Probe;
use quic_handoff_webtransport::WebTransport;

/// Valid units of a stream: the control stream with SETTINGS, an extended CONNECT request, both
/// data stream headers, a close capsule, and two probe requests.
const MESSAGES: [&[u8]; 8] = [
    b"",
    b"\x00\x04\x02\x33\x01",
    b"\x01\x20\x00\x00\xcf\xd7\xc1\x50\x01a\x27\x02:protocol\x0cwebtransport",
    b"\x40\x41\x00",
    b"\x40\x54\x00",
    b"\x00\x08\x68\x43\x05\0\0\0\x07!",
    b"\x40\x41\x00\0\0\0\0\x01\0\0\0\x02x",
    b"\x40\x41\x00\x01\x01\0\0\0\0\0\0\0",
];

#[derive(Arbitrary, Debug)]
enum Action {
    Write {
        message_index: u8,
        patch: Option<Patch>,
    },
    End {
        reset_code: Option<u64>,
    },
    Stop {
        error_code: u64,
    },
    Datagram(Vec<u8>),
    GrantCredit(u8),
    Wait {
        millis: u16,
    },
    HandOff,
    DamageState(Patch),
}

/// Applies an action of the client to `connection`, and returns the resulting event.
fn apply_action<'a>(
    connection: &mut MemoryConnection,
    id: StreamId,
    action: &'a Action,
) -> Option<Event<'a>> {
    let exists = id.is_client_initiated() || connection.streams.contains_key(&id);
    let can_read = exists && (id.is_bidirectional() || id.is_client_initiated());
    let can_write = exists && (id.is_bidirectional() || !id.is_client_initiated());
    match action {
        Action::Write { .. } | Action::End { .. }
            if !can_read || connection.get_stream(id).input_end.is_some() =>
        {
            None
        }
        Action::Write {
            message_index,
            patch,
        } => {
            let mut message = MESSAGES[usize::from(*message_index) % MESSAGES.len()].to_vec();
            patch.iter().for_each(|patch| patch.apply(&mut message));
            connection.get_stream(id).input.extend(message);
            Some(Event::Readable(id))
        }
        Action::End { reset_code } => {
            connection.get_stream(id).input_end =
                Some(reset_code.map_or(Incoming::Finished, Incoming::Reset));
            Some(Event::Readable(id))
        }
        &Action::Stop { error_code } if can_write => {
            connection.get_stream(id).write_error = Some(StreamError::Stopped(error_code));
            Some(Event::Stopped {
                stream: id,
                error_code,
            })
        }
        Action::GrantCredit(length) if can_write => {
            connection.credit += usize::from(*length);
            Some(Event::Writable(id))
        }
        Action::Datagram(payload) => Some(Event::Datagram(payload)),
        &Action::Wait { millis } => {
            connection.age += Duration::from_millis(millis.into());
            connection
                .timer
                .take_if(|deadline| *deadline <= connection.age)?;
            Some(Event::Timer)
        }
        _ => None,
    }
}

fn run_actions(credit: u8, actions: &[(u8, Action)], has_handoffs: bool) -> MemoryConnection {
    let mut application = WebTransport(Probe::default());
    let version = application.describe().state_version;
    let mut connection = MemoryConnection::default();
    connection.credit = credit.into();
    let mut state = application.accept(&mut connection);
    for (stream, action) in actions.iter().take(64) {
        if connection.close_code.is_some() {
            break;
        }
        let mut bytes = Vec::new();
        match action {
            Action::HandOff if has_handoffs && application.can_freeze(&state) => {
                application.save(&state, &mut bytes);
                state = application.restore(version, &bytes).unwrap();
                application.activate(&mut state, &mut connection);
            }
            Action::DamageState(patch) if application.can_freeze(&state) => {
                application.save(&state, &mut bytes);
                patch.apply(&mut bytes);
                state = application.restore(version, &bytes).unwrap_or(state);
                application.estimate_state_size(&state);
            }
            _ => {
                let id = StreamId(u64::from(stream % 20));
                if let Some(event) = apply_action(&mut connection, id, action) {
                    application.handle_event(&mut state, &mut connection, event);
                }
            }
        }
    }
    connection
}

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<(u8, Action)>)| {
    let (opens_session, credit, mut actions) = input;
    if opens_session {
        let create_write = |message_index| Action::Write {
            message_index,
            patch: None,
        };
        actions.splice(..0, [(2, create_write(1)), (0, create_write(2))]);
    }
    assert_eq!(
        run_actions(credit, &actions, false),
        run_actions(credit, &actions, true)
    );
});
