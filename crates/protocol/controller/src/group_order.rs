//! Moves a drain's largest groups first, if the rest could use up the slots that they need.

use std::time::Duration;

use quic_handoff_handoff::GroupPriority;
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::DrainCommand;

use crate::site_view::SiteView;
use crate::workers::Workers;

/// The longest time for which the other connections wait. They then still move within 10 s.
const MAX_PRIORITY_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct GroupOrder {
    /// What the workers have been told.
    priority: GroupPriority,
    end_time: Instant,
    /// The node's connections and its peers' free slots at the start.
    initial_counts: (u64, u64),
}

impl GroupOrder {
    /// Must precede the workers' start. The wait takes at most half of the time until `pace_deadline`.
    pub(crate) fn start(
        (now, pace_deadline): (Instant, Instant),
        targets: &[ServerId],
        site: &SiteView,
        workers: &mut Workers,
    ) -> Self {
        let mut order = Self {
            priority: GroupPriority::default(),
            initial_counts: (workers.count_connections(), sum_free_counts(site)),
            end_time: now + MAX_PRIORITY_DURATION.min((pace_deadline - now) / 2),
        };
        order.prioritize_largest(targets, site, workers);
        order
    }

    /// Goes on to the next size once the workers have moved or given up what they had queued, and none of
    /// that can come back.
    pub(crate) fn update(
        &mut self,
        now: Instant,
        targets: &[ServerId],
        site: &SiteView,
        workers: &mut Workers,
    ) {
        let member_count = self.priority.min_member_count;
        if member_count == 0 {
            return;
        }
        if now >= self.end_time {
            self.release(workers);
        } else if workers.have_applied_commands()
            && workers
                .statuses()
                .all(|it| it.drain.is_finished && it.confirmations.unsettled_count == 0)
        {
            self.prioritize_largest(targets, site, workers);
        } else {
            let excluded_targets = list_excluded(&list_free_counts(targets, site), member_count);
            let priority = GroupPriority {
                excluded_targets,
                ..self.priority
            };
            self.set_priority(priority, workers);
        }
    }

    /// Lets every connection move, for the rest of the drain.
    pub(crate) fn release(&mut self, workers: &mut Workers) {
        self.set_priority(GroupPriority::default(), workers);
    }

    fn prioritize_largest(&mut self, targets: &[ServerId], site: &SiteView, workers: &mut Workers) {
        let free_counts = list_free_counts(targets, site);
        let max_member_count = free_counts.iter().map(|it| it.1).max().unwrap_or(0) as usize;
        let sizes = (workers.statuses())
            .filter_map(|it| it.groups.sizes.range(..=max_member_count).next_back());
        let member_count = sizes.max().copied().unwrap_or(0);
        // A connection that has left still needs a slot until its target's heartbeat shows it.
        let shown_count = self.initial_counts.1.saturating_sub(sum_free_counts(site));
        let connection_count =
            (workers.count_connections()).max(self.initial_counts.0.saturating_sub(shown_count));
        if !needs_priority(&free_counts, member_count, connection_count) {
            return self.release(workers);
        }
        let priority = GroupPriority {
            min_member_count: member_count,
            max_member_count,
            excluded_targets: list_excluded(&free_counts, member_count),
        };
        self.set_priority(priority, workers);
    }

    fn set_priority(&mut self, priority: GroupPriority, workers: &mut Workers) {
        if priority != self.priority {
            self.priority = priority.clone();
            workers.broadcast(DrainCommand::SetGroupPriority(priority));
        }
    }
}

fn list_free_counts(targets: &[ServerId], site: &SiteView) -> Vec<(ServerId, u64)> {
    let peers = site.iter_peers().filter(|(id, _)| targets.contains(id));
    (peers.map(|(id, node)| (id, site.count_free_slots(id, node).into()))).collect()
}

fn sum_free_counts(site: &SiteView) -> u64 {
    (site
        .iter_peers()
        .map(|(id, node)| u64::from(site.count_free_slots(id, node))))
    .sum()
}

/// Whether a group of `member_count` fits a target now, and the rest of the node's `connection_count`
/// connections could leave each target a slot short.
fn needs_priority(
    free_counts: &[(ServerId, u64)],
    member_count: usize,
    connection_count: u64,
) -> bool {
    let member_count = member_count as u64;
    let surplus: u64 = (free_counts.iter())
        .map(|it| (it.1 + 1).saturating_sub(member_count))
        .sum();
    member_count > 1 && (1..=connection_count.saturating_sub(member_count)).contains(&surplus)
}

/// The targets that lack slots for `member_count` connections, unless all do.
fn list_excluded(free_counts: &[(ServerId, u64)], member_count: usize) -> Vec<ServerId> {
    let is_short = |it: &&(ServerId, u64)| it.1 < member_count as u64;
    match free_counts.iter().all(|it| is_short(&it)) {
        true => Vec::new(),
        false => free_counts.iter().filter(is_short).map(|it| it.0).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_has_priority_only_if_the_other_connections_can_take_its_slots() {
        for (free_count, member_count, expected) in [
            (200, 150, true),
            (224, 150, true),
            (225, 150, false),
            (149, 150, false),
            (100, 1, false),
        ] {
            let free_counts = [2, 3, 4, 5].map(|id| (ServerId(id), free_count));
            assert_eq!(needs_priority(&free_counts, member_count, 450), expected);
        }
    }
}
