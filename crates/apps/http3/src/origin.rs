//! Decides which web pages may open a session
//! ([draft-ietf-webtrans-http3 §3.2](https://datatracker.ietf.org/doc/html/draft-ietf-webtrans-http3#section-3.2)).

use std::net::IpAddr;

use http::header::ORIGIN;
use http::{Request, Uri};

#[derive(Default)]
pub(crate) struct AllowedOrigins {
    pub(crate) listed: Vec<String>,
    pub(crate) includes_any: bool,
}

impl AllowedOrigins {
    /// A request without an Origin field does not come from a browser.
    pub(crate) fn allows_request(&self, request: &Request<()>) -> bool {
        let server_host = request.uri().host().unwrap_or_default();
        let is_allowed = |origin: &str| {
            self.listed.iter().any(|listed| listed == origin) || is_own_origin(origin, server_host)
        };
        self.includes_any
            || (request.headers().get_all(ORIGIN).iter())
                .all(|origin| origin.to_str().is_ok_and(is_allowed))
    }
}

/// Checks an entry of the setting `allowed_origins`. The error says why no browser sends it.
pub fn validate_origin(origin: &str) -> Result<(), String> {
    match is_serialized_origin(origin) {
        true => Ok(()),
        false => Err(format!(
            "allowed_origins has {origin:?}, but a browser sends SCHEME://HOST or SCHEME://HOST:PORT, \
             in lowercase, with no path, wildcard or default port"
        )),
    }
}

/// Whether a browser can send `text` as its Origin header
/// ([RFC 6454 §6.2](https://www.rfc-editor.org/rfc/rfc6454#section-6.2)).
fn is_serialized_origin(text: &str) -> bool {
    let serialize = |uri: Uri| {
        let (scheme, host) = (uri.scheme_str()?, uri.host()?);
        Some(match (scheme, uri.port_u16()) {
            (_, None) | ("http", Some(80)) | ("https", Some(443)) => format!("{scheme}://{host}"),
            (_, Some(port)) => format!("{scheme}://{host}:{port}"),
        })
    };
    let origin = text.to_lowercase().parse().ok().and_then(serialize);
    origin.as_deref() == Some(text) && !text.contains('*')
}

/// Whether `origin` is a secure page of `server_host`, or a page that no remote site can have served.
fn is_own_origin(origin: &str, server_host: &str) -> bool {
    let is_own_host = |uri: Uri| {
        let (scheme, host) = (uri.scheme_str()?, uri.host()?);
        let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
        let is_loopback = host == "localhost" || address.is_ok_and(|it| it.is_loopback());
        Some(is_loopback || scheme == "https" && host.eq_ignore_ascii_case(server_host))
    };
    origin == "file://" || origin.parse().ok().and_then(is_own_host) == Some(true)
}
