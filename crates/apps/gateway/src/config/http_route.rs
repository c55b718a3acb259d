//! Selects the backend of an HTTP request.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_http3::http::uri::{Authority, PathAndQuery};
use quic_handoff_http3::http::{StatusCode, Uri};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// Where the HTTP/3 requests for a host and a path go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct HttpRoute {
    /// The requests' host name, without a port. The default is any.
    pub host: Option<String>,
    /// The leading whole segments of their paths.
    #[serde(default = "get_root_path")]
    pub path_prefix: String,
    /// The name of the connector.
    pub connector: String,
    /// The address of the HTTP/1.1 server, as the connector reaches it.
    pub backend: SocketAddr,
    /// Required beside `authorization`, to confirm that any client may use the route.
    ///
    /// The callback admits sessions, and never sees a request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub public: bool,
    /// How long the server may neither read the request nor write the head of its response.
    #[serde(
        default = "get_default_response_timeout",
        with = "quic_handoff_config::duration"
    )]
    #[schemars(with = "String")]
    pub response_timeout: Duration,
}

fn get_root_path() -> String {
    "/".to_owned()
}

fn get_default_response_timeout() -> Duration {
    Duration::from_secs(60)
}

impl HttpRoute {
    /// A route of every request.
    pub fn new(connector: &str, backend: SocketAddr) -> Self {
        Self {
            host: None,
            path_prefix: get_root_path(),
            connector: connector.to_owned(),
            backend,
            public: false,
            response_timeout: get_default_response_timeout(),
        }
    }

    pub(super) fn validate(&self) -> Result<()> {
        if let Some(host) = &self.host {
            let is_host = (host.parse()).is_ok_and(|it: Authority| it.host() == host);
            ensure!(
                is_host && !host.contains('*'),
                "host = {host:?} must be a host name or an IP address, with no port or wildcard"
            );
        }
        let prefix = &self.path_prefix;
        ensure!(
            prefix.starts_with('/')
                && prefix
                    .parse()
                    .is_ok_and(|it: PathAndQuery| it.path() == prefix),
            "path_prefix = {prefix:?} must be a path that starts with \"/\", with no query"
        );
        ensure!(
            self.backend.port() > 0,
            "backend = \"{}\" must have a port above 0",
            self.backend
        );
        ensure!(
            !self.response_timeout.is_zero(),
            "response_timeout = 0s must be above 0"
        );
        Ok(())
    }

    /// Whether both routes match the same requests.
    pub(super) fn is_duplicate_of(&self, other: &Self) -> bool {
        let get_host = |route: &Self| route.host.as_deref().map(str::to_ascii_lowercase);
        get_host(self) == get_host(other) && self.get_segments() == other.get_segments()
    }

    fn get_segments(&self) -> &str {
        self.path_prefix.trim_end_matches('/')
    }

    fn matches_uri(&self, uri: &Uri) -> bool {
        let (host, segments) = (uri.host().unwrap_or_default(), self.get_segments());
        let is_inside =
            |rest: &str| segments.is_empty() || rest.is_empty() || rest.starts_with('/');
        (self.host.as_ref()).is_none_or(|it| it.eq_ignore_ascii_case(host.trim_end_matches('.')))
            && uri.path().strip_prefix(segments).is_some_and(is_inside)
    }
}

/// The matching route that names the host, or else any, with the longest prefix. The error is the
/// request's status.
pub(crate) fn select_route<'a>(
    routes: &'a [HttpRoute],
    uri: &Uri,
) -> Result<&'a HttpRoute, StatusCode> {
    let route = (routes.iter().filter(|route| route.matches_uri(uri)))
        .max_by_key(|route| (route.host.is_some(), route.get_segments().len()))
        .ok_or(StatusCode::NOT_FOUND)?;
    match !route.get_segments().is_empty() && has_parent_segment(uri.path()) {
        true => Err(StatusCode::BAD_REQUEST),
        false => Ok(route),
    }
}

/// Whether a server could read a segment of `path` as `..`, and so leave the route's prefix.
fn has_parent_segment(path: &str) -> bool {
    let decoded: Vec<u8> = percent_encoding::percent_decode_str(path).collect();
    (decoded.split(|byte| matches!(byte, b'/' | b'\\' | b';'))).any(|segment| segment == b"..")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_takes_the_most_specific_route() {
        let routes = [
            (None, "/public/"),
            (None, "/public/api"),
            (Some("Shop.example"), "/"),
        ];
        let routes = routes.map(|(host, path_prefix)| HttpRoute {
            host: host.map(str::to_owned),
            path_prefix: path_prefix.to_owned(),
            ..HttpRoute::new("default", ([127, 0, 0, 1], 80).into())
        });
        for (uri, expected) in [
            ("a.example/public", Ok(0)),
            ("a.example/public/apis", Ok(0)),
            ("a.example/public/a..b?/../", Ok(0)),
            ("a.example/public/api?x", Ok(1)),
            ("a.example/public/api/users", Ok(1)),
            ("shop.example.:443/public/api", Ok(2)),
            ("shop.example/a/../b", Ok(2)),
            ("a.example/publicity", Err(404)),
            ("a.example/public/../admin", Err(400)),
            ("a.example/public/%2E.%2fadmin", Err(400)),
            ("a.example/public/..;/admin", Err(400)),
        ] {
            let route = select_route(&routes, &format!("https://{uri}").parse().unwrap());
            let expected = expected.map(|index: usize| &routes[index]);
            assert_eq!(route.map_err(|status| status.as_u16()), expected, "{uri}");
        }
    }
}
