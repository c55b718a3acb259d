//! HTTP/3 requests of the `h3` client, through real processes.

use bytes::{Buf, Bytes};
use h3::client::{RequestStream, SendRequest};
use h3::error::{Code, StreamError};
use quic_handoff_cluster::SERVER_NAME;
use quic_handoff_gateway::HttpRoute;
use quic_handoff_gateway_tools::create_client_endpoint;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::handover::upgrade_connector;
use crate::support::*;

type Client = SendRequest<h3_quinn::OpenStreams, Bytes>;
type Stream = RequestStream<h3_quinn::BidiStream<Bytes>, Bytes>;

/// Requests under `/api` go to the site's backend, and those under `/other` to one that its connector does not allow.
fn start_site() -> GatewaySite {
    GatewaySite::start_with(|_, settings| {
        let backend = settings.route.as_ref().unwrap().backend;
        let routes = [("/api", backend), ("/other", (backend.ip(), 9).into())];
        (settings.http_routes).extend(routes.map(|(prefix, backend)| HttpRoute {
            path_prefix: prefix.to_owned(),
            ..HttpRoute::new("default", backend)
        }));
    })
}

async fn connect_client(site: &GatewaySite) -> Client {
    let server = site.cluster.service_address();
    let endpoint = create_client_endpoint(server, &site.cluster.ca_certificate(), "h3").unwrap();
    let connection = endpoint.connect(server, SERVER_NAME).unwrap().await;
    let connection = h3_quinn::Connection::new(connection.unwrap());
    let (mut driver, client) = h3::client::new(connection).await.unwrap();
    tokio::spawn(async move { driver.wait_idle().await });
    client
}

async fn start_request(client: &mut Client, path: &str, body_length: usize) -> Stream {
    let request = http::Request::post(format!("https://{SERVER_NAME}{path}"));
    let request = request.header("content-length", body_length).body(());
    let mut stream = client.send_request(request.unwrap()).await.unwrap();
    if body_length == 0 {
        stream.finish().await.unwrap();
    }
    stream
}

async fn get_status(stream: &mut Stream) -> u16 {
    wait_for(stream.recv_response())
        .await
        .unwrap()
        .status()
        .as_u16()
}

async fn expect_head(socket: &mut TcpStream, path: &str) {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(wait_for(socket.read_u8()).await.unwrap());
    }
    assert!(head.starts_with(format!("POST {path} HTTP/1.1\r\n").as_bytes()));
}

async fn read_body(stream: &mut Stream, length: usize) -> Vec<u8> {
    let mut body = Vec::new();
    while body.len() < length {
        let mut data = wait_for(stream.recv_data()).await.unwrap().unwrap();
        body.extend(data.copy_to_bytes(data.remaining()));
    }
    body
}

/// The bodies exceed every window, so both are in progress at each move.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn transfers_continue_across_drains_kills_and_a_connector_upgrade() {
    let mut site = start_site();
    let (backend, mut client) = (site.start_backend().await, connect_client(&site).await);
    let body: Bytes = (0..6_000_000u32).flat_map(u32::to_be_bytes).collect();
    let length = body.len();
    let mut upload = start_request(&mut client, "/api/upload", length).await;
    let mut upload_socket = backend.accept_socket().await;
    expect_head(&mut upload_socket, "/api/upload").await;
    let mut download = start_request(&mut client, "/api/download", 0).await;
    let mut download_socket = backend.accept_socket().await;
    expect_head(&mut download_socket, "/api/download").await;
    let (sent_body, served_body) = (body.clone(), body.clone());
    let uploading = tokio::spawn(async move {
        upload.send_data(sent_body).await.unwrap();
        upload.finish().await.unwrap();
        upload
    });
    let serving = tokio::spawn(async move {
        let head = format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{length:x}\r\n");
        let response = [head.as_bytes(), &served_body, b"\r\n0\r\n\r\n"].concat();
        download_socket.write_all(&response).await.unwrap();
    });
    assert_eq!(get_status(&mut download).await, 200);

    let (mut downloaded, mut connector_process) = (Vec::new(), None);
    for (index, part) in body.chunks(length / 4).enumerate() {
        match index {
            0 => {}
            2 => connector_process = Some(upgrade_connector(&site)),
            _ => site.move_connection(),
        }
        expect_bytes(&mut upload_socket, part).await;
        let missing_length = (index + 1) * part.len() - downloaded.len();
        downloaded.extend(read_body(&mut download, missing_length).await);
    }
    assert!(downloaded == body);
    assert!(wait_for(download.recv_data()).await.unwrap().is_none());
    serving.await.unwrap();
    upload_socket
        .write_all(b"HTTP/1.1 204 No Content\r\n\r\n")
        .await
        .unwrap();
    assert_eq!(get_status(&mut uploading.await.unwrap()).await, 204);
    backend.expect_no_connection().await;
    drop(connector_process);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failures_reach_only_their_request() {
    let site = start_site();
    let mut client = connect_client(&site).await;
    for (path, expected) in [
        ("/", 404),
        ("/api/../a", 400),
        ("/other", 502),
        ("/api", 502),
    ] {
        let mut stream = start_request(&mut client, path, 0).await;
        assert_eq!(get_status(&mut stream).await, expected, "{path}");
    }
    let backend = site.start_backend().await;
    let mut stream = start_request(&mut client, "/api", 0).await;
    let mut socket = backend.accept_socket().await;
    expect_head(&mut socket, "/api").await;
    let response = b"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort";
    socket.write_all(response).await.unwrap();
    assert_eq!(get_status(&mut stream).await, 200);
    assert_eq!(read_body(&mut stream, 5).await, b"short");
    drop(socket);
    let error = wait_for(stream.recv_data()).await.err();
    assert!(
        matches!(error, Some(StreamError::RemoteTerminate { code }) if code == Code::H3_INTERNAL_ERROR),
        "{error:?}"
    );
    // A native client shares the port.
    backend.open_stream(&site.connect_client().await).await;
}
