//! The HTTP endpoints on a loopback socket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use quic_handoff_io::{Monitored, start_monitoring_server};

struct DrainingProcess;

impl Monitored for DrainingProcess {
    fn is_live(&self) -> bool {
        true
    }

    fn is_ready(&self) -> bool {
        false
    }

    fn encode_metrics(&self) -> Option<String> {
        Some("up 1\n# EOF\n".into())
    }
}

fn send_request(address: SocketAddr, request_line: &str) -> String {
    let mut connection = TcpStream::connect(address).unwrap();
    connection
        .write_all(format!("{request_line}\r\nHost: localhost\r\n\r\n").as_bytes())
        .unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn server_answers_each_request_with_its_status() {
    let server = start_monitoring_server("127.0.0.1:0".parse().unwrap(), DrainingProcess).unwrap();
    let address = server.local_address().unwrap();
    for (request_line, status, ending) in [
        ("GET /live HTTP/1.1", "200", "OK\n"),
        ("GET /ready?verbose HTTP/1.0", "503", "Unavailable\n"),
        ("GET /metrics HTTP/1.1", "200", "up 1\n# EOF\n"),
        ("HEAD /metrics HTTP/1.1", "200", "\r\n\r\n"),
        ("GET /drain HTTP/1.1", "404", "Found\n"),
        ("POST /ready HTTP/1.1", "405", "Allowed\n"),
        ("not a request", "400", "Request\n"),
    ] {
        let response = send_request(address, request_line);
        assert!(
            response.starts_with(&format!("HTTP/1.1 {status} ")),
            "{request_line}: {response}"
        );
        assert!(response.ends_with(ending), "{request_line}: {response}");
    }
    drop(server);
    assert!(TcpStream::connect(address).is_err());
}

#[test]
fn request_is_answered_right_after_idle_connections_have_taken_every_slot() {
    let server = start_monitoring_server("127.0.0.1:0".parse().unwrap(), DrainingProcess).unwrap();
    let address = server.local_address().unwrap();
    let _idle_connections = [(); 100].map(|()| TcpStream::connect(address).unwrap());
    assert!(send_request(address, "GET /live HTTP/1.1").starts_with("HTTP/1.1 200 "));
}
