//! What each kind of client does with its connection.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use quinn::{TransportConfig, VarInt};
use rand::random_range;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::client::Session;
use crate::probe::{self, EchoStream};
use crate::{gateway, rooms};

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// Small echoes at about 20 Hz
    #[default]
    Interactive,
    /// Small echoes at about 1 Hz, with 2,000 connections on each socket
    SharedSocket,
    /// Small echoes at about 20 Hz and datagrams at 5 Hz, with 500 connections on each socket
    Busy,
    /// Short-lived, and receives nothing for 200 to 900 ms, so drains move its handshake
    SlowHandshake,
    /// A few echoes and a close, so that every drain meets handshakes and new connections
    ShortLived,
    /// Payloads of 1 to 16 MB
    Upload,
    /// Responses of 2 to 3 MB, read slowly enough to exhaust flow control
    SlowReader,
    /// Responses of 1 to 4 MB, read at about 8 MB/s
    Download,
    /// About 1,000 datagrams a second, and echoes at up to 50 Hz
    Hot,
    /// 200 streams at once, which is over the server's limit. A fifth are reset
    ManyStreams,
    /// 10 to 20 s of silence between echoes, without keep-alive packets
    Idle,
    /// 28 to 70 s of silence, so that a node stores it compactly. It then sends a datagram, an echo
    /// and sometimes a key update, and sometimes from a new port
    Dormant,
    /// Unreachable for up to 20 s, and then back on a new port with an old connection ID
    Unreachable,
    /// Small echoes at about 20 Hz, and a new port about every 3 s
    Migrating,
    /// Ticks, datagrams, echoes and a key update every second
    Realtime,
    /// One stream through the gateway to a TCP backend
    Gateway,
    /// Voice and chat in one room after another
    Rooms,
}

impl Workload {
    /// How many connections share a socket and a thread, or `None` if each has its own socket.
    pub fn get_socket_capacity(self) -> Option<usize> {
        match self {
            Self::SharedSocket => Some(2000),
            Self::Busy => Some(500),
            _ => None,
        }
    }

    /// quinn's defaults, except for three idle timeouts and a keep-alive interval.
    pub fn build_transport_config(self) -> TransportConfig {
        let mut config = TransportConfig::default();
        if self == Self::Rooms {
            // Only a packet gets a reset, and this client has no other while it waits for a join.
            config.keep_alive_interval(Some(Duration::from_millis(100)));
        }
        let idle_timeout_ms = match self {
            // Retransmission backoff can double the time for which the client was unreachable.
            Self::Unreachable | Self::Migrating => 60_000,
            Self::Dormant => 180_000,
            // These are few, so they must reconnect soon after their owner's crash.
            Self::Upload | Self::SlowReader | Self::ManyStreams | Self::ShortLived => 15_000,
            _ => return config,
        };
        config.max_idle_timeout(Some(VarInt::from_u32(idle_timeout_ms).into()));
        config
    }

    pub async fn run_session(self, session: &Session) -> Result<()> {
        match self {
            Self::Gateway => gateway::exchange_stream(session).await,
            Self::Rooms => rooms::visit_rooms(session).await,
            Self::Busy | Self::Dormant | Self::Hot => tokio::select! {
                result = self.repeat_step(session) => result,
                result = probe::count_datagram_replies(session) => result,
            },
            Self::Realtime => {
                let work = async {
                    tokio::try_join!(
                        self.repeat_step(session),
                        probe::verify_ticks(session, 17_000)
                    )
                };
                tokio::select! {
                    result = work => result.map(drop),
                    result = probe::count_datagram_replies(session) => result,
                }
            }
            _ => self.repeat_step(session).await,
        }
    }

    /// Alternates steps with small echoes on one stream.
    async fn repeat_step(self, session: &Session) -> Result<()> {
        let mut stream = EchoStream::open(session).await?;
        let step_count = match self {
            Self::ShortLived | Self::SlowHandshake => random_range(0..8),
            _ => u64::MAX,
        };
        let max_length = if self == Self::Busy { 100 } else { 700 };
        stream.exchange_echo(0, 0).await?;
        for step_index in (0..step_count).take_while(|_| session.is_running()) {
            self.run_step(session, step_index).await?;
            stream
                .exchange_echo(random_range(0..max_length), random_range(0..max_length))
                .await?;
        }
        stream.finish_stream().await
    }

