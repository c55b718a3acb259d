//! Messages to a recipient that keeps moving, on a network that loses, repeats and reorders.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_directory::{Holder, MessageAction, MessageQueue, Recipient};
use quic_handoff_peer::PeerChannel;
use quic_handoff_types::{ConnectionKey, Instant, Random};
use rand::{RngExt, SeedableRng};

use crate::create_process;

const RECIPIENT: Recipient = Recipient::Connection(ConnectionKey::from_bits(1));
const WORKER_COUNT: usize = 3;

fn get_holder(worker: usize) -> Holder {
    create_process(worker, worker as u64 + 1).get_first_worker()
}

fn create_channel() -> PeerChannel {
    PeerChannel::new(get_holder(0).into(), 1_200)
}

/// Worker 0 sends 100 messages in bursts of `burst_length`. Returns the handled numbers in order, and the reports.
fn exchange_messages(
    seed: u64,
    loss_probability: f64,
    burst_length: u64,
) -> (Vec<u64>, BTreeMap<u64, Option<bool>>) {
    let mut random = Random::seed_from_u64(seed);
    let mut workers: Vec<_> = (1..=WORKER_COUNT as u64).map(MessageQueue::new).collect();
    let (mut handled, mut reports, mut numbers) = (Vec::new(), BTreeMap::new(), Vec::new());
    let mut in_flight: Vec<(Instant, usize, usize, Vec<u8>)> = Vec::new();
    let (mut owner, mut channel) = (1, create_channel());
    for step in 0..12_000 {
        let now = Instant::from_micros(1_000 * step);
        if step < 2_000 && step % (20 * burst_length) < burst_length {
            let index = [numbers.len() as u8];
            numbers.push(workers[0].push_message(now, RECIPIENT, &index).unwrap());
        }
        if random.random_ratio(1, 30) {
            owner = random.random_range(0..WORKER_COUNT);
        }
        for (_, sender, receiver, bytes) in in_flight.extract_if(.., |message| message.0 <= now) {
            let message_queue = &mut workers[receiver];
            if let Some(incoming) =
                message_queue.handle_message(now, get_holder(sender).into(), &bytes, &mut channel)
            {
                handled.extend((receiver == owner).then(|| numbers[incoming.payload[0] as usize]));
                message_queue.answer_attempt(&incoming, receiver == owner);
            }
        }
        for (index, message_queue) in workers.iter_mut().enumerate() {
            while let Some(action) = message_queue.poll_action(now, &channel) {
                match action {
                    MessageAction::Locate(..) => {
                        message_queue.set_location(RECIPIENT, get_holder(owner))
                    }
                    MessageAction::PrioritizeGroup(_) => panic!("no worker has reported a join"),
                    MessageAction::Report(number, result) => {
                        assert_eq!(reports.insert(number, result), None)
                    }
                    MessageAction::Send(receiver, bytes)
                    | MessageAction::Retransmit(receiver, bytes) => {
                        for max_delay in [3, 500] {
                            let arrival =
                                now + Duration::from_millis(random.random_range(1..max_delay));
                            let message =
                                (arrival, index, receiver.server_id.0.into(), bytes.clone());
                            in_flight
                                .extend((!random.random_bool(loss_probability)).then_some(message));
                        }
                    }
                }
            }
        }
    }
    assert!(reports.keys().eq(&numbers) && workers.iter().all(MessageQueue::is_idle));
    (handled, reports)
}

#[test]
fn messages_are_handled_once_and_in_order() {
    for seed in 0..40 {
        let (handled, reports) = exchange_messages(seed, 0.2, [1, 20][seed as usize % 2]);
        assert!(
            reports.values().all(|result| *result == Some(true)),
            "seed {seed}: {reports:?}"
        );
        assert!(reports.keys().eq(&handled), "seed {seed}");
    }
}

#[test]
fn reports_are_true_when_most_messages_time_out() {
    let mut results = Vec::new();
    for seed in 0..40 {
        let (handled, reports) = exchange_messages(seed, 0.9, [1, 20][seed as usize % 2]);
        for (number, result) in reports {
            let count = handled.iter().filter(|other| **other == number).count();
            assert!(count <= 1 && result.is_none_or(|is_handled| is_handled == (count == 1)));
            results.push(result);
        }
    }
    assert!(
        [None, Some(false), Some(true)]
            .iter()
            .all(|result| results.contains(result))
    );
}

#[test]
fn messages_for_one_recipient_share_round_trips_unless_its_node_runs_the_previous_release() {
    for (protocol_version, expected) in [(0, 500), (1, 9)] {
        let (mut sender, mut receiver) = (MessageQueue::new(1), MessageQueue::new(2));
        let (mut channel, now, holder) = (create_channel(), Instant::default(), get_holder(1));
        channel.set_protocol_version(holder.process.server_id, protocol_version);
        (0..500).for_each(|_| _ = sender.push_message(now, RECIPIENT, b"message"));
        sender.set_location(RECIPIENT, holder);
        let mut round_trip_count = 0;
        while !sender.is_idle() {
            let mut attempt_count = 0;
            while let Some(action) = sender.poll_action(now, &channel) {
                if let MessageAction::Send(_, bytes) = action {
                    let origin = get_holder(0).into();
                    let incoming = receiver.handle_message(now, origin, &bytes, &mut channel);
                    receiver.answer_attempt(&incoming.unwrap(), true);
                    attempt_count += 1;
                }
            }
            while let Some(MessageAction::Send(_, bytes)) = receiver.poll_action(now, &channel) {
                sender.handle_message(now, holder.into(), &bytes, &mut channel);
            }
            round_trip_count += attempt_count.min(1);
        }
        assert_eq!(round_trip_count, expected);
    }
}

#[test]
fn drained_node_waits_only_for_the_messages_from_before_its_drain() {
    let mut message_queue = MessageQueue::new(1);
    for millis in 0..2_000 {
        let now = Instant::from_micros(1_000 * millis);
        if millis % 250 == 0 {
            message_queue.push_message(now, RECIPIENT, b"").unwrap();
        }
        message_queue.set_drained(now, (100..1_500).contains(&millis));
        while message_queue.poll_action(now, &create_channel()).is_some() {}
        if !(600..800).contains(&millis) {
            assert_eq!(
                message_queue.is_idle(),
                (800..1_500).contains(&millis),
                "{millis} ms"
            );
        }
    }
}
