//! The preparation of a freeze through the layer.

use super::*;

/// It never freezes, and sends whether it prepares a freeze whenever that changes.
struct Busy;

impl Application for Busy {
    type State = ();

    fn describe(&self) -> Descriptor {
        Descriptor::new("busy", b"busy")
    }

    fn accept(&mut self, _connection: &mut dyn Connection) {}

    fn handle_event(&mut self, _state: &mut (), _: &mut dyn Connection, _: Event<'_>) {}

    fn can_freeze(&self, _state: &()) -> bool {
        false
    }

    fn prepare_freeze(&mut self, _state: &mut (), connection: &mut dyn Connection) {
        let flag = u8::from(connection.is_preparing_freeze());
        connection.send_datagram(&[&[flag]]).unwrap();
    }

    fn cancel_freeze(&mut self, state: &mut (), connection: &mut dyn Connection) {
        self.prepare_freeze(state, connection);
    }

    fn save(&self, _state: &(), _output: &mut Vec<u8>) {}

    fn restore(&self, _version: u32, _bytes: &[u8]) -> Result<(), RestoreError> {
        Ok(())
    }
}

#[test]
fn session_prepares_a_freeze_until_the_drain_is_cancelled() {
    let mut client = Session::connect_with_protocol(|_| WebTransport(Busy), Handoffs::Never, b"h3");
    let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
    client.write(control, CONTROL_PREFACE);
    client.write(request, &encode_headers(&CONNECT_FIELDS));
    client.start_drain(0);
    client.run_for(Duration::from_secs(1));
    client.cancel_drain(0);
    client.step();
    assert_eq!(client.transcript().datagrams, [[0, 1], [0, 0]]);
}
