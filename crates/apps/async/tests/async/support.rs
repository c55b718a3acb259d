//! A server whose requests name its behavior, and whose database runs on the test's clock.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::StreamId;
use quic_handoff_async::*;
use quic_handoff_harness::{self as harness, Handoffs, STEP_DURATION, StreamEnd};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

#[derive(Clone, Default)]
pub struct TestServer {
    pub clock: watch::Sender<Duration>,
    pub effects: Rc<RefCell<Vec<String>>>,
    pub limits: Limits,
    /// Whether each line of a stream is a request.
    pub is_line_based: bool,
    pub accept_duration: Duration,
    pub refuses_clients: bool,
    pub repeats_timer: bool,
}

/// Only a self-describing format can restore its fields.
#[derive(Default, Serialize, Deserialize)]
pub struct Player {
    request_count: u64,
    #[serde(flatten)]
    properties: serde_json::Map<String, serde_json::Value>,
}

#[derive(Serialize, Deserialize)]
pub struct Match {
    tick_count: u32,
}

pub fn create_bytes(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

impl TestServer {
    async fn sleep(&self, duration: Duration) {
        let deadline = *self.clock.borrow() + duration;
        _ = self
            .clock
            .subscribe()
            .wait_for(|now| *now >= deadline)
            .await;
    }

    fn record(&self, effect: impl Into<String>) {
        self.effects.borrow_mut().push(effect.into());
    }
}

impl Server for TestServer {
    type State = Player;
    type Group = Match;

    fn describe(&self) -> Descriptor {
        Descriptor::new("test", b"test/1")
    }

    fn limits(&self) -> Limits {
        self.limits
    }

    async fn accept(&self, _: &Session<Self>, _: ClientInfo) -> Result<()> {
        self.sleep(self.accept_duration).await;
        match self.refuses_clients {
            true => Err("secret cause".into()),
            false => Ok(()),
        }
    }

    fn measure_request(&self, input: &[u8], is_finished: bool) -> Option<usize> {
        match self.is_line_based {
            true => Some(input.iter().position(|&byte| byte == b'\n')? + 1),
            false => is_finished.then_some(input.len()),
        }
    }

    /// A request is `DELAY_MS VERB ARGUMENT`.
    async fn handle_request(&self, session: &Session<Self>, request: Bytes) -> Result<Vec<u8>> {
        let text = str::from_utf8(&request)?.trim();
        let [delay_ms, verb, argument] = Vec::from_iter(text.split(' '))[..] else {
            return Err("malformed request".into());
        };
        self.record(text);
        self.sleep(Duration::from_millis(delay_ms.parse()?)).await;
        match verb {
            "bytes" => return Ok(create_bytes(argument.parse()?)),
            "panic" => panic!("{argument}"),
            "join" => session.join_group(argument),
            "leave" => session.leave_group(),
            "chat" => session.with_group(|_, members| members.send(format!("{argument};")))?,
            "push" => session.send(create_bytes(argument.parse()?)),
            "streams" => (0..argument.parse()?).for_each(|it: u8| session.send_stream(vec![it])),
            "timer" => session.set_timer(Some(Duration::from_millis(argument.parse()?))),
            "record" => self.record(argument),
            _ => {}
        }
        Ok(session.with_state(|player| {
            player.request_count += 1;
            player.properties.insert(verb.into(), argument.into());
            format!("{} {argument};", player.request_count).into_bytes()
        }))
    }

    fn handle_datagram(&self, session: &Session<Self>, datagram: &[u8]) {
        match datagram {
            b"close" => session.close(9, "closed"),
            _ => session.send_datagram(datagram.to_vec()),
        }
    }

    async fn handle_timer(&self, session: &Session<Self>) -> Result<()> {
        self.record("timer");
        if self.repeats_timer {
            session.set_timer(Some(Duration::ZERO));
            return Ok(());
        }
        self.sleep(STEP_DURATION).await;
        session.send("timer;");
        Ok(())
    }

    async fn handle_close(&self, session: &Session<Self>) -> Result<()> {
        self.sleep(STEP_DURATION).await;
        let request_count = session.with_state(|player| player.request_count);
        self.record(format!("close after {request_count}"));
        Ok(())
    }
}

impl Group<TestServer> for Match {
    const TICK_INTERVAL: Option<Duration> = Some(Duration::from_nanos(1_000_000_000 / 30));
    const STORE_INTERVAL: Option<Duration> = Some(Duration::from_secs(1));

    async fn load(server: &TestServer, name: &str) -> Result<Self> {
        server.record(format!("load {name}"));
        server.sleep(Duration::from_millis(150)).await;
        match name {
            "missing" => Err("no such match".into()),
            _ => Ok(Self { tick_count: 0 }),
        }
    }

    async fn store(server: &TestServer, group: &GroupHandle<TestServer>) -> Result<()> {
        let member_count = group.with_state(|_, members| members.iter().len());
        server.sleep(Duration::from_millis(150)).await;
        server.record(format!("store {} with {member_count}", group.name()));
        Ok(())
    }

    fn join(&mut self, members: &Members<TestServer>, _: &Session<TestServer>) -> Result<()> {
        match members.group_name() == "solo" && members.iter().len() > 1 {
            true => Err("the match is full".into()),
            false => Ok(()),
        }
    }

    fn leave(&mut self, members: &Members<TestServer>, _: ConnectionKey) {
        members.send("left;");
    }

    fn tick(&mut self, members: &Members<TestServer>) {
        self.tick_count += 1;
        members.send_datagram(self.tick_count.to_be_bytes().to_vec());
    }
}

pub struct Site {
    pub session: harness::Session<AsyncApplication<TestServer>>,
    pub server: TestServer,
    /// When the drain of node 1 starts its next round.
    next_round_time: Duration,
    _runtime: Runtime,
}

impl Site {
    pub fn start(server: TestServer, handoffs: Handoffs) -> Self {
        let runtime = Builder::new_current_thread().build().unwrap();
        let create = |it| AsyncApplication::new(it, runtime.handle().clone(), server.clone());
        Self {
            session: harness::Session::connect(create, handoffs),
            server,
            next_round_time: Duration::MAX,
            _runtime: runtime,
        }
    }

    /// Drains node 1 in rounds, as its controller does: a round refuses what stays busy for 5 s.
    pub fn start_drain(&mut self) {
        self.session.start_drain(0);
        self.next_round_time = *self.server.clock.borrow() + Duration::from_millis(5300);
    }

    fn advance_clock(&mut self) {
        self.server.clock.send_modify(|now| *now += STEP_DURATION);
        if *self.server.clock.borrow() >= self.next_round_time {
            self.start_drain();
        }
    }

    pub fn run_for(&mut self, duration_ms: u128) {
        for _ in 0..duration_ms.div_ceil(STEP_DURATION.as_millis()) {
            self.advance_clock();
            self.session.step();
        }
    }

    /// Sends each of `requests` on a stream of its own, in one step.
    pub fn send_all(&mut self, requests: &[(usize, &str)]) -> Vec<StreamId> {
        let mut streams = Vec::new();
        self.advance_clock();
        self.session.run_in_one_step(|session| {
            for &(client_index, request) in requests {
                session.select_client(client_index);
                let stream = session.open_stream();
                session.write(stream, request.as_bytes());
                session.finish(stream);
                streams.push(stream);
            }
        });
        streams
    }

    pub fn send(&mut self, client_index: usize, request: &str) -> StreamId {
        self.send_all(&[(client_index, request)])[0]
    }

    pub fn get_reply(
        &mut self,
        client_index: usize,
        stream: StreamId,
    ) -> (String, Option<StreamEnd>) {
        self.session.select_client(client_index);
        let reply = self.session.transcript().streams.get(&stream).cloned();
        let reply = reply.unwrap_or_default();
        (String::from_utf8_lossy(&reply.bytes).into(), reply.end)
    }

    /// The text of the first stream that the server has opened.
    pub fn get_pushes(&mut self, client_index: usize) -> String {
        self.get_reply(client_index, StreamId(3)).0
    }

    pub fn list_effects(&self) -> Vec<String> {
        self.server.effects.borrow().clone()
    }

    pub fn count_effects(&self, prefix: &str) -> usize {
        let effects = self.list_effects();
        effects.iter().filter(|it| it.starts_with(prefix)).count()
    }
}
