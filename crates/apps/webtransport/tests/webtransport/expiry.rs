//! Datagram expiry and path statistics through the layer.

use quic_handoff_application::DatagramExpiry;

use super::*;

/// Answers `burst` with more short-lived datagrams than the window holds, and any other with the
/// count of expiries.
struct Burst;

impl Application for Burst {
    type State = ();

    fn describe(&self) -> Descriptor {
        Descriptor::new("burst", b"burst")
    }

    fn accept(&mut self, _connection: &mut dyn Connection) {}

    fn handle_event(&mut self, _state: &mut (), connection: &mut dyn Connection, event: Event<'_>) {
        match event {
            Event::Datagram(b"burst") => (0..100).for_each(|_| {
                let expiry = DatagramExpiry::After(Duration::ZERO);
                (connection.send_datagram_with_expiry(&[&[0; 1000]], expiry)).unwrap();
            }),
            Event::Datagram(_) => {
                let count = connection.path_statistics().expired_datagram_count;
                connection.send_datagram(&[&[count as u8]]).unwrap();
            }
            _ => {}
        }
    }

    fn save(&self, _state: &(), _output: &mut Vec<u8>) {}

    fn restore(&self, _version: u32, _bytes: &[u8]) -> Result<(), RestoreError> {
        Ok(())
    }
}

#[test]
fn session_sets_lifetimes_and_reads_the_count_of_expiries() {
    let mut client =
        Session::connect_with_protocol(|_| WebTransport(Burst), Handoffs::EveryStep, b"h3");
    let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
    client.write(control, CONTROL_PREFACE);
    client.write(request, &encode_headers(&CONNECT_FIELDS));
    client.send_datagram(b"\x00burst");
    client.send_datagram(b"\x00count");
    let (last, delivered) = client.transcript().datagrams.split_last().unwrap();
    assert!(
        last[1] > 0 && usize::from(last[1]) + delivered.len() == 100,
        "{last:?}"
    );
}