    async fn run_step(self, session: &Session, step_index: u64) -> Result<()> {
        let long_delay =
            Duration::from_millis(random_range(10_000..20_000)).min(session.get_remaining_time());
        match self {
            Self::Interactive
            | Self::ShortLived
            | Self::SlowHandshake
            | Self::Gateway
            | Self::Rooms => sleep_random_ms(10..90).await,
            Self::Busy => {
                if step_index % 4 == 3 {
                    probe::send_datagram(session)?;
                }
                sleep_random_ms(10..90).await;
            }
            Self::SharedSocket => sleep_random_ms(100..1900).await,
            Self::Upload => {
                exchange_slowly(session.clone(), random_range(1 << 20..16 << 20), 9, 3).await?
            }
            Self::Download => {
                exchange_slowly(session.clone(), 9, random_range(1 << 20..4 << 20), 1).await?
            }
            Self::Hot => {
                for _ in 0..10 {
                    (0..2).try_for_each(|_| probe::send_datagram(session))?;
                    sleep(Duration::from_millis(1)).await;
                }
            }
            Self::SlowReader => read_slowly(session).await?,
            Self::ManyStreams => exchange_on_many_streams(session).await?,
            Self::Idle => sleep(long_delay).await,
            Self::Dormant => {
                // The last requests are spread over 8 s, and do not all arrive at the deadline.
                let max_delay =
                    session.get_remaining_time() + Duration::from_millis(random_range(0..8000));
                let socket = rand::random_ratio(1, 3).then(|| session.rebind_socket());
                sleep(Duration::from_millis(random_range(28_000..70_000)).min(max_delay)).await;
                if let Some(socket) = socket.transpose()? {
                    // quinn panics if it gets a reset and a new socket in one iteration.
                    session.change_port(&socket)?;
                }
                if rand::random_ratio(1, 3) {
                    session.update_keys();
                }
                probe::send_datagram(session)?;
            }
            Self::Unreachable => {
                let socket = session.rebind_socket()?;
                exchange_slowly(session.clone(), 9, 9, 0).await?;
                sleep_random_ms(100..500).await;
                // A socket that is connected to itself exchanges nothing with another machine.
                socket.connect((Ipv4Addr::LOCALHOST, socket.local_addr()?.port()))?;
                // If a packet is in flight, quinn's backoff can keep it silent for as long again.
                sleep(long_delay.min(session.get_remaining_time() / 2)).await;
                session.rebind_socket()?;
            }
            Self::Migrating => {
                if rand::random_ratio(1, 60) {
                    session.rebind_socket()?;
                }
                sleep_random_ms(10..90).await;
            }
            Self::Realtime => {
                if step_index % 50 == 49 {
                    session.update_keys();
                }
                probe::send_datagram(session)?;
                sleep_random_ms(10..30).await;
            }
        }
        Ok(())
    }
}

async fn exchange_slowly(
    session: Session,
    payload_length: u32,
    response_length: u32,
    chunk_delay_ms: u64,
) -> Result<()> {
    let mut stream = EchoStream::open(&session).await?;
    stream.chunk_delay = Duration::from_millis(chunk_delay_ms);
    stream
        .exchange_echo(payload_length, response_length)
        .await?;
    if rand::random_ratio(1, 5) {
        stream.reset_stream().await
    } else {
        stream.finish_stream().await
    }
}

/// The second request waits unread in the node, which must copy it before a freeze.
async fn read_slowly(session: &Session) -> Result<()> {
    let mut stream = EchoStream::open(session).await?;
    let download = stream
        .send_request(9, random_range(2 << 20..3 << 20))
        .await?;
    let upload = stream.send_request(random_range(40_000..60_000), 9).await?;
    stream.chunk_delay = Duration::from_millis(30);
    stream.verify_reply(download).await?;
    stream.verify_reply(upload).await?;
    stream.finish_stream().await
}

async fn exchange_on_many_streams(session: &Session) -> Result<()> {
    let mut tasks = JoinSet::new();
    for _ in 0..200 {
        let (payload_length, response_length) = (random_range(1..3000), random_range(1..3000));
        tasks.spawn_local(exchange_slowly(
            session.clone(),
            payload_length,
            response_length,
            random_range(0..400),
        ));
    }
    tasks.join_all().await.into_iter().collect()
}

pub async fn sleep_random_ms(range: Range<u64>) {
    sleep(Duration::from_millis(random_range(range))).await;
}
