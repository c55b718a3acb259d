//! Draws a scenario from a seed: a small site, one or more drains, and up to three faults.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_load::workload::CipherSuite;
use quic_handoff_types::Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::{Action, Direction, Ingress, LinkConditions, Member, Scenario, TargetDefect, Trigger};

static WORKLOAD: LazyLock<Workload> = LazyLock::new(|| {
    Workload::parse(include_str!("workload.toml")).expect("the embedded workload is valid")
});

/// A workload with echoes, datagrams, ticks, resets and transfers, on clean and impaired paths.
pub fn create_mixed_workload() -> Workload {
    WORKLOAD.clone()
}

/// The scenario of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut generator = Generator {
        random: Random::seed_from_u64(!seed),
        scenario: Scenario::new(seed, create_mixed_workload(), 0),
    };
    generator.scenario.keeps_generations = seed % 2 == 1;
    generator.scenario.defers_arrivals = seed % 3 == 2;
    generator.draw_site();
    generator.draw_clients();
    generator.draw_drains();
    for _ in 0..generator.choose(&[0, 1, 1, 1, 1, 2, 2, 3]) {
        generator.draw_fault();
    }
    for _ in 0..generator.random.random_range(0..=3) {
        generator.draw_client_action();
    }
    // New kinds of draw go last, so that the seeds of past bugs keep their scenarios.
    if generator.random.random_bool(0.15) {
        generator.draw_delayed_messages();
    }
    if generator.random.random_bool(0.1) {
        generator.draw_id_rotation();
    }
    if generator.random.random_bool(0.02) {
        // Enough connections for several batches in flight.
        generator.scenario.client_count += 40;
    }
    generator.provoke_failure_steps();
    generator.draw_unresolved_neighbor();
    generator.draw_unfit_target();
    generator.declare_deaths();
    generator.draw_copy_fault();
    generator.draw_open_handshakes();
    generator.scenario
}

struct Generator {
    random: Random,
    scenario: Scenario,
}

