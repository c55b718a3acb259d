//! The plain HTTP endpoints that balancers, supervisors and Prometheus poll.

use std::io;
use std::net::{SocketAddr, TcpListener};

use crate::{HttpRequest, HttpResponse, TcpServer, bind_listener, serve_http_request};

const MAX_CONNECTIONS: usize = 64;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Supplies the answers of [`start_monitoring_server`].
pub trait Monitored: Send + Sync + 'static {
    /// Whether the process's threads respond. `/live` answers 200 or 503.
    fn is_live(&self) -> bool;

    /// Whether the process should get new connections. `/ready` answers 200 or 503.
    fn is_ready(&self) -> bool;

    /// The body of `/metrics` in the OpenMetrics text format, or `None` for 503.
    fn encode_metrics(&self) -> Option<String>;
}

/// Serves `/live`, `/ready` and `/metrics` on `address`, until the result is dropped.
pub fn start_monitoring_server(
    address: SocketAddr,
    process: impl Monitored,
) -> io::Result<TcpServer> {
    serve_monitoring(bind_listener(address)?, process)
}

/// Like [`start_monitoring_server`], on a blocking `listener`.
pub fn serve_monitoring(listener: TcpListener, process: impl Monitored) -> io::Result<TcpServer> {
    TcpServer::serve(listener, MAX_CONNECTIONS, move |connection, _| {
        serve_http_request(connection.into(), |request| {
            answer_request(request, &process)
        });
    })
}

fn answer_request(request: &HttpRequest, process: &impl Monitored) -> HttpResponse {
    let report_check = |has_passed| match has_passed {
        true => HttpResponse::from_status("200 OK"),
        false => HttpResponse::from_status("503 Service Unavailable"),
    };
    match (request.method.as_str(), request.path.as_str()) {
        ("GET" | "HEAD", "/live") => report_check(process.is_live()),
        ("GET" | "HEAD", "/ready") => report_check(process.is_ready()),
        ("GET" | "HEAD", "/metrics") => match process.encode_metrics() {
            Some(body) => HttpResponse::from_body(OPEN_METRICS, body),
            None => report_check(false),
        },
        ("GET" | "HEAD", _) => HttpResponse::from_status("404 Not Found"),
        _ => HttpResponse::refuse_method("GET, HEAD"),
    }
}
