//! A slow database that records each query's effect.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use async_server::{Account, Query, World};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const ITEM_LENGTH: usize = 32;

pub struct MockDatabase {
    pub delay: Duration,
    pub receipt_length: usize,
    pub inventory_length: usize,
    /// How often each login, purchase and load has run.
    pub effect_counts: Mutex<HashMap<String, usize>>,
}

impl MockDatabase {
    pub async fn start(self: &Arc<Self>, port: u16) -> Result<SocketAddr> {
        let (listener, database) = (TcpListener::bind(("127.0.0.1", port)).await?, self.clone());
        let address = listener.local_addr()?;
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(database.clone().serve_query(stream));
            }
        });
        Ok(address)
    }

    pub fn create_receipt(&self, player_id: u32, item: &str) -> Vec<u8> {
        let text = format!("{player_id} has bought {item}\n");
        text.bytes().cycle().take(self.receipt_length).collect()
    }

    async fn serve_query(self: Arc<Self>, mut stream: TcpStream) -> Result<()> {
        let mut query = Vec::new();
        stream.read_to_end(&mut query).await?;
        let reply = match serde_json::from_slice(&query)? {
            Query::RedeemToken(token) => {
                self.record_effect(format!("login {token}"));
                let items = 0..self.inventory_length / ITEM_LENGTH;
                serde_json::to_vec(&Account {
                    player_id: token.parse()?,
                    purchase_count: 0,
                    inventory: items.map(|index| format!("{index:ITEM_LENGTH$}")).collect(),
                })?
            }
            Query::Purchase(player_id, item) => {
                self.record_effect(format!("purchase {player_id} {item}"));
                self.create_receipt(player_id, &item)
            }
            Query::LoadWorld(name) => {
                self.record_effect(format!("load {name}"));
                serde_json::to_vec(&World::default())?
            }
            Query::StoreWorld(..) => Vec::new(),
        };
        tokio::time::sleep(self.delay).await;
        Ok(stream.write_all(&reply).await?)
    }

    fn record_effect(&self, effect: String) {
        *self
            .effect_counts
            .lock()
            .unwrap()
            .entry(effect)
            .or_default() += 1;
    }

    pub fn check_effects(&self, expected_counts: RangeInclusive<usize>) -> Result<()> {
        let counts = self.effect_counts.lock().unwrap();
        for (effect, &count) in counts.iter() {
            ensure!(count == 1, "{effect:?} has run {count} times");
        }
        let count = counts.len();
        ensure!(
            expected_counts.contains(&count),
            "{count} effects have run, not {expected_counts:?}"
        );
        Ok(())
    }
}