impl Generator {
    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options
            .choose(&mut self.random)
            .expect("every list of options has an entry")
    }

    fn draw_millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(
            self.random
                .random_range(range.start() * 1000..=range.end() * 1000),
        )
    }

    /// Shorter than the READY timeout, than failure detection, than the idle timeout, or longer.
    fn draw_fault_duration(&mut self) -> Duration {
        let (min, max) = self.choose(&[
            (1, 30),
            (30, 400),
            (30, 400),
            (400, 1500),
            (400, 1500),
            (2000, 6000),
        ]);
        self.draw_millis(min..=max)
    }

    fn draw_peer(&mut self) -> u16 {
        self.random.random_range(2..=self.scenario.node_count)
    }

    fn draw_site(&mut self) {
        self.scenario.node_count = self.choose(&[2, 3, 3, 4]);
        self.scenario.worker_count = self.choose(&[1, 1, 2, 3]);
        self.scenario.ingress = self.choose(&[
            Ingress::Relay,
            Ingress::Relay,
            Ingress::Direct,
            Ingress::Ecmp,
        ]);
        self.scenario.router_count = self.choose(&[1, 1, 2]);
        if self.scenario.ingress == Ingress::Ecmp {
            // A cut link needs a third member to relay through.
            self.scenario.router_count = 0;
            self.scenario.node_count = self.scenario.node_count.max(3);
        }
        let max_lag = self.choose(&[0, 100, 500, 500, 2000]);
        self.scenario.routing_lag = self.draw_millis(max_lag / 2..=max_lag);
        self.scenario.site_mtu = self.choose(&[1280, 1500, 1500, 9000]);
        self.scenario.retry_threshold = self.choose(&[0, 1024, 1024, 1024]);
    }

    fn draw_clients(&mut self) {
        self.scenario.client_count = self.random.random_range(2..=7);
        self.scenario.is_concentrated = self.random.random_bool(0.7);
        let workload = &mut self.scenario.workload;
        for class in &mut workload.classes {
            class.share *= self.random.random_range(0.1..1.0);
        }
        let suites = [
            CipherSuite::Aes128Gcm,
            CipherSuite::Aes256Gcm,
            CipherSuite::ChaCha20Poly1305,
        ];
        self.scenario.workload.connection.cipher_suite = self.choose(&suites);
        self.scenario.workload.connection.stream_window_bytes =
            self.choose(&[8000, 8 << 20, 8 << 20]);
        if self.random.random_bool(0.3) {
            self.scenario.client_link.duplication_rate = 0.05;
            self.scenario.client_link.jitter = self.draw_millis(0..=3);
        }
    }

    fn draw_drains(&mut self) {
        let start = Trigger::Time(self.draw_millis(0..=200));
        let restart_after = self
            .random
            .random_bool(0.5)
            .then(|| self.draw_millis(0..=500));
        let kill_source = Action::Kill {
            member: Member::Node(1),
            restart_after,
        };
        let peer = self.draw_peer();
        let drain = Action::Drain {
            node: 1,
            targets: if self.random.random_bool(0.3) {
                vec![peer]
            } else {
                Vec::new()
            },
        };
        self.scenario.add_action(start, drain);
        let plan = self.random.random_range(0..10);
        self.scenario.may_lack_target = plan >= 5;
        match plan {
            // A second drain or a SIGTERM: at the same instant, or at a step of the first drain.
            5 | 6 => {
                let trigger = if self.random.random_bool(0.4) {
                    start
                } else {
                    self.draw_trigger(peer)
                };
                let has_spare_node = self.scenario.node_count > 2;
                let terminates = has_spare_node && self.random.random_bool(0.3) && trigger != start;
                let action = if terminates {
                    Action::Terminate(peer)
                } else {
                    Action::drain(peer)
                };
                self.scenario
                    .add_action(trigger, action)
                    .add_action(Trigger::SafeToStop(peer), Action::kill(peer));
            }
            // A chain: on to a third node, or back to the source.
            7 => {
                let delay = self.draw_millis(0..=50);
                self.scenario
                    .add_action(Trigger::Emptied(1), Action::drain(peer).delay_by(delay));
                if self.scenario.node_count == 2 || self.random.random_bool(0.5) {
                    self.scenario
                        .add_action(Trigger::Emptied(1), Action::Undrain(1));
                    return;
                }
            }
            // A cancelled drain, which starts again.
            8 => {
                let (trigger, delay) = (self.draw_trigger(peer), self.draw_millis(0..=300));
                self.scenario
                    .add_action(trigger, Action::Undrain(1))
                    .add_action(trigger, Action::drain(1).delay_by(delay));
            }
            // Peers with too little room.
            9 if self.scenario.is_concentrated => {
                self.scenario.peer_capacity = self.random.random_range(1..=6)
            }
            _ => {}
        }
        self.scenario
            .add_action(Trigger::SafeToStop(1), kill_source);
    }

    /// A step on node 1 or on `peer`, or a time during the drain.
    fn draw_trigger(&mut self, peer: u16) -> Trigger {
        if self.random.random_bool(0.2) {
            return Trigger::Time(self.draw_millis(0..=1000));
        }
        let step = self.choose(&Step::ALL);
        let node = if step.is_on_source() { 1 } else { peer };
        Trigger::Step {
            node,
            step,
            skip_count: self.choose(&[0, 0, 0, 1]),
        }
    }

    /// In every second seed, the operator declares each node dead that is killed and not restarted.
    fn declare_deaths(&mut self) {
        for (trigger, action) in self.scenario.actions.clone() {
            if let Action::Kill {
                member: Member::Node(node),
                restart_after: None,
            } = action
                && (self.scenario.seed.is_multiple_of(2) || self.has_races_with_copy())
            {
                let declaration = Action::DeclareDead(node).delay_by(Duration::from_millis(1200));
                self.scenario.add_action(trigger, declaration);
            }
        }
    }

    fn draw_fault(&mut self) {
        let peer = self.draw_peer();
        let trigger = self.draw_trigger(peer);
        let node = self.choose(&[1, peer]);
        let (member, duration, direction) = (
            Member::Node(node),
            self.draw_fault_duration(),
            self.choose(&Direction::ALL),
        );
        let router = (self.scenario.router_count > 0)
            .then(|| Member::Router(self.random.random_range(0..self.scenario.router_count)));
        let peer_link = [Member::Node(1), Member::Node(peer)];
        let action = match (self.random.random_range(0..16), router) {
            (0..=2, _) => Action::Kill {
                member,
                restart_after: self
                    .random
                    .random_bool(0.6)
                    .then(|| self.draw_millis(0..=1500)),
            },
            (3..=5, _) => Action::Pause { member, duration },
            (6 | 7, _) => Action::Partition {
                members: vec![member],
                direction,
                duration,
            },
            (8, _) => {
                let conditions = self.draw_link_conditions();
                Action::ImpairLink {
                    members: peer_link,
                    direction,
                    conditions,
                    duration,
                }
            }
            (9, _) => Action::JumpClock {
                node,
                distance: duration,
            },
            (10, _) => Action::LimitTransmitRate {
                node,
                kbit_s: self.random.random_range(100..=2000),
                duration: duration.min(Duration::from_secs(1)),
            },
            (11, _) => Action::Starve {
                node,
                percent: self.random.random_range(5..=50),
                duration,
            },
            (12, Some(router)) => {
                let duration = duration.min(Duration::from_secs(1));
                match self.random.random_bool(0.5) {
                    true => Action::Kill {
                        member: router,
                        restart_after: Some(duration),
                    },
                    false => Action::Pause {
                        member: router,
                        duration,
                    },
                }
            }
            (13, Some(router)) => {
                let conditions = if self.random.random_bool(0.5) {
                    LinkConditions::CUT
                } else {
                    self.draw_link_conditions()
                };
                Action::ImpairLink {
                    members: [member, router],
                    direction,
                    conditions,
                    duration,
                }
            }
            _ => {
                // Without a router the third node may be gone too, and a longer cut would then be an isolation.
                let max_duration = if router.is_some() {
                    duration
                } else {
                    Duration::from_millis(1500)
                };
                Action::ImpairLink {
                    members: peer_link,
                    direction,
                    conditions: LinkConditions::CUT,
                    duration: duration.min(max_duration),
                }
            }
        };
        self.scenario.add_action(trigger, action);
    }

    /// Delays a few messages for so long that their repetitions, or later handoffs, overtake them.
    fn draw_delayed_messages(&mut self) {
        let peer = self.draw_peer();
        let members = [Member::Node(1), Member::Node(peer)];
        let conditions = LinkConditions {
            delay: self.draw_millis(10..=400),
            ..LinkConditions::default()
        };
        for _ in 0..self.random.random_range(1..=3) {
            let (trigger, direction) = (self.draw_trigger(peer), self.choose(&Direction::ALL));
            let max_duration = self.choose(&[1, 10, 150]);
            let duration = self.draw_millis(0..=max_duration);
            self.scenario.add_action(
                trigger,
                Action::ImpairLink {
                    members,
                    direction,
                    conditions,
                    duration,
                },
            );
        }
    }

    /// It has its own generator, so that it changes no other draw.
    fn draw_unresolved_neighbor(&mut self) {
        let mut random = Random::seed_from_u64(self.scenario.seed.rotate_left(17) ^ 0xa4b);
        if self.scenario.ingress != Ingress::Relay && random.random_bool(0.2) {
            let action = Action::UnresolveNeighbor {
                client: random.random_range(0..self.scenario.client_count),
                duration: Duration::from_millis(random.random_range(10..=1200)),
            };
            let time = Duration::from_millis(random.random_range(0..=250));
            self.scenario.add_action(Trigger::Time(time), action);
        }
    }

    /// Makes one target unable to reach the clients. It is mostly the only fault. A connection that
    /// tries that target has used up a part of its idle timeout, so any other fault is short.
    fn draw_unfit_target(&mut self) {
        let mut random = Random::seed_from_u64(self.scenario.seed.rotate_left(29) ^ 0xf17);
        let scenario = &mut self.scenario;
        let is_compatible = |(trigger, action): &(Trigger, Action)| match action {
            Action::Drain { node, .. } => *node == 1,
            Action::Kill { .. } => *trigger == Trigger::SafeToStop(1),
            Action::UpdateClientKeys(_)
            | Action::UpdateServerKeys(_)
            | Action::ActivateNewIdConfig(_)
            | Action::Close { .. }
            | Action::Starve { .. }
            | Action::Undrain(_) => true,
            _ => false,
        };
        let is_short_fault = |(_, action): &(Trigger, Action)| match action {
            Action::Kill { .. } => true,
            Action::Pause { duration, .. }
            | Action::CutClients { duration, .. }
            | Action::ImpairLink { duration, .. } => *duration <= Duration::from_millis(1200),
            _ => false,
        };
        let node = random.random_range(2..=scenario.node_count);
        let defect = TargetDefect::ALL.get(random.random_range(0..10));
        let others: Vec<_> = (scenario.actions.iter().filter(|it| !is_compatible(it))).collect();
        let may_add_fault = match others[..] {
            [] => true,
            [other] => {
                is_short_fault(other)
                    && defect.is_none()
                    && scenario.peer_capacity as usize >= 2 * scenario.client_count
                    && random.random_bool(0.5)
            }
            _ => false,
        };
        if scenario.ingress == Ingress::Relay || !scenario.is_concentrated || !may_add_fault {
            return;
        }
        match defect {
            Some(&defect) => scenario.unfit_node = Some((node, defect)),
            None => {
                _ = scenario.add_action(Trigger::Time(Duration::ZERO), Action::DropReplies(node))
            }
        }
        scenario.may_lack_target = true;
    }

    fn has_copy_fault(&self) -> bool {
        self.scenario.seed % 18 == 17
    }

    /// Whether the clients' and the operator's actions also wait for a step of the copy. No past bug
    /// has such a seed.
    fn has_races_with_copy(&self) -> bool {
        self.has_copy_fault() && (10_000..16_000).contains(&self.scenario.seed)
    }

    /// Adds a download that is copied before its freeze, and a fault at a step of that copy. The
    /// download changes the whole scenario, so only seeds that no past bug has get one.
    fn draw_copy_fault(&mut self) {
        if !self.has_copy_fault() {
            return;
        }
        let text = "class = [{ name = 'large', rtt_ms = 40, downlink_mbit_s = 8, \
            transfer = { request_bytes = 16, response_bytes = 600_000 } }]";
        let mut download = Workload::parse(text)
            .expect("the workload is valid")
            .classes
            .remove(0);
        let classes = &mut self.scenario.workload.classes;
        download.share = classes.iter().map(|class| class.share).sum::<f64>() / 2.0;
        classes.push(download);
        self.draw_fault();
        let (step, peer) = (self.choose(&Step::PRECOPY), self.draw_peer());
        let last_index = self.scenario.actions.len() - 1;
        let moves_all_steps = self.has_races_with_copy();
        for (index, (trigger, _)) in self.scenario.actions.iter_mut().enumerate() {
            if index == last_index || moves_all_steps && matches!(trigger, Trigger::Step { .. }) {
                *trigger = Trigger::Step {
                    node: if step.is_on_source() { 1 } else { peer },
                    step,
                    skip_count: 0,
                };
            }
        }
    }

    /// Starts handshakes just before the first drain, and may cut their paths. It has its own
    /// generator, so that it changes no other draw.
    fn draw_open_handshakes(&mut self) {
        const COUNT: usize = 4;
        let mut random = Random::seed_from_u64(self.scenario.seed.rotate_left(29) ^ 0x4a5d);
        let first_index = self.scenario.client_count;
        // A handshake that is routed to a node which cannot serve it fails without any handoff.
        let has_unfit_node = self.scenario.unfit_node.is_some()
            || (self.scenario.actions.iter()).any(|(_, it)| matches!(it, Action::DropReplies(_)));
        if let Trigger::Time(drain_time) = self.scenario.actions[0].0
            && self.scenario.peer_capacity as usize > 2 * (first_index + COUNT) + 6
            && !has_unfit_node
            && random.random_bool(0.3)
        {
            let lead_time = Duration::from_micros(random.random_range(0..20_000));
            let trigger = Trigger::Time(drain_time.saturating_sub(lead_time));
            self.scenario.add_action(trigger, Action::Connect(COUNT));
            let cut = Action::CutClients {
                clients: first_index..first_index + random.random_range(0..=COUNT),
                direction: Direction::ALL[random.random_range(0..Direction::ALL.len())],
                duration: Duration::from_millis(random.random_range(10..=1200)),
                rebinds: false,
            };
            self.scenario.add_action(trigger, cut);
        }
    }

    fn draw_id_rotation(&mut self) {
        let peer = self.draw_peer();
        for node in [1, peer] {
            let trigger = self.draw_trigger(peer);
            self.scenario
                .add_action(trigger, Action::ActivateNewIdConfig(node));
        }
    }

    /// Makes a handoff fail if an action waits for a step that only a failed handoff reaches.
    fn provoke_failure_steps(&mut self) {
        let awaits_failure = self.scenario.actions.iter().any(|(trigger, _)| {
            matches!(
                trigger,
                Trigger::Step {
                    step: Step::Aborted | Step::Released,
                    ..
                }
            )
        });
        if awaits_failure {
            let trigger = Trigger::Step {
                node: 1,
                step: Step::OfferSent,
                skip_count: 0,
            };
            let (member, duration) = (Member::Node(1), self.draw_millis(220..=300));
            self.scenario
                .add_action(trigger, Action::Pause { member, duration });
        }
    }

    fn draw_link_conditions(&mut self) -> LinkConditions {
        let max_jitter = self.choose(&[0, 2, 20]);
        LinkConditions {
            loss_rate: self.choose(&[0.0, 0.01, 0.05, 0.2]),
            duplication_rate: self.choose(&[0.0, 0.1, 0.5]),
            delay: Duration::ZERO,
            jitter: self.draw_millis(0..=max_jitter),
            mbit_s: self.choose(&[None, None, Some(10), Some(100)]),
        }
    }

    fn draw_client_action(&mut self) {
        let peer = self.draw_peer();
        let trigger = self.draw_trigger(peer);
        let client_count = self.scenario.client_count;
        let index = self.random.random_range(0..client_count);
        let action = match self.random.random_range(0..8) {
            0 | 1 => Action::UpdateClientKeys(0..client_count),
            2 | 3 => Action::UpdateServerKeys(self.choose(&[1, 1, peer])),
            4 => Action::Close {
                clients: index..index + 1,
                is_graceful: self.random.random(),
            },
            5 if self.scenario.peer_capacity as usize > 2 * client_count + 6 => Action::Connect(2),
            _ => Action::CutClients {
                clients: index..index + 1,
                direction: self.choose(&Direction::ALL),
                duration: self.draw_millis(10..=1200),
                rebinds: self.random.random(),
            },
        };
        self.scenario.add_action(trigger, action);
    }
}
