//! Joins at a connection limit, and of clients that close or do not answer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quic_handoff_cluster::{ClusterOptions, SERVER_NAME};
use quic_handoff_rooms::protocol::PROTOCOL;
use quinn::{Connection, Endpoint, RecvStream, SendStream};

use crate::quinn_endpoint::create_endpoint;
use crate::rooms::select_rooms;
use crate::support::*;

const JOIN: u8 = 0x01;
const LEAVE: u8 = 0x02;
const CHAT: u8 = 0x03;
const JOINED: u8 = 0x81;
const JOIN_FAILED: u8 = 0x82;
const MEMBER_CHAT: u8 = 0x85;
/// Clients start on random workers, so this many are on one worker in 1 of 500,000 runs.
const CLIENT_COUNT: usize = 20;

struct Member(Connection, SendStream, RecvStream);

impl Member {
    async fn connect(site: &TestSite, endpoint: &Endpoint) -> Self {
        Self::connect_to_address(site.service_address(), endpoint).await
    }

    async fn connect_to_address(address: SocketAddr, endpoint: &Endpoint) -> Self {
        let connecting = endpoint.connect(address, SERVER_NAME);
        let connection = connecting.unwrap().await.unwrap();
        let (requests, responses) = connection.open_bi().await.unwrap();
        Self(connection, requests, responses)
    }

    async fn send_requests(&mut self, requests: &[(u8, String)]) {
        let encode =
            |(kind, body): &(u8, String)| [&[*kind, 0, body.len() as u8], body.as_bytes()].concat();
        let bytes: Vec<_> = requests.iter().flat_map(encode).collect();
        self.1.write_all(&bytes).await.unwrap();
    }

    async fn wait_for_response(&mut self, expected_kind: u8) {
        let mut header = [0; 3];
        while header[0] != expected_kind {
            let read =
                tokio::time::timeout(Duration::from_secs(20), self.2.read_exact(&mut header));
            read.await.expect("a response is missing").unwrap();
            let mut body = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            self.2.read_exact(&mut body).await.unwrap();
            assert_ne!(header[0], JOIN_FAILED, "{}", String::from_utf8_lossy(&body));
        }
    }
}

async fn connect_all(site: &TestSite, endpoint: &Endpoint) -> Vec<Member> {
    let mut members = Vec::new();
    for _ in 0..CLIENT_COUNT {
        members.push(Member::connect(site, endpoint).await);
    }
    members
}

/// Returns the requests that send one chat to each listener's room.
async fn join_separate_rooms(listeners: &mut [Member]) -> Vec<(u8, String)> {
    let mut requests = Vec::new();
    for (index, listener) in listeners.iter_mut().enumerate() {
        let join = (JOIN, format!("room {index}"));
        listener.send_requests(std::slice::from_ref(&join)).await;
        listener.wait_for_response(JOINED).await;
        requests.extend([join, (CHAT, "text".into()), (LEAVE, String::new())]);
    }
    requests
}

