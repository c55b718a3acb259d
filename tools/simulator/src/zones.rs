//! A site of two zones. All clients are nearer to zone `a`.

use std::time::Duration;

use quic_handoff_membership::Location;

use crate::{Member, Scenario};

impl Scenario {
    pub(crate) fn is_in_second_zone(&self, member: Member) -> bool {
        self.second_zone.contains(&member)
    }

    pub(crate) fn get_location(&self, member: Member) -> Location {
        let zone = match self.is_in_second_zone(member) {
            _ if self.second_zone.is_empty() => "",
            true => "b",
            false => "a",
        };
        Location {
            zone: zone.into(),
            ..Location::default()
        }
    }

    /// What the distance between their zones adds to a datagram from `sender` to `receiver`.
    pub(crate) fn get_zone_delay(&self, sender: Member, receiver: Member) -> Duration {
        match self.is_in_second_zone(sender) == self.is_in_second_zone(receiver) {
            true => Duration::ZERO,
            false => self.zone_round_trip / 2,
        }
    }
}
