//! Encodes requests, valid or not, and decodes responses.

use std::cell::RefCell;
use std::rc::Rc;

use h3::proto::varint::VarInt;
use h3::qpack::{HeaderField, decode_stateless, encode_stateless};
use quic_handoff_application::StreamId;
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_http3::{Http3, NoApplication, encode_frame};

use crate::server::{Log, Server};

pub type Client = Session<Http3<NoApplication, Server>>;
pub type Field<'a> = (&'a str, &'a [u8]);

#[derive(Debug, Default)]
pub struct Response {
    pub status: u16,
    pub body: Vec<u8>,
    pub end: Option<StreamEnd>,
}

pub fn connect() -> (Client, Rc<RefCell<Log>>) {
    let log = Rc::<RefCell<Log>>::default();
    let create_application = |_| Http3::named("test").with_handler(Server(log.clone()));
    let mut client = Session::connect(create_application, Handoffs::EveryStep);
    let control = client.open_unidirectional_stream();
    client.write(control, &[0x00, 0x04, 0x00]);
    (client, log)
}

pub fn encode_fields(fields: &[Field<'_>]) -> Vec<u8> {
    let fields = fields
        .iter()
        .map(|field| HeaderField::new(field.0, field.1));
    let mut payload = Vec::new();
    encode_stateless(&mut payload, fields).unwrap();
    encode_frame(0x01, &payload)
}

pub fn list_pseudo_headers<'a>(method: &'a str, path: &'a str) -> Vec<Field<'a>> {
    vec![
        (":method", method.as_bytes()),
        (":scheme", b"https"),
        (":authority", b"localhost"),
        (":path", path.as_bytes()),
    ]
}

pub fn encode_request(method: &str, path: &str, fields: &[Field<'_>]) -> Vec<u8> {
    encode_fields(&[&list_pseudo_headers(method, path), fields].concat())
}

pub fn encode_data(bytes: &[u8]) -> Vec<u8> {
    encode_frame(0x00, bytes)
}

pub fn read_response(client: &Client, stream: StreamId) -> Response {
    let transcript = &client.transcript().streams[&stream];
    let mut response = Response {
        end: transcript.end,
        ..Response::default()
    };
    let mut bytes = &transcript.bytes[..];
    while !bytes.is_empty() {
        let [frame_type, length] =
            [(); 2].map(|()| VarInt::decode(&mut bytes).unwrap().into_inner());
        let mut payload = bytes.split_off(..length as usize).unwrap();
        if frame_type == 0x00 {
            response.body.extend(payload);
        } else {
            let fields = decode_stateless(&mut payload, u64::MAX).unwrap().fields;
            response.status = str::from_utf8(&fields[0].value).unwrap().parse().unwrap();
        }
    }
    response
}
