//! Validates a request's fields ([RFC 9114 §4.1.2](https://www.rfc-editor.org/rfc/rfc9114#section-4.1.2)).
//!
//! Each function returns `None` for a malformed request.

use http::header::{CONTENT_LENGTH, COOKIE, Entry, HOST};
use http::uri::{Authority, Parts, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Uri, Version};

use crate::field_section::{Field, is_connection_specific};

const PSEUDO_HEADERS: [&[u8]; 5] = [
    b":method",
    b":scheme",
    b":authority",
    b":path",
    b":protocol",
];

pub(crate) struct RequestHead {
    /// Its URI has the authority, and its headers have no Host field.
    pub(crate) request: Request<()>,
    /// The protocol of an extended CONNECT request ([RFC 9220](https://www.rfc-editor.org/rfc/rfc9220)).
    pub(crate) protocol: Option<Vec<u8>>,
    pub(crate) content_length: Option<u64>,
}

pub(crate) fn parse_request(fields: &[Field<'_>]) -> Option<RequestHead> {
    let pseudo_count = (fields.iter().take_while(|it| it.name.starts_with(b":"))).count();
    let mut pseudo_values = [None; PSEUDO_HEADERS.len()];
    for field in &fields[..pseudo_count] {
        let index = PSEUDO_HEADERS.iter().position(|it| **it == *field.name)?;
        if pseudo_values[index].replace(&*field.value).is_some() {
            return None;
        }
    }
    let [method, scheme, authority, path, protocol] = pseudo_values;
    let method = Method::from_bytes(method?).ok()?;
    let mut headers = parse_fields(&fields[pseudo_count..])?;
    let host = headers.remove(HOST);
    let host = host.as_ref().map(HeaderValue::as_bytes);
    let authority = authority.or(host)?;
    if host.is_some_and(|host| !host.eq_ignore_ascii_case(authority))
        || protocol.is_some() && method != Method::CONNECT
    {
        return None;
    }
    let mut uri = Parts::default();
    uri.authority = Some(parse_authority(authority)?);
    if method != Method::CONNECT || protocol.is_some() {
        uri.scheme = Some(match scheme? {
            b"https" => Scheme::HTTPS,
            b"http" => Scheme::HTTP,
            _ => return None,
        });
        uri.path_and_query = Some(parse_path(path?, &method)?);
    } else if scheme.or(path).is_some() {
        return None;
    }
    let content_length = match headers.get(CONTENT_LENGTH).map(HeaderValue::to_str) {
        None => None,
        Some(Ok(text)) if !text.starts_with('+') => Some(text.parse().ok()?),
        Some(_) => return None,
    };
    let (mut parts, ()) = Request::new(()).into_parts();
    (parts.method, parts.uri) = (method, Uri::from_parts(uri).ok()?);
    (parts.version, parts.headers) = (Version::HTTP_3, headers);
    Some(RequestHead {
        request: Request::from_parts(parts, ()),
        protocol: protocol.map(<[u8]>::to_vec),
        content_length,
    })
}

fn parse_authority(bytes: &[u8]) -> Option<Authority> {
    let authority = Authority::try_from(bytes).ok()?;
    let is_valid_port = |port: &str| port.bytes().all(|byte| byte.is_ascii_digit());
    let rest = authority.as_str().strip_prefix(authority.host())?;
    let is_valid = rest.is_empty() || rest.strip_prefix(':').is_some_and(is_valid_port);
    (is_valid && !authority.host().is_empty()).then_some(authority)
}

fn parse_path(bytes: &[u8], method: &Method) -> Option<PathAndQuery> {
    let is_valid = bytes.starts_with(b"/") || bytes == b"*" && method == Method::OPTIONS;
    // `PathAndQuery` would ignore a fragment, with any bytes in it.
    (is_valid && !bytes.contains(&b'#')).then(|| PathAndQuery::try_from(bytes).ok())?
}

/// Parses the fields after the pseudo-headers, or trailers.
pub(crate) fn parse_fields(fields: &[Field<'_>]) -> Option<HeaderMap> {
    let mut headers = HeaderMap::with_capacity(fields.len());
    for Field { name, value } in fields {
        let is_te_trailers = **name == *b"te" && value.eq_ignore_ascii_case(b"trailers");
        if name.iter().any(u8::is_ascii_uppercase)
            || is_connection_specific(name) && !is_te_trailers
            || value.trim_ascii().len() != value.len()
        {
            return None;
        }
        let (name, value) = (
            HeaderName::from_bytes(name).ok()?,
            HeaderValue::from_bytes(value).ok()?,
        );
        match headers.entry(name) {
            Entry::Vacant(entry) => _ = entry.insert(value),
            // https://www.rfc-editor.org/rfc/rfc9114#section-4.2.1
            Entry::Occupied(mut entry) if entry.key() == COOKIE => {
                let cookies = [entry.get().as_bytes(), b"; ", value.as_bytes()].concat();
                entry.insert(cookies.try_into().ok()?);
            }
            Entry::Occupied(entry) if entry.key() == HOST || entry.key() == CONTENT_LENGTH => {
                if *entry.get() != value {
                    return None;
                }
            }
            Entry::Occupied(mut entry) => entry.append(value),
        }
    }
    Some(headers)
}
