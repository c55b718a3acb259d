//! Chooses the node and the worker that get a drain's next batch.

use std::collections::BTreeMap;

use quic_handoff_locator::select_worker;
use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};
use rand::RngExt;

use super::path::Path;
use super::plan::{Loads, Purpose};
use crate::context::Context;

/// A target that can take a batch now.
#[derive(Clone, Copy)]
pub(super) struct Choice {
    pub server_id: ServerId,
    pub worker_count: u8,
    /// The worker that was drawn, unless the node needs each key on its default worker.
    pub worker_index: Option<u8>,
    pub max_count: usize,
    pub max_bytes: usize,
    weight: f64,
}

impl Choice {
    /// The worker that was drawn, or else the default worker of `key`.
    pub fn get_worker(&self, key: ConnectionKey) -> WorkerId {
        WorkerId {
            server_id: self.server_id,
            index: (self.worker_index).unwrap_or_else(|| select_worker(key, self.worker_count)),
        }
    }
}

/// The drain's targets, and what the worker knows about every node that it moves units to.
#[derive(Default)]
pub(super) struct Targets {
    pub server_ids: Vec<ServerId>,
    pub paths: BTreeMap<ServerId, Path>,
}

impl Targets {
    /// Draws a responsive target with room in its window, weighted by its free connections and by
    /// the spare CPU time of those workers that have at least `min_cpu`. It considers only
    /// `retry_target`, if that is given and is still a target.
    pub fn choose_target<H>(
        &self,
        context: &mut Context<'_, H>,
        loads: &Loads,
        (purpose, min_cpu): (Purpose, u64),
        retry_target: Option<ServerId>,
    ) -> Option<Choice> {
        let (now, config) = (context.now, &context.shared.config);
        let limit_divisor = config.get_limit_divisor();
        let window_bytes =
            config.window_bytes / usize::from(limit_divisor) / self.server_ids.len().max(1);
        let to_choice =
            |&server_id: &ServerId| {
                let path = self.paths.get(&server_id)?;
                let worker_count = context.channel.get_worker_count(server_id)?;
                let load = loads.get(&server_id).copied().unwrap_or_default();
                let peer = context.channel.get_path(server_id);
                let window_bytes = path.compute_small_window(window_bytes, &peer);
                // The next small batches get their credit while the previous ones are in doubt.
                let stage_count = 1 + usize::from(purpose == Purpose::Small);
                let max_in_doubt_count = path.compute_max_in_doubt_count(&peer, config);
                let max_count = (stage_count * max_in_doubt_count)
                    .min((context.health).get_allowance(now, server_id, limit_divisor));
                let choice = Choice {
                    server_id,
                    worker_count,
                    worker_index: None,
                    max_count: (max_count.saturating_sub(load.connection_count))
                        .min(max_in_doubt_count)
                        .min(path.compute_batch_count(&peer, config)),
                    max_bytes: window_bytes.saturating_sub(load.small_bytes),
                    weight: path.free_capacity.max(1.0)
                        * (path.spares).compute_weight(now, min_cpu, worker_count)?,
                };
                // Waiting for half of the window keeps batches large, and their fixed cost small.
                let has_bytes = 2 * choice.max_bytes >= window_bytes || purpose != Purpose::Small;
                let is_due = now >= path.pace.next_batch_at.max(path.paused_until);
                (path.is_responsive && is_due && choice.max_count > 0 && has_bytes)
                    .then_some(choice)
            };
        let excluded = &context.shared.group_priority.excluded_targets;
        let retry_target = retry_target.filter(|id| self.server_ids.contains(id));
        let choices: Vec<_> = (self.server_ids.iter())
            .filter(|id| retry_target.map_or(!excluded.contains(id), |it| it == **id))
            .filter_map(to_choice)
            .collect();
        let total_weight: f64 = choices.iter().map(|choice| choice.weight).sum();
        let mut point = context.random.random::<f64>() * total_weight;
        let drawn = choices.iter().find(|choice| {
            point -= choice.weight;
            point < 0.0
        });
        let choice = *drawn.or(choices.last())?;
        let spares = &self.paths[&choice.server_id].spares;
        let worker_index = spares.draw_worker(now, min_cpu, &mut *context.random);
        Some(Choice {
            worker_index: worker_index.map(|index| index % choice.worker_count),
            ..choice
        })
    }
}
