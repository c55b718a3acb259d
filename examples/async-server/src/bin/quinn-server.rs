//! The same server on quinn, for comparison. Its connections cannot move, and it runs on one machine.
//!
//! Usage: quinn-server ADDRESS CERTIFICATE_FILE KEY_FILE

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Error, Result, bail};
use async_server::*;
use quinn::{Connection, Endpoint, ServerConfig, crypto::rustls::QuicServerConfig};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::sync::{OnceCell, broadcast};

struct Arena {
    database: Database,
    matches: Mutex<HashMap<String, Arc<OnceCell<Arc<Match>>>>>,
}

struct Match {
    world: Mutex<World>,
    members: Mutex<Vec<Connection>>,
    chat: broadcast::Sender<String>,
}

struct Player {
    account: Mutex<Account>,
    player_id: u32,
    game: Arc<Match>,
}

async fn join_match(arena: &Arc<Arena>, name: String) -> Result<Arc<Match>> {
    let cell = arena
        .matches
        .lock()
        .unwrap()
        .entry(name.clone())
        .or_default()
        .clone();
    let load = async || {
        let game = Arc::new(Match {
            world: Mutex::new(arena.database.load_world(&name).await?),
            members: Mutex::default(),
            chat: broadcast::Sender::new(1024),
        });
        tokio::spawn(run_match(arena.clone(), name.clone(), game.clone()));
        anyhow::Ok(game)
    };
    cell.get_or_try_init(load).await.cloned()
}

async fn run_match(arena: Arc<Arena>, name: String, game: Arc<Match>) -> Result<()> {
    let ticks = async {
        let mut interval = tokio::time::interval(TICK_INTERVAL);
        loop {
            interval.tick().await;
            let datagram = game.world.lock().unwrap().advance();
            let mut members = game.members.lock().unwrap();
            members.retain(|member| member.send_datagram(datagram.clone().into()).is_ok());
        }
    };
    let stores = async {
        loop {
            tokio::time::sleep(STORE_INTERVAL).await;
            let json = serde_json::to_string(&*game.world.lock().unwrap())?;
            _ = arena.database.store_world(name.clone(), json).await;
            if game.members.lock().unwrap().is_empty() {
                arena.matches.lock().unwrap().remove(&name);
                return Ok(());
            }
        }
    };
    tokio::select! { result = ticks => result, result = stores => result }
}

async fn handle_request(
    arena: &Arc<Arena>,
    connection: Connection,
    player: &OnceLock<Player>,
    request: &[u8],
) -> Result<Vec<u8>> {
    match (serde_json::from_slice(request)?, player.get()) {
        (Request::LogIn { token, match_name }, None) => {
            let account = arena.database.redeem_token(token).await?;
            let game = join_match(arena, match_name).await?;
            game.members.lock().unwrap().push(connection.clone());
            let (mut chat, mut stream) = (game.chat.subscribe(), connection.open_uni().await?);
            tokio::spawn(async move {
                while let Ok(line) = chat.recv().await
                    && stream.write_all(line.as_bytes()).await.is_ok()
                {}
            });
            let (player_id, account) = (account.player_id, Mutex::new(account));
            _ = player.set(Player {
                account,
                player_id,
                game,
            });
            Ok(Vec::new())
        }
        (Request::Chat(text), Some(player)) => {
            player
                .game
                .chat
                .send(format_chat_line(player.player_id, &text))?;
            Ok(Vec::new())
        }
        (Request::Purchase(item), Some(player)) => {
            let receipt = arena.database.purchase(player.player_id, item).await?;
            let mut account = player.account.lock().unwrap();
            account.purchase_count += 1;
            Ok([&account.purchase_count.to_be_bytes(), &receipt[..]].concat())
        }
        _ => bail!("the first request, and no other, must be the login"),
    }
}

async fn serve_connection(arena: Arc<Arena>, incoming: quinn::Incoming) -> Result<()> {
    let (connection, player) = (incoming.await?, Arc::new(OnceLock::<Player>::new()));
    loop {
        tokio::select! {
            input = connection.read_datagram() => if let (input, Some(player)) = (input?, player.get()) {
                player.game.world.lock().unwrap().apply_input(player.player_id, &input);
            },
            streams = connection.accept_bi() => {
                let (mut send, mut receive) = streams?;
                let (arena, connection, player) = (arena.clone(), connection.clone(), player.clone());
                tokio::spawn(async move {
                    let request = receive.read_to_end(64 << 10).await?;
                    match handle_request(&arena, connection, &player, &request).await {
                        Ok(reply) => anyhow::Ok(send.write_all(&reply).await?),
                        Err(_) => Ok(send.reset(1u32.into())?),
                    }
                });
            }
        }
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let [_, address, certificate_path, key_path] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: quinn-server ADDRESS CERTIFICATE_FILE KEY_FILE");
    };
    let chain = CertificateDer::pem_file_iter(certificate_path)?.collect::<Result<_, _>>()?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(key_path)?)?;
    tls.alpn_protocols = vec![PROTOCOL.to_vec()];
    let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
    let endpoint = Endpoint::server(config, address.parse()?)?;
    let database = Database::from_environment().map_err(Error::msg)?;
    let arena = Arc::new(Arena {
        database,
        matches: Mutex::default(),
    });
    while let Some(incoming) = endpoint.accept().await {
        tokio::spawn(serve_connection(arena.clone(), incoming));
    }
    Ok(())
}
