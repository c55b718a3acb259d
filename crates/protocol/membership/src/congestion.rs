//! Measures how many heartbeats are lost or late, and limits what a member sends in reaction.
//!
//! Silence says less on a network that loses datagrams. So the failure detector then needs more of it,
//! and its rate of false alarms stays about the same (`journal/membership-under-loss.md`).

/// Above this loss rate a member does no optional work.
const MAX_HEALTHY_LOSS_RATE: f32 = 0.02;
/// Each step towards a monitored peer's failure lasts until loss explains its silence this rarely.
const MONITORED_STEP_PROBABILITY: f32 = 0.03;
/// The same for the probes of the other peers, of which there are many more.
const PROBED_STEP_PROBABILITY: f32 = 0.03;
/// No step takes more heartbeats or probes than this, so a failure is noticed in any case.
const MAX_TRIALS_PER_STEP: f32 = 10.0;
/// The part of an estimate that each tick keeps. One follows an onset, and one is precise.
const SITE_DECAYS: [f32; 2] = [0.75, 0.97];
/// The same for one link, at each heartbeat.
const LINK_DECAY: f32 = 0.94;
/// The events that do not count, because one pause or one repaired link causes them.
const IGNORED_EVENT_COUNT: f32 = 1.5;
/// If this many peers all fall silent at once, the local link is the likelier cause.
const MIN_ISOLATION_PEER_COUNT: usize = 3;
/// Without a heartbeat since this many ticks, a member is *isolated*.
const MIN_ISOLATION_TICKS: u32 = 3;
/// From this tick on, its peers should have stopped using it.
const CONFIRMED_ISOLATION_TICKS: u32 = 7;
/// At this tick, it stops waiting for the network.
const MAX_ISOLATION_TICKS: u32 = 300;
/// An isolated member keeps its monitored peers for this many times as long.
const ISOLATION_TRIALS_PER_STEP: f32 = 4.0;
/// A [`Budget`] gains this many messages at each tick, and saves up those of this many broadcasts.
const BUDGET_PER_TICK: usize = 2;
const MAX_BROADCAST_BURST: usize = 4;

/// The share of the recent heartbeats that came after a lost datagram, or late.
#[derive(Clone, Copy, Default)]
pub(super) struct LossEstimate {
    sample_count: f32,
    event_count: f32,
}

impl LossEstimate {
    /// Adds a heartbeat to the estimate of one link.
    pub(super) fn record_link_sample(&mut self, is_disturbed: bool) {
        self.decay(LINK_DECAY);
        self.record_sample(is_disturbed);
    }

    pub(super) fn compute_rate(&self) -> f32 {
        (self.event_count - IGNORED_EVENT_COUNT).max(0.0)
            / (self.sample_count - IGNORED_EVENT_COUNT).max(IGNORED_EVENT_COUNT)
    }

    fn record_sample(&mut self, is_disturbed: bool) {
        self.sample_count += 1.0;
        self.event_count += f32::from(is_disturbed);
    }

    fn decay(&mut self, factor: f32) {
        self.sample_count *= factor;
        self.event_count *= factor;
    }
}

/// What the heartbeats of all peers say about the network.
#[derive(Default)]
pub(super) struct NetworkState {
    estimates: [LossEstimate; 2],
    loss_rate: f32,
    silent_ticks: u32,
    is_isolated: bool,
}

impl NetworkState {
    pub(super) fn record_heartbeat(&mut self, is_disturbed: bool) {
        (self.estimates.iter_mut()).for_each(|estimate| estimate.record_sample(is_disturbed));
        self.silent_ticks = 0;
    }

    pub(super) fn advance_tick(&mut self, heard_peer_count: usize) {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        self.is_isolated = heard_peer_count >= MIN_ISOLATION_PEER_COUNT
            && (MIN_ISOLATION_TICKS..MAX_ISOLATION_TICKS).contains(&self.silent_ticks);
        self.loss_rate = 0.0;
        for (estimate, decay) in self.estimates.iter_mut().zip(SITE_DECAYS) {
            self.loss_rate = self.loss_rate.max(estimate.compute_rate());
            estimate.decay(decay);
        }
    }

    /// Whether no heartbeat had arrived for a while at the latest tick.
    pub(super) fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Whether that has lasted as long as the failure of a peer takes.
    pub(super) fn is_isolation_confirmed(&self) -> bool {
        self.is_isolated && self.silent_ticks >= CONFIRMED_ISOLATION_TICKS
    }

    pub(super) fn is_congested(&self) -> bool {
        self.is_isolated || self.loss_rate > MAX_HEALTHY_LOSS_RATE
    }

    /// The state of the link whose own estimate is `estimate`.
    pub(super) fn get_link_state(&self, estimate: &LossEstimate) -> LinkState {
        LinkState {
            loss_rate: self.loss_rate.max(estimate.compute_rate()),
            is_isolated: self.is_isolated,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct LinkState {
    pub loss_rate: f32,
    is_isolated: bool,
}

impl LinkState {
    pub(super) fn is_congested(self) -> bool {
        self.is_isolated || self.loss_rate > MAX_HEALTHY_LOSS_RATE
    }

    /// The part of a step towards failure that one missing heartbeat is worth, or one unanswered probe
    /// if the peer does not send at every tick. It is 1 on a healthy link.
    pub(super) fn compute_step_fraction(self, is_probed: bool) -> f32 {
        let (probability, step_probability) = match (self.is_isolated, is_probed) {
            (true, true) => return 0.0,
            _ if !self.is_congested() => return 1.0,
            (_, true) => (
                1.0 - (1.0 - self.loss_rate).powi(2),
                PROBED_STEP_PROBABILITY,
            ),
            (_, false) => (self.loss_rate, MONITORED_STEP_PROBABILITY),
        };
        let min_trial_count = if self.is_isolated {
            ISOLATION_TRIALS_PER_STEP
        } else {
            1.0
        };
        (probability.ln() / step_probability.ln())
            .clamp(1.0 / MAX_TRIALS_PER_STEP, 1.0 / min_trial_count)
    }
}

/// Limits the messages that one kind of broadcast causes, so that their mean rate is the same in a
/// site of any size.
#[derive(Default)]
pub(super) struct Budget {
    debt: usize,
}

impl Budget {
    pub(super) fn advance_tick(&mut self) {
        self.debt = self.debt.saturating_sub(BUDGET_PER_TICK);
    }

    /// Whether a broadcast of `message_count` may go out, in a site of `peer_count` other members.
    pub(super) fn try_spend(&mut self, message_count: usize, peer_count: usize) -> bool {
        let is_allowed = self.debt + message_count <= MAX_BROADCAST_BURST * peer_count;
        self.debt += message_count * usize::from(is_allowed);
        is_allowed
    }
}
