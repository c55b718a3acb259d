//! The little state that the workers of one node share. No packet of a running connection uses it.

use std::sync::Arc;

use quic_handoff_application::Application;
use quic_handoff_handoff::LoadBoard;
use quic_handoff_locator::WorkerIndex;
use quic_handoff_routing::GenerationStore;
use quic_handoff_worker_messages::BalancingMode;

use super::Worker;
use super::balancing::{Balancer, SATURATION_WINDOW};
use crate::connections::AddressCounts;
use crate::load::ShareTable;

/// What holds for a node as a whole.
#[derive(Clone, Default)]
pub struct NodeShared {
    /// The loads of the workers, and the machine that they run on.
    pub load_board: LoadBoard,
    /// What the node's next process needs to reset this one's clients without a survivor query.
    pub generation_store: Option<Arc<dyn GenerationStore>>,
    /// Whether packets for the service address reach the worker that their connection ID names.
    pub is_steered_by_id: bool,
    /// When connections move between the workers.
    pub balancing_mode: BalancingMode,
    shares: ShareTable,
    worker_index: WorkerIndex,
    address_counts: Arc<AddressCounts>,
}

impl NodeShared {
    /// Keeps `count` connections of the node's limit free for the other node of an upgrade in place.
    pub fn reserve_connections(&self, count: usize) {
        self.address_counts.set_reserved_count(count);
    }
}

impl<A: Application> Worker<A> {
    /// Makes a new worker share its limits and its load with the other workers of its node.
    pub fn with_node(mut self, node: &NodeShared) -> Self {
        self.core.table.quotas.addresses = node.address_counts.clone();
        self.protocols
            .handoff
            .share_load_board(node.load_board.clone());
        self.protocols
            .locator
            .share_index(node.worker_index.clone());
        if let Some(store) = &node.generation_store {
            self.core.transport.issuer.0.attach_store(store.clone());
        }
        self.is_steered_by_id = node.is_steered_by_id;
        match node.balancing_mode {
            BalancingMode::Off => {}
            // Groups choose the workers of their members.
            _ if self.core.application.uses_groups() => {}
            BalancingMode::Relief => self.next_relief_at = Default::default(),
            BalancingMode::Concentration => {
                // Saturation is checked between iterations, so they must be shorter than its window.
                self.core.fair_queue.max_unqueued_delay = SATURATION_WINDOW / 2;
                let worker_count = self.admission.worker_count;
                self.balancer = Some(Balancer::new(node.shares.clone(), worker_count));
            }
        }
        self
    }
}
