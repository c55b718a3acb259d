//! Deterministic simulation of a whole site, on one thread and in virtual time.
//!
//! Nodes, routers, the probe application and the quinn-proto clients are the production code. This
//! crate replaces only sockets, threads, clocks and the TLS session of a peer link. The history
//! checker checks each run, and [`run_scenario`] checks further invariants while it runs.

mod actions;
mod availability;
mod balancer;
mod capacity;
mod clients;
mod command;
mod coverage;
mod credentials;
mod disks;
mod events;
mod evictions;
mod gateway;
mod generator;
mod id_rotation;
mod invariants;
mod matches;
mod network;
mod node;
mod outcome;
mod recorder;
mod replication;
mod rooms;
mod router;
mod scenario;
mod simulation;
mod simulation_state;
mod traffic;
mod zones;

pub use command::{Arguments, run_simulate};
pub use coverage::Coverage;
pub use disks::DiskFault;
pub use generator::{create_mixed_workload, generate_scenario};
pub use matches::MatchSettings;
pub use outcome::{DrainOutcome, Outcome, Totals};
pub use rooms::create_rooms_workload;
pub use scenario::{
    Action, Bottleneck, Direction, Ingress, LinkConditions, Member, Scenario, TargetDefect, Trigger,
};
pub use simulation::run_scenario;
pub use traffic::{SentDatagrams, Traffic, TrafficSample};
