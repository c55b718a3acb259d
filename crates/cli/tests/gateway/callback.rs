//! An HTTP server through which a test answers the authorization callback.

use std::net::SocketAddr;
use std::time::Duration;

use serde_json::Value;
use tiny_http::{Request, Response, Server};

use crate::support::QUIET_TIME;

pub struct Callback(Server);

impl Callback {
    pub fn start() -> Self {
        Self(Server::http("127.0.0.1:0").unwrap())
    }

    pub fn address(&self) -> SocketAddr {
        self.0.server_addr().to_ip().unwrap()
    }

    pub fn receive_request(&self) -> (Request, Value) {
        let mut request = self
            .0
            .recv_timeout(Duration::from_secs(60))
            .unwrap()
            .unwrap();
        assert_eq!(
            (request.method().as_str(), request.url()),
            ("POST", "/authorize")
        );
        let body = serde_json::from_reader(request.as_reader()).unwrap();
        (request, body)
    }

    /// Answers the next request, and returns its body.
    pub fn answer_request(&self, status: u16, answer: &Value) -> Value {
        let (request, body) = self.receive_request();
        // The node stops reading an answer that is over its limit.
        let _ = request.respond(Response::from_string(answer.to_string()).with_status_code(status));
        body
    }

    pub fn expect_no_request(&self) {
        assert!(self.0.recv_timeout(QUIET_TIME).unwrap().is_none());
    }
}
