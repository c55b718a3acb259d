//! Validates a request's fields ([RFC 9114 §4.1.2](https://www.rfc-editor.org/rfc/rfc9114#section-4.1.2)).
//!
//! A parser returns `None` for a malformed request.

use http::uri::{Authority, Parts, PathAndQuery, Scheme};
use http::{Method, Request, Uri, Version};

use crate::field_section::{Field, is_connection_specific};

const PSEUDO_HEADERS: [&[u8]; 5] = [
    b":method",
    b":scheme",
    b":authority",
    b":path",
    b":protocol",
];

/// The head of a well-formed request. No part of it can end a line of HTTP/1.1.
pub struct RequestHead<'a> {
    /// Its method.
    pub method: Method,
    /// Its scheme, authority, path and query.
    pub uri: Uri,
    /// The value of Content-Length, which the layer enforces.
    pub content_length: Option<u64>,
    /// The protocol of an extended CONNECT request ([RFC 9220](https://www.rfc-editor.org/rfc/rfc9220)).
    pub(crate) protocol: Option<Vec<u8>>,
    fields: Vec<Field<'a>>,
}

impl RequestHead<'_> {
    /// The lowercase name and the value of each field but Host. Cookies are joined into one.
    pub fn iter_fields(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.fields
            .iter()
            .map(|field| (&*field.name, &*field.value))
    }

    /// Copies it into the types of the `http` crate.
    pub fn to_request(&self) -> Request<()> {
        let builder = Request::builder().method(&self.method).uri(&self.uri);
        (self.iter_fields())
            .fold(builder.version(Version::HTTP_3), |it, (name, value)| {
                it.header(name, value)
            })
            .body(())
            .expect("the fields are valid")
    }
}

pub(crate) fn parse_request(mut fields: Vec<Field<'_>>) -> Option<RequestHead<'_>> {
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
    let regular_fields = &fields[pseudo_count..];
    if !regular_fields.iter().all(is_valid_field) {
        return None;
    }
    let host = find_single_value(regular_fields, b"host")?;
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
    let content_length = match find_single_value(regular_fields, b"content-length")? {
        None => None,
        Some([b'+', ..]) => return None,
        Some(digits) => Some(str::from_utf8(digits).ok()?.parse().ok()?),
    };
    let protocol = protocol.map(<[u8]>::to_vec);
    fields.drain(..pseudo_count);
    merge_fields(&mut fields);
    Some(RequestHead {
        method,
        uri: Uri::from_parts(uri).ok()?,
        content_length,
        protocol,
        fields,
    })
}

/// The value of the fields called `name`, if there are any. They must agree.
fn find_single_value<'a>(fields: &'a [Field<'_>], name: &[u8]) -> Option<Option<&'a [u8]>> {
    let mut values = (fields.iter().filter(|it| *it.name == *name)).map(|it| &*it.value);
    let first = values.next();
    values.all(|value| Some(value) == first).then_some(first)
}

/// Removes Host and a repeated Content-Length, and joins the cookies
/// ([RFC 9114 §4.2.1](https://www.rfc-editor.org/rfc/rfc9114#section-4.2.1)).
fn merge_fields(fields: &mut Vec<Field<'_>>) {
    let (mut has_length, mut has_cookie, mut further_cookies) = (false, false, Vec::new());
    fields.retain(|field| match &*field.name {
        b"host" => false,
        b"content-length" => !std::mem::replace(&mut has_length, true),
        b"cookie" if std::mem::replace(&mut has_cookie, true) => {
            further_cookies.extend(b"; ".iter().chain(&*field.value));
            false
        }
        _ => true,
    });
    if !further_cookies.is_empty()
        && let Some(field) = fields.iter_mut().find(|it| *it.name == *b"cookie")
    {
        field.value.to_mut().append(&mut further_cookies);
    }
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

/// Whether `field` may follow the pseudo-headers, or be a trailer
/// ([RFC 9110 §5](https://www.rfc-editor.org/rfc/rfc9110#section-5)).
pub(crate) fn is_valid_field(Field { name, value }: &Field<'_>) -> bool {
    let is_name_byte = |byte: &u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'!' | b'#'..=b'\'' | b'*' | b'+' | b'-' | b'.' | b'^'..=b'`' | b'|' | b'~');
    let is_value_byte = |byte: &u8| !byte.is_ascii_control() | (*byte == b'\t');
    let is_te_trailers = **name == *b"te" && value.eq_ignore_ascii_case(b"trailers");
    !name.is_empty()
        && name.iter().all(is_name_byte)
        // Without an early exit, the loop is vectorized.
        && value.iter().fold(true, |is_valid, byte| is_valid & is_value_byte(byte))
        && value.trim_ascii().len() == value.len()
        && (!is_connection_specific(name) || is_te_trailers)
}

#[cfg(test)]
mod tests {
    use http::{HeaderName, HeaderValue};

    use super::*;

    #[test]
    fn valid_bytes_are_those_of_the_http_crate() {
        for byte in 0..=u8::MAX {
            let (bytes, plain) = (&[b'a', byte, b'a'][..], &b"a"[..]);
            let is_valid = |name: &[u8], value: &[u8]| {
                let (name, value) = (name.into(), value.into());
                is_valid_field(&Field { name, value })
            };
            let is_name = HeaderName::from_bytes(bytes).is_ok() && !byte.is_ascii_uppercase();
            assert_eq!(is_valid(bytes, plain), is_name, "{byte:#x}");
            assert_eq!(
                is_valid(plain, bytes),
                HeaderValue::from_bytes(bytes).is_ok(),
                "{byte:#x}"
            );
        }
    }
}
