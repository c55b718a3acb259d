//! The same server inside the WebTransport layer.

use quic_handoff_async::AsyncApplication;
use quic_handoff_harness::{Handoffs, STEP_DURATION, Session, StreamEnd};
use quic_handoff_webtransport::WebTransport;
use wtransport_proto::qpack::{Decoder, Encoder};

use crate::support::TestServer;

#[test]
fn browser_gets_the_result_of_accept_and_then_its_replies() {
    for (refuses_clients, expected_status) in [(false, "200"), (true, "403")] {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        let server = TestServer {
            accept_duration: STEP_DURATION,
            refuses_clients,
            ..TestServer::default()
        };
        let create = |it| {
            WebTransport(AsyncApplication::new(
                it,
                runtime.handle().clone(),
                server.clone(),
            ))
        };
        let mut client = Session::connect_with_protocol(create, Handoffs::EveryStep, b"h3");
        // The control stream's type, and SETTINGS_H3_DATAGRAM = 1.
        let control = client.open_unidirectional_stream();
        client.write(control, &[0x00, 0x04, 0x02, 0x33, 0x01]);
        let fields = Encoder::encode([
            (":method", "CONNECT"),
            (":protocol", "webtransport"),
            (":scheme", "https"),
            (":authority", "localhost"),
            (":path", "/"),
        ]);
        let [connect, request] = [client.open_stream(), client.open_stream()];
        client.write(
            connect,
            &[&[0x01, 0x40, fields.len() as u8][..], &fields].concat(),
        );
        client.write(request, b"\x40\x41\x00100 buy sword");
        client.finish(request);
        assert_eq!(server.effects.borrow().len(), 0);
        for _ in 0..5 {
            server.clock.send_modify(|now| *now += STEP_DURATION);
            client.step();
        }
        let streams = &client.transcript().streams;
        let head = &streams[&connect].bytes;
        assert_eq!(
            Decoder::decode(&head[2..][..head[1].into()]).unwrap()[":status"],
            expected_status
        );
        match refuses_clients {
            true => assert_eq!(server.effects.borrow()[..], ["close after 0"]),
            false => {
                let reply = &streams[&request];
                assert_eq!(
                    (&reply.bytes[..], reply.end),
                    (&b"1 sword;"[..], Some(StreamEnd::Finished))
                );
            }
        }
    }
}
