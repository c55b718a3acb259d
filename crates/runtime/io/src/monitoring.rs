//! The plain HTTP endpoints that balancers, supervisors and Prometheus poll.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use crate::{TcpServer, bind_listener};

const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_LENGTH: usize = 8192;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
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
        if let Err(error) = serve_request(connection, &process) {
            tracing::debug!(%error, "cannot serve an HTTP request");
        }
    })
}

fn serve_request(mut connection: TcpStream, process: &impl Monitored) -> io::Result<()> {
    let request = read_request(&mut connection)?;
    let reply_with = |status: &'static str| (status, PLAIN_TEXT, format!("{status}\n"));
    let report_check = |has_passed| {
        reply_with(if has_passed {
            "200 OK"
        } else {
            "503 Service Unavailable"
        })
    };
    let request = request
        .as_ref()
        .map(|(method, path)| (method.as_str(), path.as_str()));
    let (status, content_type, body) = match request {
        Some(("GET" | "HEAD", "/live")) => report_check(process.is_live()),
        Some(("GET" | "HEAD", "/ready")) => report_check(process.is_ready()),
        Some(("GET" | "HEAD", "/metrics")) => match process.encode_metrics() {
            Some(body) => ("200 OK", OPEN_METRICS, body),
            None => report_check(false),
        },
        Some(("GET" | "HEAD", _)) => reply_with("404 Not Found"),
        Some(_) => reply_with("405 Method Not Allowed"),
        None => reply_with("400 Bad Request"),
    };
    let mut response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n",
        body.len()
    );
    if !matches!(request, Some(("HEAD", _))) {
        response += &body;
    }
    connection.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    connection.write_all(response.as_bytes())
}

/// Returns the method and the path without its query, or `None` for a malformed or long request.
fn read_request(connection: &mut TcpStream) -> io::Result<Option<(String, String)>> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let mut buffer = [0; MAX_REQUEST_LENGTH];
    let mut length = 0;
    while length < buffer.len() {
        // A zero timeout is an error, which ends a request that is past its deadline.
        connection.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match connection.read(&mut buffer[length..])? {
            0 => break,
            read_length => length += read_length,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&buffer[..length]) {
            Ok(httparse::Status::Partial) => {}
            Ok(httparse::Status::Complete(_)) => {
                let path = request.path.and_then(|target| target.split('?').next());
                return Ok(request
                    .method
                    .map(str::to_owned)
                    .zip(path.map(str::to_owned)));
            }
            Err(_) => break,
        }
    }
    Ok(None)
}
