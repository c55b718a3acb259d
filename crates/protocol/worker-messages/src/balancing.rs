//! Whether connections move between the workers of one node.

/// A node with fewer workers has little to gain from concentration.
const MIN_CONCENTRATED_WORKER_COUNT: usize = 8;

/// When a worker hands connections to another one of its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum BalancingMode {
    /// Never.
    #[default]
    Off,
    /// When it has too much load, and the other has room.
    Relief,
    /// Also when fewer workers could carry the node's load.
    Concentration,
}

impl BalancingMode {
    /// The mode of a node with `worker_count` workers, whose `handoff.balance_workers` is `setting`.
    pub fn select(setting: Option<bool>, worker_count: usize) -> Self {
        match (setting, worker_count) {
            (Some(false), _) | (_, ..=1) => Self::Off,
            (Some(true), MIN_CONCENTRATED_WORKER_COUNT..) => Self::Concentration,
            _ => Self::Relief,
        }
    }
}
