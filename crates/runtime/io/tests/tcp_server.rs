//! The end of a server's connection threads.

use std::io::Read;
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::Duration;

use quic_handoff_io::TcpServer;

#[test]
fn dropped_server_has_no_running_connection_thread() {
    let (sender, events) = mpsc::channel();
    let server = TcpServer::start(([127, 0, 0, 1], 0).into(), 4, move |mut socket, _| {
        sender.send("started").unwrap();
        socket.read_to_end(&mut Vec::new()).unwrap();
        // A handshake whose input has arrived still computes after the server has begun to stop.
        std::thread::sleep(Duration::from_millis(50));
        sender.send("ended").unwrap();
    });
    let server = server.unwrap();
    let _client = TcpStream::connect(server.local_address().unwrap()).unwrap();
    assert_eq!(events.recv(), Ok("started"));
    drop(server);
    assert_eq!(events.try_recv(), Ok("ended"));
}
