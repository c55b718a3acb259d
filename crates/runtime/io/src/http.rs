//! One HTTP/1.1 request without a body on each connection, for a process's local endpoints.

use std::io::{self, Read, Write};
use std::time::{Duration, Instant};

use socket2::Socket;

const MAX_REQUEST_LENGTH: usize = 8192;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The request line.
pub struct HttpRequest {
    /// Such as `GET`.
    pub method: String,
    /// The target before any `?`.
    pub path: String,
    /// The target after it.
    pub query: String,
}

/// A complete response.
pub struct HttpResponse {
    status: &'static str,
    content_type: &'static str,
    allowed_methods: Option<&'static str>,
    body: String,
}

impl HttpResponse {
    /// Status 200.
    pub fn from_body(content_type: &'static str, body: String) -> Self {
        Self {
            status: "200 OK",
            content_type,
            allowed_methods: None,
            body,
        }
    }

    /// `status`, such as `404 Not Found`, with `text` as the body's one line.
    pub fn from_text(status: &'static str, text: &str) -> Self {
        let response = Self::from_body("text/plain; charset=utf-8", format!("{text}\n"));
        Self { status, ..response }
    }

    /// `status`, which is also the body.
    pub fn from_status(status: &'static str) -> Self {
        Self::from_text(status, status)
    }

    /// Status 405, with the value of the `Allow` field.
    pub fn refuse_method(allowed_methods: &'static str) -> Self {
        Self {
            allowed_methods: Some(allowed_methods),
            ..Self::from_status("405 Method Not Allowed")
        }
    }
}

/// Reads one request from the blocking `connection`, and writes the result of `answer`.
pub fn serve_http_request(connection: Socket, answer: impl FnOnce(&HttpRequest) -> HttpResponse) {
    if let Err(error) = exchange_messages(connection, answer) {
        tracing::debug!(%error, "cannot serve an HTTP request");
    }
}

fn exchange_messages(
    mut connection: Socket,
    answer: impl FnOnce(&HttpRequest) -> HttpResponse,
) -> io::Result<()> {
    let request = read_request(&mut connection)?;
    let response =
        (request.as_ref()).map_or_else(|| HttpResponse::from_status("400 Bad Request"), answer);
    let allow_field = (response.allowed_methods).map(|methods| format!("Allow: {methods}\r\n"));
    let mut text = format!(
        "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}Connection: close\r\n\r\n",
        response.status,
        response.content_type,
        response.body.len(),
        allow_field.unwrap_or_default()
    );
    if request.is_none_or(|request| request.method != "HEAD") {
        text += &response.body;
    }
    connection.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    connection.write_all(text.as_bytes())
}

/// Returns `None` for a malformed or long request.
fn read_request(connection: &mut Socket) -> io::Result<Option<HttpRequest>> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let mut buffer = [0; MAX_REQUEST_LENGTH];
    let mut length = 0;
    while length < buffer.len() {
        // The socket takes a timeout below a microsecond for none.
        let timeout = deadline.checked_duration_since(Instant::now());
        let timeout = timeout.ok_or(io::ErrorKind::TimedOut)?;
        connection.set_read_timeout(Some(timeout.max(Duration::from_micros(1))))?;
        match connection.read(&mut buffer[length..])? {
            0 => break,
            read_length => length += read_length,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&buffer[..length]) {
            Ok(httparse::Status::Partial) => {}
            Ok(httparse::Status::Complete(_)) => {
                let target = request.path.unwrap_or_default();
                let (path, query) = target.split_once('?').unwrap_or((target, ""));
                return Ok(Some(HttpRequest {
                    method: request.method.unwrap_or_default().to_owned(),
                    path: path.to_owned(),
                    query: query.to_owned(),
                }));
            }
            Err(_) => break,
        }
    }
    Ok(None)
}
