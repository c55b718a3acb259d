//! Plays matches on a local site of the example, while one node is drained and killed and another is
//! upgraded in place. Fails if an effect runs twice, or a reply or a chat line is wrong or missing.

mod database;
mod player;
mod site;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use quinn::crypto::rustls::QuicClientConfig;
use quinn::{ClientConfig, Endpoint};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use crate::database::MockDatabase;
use crate::player::{Player, Report};
use crate::site::Site;

/// For the logins, and for the last replies.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4)]
    match_count: u32,
    /// The players of each match
    #[arg(long, default_value_t = 10)]
    member_count: u32,
    /// The duration of each query
    #[arg(long, default_value_t = 150)]
    database_delay_ms: u64,
    /// The time between a player's receipt and its next purchase and chat line
    #[arg(long, default_value_t = 100)]
    request_interval_ms: u64,
    #[arg(long, default_value_t = 20_000)]
    receipt_length: usize,
    /// The bytes of each player's state
    #[arg(long, default_value_t = 100)]
    inventory_length: usize,
    /// The time of play before, between and after the drain and the upgrade
    #[arg(long, default_value_t = 700)]
    phase_duration_ms: u64,
    /// Replicate, and kill a node without a drain instead. Requests may then be interrupted
    #[arg(long)]
    crash: bool,
    /// Play for one phase on a server that is already running, and move nothing
    #[arg(long, requires_all = ["ca_certificate", "database_port"])]
    server_address: Option<SocketAddr>,
    /// The CA of that server
    #[arg(long)]
    ca_certificate: Option<PathBuf>,
    /// The database's port on 127.0.0.1 [default: a free one]
    #[arg(long)]
    database_port: Option<u16>,
}

fn create_endpoint(ca_certificate: &Path) -> Result<Endpoint> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(ca_certificate)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    let mut tls = builder.with_no_client_auth();
    tls.alpn_protocols = vec![async_server::PROTOCOL.to_vec()];
    let mut endpoint = Endpoint::client("127.0.0.1:0".parse()?)?;
    let config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
    endpoint.set_default_client_config(config);
    Ok(endpoint)
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let database = Arc::new(MockDatabase {
        delay: Duration::from_millis(arguments.database_delay_ms),
        receipt_length: arguments.receipt_length,
        inventory_length: arguments.inventory_length,
        effect_counts: Default::default(),
    });
    let database_address = database.start(arguments.database_port.unwrap_or(0)).await?;
    let (mut site, (server_address, ca_certificate)) =
        match arguments.server_address.zip(arguments.ca_certificate) {
            Some(server) => (None, server),
            None => {
                let (site, it) =
                    block_in_place(|| Site::start(database_address.to_string(), arguments.crash))?;
                (Some(site), (it.service_address, it.ca_certificate))
            }
        };

    let (stop_sender, is_stopped) = watch::channel(false);
    let mut logins = JoinSet::new();
    for match_index in 0..arguments.match_count {
        let endpoint = create_endpoint(&ca_certificate)?;
        for member_index in 0..arguments.member_count {
            let player = Player {
                player_id: match_index * arguments.member_count + member_index,
                connection: endpoint.connect(server_address, "localhost")?.await?,
                member_count: arguments.member_count as usize,
                request_interval: Duration::from_millis(arguments.request_interval_ms),
                database: database.clone(),
                is_stopped: is_stopped.clone(),
                allows_interruptions: arguments.crash,
            };
            let match_name = format!("match-{match_index}");
            logins.spawn(async { player.log_in(match_name).await.map(|()| Arc::new(player)) });
        }
    }
    let players = timeout(TIMEOUT, logins.join_all())
        .await
        .context("logins")?;
    let players = players.into_iter().collect::<Result<Vec<_>>>()?;
    let games = players.iter().cloned();
    let games = JoinSet::from_iter(games.map(|player| async move { player.play().await }));

    let phase_duration = Duration::from_millis(arguments.phase_duration_ms);
    sleep(phase_duration).await;
    if let Some(site) = &mut site {
        let steps: &[fn(&mut Site) -> Result<()>] = match arguments.crash {
            true => &[Site::kill_node],
            false => &[Site::drain_node, Site::upgrade_node],
        };
        for step in steps {
            block_in_place(|| step(site))?;
            sleep(phase_duration).await;
        }
    }
    stop_sender.send(true)?;

    let mut total = Report::default();
    for report in timeout(TIMEOUT, games.join_all())
        .await
        .context("replies")?
    {
        let report = report?;
        total.purchase_count += report.purchase_count;
        total.interrupted_count += report.interrupted_count;
        total.chat_line_count += report.chat_line_count;
        total.tick_count += report.tick_count;
        total.missed_tick_count += report.missed_tick_count;
        total.max_tick_gap = total.max_tick_gap.max(report.max_tick_gap);
    }
    let effect_count = players.len() + arguments.match_count as usize + total.purchase_count;
    database.check_effects(effect_count..=effect_count + total.interrupted_count)?;
    println!(
        "verified: {} players, {} purchases that each ran once, {} interrupted, {} chat lines; {} ticks, {} missed, longest gap {:.0?}",
        players.len(),
        total.purchase_count,
        total.interrupted_count,
        total.chat_line_count,
        total.tick_count,
        total.missed_tick_count,
        total.max_tick_gap
    );
    Ok(())
}
