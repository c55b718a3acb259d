//! Sends HTTP/3 requests in closed loops to a server that answers with each request's path, and checks
//! every response. It prints `ready` after the warm-up, and at the end its results as JSON.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use h3::proto::varint::VarInt;
use h3::qpack::{HeaderField, decode_stateless, encode_stateless};
use hdrhistogram::Histogram;
use quic_handoff_gateway_tools::create_client_endpoint;
use quic_handoff_http3::encode_frame;
use quinn::Connection;
use tokio::task::JoinSet;

const WARM_UP: Duration = Duration::from_secs(1);
const FIELDS: [(&str, &str); 8] = [
    (":method", "GET"),
    (":scheme", "https"),
    (":authority", "localhost"),
    (
        "user-agent",
        "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/140.0.0.0 Safari/537.36",
    ),
    ("accept", "*/*"),
    ("accept-encoding", "gzip, deflate, br"),
    ("accept-language", "en-US,en;q=0.9"),
    ("cookie", "session=3f9a1c77b2e04d58a6c1e9d0b7f24c83"),
];

#[derive(Parser)]
struct Arguments {
    #[arg(long)]
    server: SocketAddr,
    #[arg(long)]
    ca_certificate: PathBuf,
    #[arg(long)]
    connections: u32,
    /// Connection number `i`, from 1, keeps `max_streams / i` requests open, and at least one
    #[arg(long)]
    max_streams: u32,
    #[arg(long)]
    seconds: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut connections = Vec::new();
    for _ in 0..arguments.connections {
        let endpoint = create_client_endpoint(arguments.server, &arguments.ca_certificate, "h3")?;
        let connection = endpoint.connect(arguments.server, "localhost")?.await?;
        let mut control_stream = connection.open_uni().await?;
        control_stream.write_all(&[0x00, 0x04, 0x00]).await?;
        connections.push((connection, control_stream));
    }
    let start = Instant::now() + WARM_UP;
    let period = start..start + Duration::from_secs(arguments.seconds);
    let mut loops = JoinSet::new();
    for (number, (connection, _)) in (1..).zip(&connections) {
        for _ in 0..(arguments.max_streams / number).max(1) {
            loops.spawn(run_loop(connection.clone(), loops.len(), period.clone()));
        }
    }
    tokio::time::sleep_until(start.into()).await;
    println!("ready");
    let mut latencies = Histogram::<u64>::new(2)?;
    while let Some(result) = loops.join_next().await {
        latencies.add(result??)?;
    }
    let results = serde_json::json!({
        "request_count": latencies.len(),
        "median_us": latencies.value_at_quantile(0.5),
        "p99_us": latencies.value_at_quantile(0.99),
    });
    println!("{results}");
    Ok(())
}

/// Returns the latencies, in microseconds, of the requests that ended within `period`.
async fn run_loop(
    connection: Connection,
    index: usize,
    period: std::ops::Range<Instant>,
) -> Result<Histogram<u64>> {
    let mut latencies = Histogram::new(2)?;
    let [pseudo_headers, fields] = [&FIELDS[..3], &FIELDS[3..]].map(encode_fields);
    for sequence in 0u64.. {
        let (start, path) = (Instant::now(), format!("/items/{index}/{sequence}"));
        // Each section starts with two bytes of prefix.
        let payload = [
            &pseudo_headers,
            &encode_fields(&[(":path", &path)])[2..],
            &fields[2..],
        ];
        let (mut send, mut receive) = connection.open_bi().await?;
        send.write_all(&encode_frame(0x01, &payload.concat()))
            .await?;
        send.finish()?;
        check_response(&receive.read_to_end(1 << 16).await?, &path)?;
        let end = Instant::now();
        if end >= period.end {
            break;
        } else if end >= period.start {
            latencies.record((end - start).as_micros() as u64)?;
        }
    }
    Ok(latencies)
}

fn encode_fields(fields: &[(&str, &str)]) -> Vec<u8> {
    let mut payload = Vec::new();
    let fields = fields
        .iter()
        .map(|field| HeaderField::new(field.0, field.1));
    encode_stateless(&mut payload, fields).expect("every byte has a Huffman code");
    payload
}

fn check_response(mut bytes: &[u8], path: &str) -> Result<()> {
    let (mut is_ok, mut body) = (false, Vec::new());
    while !bytes.is_empty() {
        let mut read_integer = || VarInt::decode(&mut bytes).ok().map(VarInt::into_inner);
        let (frame_type, length) = read_integer()
            .zip(read_integer())
            .context("short frame header")?;
        let mut payload = bytes.split_off(..length as usize).context("short frame")?;
        match frame_type {
            0x00 => body.extend_from_slice(payload),
            0x01 => {
                let section = decode_stateless(&mut payload, u64::MAX)
                    .ok()
                    .context("invalid QPACK")?;
                is_ok = section.fields.first() == Some(&HeaderField::new(":status", "200"));
            }
            _ => {}
        }
    }
    ensure!(
        is_ok && body == path.as_bytes(),
        "{path} got \"{}\"",
        body.escape_ascii()
    );
    Ok(())
}
