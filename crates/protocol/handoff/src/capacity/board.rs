//! The loads of one node's workers, which each of them publishes for the others.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use quic_handoff_types::{Cost, NodeLoad};

use super::{MAX_RESERVE_UTILIZATION, MAX_UTILIZATION};

/// What the operating system says about a node's machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Machine {
    /// The [`Cost::cpu`] of one busy core.
    pub core_capacity: u64,
    /// The [`Cost::cpu`] that a control group leaves to the whole node, if it has a quota.
    pub cpu_quota: Option<u64>,
    /// The speed of the network interface in bytes a second, if it reports one.
    pub link_rate: Option<u64>,
    /// How much the process's memory has grown since it began to serve.
    pub used_memory: u64,
    /// How much more memory it can get, if that is known.
    pub available_memory: Option<u64>,
}

impl Default for Machine {
    fn default() -> Self {
        Self {
            core_capacity: Cost::CORE,
            cpu_quota: None,
            link_rate: None,
            used_memory: 0,
            available_memory: None,
        }
    }
}

/// What one worker publishes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WorkerLoad {
    /// The measured load, and that of arrivals which the measurement does not cover yet.
    pub used: Cost,
    /// A margin for the error in the cost of those arrivals, and the credit that is not used yet.
    pub reserved: Cost,
    /// The part of its core that it cannot get, as a [`Cost::cpu`].
    pub withheld_cpu: u64,
    /// Bytes a second that it sends, those of bulk transfers included.
    pub sent_rate: u64,
    pub connection_count: usize,
    /// Whether it takes no connection, whatever its load.
    pub is_closed: bool,
    pub is_link_limited: bool,
    pub is_overloaded: bool,
}

impl WorkerLoad {
    /// The CPU time that the worker can still grant.
    pub fn compute_grantable_cpu(&self, machine: &Machine) -> u64 {
        let spare = self.compute_spare_cpu(machine) * u64::from(!self.is_closed);
        spare.saturating_sub(self.reserved.cpu)
    }

    fn compute_total_cpu(&self, machine: &Machine) -> u64 {
        machine.core_capacity.saturating_sub(self.withheld_cpu)
    }

    fn compute_spare_cpu(&self, machine: &Machine) -> u64 {
        let limit = (self.compute_total_cpu(machine) as f64 * MAX_UTILIZATION) as u64;
        limit.saturating_sub(self.used.cpu) * u64::from(!self.is_overloaded)
    }
}

#[derive(Debug, Default)]
pub(super) struct Board {
    pub machine: Machine,
    pub workers: Vec<WorkerLoad>,
}

/// The loads of one node's workers. Clones share them. Workers lock it twenty times a second and
/// once for each batch, never for a packet.
#[derive(Clone, Debug, Default)]
pub struct LoadBoard(Arc<Mutex<Board>>);

impl LoadBoard {
    /// Replaces the description of the machine.
    pub fn set_machine(&self, machine: Machine) {
        self.lock().machine = machine;
    }

