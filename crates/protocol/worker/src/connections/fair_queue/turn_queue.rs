//! Orders the turns of one class of connections in rounds, of which heavy connections skip some.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::connections::Slot;

/// The virtual time of one round.
const ROUND_LENGTH: f32 = 1_024.0;
/// Demands within this factor of the usual one get one turn in each round. Any finer order would make a
/// few of many similar clients carry the whole backlog.
const USUAL_DEMAND_FACTOR: f32 = 1.6;
/// Beyond that, the interval between turns follows this power of the demand. An equal share of the
/// time would not protect the usual clients, because it can be less than they need.
const DEMAND_EXPONENT: i32 = 6;
const MAX_ROUND_COUNT: f32 = 1e6;
/// Connections with less than the usual demand get this part of the time.
const USUAL_QUANTILE: f32 = 0.35;
/// The time of turns in which the usual demand follows a change.
const ADAPTATION_TIME: Duration = Duration::from_millis(20);
/// The turn that has waited longest gets this share of the time, whatever its demand. So heavy
/// connections are delayed only as far as the others gain from it.
const MIN_FIFO_SHARE: f32 = 0.125;
/// That share grows with the square of the wait, to all at this one. So no client reaches an idle
/// timeout that round robin would avoid.
const FIFO_WAIT: Duration = Duration::from_secs(3);

/// One turn of the connection in `slot`. It can outlive that connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    /// Unique in the worker, and ascending.
    pub(super) id: u64,
    pub(super) slot: Slot,
}

/// Turns by ascending virtual time. Most are added in that order, and those bypass the heap.
#[derive(Default)]
struct VirtualOrder {
    ascending: VecDeque<(u64, Turn)>,
    others: BinaryHeap<Reverse<(u64, Turn)>>,
}

impl VirtualOrder {
    fn len(&self) -> usize {
        self.ascending.len() + self.others.len()
    }

    fn peek(&self) -> Option<(u64, Turn)> {
        let other = self.others.peek().map(|it| it.0);
        self.ascending
            .front()
            .copied()
            .into_iter()
            .chain(other)
            .min()
    }

    fn pop(&mut self) -> Option<(u64, Turn)> {
        let next = self.peek()?;
        (self.ascending.pop_front_if(|it| *it == next)).or_else(|| Some(self.others.pop()?.0))
    }

    fn retain(&mut self, keeps: impl Fn(Turn) -> bool) {
        self.ascending.retain(|it| keeps(it.1));
        self.others.retain(|it| keeps(it.0.1));
    }
}

/// Each turn is in both orders. The caller knows which turns are still pending.
#[derive(Default)]
pub(super) struct TurnQueue {
    by_virtual_time: VirtualOrder,
    by_request_time: VecDeque<(Instant, Turn)>,
    virtual_time: u64,
    usual_demand: Option<f32>,
    /// The seconds that the oldest turns have had beyond their share.
    fifo_debt: f32,
    /// The turns that were taken as the oldest since the heap was last cleaned.
    fifo_count: usize,
    /// The latest of those: its slot, its expected duration, and the part of its time that is debt.
    latest_fifo_turn: Option<(Slot, Duration, f32)>,
}

impl TurnQueue {
    pub(super) fn len(&self) -> usize {
        self.by_virtual_time.len()
    }

    /// Adds `turn` for a connection with `demand`. Without one, it goes to the next round.
    pub(super) fn push(&mut self, now: Instant, turn: Turn, demand: Option<f32>) {
        let ratio = (demand.zip(self.usual_demand)).map_or(1.0, |(demand, usual)| demand / usual);
        let excess = ratio / ratio.clamp(USUAL_DEMAND_FACTOR.recip(), USUAL_DEMAND_FACTOR);
        let interval = ROUND_LENGTH * excess.powi(DEMAND_EXPONENT).min(MAX_ROUND_COUNT);
        let virtual_time = self.virtual_time.saturating_add(interval as u64);
        match interval == ROUND_LENGTH {
            true => (self.by_virtual_time.ascending).push_back((virtual_time, turn)),
            false => (self.by_virtual_time.others).push(Reverse((virtual_time, turn))),
        }
        self.by_request_time.push_back((now, turn));
    }

