//! The HTTP callback, the first message and the PROXY header.

use std::collections::BTreeMap;
use std::time::Duration;

use ppp::v2::{Addresses, Header};
use quic_handoff_gateway::AuthorizationSettings;
use quic_handoff_gateway::protocol::ErrorCode;
use serde_json::{Value, json};
use tiny_http::Response;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::callback::Callback;
use crate::support::*;

/// Text that would change a JSON document or a header that was built by concatenation.
const AWKWARD_TEXT: &str = "\",\"backend\":\"x\\ é";

pub fn start_site(max_first_message_size: usize, timeout_seconds: u64) -> (Callback, GatewaySite) {
    let callback = Callback::start();
    let site = GatewaySite::start_with_authorization(&AuthorizationSettings {
        url: format!("http://{}/authorize", callback.address()),
        ca_certificate: None,
        timeout: Duration::from_secs(timeout_seconds),
        max_first_message_size,
    });
    (callback, site)
}

fn create_route(site: &GatewaySite, player_id: &str) -> Value {
    json!({"connector": "default", "backend": site.backend_address, "player_id": player_id, "proxy_protocol": true})
}

/// The client's address, the fields by type, and the bytes after the header.
fn parse_header(bytes: &[u8]) -> (String, BTreeMap<u8, String>, &[u8]) {
    let header = Header::try_from(bytes).unwrap();
    let Addresses::IPv4(addresses) = header.addresses else {
        panic!("{header:?}");
    };
    let fields = (header.tlvs().map(Result::unwrap))
        .map(|field| (field.kind, String::from_utf8(field.value.into()).unwrap()));
    (
        format!("{}:{}", addresses.source_address, addresses.source_port),
        fields.collect(),
        &bytes[header.len()..],
    )
}