    /// The load of the whole node.
    pub fn sum_node_load(&self) -> NodeLoad {
        self.lock().sum_node_load()
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Board> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What a node with `load` can take on for connections that would otherwise be closed. It includes
/// CPU time and bandwidth that placement keeps as slack, but no memory, whose lack ends the process.
pub fn compute_spare_with_reserve(load: NodeLoad) -> Cost {
    let spare = (load.total.scale(MAX_RESERVE_UTILIZATION)).saturating_sub(load.used);
    Cost {
        cpu: spare.cpu.max(load.spare.cpu),
        bandwidth: spare.bandwidth,
        memory: load.spare.memory,
    }
}

impl Board {
    /// A link that limits a worker's output has the rate at which the node sends, whatever its
    /// interface reports.
    pub fn get_link_rate(&self) -> Option<u64> {
        if self.workers.iter().any(|worker| worker.is_link_limited) {
            Some(self.workers.iter().map(|worker| worker.sent_rate).sum())
        } else {
            self.machine.link_rate
        }
    }

    pub fn sum_node_load(&self) -> NodeLoad {
        let Self { machine, workers } = self;
        let mut used: Cost = workers.iter().map(|worker| worker.used).sum();
        // An allocator keeps the memory of connections that have left.
        let has_connections = workers.iter().any(|worker| worker.connection_count > 0);
        let arrived_memory = used.memory;
        used.memory += machine.used_memory * u64::from(has_connections);
        let total_cpu: u64 = workers.iter().map(|it| it.compute_total_cpu(machine)).sum();
        let total = Cost {
            cpu: total_cpu.min(machine.cpu_quota.unwrap_or(u64::MAX)),
            bandwidth: self.get_link_rate().unwrap_or(Cost::UNKNOWN_LIMIT),
            memory: (machine.available_memory).map_or(Cost::UNKNOWN_LIMIT, |bytes| {
                bytes + used.memory - arrived_memory
            }),
        };
        let spare_cpu = workers.iter().map(|it| it.compute_spare_cpu(machine));
        let mut spare = total.scale(MAX_UTILIZATION).saturating_sub(used);
        spare.cpu = match machine.cpu_quota {
            Some(_) => spare.cpu.min(spare_cpu.sum()),
            None => spare_cpu.sum(),
        };
        NodeLoad {
            used,
            spare,
            total,
            is_overloaded: workers.iter().any(|worker| worker.is_overloaded),
        }
    }

    /// The CPU time that all workers together can still grant.
    pub fn sum_grantable_cpu(&self) -> u64 {
        let reserved_cpu = self.workers.iter().map(|worker| worker.reserved.cpu).sum();
        self.sum_node_load().spare.cpu.saturating_sub(reserved_cpu)
    }

    /// Whether a connection on worker `index` would take CPU time from no other. A quota is shared by all workers.
    pub fn is_worker_vacant(&self, index: usize) -> bool {
        let sharing_workers = match self.machine.cpu_quota {
            Some(_) => &self.workers,
            None => &self.workers[index..=index],
        };
        (sharing_workers.iter())
            .all(|it| it.connection_count == 0 && it.reserved.cpu == 0 && !it.is_closed)
    }

    /// The most CPU time that one worker has to spare, before its margin for estimates.
    pub fn find_max_spare_cpu(&self) -> u64 {
        let spares = self
            .workers
            .iter()
            .map(|it| it.compute_spare_cpu(&self.machine));
        spares.max().unwrap_or(0)
    }

    /// What worker `index` can still grant to connections that would otherwise be closed.
    pub fn compute_grantable_reserve(&self, index: usize) -> Cost {
        let reserved = self.workers.iter().map(|worker| worker.reserved).sum();
        let node = compute_spare_with_reserve(self.sum_node_load()).saturating_sub(reserved);
        let worker = &self.workers[index];
        let limit = worker.compute_total_cpu(&self.machine) as f64 * MAX_RESERVE_UTILIZATION;
        let cpu = (limit as u64).saturating_sub(worker.used.cpu + worker.reserved.cpu)
            * u64::from(!worker.is_closed && !worker.is_overloaded);
        Cost {
            cpu: self.machine.cpu_quota.map_or(cpu, |_| cpu.min(node.cpu)),
            ..node
        }
    }

    /// What worker `index` can still grant. Bandwidth, memory and a CPU quota belong to the whole node.
    pub fn compute_grantable(&self, index: usize) -> Cost {
        let reserved = self.workers.iter().map(|worker| worker.reserved).sum();
        let node = self.sum_node_load().spare.saturating_sub(reserved);
        let cpu = self.workers[index].compute_grantable_cpu(&self.machine);
        Cost {
            cpu: self.machine.cpu_quota.map_or(cpu, |_| cpu.min(node.cpu)),
            ..node
        }
    }
}
