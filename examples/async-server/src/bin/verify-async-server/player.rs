//! One client, which checks everything that it gets.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use async_server::{Request, TICK_INTERVAL};
use quic_handoff_async::error_code::INTERRUPTED;
use quinn::{Connection, ReadError, ReadToEndError};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::watch;
use tokio::time::{interval, sleep};

use crate::database::MockDatabase;

const LAST_CHAT_TEXT: &str = "bye";

pub struct Player {
    pub player_id: u32,
    pub connection: Connection,
    pub member_count: usize,
    pub request_interval: Duration,
    pub database: Arc<MockDatabase>,
    pub is_stopped: watch::Receiver<bool>,
    pub allows_interruptions: bool,
}

#[derive(Default)]
pub struct Report {
    pub purchase_count: usize,
    /// The purchases that a crash has left without a reply.
    pub interrupted_count: usize,
    pub chat_line_count: usize,
    pub tick_count: u64,
    pub missed_tick_count: u64,
    pub max_tick_gap: Duration,
}

impl Player {
    /// Returns once the player is in its match.
    pub async fn log_in(&self, match_name: String) -> Result<()> {
        let token = self.player_id.to_string();
        self.send_request(Request::LogIn { token, match_name })
            .await?;
        self.connection.read_datagram().await?;
        Ok(())
    }

    /// Plays until `is_stopped`, and until each member's last chat line has arrived.
    pub async fn play(&self) -> Result<Report> {
        let requests = async { tokio::try_join!(self.send_requests(), self.read_chat()) };
        let (((purchase_count, interrupted_count), chat_line_count), report) = tokio::select! {
            result = async { tokio::try_join!(requests, self.read_ticks()) } => result?,
            error = self.send_inputs() => return Err(error),
        };
        Ok(Report {
            purchase_count,
            interrupted_count,
            chat_line_count,
            ..report
        })
    }

    /// Returns `None` for a request that a crash has interrupted.
    async fn send_request(&self, request: Request) -> Result<Option<Vec<u8>>> {
        let (mut send, mut receive) = self.connection.open_bi().await?;
        send.write_all(&serde_json::to_vec(&request)?).await?;
        send.finish()?;
        match receive.read_to_end(usize::MAX).await {
            Err(ReadToEndError::Read(ReadError::Reset(code)))
                if self.allows_interruptions && code.into_inner() == INTERRUPTED =>
            {
                Ok(None)
            }
            reply => Ok(Some(reply?)),
        }
    }

    /// Its handler awaits nothing, so an interrupted one has had no effect.
    async fn send_chat(&self, text: String) -> Result<()> {
        while self
            .send_request(Request::Chat(text.clone()))
            .await?
            .is_none()
        {}
        Ok(())
    }

    /// Returns the numbers of answered and of interrupted purchases.
    async fn send_requests(&self) -> Result<(usize, usize)> {
        sleep(self.request_interval * (self.player_id % 7) / 7).await;
        let (mut index, mut answered_count) = (0, 0);
        while !*self.is_stopped.borrow() {
            let item = format!("item-{index}");
            let receipt = self.database.create_receipt(self.player_id, &item);
            let purchase = self.send_request(Request::Purchase(item));
            if let (Some(reply), ()) =
                tokio::try_join!(purchase, self.send_chat(index.to_string()))?
            {
                answered_count += 1;
                let expected = [&(answered_count as u64).to_be_bytes(), &receipt[..]].concat();
                ensure!(reply == expected, "the reply to purchase {index} differs");
            }
            index += 1;
            sleep(self.request_interval).await;
        }
        self.send_chat(LAST_CHAT_TEXT.into()).await?;
        Ok((answered_count, index - answered_count))
    }

    /// Returns the number of lines.
    async fn read_chat(&self) -> Result<usize> {
        let mut lines = BufReader::new(self.connection.accept_uni().await?).lines();
        let (mut line_counts, mut finished_count) = (HashMap::new(), 0);
        while finished_count < self.member_count {
            let line = lines.next_line().await?.context("the chat has ended")?;
            let (sender, text) = line.split_once(' ').context("a chat line has no sender")?;
            let count = line_counts.entry(sender.to_owned()).or_insert(0);
            match text.trim_matches('"') {
                LAST_CHAT_TEXT => finished_count += 1,
                text => ensure!(
                    text == count.to_string(),
                    "line {count} of {sender} is {text}"
                ),
            }
            *count += 1;
        }
        Ok(line_counts.values().sum())
    }

    async fn read_ticks(&self) -> Result<Report> {
        let (mut report, mut previous) = (Report::default(), None);
        while !*self.is_stopped.borrow() {
            let datagram = self.connection.read_datagram().await?;
            let tick = u64::from_be_bytes(*datagram.first_chunk().context("a tick is truncated")?);
            if let Some((previous_tick, time)) = previous.replace((tick, Instant::now())) {
                ensure!(
                    tick > previous_tick,
                    "tick {tick} follows tick {previous_tick}"
                );
                report.missed_tick_count += tick - previous_tick - 1;
                report.max_tick_gap = report.max_tick_gap.max(time.elapsed());
            }
            report.tick_count += 1;
        }
        Ok(report)
    }

    async fn send_inputs(&self) -> anyhow::Error {
        let mut ticks = interval(TICK_INTERVAL);
        loop {
            ticks.tick().await;
            if let Err(error) = self.connection.send_datagram(vec![1].into()) {
                return error.into();
            }
        }
    }
}