    /// Removes the next turn that is pending. `estimate_time` gives the duration of such a turn, and
    /// `None` for any other.
    pub(super) fn pop(
        &mut self,
        now: Instant,
        estimate_time: impl Fn(Turn) -> Option<Duration>,
    ) -> Option<Turn> {
        let is_pending = |turn| estimate_time(turn).is_some();
        while (self.by_request_time.pop_front_if(|it| !is_pending(it.1))).is_some() {}
        let Some(&(request_time, oldest)) = self.by_request_time.front() else {
            self.by_virtual_time.retain(|_| false);
            self.virtual_time = 0;
            return None;
        };
        let share = (now - request_time).div_duration_f32(FIFO_WAIT).powi(2);
        let share = share.clamp(MIN_FIFO_SHARE, 1.0);
        let is_oldest_next = self.by_virtual_time.peek()?.1 == oldest;
        if self.fifo_debt <= 0.0 && !is_oldest_next {
            let duration = estimate_time(oldest)?;
            self.fifo_debt = (1.0 - share) * duration.as_secs_f32();
            self.latest_fifo_turn = Some((oldest.slot, duration, 1.0 - share));
            // Its other entry may never reach the top of the heap.
            self.fifo_count += 1;
            if 2 * self.fifo_count > self.by_virtual_time.len() {
                (self.by_virtual_time).retain(|turn| turn != oldest && is_pending(turn));
                self.fifo_count = 0;
            }
            return Some(oldest);
        }
        loop {
            let (virtual_time, turn) = self.by_virtual_time.pop()?;
            if let Some(duration) = estimate_time(turn) {
                self.fifo_debt -= share * duration.as_secs_f32();
                self.virtual_time = virtual_time;
                return Some(turn);
            }
        }
    }

    /// The slots of the turns that are next if no connection has an unusual demand.
    pub(super) fn list_likely_slots(&self) -> impl Iterator<Item = Slot> {
        self.by_virtual_time.ascending.iter().map(|it| it.1.slot)
    }

    /// Charges the oldest turns with any part of `duration` that was not expected of the turn in `slot`.
    /// A client that has waited fills its packets, which then cost many times as much.
    pub(super) fn charge_overrun(&mut self, slot: Slot, duration: Duration) {
        if let Some((_, expected, weight)) = self.latest_fifo_turn.take_if(|it| it.0 == slot) {
            self.fifo_debt += weight * duration.saturating_sub(expected).as_secs_f32();
        }
    }

    /// Moves the usual demand towards the `demand` of a connection whose turn took `duration`.
    pub(super) fn record_turn(&mut self, demand: f32, duration: Duration) {
        let usual = self.usual_demand.get_or_insert(demand);
        let step = duration.div_duration_f32(ADAPTATION_TIME);
        let min_demand = *usual / (1.0 + step * (1.0 - USUAL_QUANTILE));
        *usual = demand.clamp(min_demand, *usual * (1.0 + step * USUAL_QUANTILE));
    }

    /// Whether a connection with `demand` gets fewer turns than the usual ones.
    pub(super) fn is_heavy(&self, demand: f32) -> bool {
        (self.usual_demand).is_some_and(|usual| demand > USUAL_DEMAND_FACTOR * usual)
    }

    /// How long the oldest turn has waited. It may have ended since the latest [`Self::pop`].
    pub(super) fn measure_wait(&self, now: Instant) -> Duration {
        (self.by_request_time.front()).map_or(Duration::ZERO, |&(time, _)| now - time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_TIME: Duration = Duration::from_millis(1);

    /// Connections with `demands` always want a turn. Returns their numbers of turns after 10 s.
    fn count_turns<const N: usize>(demands: [f32; N]) -> [usize; N] {
        let (mut queue, mut counts, mut pending_ids) = (TurnQueue::default(), [0; N], [0; N]);
        for id in 0..10_000 {
            let now = Instant::default() + TURN_TIME * id as u32;
            let estimate_time =
                |turn: Turn| (pending_ids[turn.slot as usize] == turn.id).then_some(TURN_TIME);
            let slot = match id < N as u64 {
                true => id as Slot,
                false => queue.pop(now, estimate_time).unwrap().slot,
            };
            let index = slot as usize;
            (counts[index], pending_ids[index]) = (counts[index] + 1, id);
            queue.record_turn(demands[index], TURN_TIME);
            queue.push(now, Turn { id, slot }, Some(demands[index]));
        }
        counts
    }

    #[test]
    fn similar_demands_get_equally_many_turns() {
        assert_eq!(count_turns([100.0, 110.0, 120.0, 130.0]), [2_500; 4]);
    }

    #[test]
    fn heavy_connections_get_only_the_least_share() {
        for demand in [300.0, 1e9] {
            let counts = count_turns([100.0, 100.0, demand, demand]);
            assert!(
                (1_100..1_500).contains(&(counts[2] + counts[3])),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn heavy_connection_is_not_delayed_if_the_others_would_hardly_gain() {
        let counts = count_turns::<20>(std::array::from_fn(|it| if it < 19 { 100.0 } else { 1e9 }));
        assert!(counts[19] > 450, "{counts:?}");
    }
}