async fn read_header(socket: &mut TcpStream) -> (String, BTreeMap<u8, String>) {
    let mut bytes = vec![0; 16];
    wait_for(socket.read_exact(&mut bytes)).await.unwrap();
    bytes.resize(16 + usize::from(bytes[15]), 0);
    wait_for(socket.read_exact(&mut bytes[16..])).await.unwrap();
    let (address, fields, _) = parse_header(&bytes);
    (address, fields)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn callback_is_asked_once_and_its_answer_reaches_the_backend_after_a_drain() {
    let (callback, mut site) = start_site(100, 60);
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive) = client.open_bi().await.unwrap();
    send.write_all(b"\0\x06\"\r\n\0\xff}game bytes")
        .await
        .unwrap();
    let player_id = format!("{AWKWARD_TEXT}\r\n\0");
    let request = callback.answer_request(200, &create_route(&site, &player_id));

    let mut socket = backend.accept_socket().await;
    let (address, mut fields) = read_header(&mut socket).await;
    expect_bytes(&mut socket, b"game bytes").await;
    let expected = json!({
        "connection_id": fields[&0x05], "client_address": address, "server_name": "localhost",
        "protocol": "gateway/1", "path": null, "origin": null, "first_message": "Ig0KAP99",
    });
    assert_eq!(request, expected);
    assert_eq!(
        [0x01, 0x02, 0xe0].map(|kind| &fields[&kind]),
        ["gateway/1", "localhost", &player_id]
    );

    site.move_connection();
    client
        .open_uni()
        .await
        .unwrap()
        .write_all(b"x")
        .await
        .unwrap();
    fields.insert(0xe1, "\0\0\0\0\0\0\0\x02".to_owned());
    assert_eq!(
        read_header(&mut backend.accept_socket().await).await,
        (address.clone(), fields.clone())
    );
    client.send_datagram("voice".into()).unwrap();
    fields.retain(|kind, _| [0x05, 0xe0].contains(kind));
    assert_eq!(
        parse_header(&backend.receive_datagram().await.0),
        (address, fields, &b"voice"[..])
    );
    callback.expect_no_request();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn drain_waits_for_a_pending_callback_and_nothing_reaches_the_backend_before_it() {
    let (callback, site) = start_site(0, 60);
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    client.send_datagram("early".into()).unwrap();
    client
        .open_uni()
        .await
        .unwrap()
        .write_all(b"early")
        .await
        .unwrap();
    let (request, _) = callback.receive_request();
    site.cluster.undrain(1).unwrap();
    site.cluster
        .connect_admin(0)
        .unwrap()
        .start_drain(&Default::default())
        .unwrap();
    backend.expect_no_connection().await;
    backend.socket.try_recv(&mut [0]).unwrap_err();

    let route = json!({"connector": "default", "backend": site.backend_address});
    request
        .respond(Response::from_string(route.to_string()))
        .unwrap();
    expect_end(&mut backend.accept_socket().await, b"early").await;
    assert_eq!(backend.receive_datagram().await.0, b"early");
    site.cluster.drain(0).unwrap();
    backend.open_stream(&client).await;
    callback.expect_no_request();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn callback_gets_the_webtransport_path_and_origin() {
    let (callback, site) = start_site(100, 60);
    let backend = site.start_backend().await;
    let rejected_browser = site.start_browser("/", "https://play.example");
    callback.answer_request(403, &json!({"reason": "the match is full"}));
    expect_rejection(rejected_browser).await;
    let browser = site.start_browser("/match?token=%22a%0d%0a", AWKWARD_TEXT);
    let request = callback.answer_request(200, &create_route(&site, "ada"));
    let browser = browser.await.unwrap().unwrap();
    assert_eq!(
        ["path", "origin", "protocol"].map(|key| &request[key]),
        ["/match?token=%22a%0d%0a", AWKWARD_TEXT, "h3"]
    );
    let _stream = browser.open_bi().await.unwrap().await.unwrap();
    assert_eq!(
        read_header(&mut backend.accept_socket().await).await.1[&0xe0],
        "ada"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn rejection_and_invalid_answers_close_the_client_before_the_backend_sees_it() {
    let (callback, mut site) = start_site(100, 60);
    let backend = site.start_backend().await;
    let other_address = json!(site.ports.take_address(1));
    let edit_route = |key: &str, value: Value| {
        let mut route = create_route(&site, "ada");
        route[key] = value;
        route
    };
    let failure = (ErrorCode::AuthorizationFailed, "authorization failed");
    for (status, answer, (code, reason)) in [
        (
            403,
            json!({"reason": "the match is full"}),
            (ErrorCode::Rejected, "the match is full"),
        ),
        (401, json!(null), (ErrorCode::Rejected, "rejected")),
        (500, create_route(&site, "ada"), failure),
        (200, json!("yes"), failure),
        (200, edit_route("backend", other_address.clone()), failure),
        (200, edit_route("datagram_backend", other_address), failure),
        (200, edit_route("connector", json!("unknown")), failure),
        (200, create_route(&site, &"x".repeat(256)), failure),
        (200, create_route(&site, &"x".repeat(20_000)), failure),
    ] {
        let client = site.connect_client().await;
        client
            .open_bi()
            .await
            .unwrap()
            .0
            .write_all(b"\0\0bytes")
            .await
            .unwrap();
        callback.answer_request(status, &answer);
        assert_eq!(expect_close(&client, code).await, reason);
    }
    backend.expect_no_connection().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn silent_callback_closes_the_client() {
    let (_callback, site) = start_site(0, 1);
    expect_close(&site.connect_client().await, ErrorCode::AuthorizationFailed).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn invalid_first_message_closes_the_client_without_a_callback() {
    let (callback, site) = start_site(100, 5);
    let late_client = site.connect_client().await;
    late_client
        .open_uni()
        .await
        .unwrap()
        .write_all(b"\0\x01not stream 0")
        .await
        .unwrap();
    for (bytes, expected) in [
        (
            &b"\0\x65"[..],
            "first message of 101 bytes exceeds the limit of 100",
        ),
        (b"\0\x05abc", "stream ended inside the first message"),
    ] {
        let client = site.connect_client().await;
        client
            .open_bi()
            .await
            .unwrap()
            .0
            .write_all(bytes)
            .await
            .unwrap();
        assert_eq!(
            expect_close(&client, ErrorCode::InvalidFirstMessage).await,
            expected
        );
    }
    assert_eq!(
        expect_close(&late_client, ErrorCode::InvalidFirstMessage).await,
        "first message timed out"
    );
    callback.expect_no_request();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn page_of_an_unlisted_origin_never_reaches_the_backend() {
    let site = GatewaySite::start_with(|_, settings| {
        settings.allowed_origins = Some(vec!["https://play.example".to_owned()])
    });
    let backend = site.start_backend().await;
    for origin in ["https://play.example.net", "http://play.example", "null"] {
        expect_rejection(site.start_browser("/", origin)).await;
    }
    backend.expect_no_connection().await;
    backend.socket.try_recv(&mut [0]).unwrap_err();

    let browser = site.connect_browser("/", "https://play.example").await;
    let _stream = browser.open_bi().await.unwrap().await.unwrap();
    backend.accept_socket().await;
    backend.open_stream(&site.connect_client().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_page_is_admitted_without_allowed_origins() {
    let site = GatewaySite::start();
    expect_rejection(site.start_browser("/", "https://play.example")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn slow_callbacks_do_not_delay_the_next_requests() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let site = GatewaySite::start_with_authorization(&AuthorizationSettings {
        url: format!("http://{}/authorize", listener.local_addr().unwrap()),
        ca_certificate: None,
        timeout: Duration::from_secs(600),
        max_first_message_size: 0,
    });
    let mut unanswered = Vec::new();
    for _ in 0..100 {
        let client = site.connect_client().await;
        unanswered.push((client, wait_for(listener.accept()).await.unwrap()));
    }
}
