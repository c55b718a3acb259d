//! The server on quic-handoff. It takes the commands of `quic-handoff`, such as `node --config FILE`.

use std::process::ExitCode;
use std::time::Duration;

use async_server::*;
use quic_handoff_async::*;
use serde::{Deserialize, Serialize};

#[derive(Clone)]
struct Arena {
    database: Database,
}

impl Server for Arena {
    type State = Option<Account>;
    type Group = Match;

    fn describe(&self) -> Descriptor {
        Descriptor::new("async-server", PROTOCOL)
    }

    async fn handle_request(&self, session: &Session<Self>, request: Bytes) -> Result<Vec<u8>> {
        match (serde_json::from_slice(&request)?, get_player_id(session)) {
            (Request::LogIn { token, match_name }, None) => {
                let account = self.database.redeem_token(token).await?;
                session.with_state(|state| *state = Some(account));
                session.join_group(match_name);
                Ok(Vec::new())
            }
            (Request::Chat(text), Some(player_id)) => {
                session
                    .with_group(|_, members| members.send(format_chat_line(player_id, &text)))?;
                Ok(Vec::new())
            }
            (Request::Purchase(item), Some(player_id)) => {
                let receipt = self.database.purchase(player_id, item).await?;
                session.with_state(|account| {
                    let account = account.as_mut().ok_or("not logged in")?;
                    account.purchase_count += 1;
                    Ok([&account.purchase_count.to_be_bytes(), &receipt[..]].concat())
                })
            }
            _ => Err("the first request, and no other, must be the login".into()),
        }
    }

    fn handle_datagram(&self, session: &Session<Self>, input: &[u8]) {
        if let Some(player_id) = get_player_id(session) {
            _ = session.with_group(|Match(world), _| world.apply_input(player_id, input));
        }
    }
}

fn get_player_id(session: &Session<Arena>) -> Option<u32> {
    session.with_state(|account| Some(account.as_ref()?.player_id))
}

#[derive(Serialize, Deserialize)]
struct Match(World);

impl Group<Arena> for Match {
    const TICK_INTERVAL: Option<Duration> = Some(TICK_INTERVAL);
    const STORE_INTERVAL: Option<Duration> = Some(STORE_INTERVAL);

    async fn load(arena: &Arena, name: &str) -> Result<Self> {
        Ok(Self(arena.database.load_world(name).await?))
    }

    async fn store(arena: &Arena, group: &GroupHandle<Arena>) -> Result<()> {
        let json = group.with_state(|Match(world), _| serde_json::to_string(world))?;
        Ok(arena.database.store_world(group.name(), json).await?)
    }

    fn tick(&mut self, members: &Members<Arena>) {
        members.send_datagram(self.0.advance());
    }
}

#[tokio::main]
async fn main() -> ExitCode {
    quic_handoff_cli::run_program_with_config(|_config| {
        let database = Database::from_environment()?;
        Ok(create_factory(Arena { database }))
    })
}
