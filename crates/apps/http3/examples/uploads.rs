//! Answers each HTTP/3 request with the size of its body, also if the node is drained meanwhile.
//!
//! Usage: `uploads NODE_FILE`, for a site from `quic-handoff init --application uploads`.

use quic_handoff_http3::http::{Request, Response};
use quic_handoff_http3::{Body, Exchange, Handler, Http3};

struct Uploads;

impl Handler for Uploads {
    type State = u64;

    fn handle_request(&mut self, _request: Request<()>, _exchange: &mut Exchange) -> Option<u64> {
        Some(0)
    }

    fn resume(&mut self, size: &mut u64, exchange: &mut Exchange) {
        while let Body::Data(bytes) = exchange.peek() {
            let length = bytes.len();
            *size += length as u64;
            exchange.consume(length);
        }
        if exchange.peek() == Body::Finished {
            exchange.respond(&Response::new(format!("{size} bytes\n")));
        }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let config_path = std::env::args().nth(1).ok_or("usage: uploads NODE_FILE")?;
    quic_handoff::run_node(config_path.as_ref(), |_context| {
        Ok(Http3::named("uploads").with_handler(Uploads))
    })?;
    Ok(())
}
