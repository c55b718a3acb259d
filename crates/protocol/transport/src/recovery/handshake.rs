//! The parts of [`Recovery`] that only a handshake needs.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_types::Random;
use rand::RngExt;

use super::{INITIAL_NUMBER_RANGE, Recovery, Space};

/// More Initial packets than another node sends.
const MIN_GAP: u64 = 1 << 16;
/// The Initial packet numbers after a ClientHello that came in parts. They exceed the number with
/// which another node may have acknowledged a part.
const SPLIT_NUMBERS: Range<u64> = INITIAL_NUMBER_RANGE..INITIAL_NUMBER_RANGE / 2 * 3;
/// The same once the client has chosen this node. They exceed that other node's ServerHello too, and
/// a client that has received only number 0 can still decode them.
const CHOSEN_NUMBERS: Range<u64> = SPLIT_NUMBERS.end..2 * INITIAL_NUMBER_RANGE;

impl Recovery {
    /// Forgets the Initial or the Handshake space
    /// ([RFC 9002 §6.4](https://www.rfc-editor.org/rfc/rfc9002#section-6.4)). Discarding the
    /// Handshake space discards both, and confirms the handshake.
    pub fn discard_space(&mut self, space: Space) {
        if self.find_space(space).is_none() {
            return;
        }
        match (space, &mut self.handshake) {
            (Space::Initial, Some(spaces)) => spaces[0] = None,
            (Space::Handshake, handshake) => *handshake = None,
            _ => return,
        }
        self.bytes_in_flight = self
            .iter_spaces()
            .map(|(_, state)| state.sent.count_bytes_in_flight())
            .sum();
        self.pto_count = 0;
    }

    /// Whether the Initial space has keys and has sent a packet.
    pub fn has_sent_initial_packet(&self) -> bool {
        self.find_space(Space::Initial).is_some_and(|state| {
            state.sent.largest_acked.is_some() || state.sent.iter_outstanding().next().is_some()
        })
    }

    /// Continues the Initial packet numbers above `foreign_number`, which another node may have sent
    /// with the same keys. The client would discard lower numbers as duplicates.
    #[cold]
    pub fn skip_initial_numbers(&mut self, foreign_number: u64, random: &mut Random) {
        /// No node gets this far, so a client cannot exhaust the packet numbers.
        const MAX_FOREIGN_NUMBER: u64 = 1 << 40;

        if let Some(state) = self.find_space_mut(Space::Initial)
            && (state.sent.next_number..MAX_FOREIGN_NUMBER).contains(&foreign_number)
        {
            state.sent.next_number =
                foreign_number + random.random_range(MIN_GAP..INITIAL_NUMBER_RANGE - MIN_GAP);
        }
    }

    /// Continues the Initial packet numbers above those with which any node starts.
    pub fn record_split_client_hello(&mut self, random: &mut Random) {
        self.move_initial_numbers(0..SPLIT_NUMBERS.start, SPLIT_NUMBERS, random);
    }

    /// Notes an Initial packet with this node's connection ID, which no other node gets.
    pub fn record_choice_of_node(&mut self, random: &mut Random) {
        self.move_initial_numbers(SPLIT_NUMBERS, CHOSEN_NUMBERS, random);
    }

    /// If the next Initial packet number is in `from`, replaces it with a random one of `to`.
    fn move_initial_numbers(&mut self, from: Range<u64>, to: Range<u64>, random: &mut Random) {
        if let Some(state) = self.find_space_mut(Space::Initial)
            && from.contains(&state.sent.next_number)
        {
            state.sent.next_number = random.random_range(to.start + MIN_GAP..to.end - MIN_GAP);
        }
    }

    /// Replaces the assumed RTT. Does nothing once there is a sample.
    pub fn set_initial_rtt(&mut self, rtt: Duration) {
        self.rtt.set_initial_estimate(rtt.as_micros() as u32);
    }
}
