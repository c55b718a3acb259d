//! The rooms protocol, with clients on two nodes and a handoff after every step.

use std::time::Duration;

use quic_handoff_application::StreamId;
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_rooms::Rooms;
use quic_handoff_rooms::protocol::{MemberId, Request, Response, RoomEvent, Voice};

const CONTROL: StreamId = StreamId(0);

/// Runs `test` once without handoffs and once with them, each time with clients 0 and 1 in one room.
fn run_in_room(test: impl Fn(&mut Session<Rooms>, [MemberId; 2])) {
    for handoffs in [Handoffs::Never, Handoffs::EveryStep] {
        let mut session = Session::connect(|_| Rooms::default(), handoffs);
        let first = join_room(&mut session, "lobby");
        session.add_client();
        let second = join_room(&mut session, "lobby");
        test(&mut session, [first, second]);
    }
}

fn encode_requests(requests: &[Request<'_>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    requests
        .iter()
        .for_each(|request| request.encode(&mut bytes));
    bytes
}

fn join_room(session: &mut Session<Rooms>, name: &str) -> MemberId {
    assert_eq!(session.open_stream(), CONTROL);
    session.write(CONTROL, &encode_requests(&[Request::Join(name)]));
    match list_responses(session).first() {
        Some(Response::Joined { member_id, .. }) => *member_id,
        other => panic!("expected JOINED, got {other:?}"),
    }
}

fn list_responses(session: &Session<Rooms>) -> Vec<Response<'_>> {
    let mut bytes = &session.transcript().streams[&CONTROL].bytes[..];
    let decode_next = || {
        let (response, size) = Response::decode(bytes).unwrap()?;
        bytes = &bytes[size..];
        Some(response)
    };
    std::iter::from_fn(decode_next).collect()
}

fn list_events(session: &Session<Rooms>) -> Vec<(u64, MemberId, RoomEvent<'_>)> {
    let to_event = |response| match response {
        Response::Event {
            sequence,
            member_id,
            event,
            ..
        } => Some((sequence, member_id, event)),
        _ => None,
    };
    list_responses(session)
        .into_iter()
        .filter_map(to_event)
        .collect()
}

fn encode_voice(member_id: MemberId, payload: &[u8]) -> Vec<u8> {
    let mut datagram = Vec::new();
    Voice { member_id, payload }.encode(&mut datagram);
    datagram
}

#[test]
fn members_get_the_same_numbered_events_from_requests_split_at_any_byte() {
    run_in_room(|session, [first, second]| {
        let requests = [
            Request::Chat(b"hi"),
            Request::Leave,
            Request::Chat(b"ignored"),
        ];
        (encode_requests(&requests).into_iter()).for_each(|byte| session.write(CONTROL, &[byte]));
        let expected = [
            (0, first, RoomEvent::MemberJoined),
            (1, second, RoomEvent::MemberJoined),
            (2, second, RoomEvent::Chat(b"hi")),
            (3, second, RoomEvent::MemberLeft),
        ];
        assert_eq!(list_events(session), expected[1..]);
        assert!(
            matches!(&list_responses(session)[0], Response::Joined { members, .. } if *members == [first])
        );
        session.select_client(0);
        assert_eq!(list_events(session), expected);
    });
}

#[test]
fn voice_reaches_the_others_only_with_the_senders_id_and_within_the_limit() {
    run_in_room(|session, [first, second]| {
        let frame = encode_voice(second, &[7; 1024]);
        for datagram in [
            &frame,
            &encode_voice(first, b"forged"),
            &encode_voice(second, &[7; 1025]),
            &vec![1],
        ] {
            session.send_datagram(datagram);
        }
        assert!(session.transcript().datagrams.is_empty());
        session.select_client(0);
        assert_eq!(session.transcript().datagrams, [frame]);
    });
}

#[test]
fn pipelined_requests_change_rooms_in_order_and_an_empty_room_ends() {
    run_in_room(|session, _| {
        let visit = [Request::Leave, Request::Join("other"), Request::Chat(b"a")];
        session.write(CONTROL, &encode_requests(&[visit, visit].concat()));
        session.step();
        let sequences: Vec<_> = list_events(session).iter().map(|event| event.0).collect();
        assert_eq!(sequences, [1, 2, 0, 1, 2, 0, 1]);
    });
}

