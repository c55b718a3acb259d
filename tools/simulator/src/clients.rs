//! The clients, and their paths to the site.

use std::fmt::Write;
use std::sync::{Arc, Mutex};

use quic_handoff_history::{ClientRecord, decode_records};
use quic_handoff_load::{Client, ClientOptions, ClientSummary, Connector, TlsOptions};
use quic_handoff_types::Instant;

use crate::credentials::{CREDENTIALS, SERVER_NAME};
use crate::events::{Event, Thread, Timer};
use crate::network::{SERVICE_ADDRESS, draw_delays, get_client_address};
use crate::simulation_state::SimulationState;
use crate::{Direction, Scenario};

#[derive(Debug, Default)]
struct KeyLog(Mutex<String>);

impl rustls::KeyLog for KeyLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let mut text = self.0.lock().expect("one thread uses the key log");
        writeln!(
            text,
            "{label} {} {}",
            hex::encode(client_random),
            hex::encode(secret)
        )
        .expect("a string accepts any text");
    }
}

struct Entry {
    client: Client,
    timer: Timer,
    /// The directions in which the client's path was last cut, and until when.
    cut: Option<(Direction, Instant)>,
}

impl Entry {
    fn is_cut(&self, now: Instant, direction: Direction) -> bool {
        self.cut.is_some_and(|(cut_direction, end_time)| {
            now < end_time && cut_direction.includes(direction)
        })
    }
}

pub(crate) struct Clients {
    connector: Connector,
    key_log: Arc<KeyLog>,
    entries: Vec<Entry>,
}

impl Clients {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let key_log = Arc::new(KeyLog::default());
        let tls = TlsOptions {
            ca_pem: CREDENTIALS.certificate_pem.clone().into(),
            server_name: SERVER_NAME.into(),
            key_log: Some(key_log.clone()),
        };
        let connector = Connector::new(&scenario.workload, &tls, SERVICE_ADDRESS)
            .expect("the fixed keys are valid");
        Self {
            connector,
            key_log,
            entries: Vec::new(),
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn are_all(&self, condition: impl Fn(&Client) -> bool) -> bool {
        self.entries.iter().all(|entry| condition(&entry.client))
    }

    pub(crate) fn connect(
        &mut self,
        simulation: &mut SimulationState,
        profile: quic_handoff_load::ClientProfile,
    ) {
        let index = self.entries.len();
        let options = ClientOptions {
            client_id: index as u32,
            seed: simulation.scenario.seed,
            records_history: simulation.scenario.checks_histories,
            records_samples: true,
            ..ClientOptions::default()
        };
        let mut client = Client::connect(&self.connector, profile, options, simulation.now);
        client.set_window(simulation.now, Instant::NEVER);
        self.entries.push(Entry {
            client,
            timer: Timer::new(Thread::Client(index)),
            cut: None,
        });
        self.update_client(simulation, index, |_| {});
    }

    pub(crate) fn cut_path(&mut self, index: usize, direction: Direction, end_time: Instant) {
        if let Some(entry) = self.entries.get_mut(index) {
            entry.cut = Some((direction, end_time));
        }
    }

    pub(crate) fn receive_datagram(
        &mut self,
        simulation: &mut SimulationState,
        index: usize,
        path: u32,
        datagram: &[u8],
    ) {
        let entry = &mut self.entries[index];
        if !entry.is_cut(simulation.now, Direction::Inbound) {
            entry.client.handle_datagram(simulation.now, path, datagram);
            entry.timer.wake_by(
                entry.client.next_timeout().max(simulation.now),
                &mut simulation.queue,
            );
        }
    }

    pub(crate) fn wake(&mut self, simulation: &mut SimulationState, index: usize) {
        let now = simulation.now;
        if self.entries[index]
            .timer
            .fire(now, now, &mut simulation.queue)
        {
            self.update_client(simulation, index, |client| client.handle_timeout(now));
        }
    }

    /// Applies `update` to the client, if there is one with this index, and sends its output.
    pub(crate) fn update_client(
        &mut self,
        simulation: &mut SimulationState,
        index: usize,
        update: impl FnOnce(&mut Client),
    ) {
        let Some(entry) = self.entries.get_mut(index) else {
            return;
        };
        update(&mut entry.client);
        for sample in entry.client.drain_samples() {
            simulation.traffic.record_reply(sample);
        }
        let mut buffer = Vec::new();
        while let Some(path) = entry.client.poll_transmit(simulation.now, &mut buffer) {
            if entry.is_cut(simulation.now, Direction::Outbound) {
                continue;
            }
            for delay in draw_delays(&simulation.scenario.client_link, &mut simulation.random) {
                simulation.queue.schedule(
                    simulation.now + delay,
                    Event::Enter(get_client_address(index, path), buffer.clone()),
                );
            }
        }
        let next_instant = Instant::from_micros(simulation.now.as_micros() + 1);
        entry.timer.wake_by(
            entry.client.next_timeout().max(next_instant),
            &mut simulation.queue,
        );
    }

    /// Passes the key log and the clients' history to `check`.
    pub(crate) fn read_history<T>(
        &mut self,
        read: impl FnOnce(&str, Vec<ClientRecord<'_>>) -> T,
    ) -> T {
        let mut bytes = Vec::new();
        for entry in &mut self.entries {
            entry.client.drain_history(&mut bytes);
        }
        let records = decode_records(&bytes).map(|record| {
            let mut record = record.expect("the clients write valid records");
            if let ClientRecord::Opened {
                connection,
                is_impaired,
                ..
            } = &mut record
            {
                *is_impaired |= self.entries[*connection as usize].cut.is_some();
            }
            record
        });
        read(
            &self.key_log.0.lock().expect("one thread uses the key log"),
            records.collect(),
        )
    }

    pub(crate) fn list_summaries(&self) -> Vec<ClientSummary> {
        self.entries
            .iter()
            .map(|entry| entry.client.summary().clone())
            .collect()
    }
}
