//! Every order in which a client and its backend can end a stream, compared with plain TCP.

use std::time::Duration;

use quinn::{Connection, RecvStream, SendStream};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    ClientFin,
    /// STOP_SENDING. A TCP client just stops reading.
    ClientStop,
    ClientReset,
    /// A TCP client that has not sent its FIN resets.
    ClientClose,
    BackendFin,
    BackendClose,
    BackendReset,
}

use Action::*;

enum Client {
    Quic(Connection, SendStream, RecvStream),
    Tcp(TcpStream),
}

impl Client {
    fn get_writer(&mut self) -> Box<dyn AsyncWrite + Unpin + '_> {
        match self {
            Self::Quic(_, send, _) => Box::new(send),
            Self::Tcp(socket) => Box::new(socket),
        }
    }

    fn get_reader(&mut self) -> Box<dyn AsyncRead + Unpin + '_> {
        match self {
            Self::Quic(_, _, receive) => Box::new(receive),
            Self::Tcp(socket) => Box::new(socket),
        }
    }
}

/// All sequences of distinct actions that `prefix` can start. A reset or a client's close is last.
fn list_sequences(prefix: Vec<Action>) -> Vec<Vec<Action>> {
    let is_possible = |action: &Action| match action {
        _ if prefix.contains(action) => false,
        ClientReset => !prefix.contains(&ClientFin),
        BackendFin | BackendReset => !prefix.contains(&BackendClose),
        _ => true,
    };
    let actions = [
        ClientFin,
        ClientStop,
        ClientReset,
        ClientClose,
        BackendFin,
        BackendClose,
        BackendReset,
    ];
    let extend_prefix = |action| match [&prefix[..], &[action]].concat() {
        sequence if matches!(action, ClientReset | ClientClose | BackendReset) => vec![sequence],
        sequence => list_sequences(sequence),
    };
    actions
        .into_iter()
        .filter(is_possible)
        .flat_map(extend_prefix)
        .collect()
}

async fn observe_end(reader: &mut (impl AsyncRead + Unpin)) -> &'static str {
    match wait_for(reader.read(&mut [0])).await {
        Ok(0) => "a clean end",
        Ok(_) => "a byte",
        Err(_) => "a reset",
    }
}

/// Before each action, bytes pass in each direction that is still open. Returns what the sides saw.
async fn run_sequence(sequence: &[Action], mut client: Client, socket: TcpStream) -> Vec<String> {
    let (mut socket, mut observations) = (Some(socket), Vec::new());
    for (index, &action) in sequence.iter().enumerate() {
        let has_done = |action| sequence[..index].contains(&action);
        let is_uploading = !has_done(ClientFin) && socket.is_some();
        let is_backend_writing = !has_done(BackendFin) && socket.is_some();
        let is_downloading = is_backend_writing && !has_done(ClientStop);
        if let Some(socket) = &mut socket {
            if is_uploading {
                transfer_bytes(&mut client.get_writer(), socket).await;
            }
            if is_downloading {
                transfer_bytes(socket, &mut client.get_reader()).await;
            } else if is_backend_writing {
                socket.write_all(b"discarded").await.unwrap();
            }
        }
        match (action, &mut client) {
            (ClientFin, client) => drop(client.get_writer().shutdown().await),
            (ClientStop, Client::Quic(_, _, receive)) => drop(receive.stop(0u8.into())),
            (ClientReset, Client::Quic(_, send, _)) => drop(send.reset(0u8.into())),
            (ClientClose, Client::Quic(connection, ..)) => connection.close(0u8.into(), b""),
            (ClientReset | ClientClose, Client::Tcp(socket)) => {
                rustix::net::connect_unspec(socket).unwrap();
            }
            (ClientStop, Client::Tcp(_)) => {}
            (BackendFin, _) => socket.as_mut().unwrap().shutdown().await.unwrap(),
            (BackendClose, _) => socket = None,
            (BackendReset, _) => {
                SockRef::from(&socket.take().unwrap())
                    .set_linger(Some(Duration::ZERO))
                    .unwrap();
            }
        }
        let end = match action {
            ClientFin | ClientReset | ClientClose if is_uploading => {
                observe_end(socket.as_mut().unwrap()).await
            }
            BackendFin | BackendClose | BackendReset if is_downloading => {
                observe_end(&mut client.get_reader()).await
            }
            _ => continue,
        };
        observations.push(format!("{action:?} gives {end}"));
    }
    observations
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn every_order_of_ends_looks_as_over_tcp_and_leaves_no_socket() {
    let site = GatewaySite::start();
    let backend = site.start_backend().await;
    let sequences = list_sequences(Vec::new());
    assert!(sequences.len() > 50);
    for sequence in sequences {
        let client = Client::Tcp(TcpStream::connect(site.backend_address).await.unwrap());
        let expected = run_sequence(&sequence, client, backend.accept_socket().await).await;
        let connection = site.connect_client().await;
        let (send, receive, socket) = backend.open_stream(&connection).await;
        let actual = run_sequence(&sequence, Client::Quic(connection, send, receive), socket).await;
        assert_eq!(actual, expected, "{sequence:?}");
    }
    wait_until(|| site.get_connector_status().sessions == 0).await;
    assert_eq!(site.get_connector_status().metrics["backend_sockets"], 0);
}
