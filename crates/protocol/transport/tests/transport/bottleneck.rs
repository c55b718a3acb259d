//! Downloads and game datagrams through a shared bottleneck, in virtual time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_transport::{CongestionController, Event};
use quic_handoff_types::{Ecn, Random};
use quinn_proto::{Dir, StreamId, TransportConfig};
use rand::{RngExt, SeedableRng};

use crate::pair::{Datagram, Pair, create_client_config};
use crate::server::{create_default_client_tls, create_server_config, echo};
use crate::traffic::discard_received;

/// The IPv4 and UDP headers.
const HEADER_SIZE: usize = 28;
/// The flows take turns for this long.
const TIME_SLICE: Duration = Duration::from_micros(500);
const GAME_INTERVAL: Duration = Duration::from_millis(20);
const GAME_DATAGRAM_SIZE: usize = 100;

/// The rate, the queue, the loss and the reordering apply only towards the client.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    pub mbit_s: f64,
    pub rtt: Duration,
    /// The capacity of the drop-tail queue.
    pub queue: Duration,
    /// A packet that waits longer gets ECN-CE, or is dropped if it has no ECN mark.
    pub marking_threshold: Duration,
    pub loss_probability: f64,
    /// The fraction of the packets that arrive `late_delay` late.
    pub late_probability: f64,
    pub late_delay: Duration,
    /// Both directions deliver nothing for `pause` of each `pause_interval`, and then catch up.
    pub pause: Duration,
    pub pause_interval: Duration,
    /// The server stops for a random time up to this, for a third of the time, as on a busy machine.
    pub max_stall: Duration,
}

impl Path {
    /// A path without impairments, whose queue holds one round trip.
    pub const fn new(mbit_s: f64, rtt_millis: u64) -> Self {
        Self {
            mbit_s,
            rtt: Duration::from_millis(rtt_millis),
            queue: Duration::from_millis(rtt_millis),
            marking_threshold: Duration::MAX,
            loss_probability: 0.0,
            late_probability: 0.0,
            late_delay: Duration::ZERO,
            pause: Duration::ZERO,
            pause_interval: Duration::from_secs(1),
            max_stall: Duration::ZERO,
        }
    }

    pub fn with_queue(self, millis: u64) -> Self {
        let queue = Duration::from_millis(millis);
        Self { queue, ..self }
    }

    pub fn with_packet_queue(self, packet_count: usize) -> Self {
        let queue = self.compute_transmission_time(packet_count * 1500);
        Self { queue, ..self }
    }

    pub fn with_marking(mut self, threshold_millis: u64) -> Self {
        self.marking_threshold = Duration::from_millis(threshold_millis);
        self
    }

    pub fn with_loss(mut self, percent: f64) -> Self {
        self.loss_probability = percent / 100.0;
        self
    }

    pub fn with_late_packets(mut self, percent: f64, millis: u64) -> Self {
        (self.late_probability, self.late_delay) = (percent / 100.0, Duration::from_millis(millis));
        self
    }

    pub fn with_pauses(mut self, millis: u64, interval_millis: u64) -> Self {
        [self.pause, self.pause_interval] = [millis, interval_millis].map(Duration::from_millis);
        self
    }

    pub fn with_server_stalls(mut self, max_millis: u64) -> Self {
        self.max_stall = Duration::from_millis(max_millis);
        self
    }

    fn compute_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 * 8e-6 / self.mbit_s)
    }

    /// The first time from `time` on that is outside a pause.
    fn skip_pause(&self, time: Duration) -> Duration {
        let phase = time.as_nanos() % self.pause_interval.as_nanos();
        time + (self.pause).saturating_sub(Duration::from_nanos(phase as u64))
    }
}

struct Bottleneck {
    path: Path,
    random: Random,
    busy_until: Duration,
    packet_count: u64,
    overflow_count: u64,
}

impl Bottleneck {
    fn draw_stall(&mut self, pair: &mut Pair) {
        let max_stall = self.path.max_stall;
        if !max_stall.is_zero()
            && pair.link.paused_until <= pair.elapsed
            && (self.random).random_bool(TIME_SLICE.div_duration_f64(max_stall))
        {
            pair.pauses_server = true;
            pair.link.paused_until = pair.elapsed + max_stall.mul_f64(self.random.random());
        }
    }

    fn shape_datagram(&mut self, now: Duration, datagram: &mut Datagram) -> Option<Duration> {
        let path = &self.path;
        if datagram.is_to_server {
            return Some(path.skip_pause(now) - now);
        }
        self.packet_count += 1;
        let wait = self.busy_until.saturating_sub(now);
        let is_marked = wait > path.marking_threshold;
        if wait > path.queue || is_marked && datagram.ecn == Ecn::NotEct {
            self.overflow_count += 1;
            return None;
        }
        if is_marked {
            datagram.ecn = Ecn::Ce;
        }
        self.busy_until =
            now + wait + path.compute_transmission_time(datagram.bytes.len() + HEADER_SIZE);
        let lateness = path.late_delay * self.random.random_bool(path.late_probability).into();
        (!self.random.random_bool(path.loss_probability))
            .then(|| path.skip_pause(self.busy_until) - now + lateness)
    }
}

/// A connection whose client sends game datagrams, which the server echoes.
pub struct Flow {
    pub pair: Pair,
    download: Option<StreamId>,
    next_datagram_at: Duration,
}