/// Forwards one client's packets to `server`, and the replies until `drops_replies` is set.
async fn start_proxy(server: SocketAddr, drops_replies: Arc<AtomicBool>) -> SocketAddr {
    let socket = tokio::net::UdpSocket::bind((server.ip(), 0)).await.unwrap();
    let address = socket.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut buffer, mut client) = (vec![0; 65_536], server);
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            if source != server {
                client = source;
                socket.send_to(&buffer[..length], server).await.unwrap();
            } else if !drops_replies.load(Ordering::Relaxed) {
                socket.send_to(&buffer[..length], client).await.unwrap();
            }
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_of_a_node_at_its_connection_limit_join_its_rooms() {
    let site = TestSite::start_with(1, select_rooms, |layout| {
        layout.nodes[0].limits.max_connections = CLIENT_COUNT as _;
    });
    let endpoint = create_endpoint(&site, PROTOCOL);
    for member in &mut connect_all(&site, &endpoint).await {
        member.send_requests(&[(JOIN, "lobby".into())]).await;
        member.wait_for_response(JOINED).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_chats_of_a_closed_client_reach_the_rooms_of_every_worker() {
    let site = TestSite::start_with(1, select_rooms, |_| {});
    let endpoint = create_endpoint(&site, PROTOCOL);
    let mut listeners = connect_all(&site, &endpoint).await;
    let requests = join_separate_rooms(&mut listeners).await;
    let mut sender = Member::connect(&site, &endpoint).await;
    sender.send_requests(&requests).await;
    sender.1.finish().unwrap();
    assert_eq!(sender.1.stopped().await, Ok(None));
    sender.0.close(0_u8.into(), b"");
    for listener in &mut listeners {
        listener.wait_for_response(MEMBER_CHAT).await;
    }
}

/// The runtime has one thread, so its clients acknowledge nothing while the test blocks.
#[tokio::test]
async fn outage_of_a_joiner_moves_no_room_to_its_cordoned_node() {
    let mut site = TestSite::start_with(2, select_rooms, |_| {});
    let endpoint = create_endpoint(&site, PROTOCOL);
    let join = [(JOIN, "lobby".to_owned())];
    site.cordon(0).unwrap();
    let mut founder = Member::connect(&site, &endpoint).await;
    founder.send_requests(&join).await;
    founder.wait_for_response(JOINED).await;
    site.undrain(0).unwrap();
    site.cordon(1).unwrap();
    let mut joiner = Member::connect(&site, &endpoint).await;
    site.undrain(1).unwrap();
    site.cordon(0).unwrap();
    site.nodes[1].pause().unwrap();
    joiner.send_requests(&join).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    site.nodes[1].resume().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    joiner.wait_for_response(JOINED).await;
    assert_eq!([0, 1].map(|index| site.count_connections(index)), [0, 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn chats_of_a_client_that_acknowledges_nothing_reach_the_rooms_of_other_workers() {
    let edit_options = |options: &mut ClusterOptions| {
        select_rooms(options);
        options.workers = 4;
    };
    let site = TestSite::start_with(1, edit_options, |_| {});
    let endpoint = create_endpoint(&site, PROTOCOL);
    let mut listeners = connect_all(&site, &endpoint).await;
    // Each move takes 3 s, and the listeners' connections are idle meanwhile.
    listeners.truncate(4);
    let requests = join_separate_rooms(&mut listeners).await;
    let drops_replies = Arc::<AtomicBool>::default();
    let proxy_address = start_proxy(site.service_address(), drops_replies.clone()).await;
    let mut sender = Member::connect_to_address(proxy_address, &endpoint).await;
    sender
        .send_requests(&[(JOIN, "lobby".into()), (LEAVE, String::new())])
        .await;
    sender.wait_for_response(JOINED).await;
    drops_replies.store(true, Ordering::Relaxed);
    sender.send_requests(&requests).await;
    for listener in &mut listeners {
        listener.wait_for_response(MEMBER_CHAT).await;
    }
}

/// A connection that moved on at once would arrive as one whose client had been silent before.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn join_waits_for_the_client_to_confirm_a_node_before_it_leaves_that_node() {
    let edit_options = |options: &mut ClusterOptions| {
        select_rooms(options);
        options.workers = 1;
    };
    let site = TestSite::start_with(2, edit_options, |_| {});
    let endpoint = create_endpoint(&site, PROTOCOL);
    let (mut listeners, mut requests) = (Vec::new(), Vec::new());
    for index in [1, 0] {
        site.undrain(index).unwrap();
        site.cordon(1 - index).unwrap();
        let mut listener = Member::connect(&site, &endpoint).await;
        let join = (JOIN, format!("room of node {index}"));
        listener.send_requests(std::slice::from_ref(&join)).await;
        listener.wait_for_response(JOINED).await;
        requests.extend([join, (CHAT, "text".into()), (LEAVE, String::new())]);
        listeners.push(listener);
    }
    let drops_replies = Arc::<AtomicBool>::default();
    let proxy_address = start_proxy(site.service_address(), drops_replies.clone()).await;
    let mut sender = Member::connect_to_address(proxy_address, &endpoint).await;
    site.undrain(1).unwrap();
    // The first round sets up the links between the nodes.
    let mut durations = Vec::new();
    for is_dropping in [false, true] {
        drops_replies.store(is_dropping, Ordering::Relaxed);
        let start = std::time::Instant::now();
        sender.send_requests(&requests).await;
        listeners[1].wait_for_response(MEMBER_CHAT).await;
        durations.push(start.elapsed());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    // A probe timeout includes the client's `max_ack_delay` of 25 ms.
    assert!(durations[1] > Duration::from_millis(75), "{durations:?}");
}