#[test]
fn end_of_the_stream_or_the_connection_leaves_the_room() {
    let endings: [fn(&mut Session<Rooms>); 4] = [
        |session| {
            session.finish(CONTROL);
            assert_eq!(
                session.transcript().streams[&CONTROL].end,
                Some(StreamEnd::Finished)
            );
        },
        |session| session.reset(CONTROL, 5),
        |session| session.stop(CONTROL, 5),
        |session| session.close(0, ""),
    ];
    for end_membership in endings {
        run_in_room(|session, [_, second]| {
            end_membership(session);
            session.select_client(0);
            assert_eq!(
                list_events(session)[2..],
                [(2, second, RoomEvent::MemberLeft)]
            );
        });
    }
}

#[test]
fn invalid_request_closes_its_connection_with_a_reason() {
    for (bytes, expected) in [
        (&b"\x09\x00\x00"[..], "unknown frame type 9"),
        (
            b"\x03\x10\x01",
            "length 4097 of frame type 3 must be from 0 to 4096",
        ),
        (b"\x01\x00\x01a", "JOIN in a room, before LEAVE"),
    ] {
        run_in_room(|session, _| {
            session.write(CONTROL, bytes);
            assert_eq!(session.transcript().close, Some((1, expected.to_owned())));
        });
    }
}

#[test]
fn flood_of_chat_is_delayed_and_closes_only_a_member_that_does_not_read() {
    run_in_room(|session, [first, _]| {
        session.select_client(0);
        session.set_reading(false);
        session.select_client(1);
        session.write(CONTROL, &encode_requests(&[Request::Chat(&[0; 4093]); 24]));
        assert!(list_events(session).len() < 20);
        session.write(CONTROL, &encode_requests(&[Request::Chat(&[0; 4093]); 476]));
        session.run_for(Duration::from_secs(65));
        let events = list_events(session);
        assert_eq!(events.len(), 502);
        assert!(
            events
                .iter()
                .any(|event| (event.1, event.2) == (first, RoomEvent::MemberLeft))
        );
        session.select_client(0);
        assert!(matches!(session.transcript().close, Some((2, _))));
    });
}

#[test]
fn batched_joins_and_leaves_reach_each_member_without_gaps_across_a_drain() {
    const CLIENT_COUNT: usize = 120;
    let mut session = Session::connect(|_| Rooms::default(), Handoffs::Never);
    join_room(&mut session, "lobby");
    (1..CLIENT_COUNT).for_each(|_| _ = session.add_client());
    let send_request = |session: &mut Session<Rooms>, index, request| {
        session.select_client(index);
        session.write(CONTROL, &encode_requests(&[request]));
    };
    session.run_in_one_step(|session| {
        for index in 1..CLIENT_COUNT {
            session.select_client(index);
            session.open_stream();
            send_request(session, index, Request::Join("lobby"));
        }
    });
    session.run_for(Duration::from_millis(600));
    let handoff_count = session.count_handoffs();
    session.run_in_one_step(|session| {
        (100..CLIENT_COUNT).for_each(|index| send_request(session, index, Request::Leave));
        session.start_drain(0);
    });
    session.step();
    assert_eq!(
        session.count_handoffs() - handoff_count,
        CLIENT_COUNT as u64
    );
    for index in 0..CLIENT_COUNT {
        session.select_client(index);
        let Response::Joined {
            member_id, members, ..
        } = &list_responses(&session)[0]
        else {
            panic!("client {index} has no JOINED");
        };
        let events = list_events(&session);
        let (first, last) = (events[0], events[events.len() - 1]);
        assert_eq!(
            first,
            (members.len() as u64, *member_id, RoomEvent::MemberJoined)
        );
        assert!(events.iter().map(|event| event.0).eq(first.0..=last.0));
        match index {
            ..100 => assert_eq!(last.0, 139),
            _ => assert_eq!((last.1, last.2), (*member_id, RoomEvent::MemberLeft)),
        }
    }
}