/// What [`Network::run_for`] measured.
pub struct Report {
    /// Each flow's goodput, as a fraction of the path's rate.
    pub shares: Vec<f64>,
    /// The fraction of the packets that the queue dropped.
    pub overflow_fraction: f64,
    /// The round trips of the first flow's datagrams, in ascending order.
    pub datagram_rtts: Vec<Duration>,
}

impl Report {
    pub fn get_datagram_rtt(&self, percentile: usize) -> Duration {
        self.datagram_rtts[(self.datagram_rtts.len() - 1) * percentile / 100]
    }
}

pub struct Network {
    pub flows: Vec<Flow>,
    bottleneck: Rc<RefCell<Bottleneck>>,
    elapsed: Duration,
}

impl Network {
    /// Connects one flow for each of `controllers`.
    pub fn connect(path: Path, controllers: &[CongestionController], seed: u64) -> Self {
        let bottleneck = Rc::new(RefCell::new(Bottleneck {
            path,
            random: Random::seed_from_u64(seed),
            busy_until: Duration::ZERO,
            packet_count: 0,
            overflow_count: 0,
        }));
        let elapsed = path.rtt * 10;
        let connect_flow = |(&controller, seed)| {
            let (mut server_config, mut transport) =
                (create_server_config(), TransportConfig::default());
            server_config.recovery.congestion_controller = controller;
            transport.stream_receive_window((16u32 << 20).into());
            let mut client_config = create_client_config(create_default_client_tls());
            client_config.transport_config(Arc::new(transport));
            let mut pair = Pair::new(server_config, client_config, seed);
            pair.link.delay = path.rtt / 2;
            pair.connect();
            pair.run_for(elapsed - pair.elapsed);
            let bottleneck = bottleneck.clone();
            pair.link.shaper = Some(Box::new(move |now, datagram| {
                bottleneck.borrow_mut().shape_datagram(now, datagram)
            }));
            Flow {
                pair,
                download: None,
                next_datagram_at: elapsed,
            }
        };
        Self {
            flows: controllers.iter().zip(seed..).map(connect_flow).collect(),
            bottleneck,
            elapsed,
        }
    }

    /// Connects one flow for each of `controllers`, and starts their downloads.
    pub fn start_downloads(path: Path, controllers: &[CongestionController], seed: u64) -> Self {
        let mut network = Self::connect(path, controllers, seed);
        network.flows.iter_mut().for_each(Flow::start_download);
        network
    }

    /// Changes everything but the round-trip time.
    pub fn set_path(&mut self, path: Path) {
        self.bottleneck.borrow_mut().path = path;
    }

    pub fn run_for(&mut self, duration: Duration) -> Report {
        let (mut byte_counts, mut datagram_rtts) = (vec![0; self.flows.len()], Vec::new());
        let deadline = self.elapsed + duration;
        while self.elapsed < deadline {
            self.elapsed += TIME_SLICE;
            // A fixed order would give the first flow each free slot of the queue.
            let first_index =
                (self.bottleneck.borrow_mut().random).random_range(0..self.flows.len());
            for index in (first_index..self.flows.len()).chain(0..first_index) {
                let flow = &mut self.flows[index];
                self.bottleneck.borrow_mut().draw_stall(&mut flow.pair);
                byte_counts[index] += flow.run_until(self.elapsed);
                let rtts = std::iter::from_fn(|| flow.read_datagram_rtt());
                datagram_rtts.extend(rtts.filter(|_| index == 0));
            }
        }
        datagram_rtts.sort();
        let bottleneck = &mut *self.bottleneck.borrow_mut();
        let path = bottleneck.path;
        Report {
            shares: (byte_counts.into_iter())
                .map(|count| {
                    path.compute_transmission_time(count)
                        .div_duration_f64(duration)
                })
                .collect(),
            overflow_fraction: std::mem::take(&mut bottleneck.overflow_count) as f64
                / std::mem::take(&mut bottleneck.packet_count) as f64,
            datagram_rtts,
        }
    }
}

impl Flow {
    /// Makes the server write without end.
    pub fn start_download(&mut self) {
        self.pair.server.handler = Box::new(|connection, buffers, event| match *event {
            Event::Readable(id) | Event::Writable(id) => {
                while connection.write(id, &[0; 16_384], buffers) == Ok(16_384) {}
            }
            _ => echo(connection, buffers, event),
        });
        let id = self.pair.client.streams().open(Dir::Bi).unwrap();
        self.pair.client.send_stream(id).write(b"start").unwrap();
        self.download = Some(id);
    }

    /// Returns the number of bytes that the download has delivered.
    fn run_until(&mut self, time: Duration) -> usize {
        let pair = &mut self.pair;
        if self.next_datagram_at <= pair.elapsed {
            self.next_datagram_at += GAME_INTERVAL;
            let mut payload = (pair.elapsed.as_micros() as u64).to_be_bytes().to_vec();
            payload.resize(GAME_DATAGRAM_SIZE, 0);
            pair.client.datagrams().send(payload.into(), true).unwrap();
        }
        pair.run_for(time.saturating_sub(pair.elapsed));
        assert!(!pair.client.is_closed(), "{:?}", pair.find_client_error());
        self.download.map_or(0, |id| discard_received(pair, id))
    }

    fn read_datagram_rtt(&mut self) -> Option<Duration> {
        let payload = self.pair.client.datagrams().recv()?;
        let sent_at = Duration::from_micros(u64::from_be_bytes(*payload.first_chunk()?));
        Some(self.pair.elapsed - sent_at)
    }
}
