//! The directory's model checks, and whole sites in virtual time.

mod group_registry_model;
mod message_queue;
mod process_registry_model;
mod site;

use std::fmt::Debug;
use std::hash::Hash;
use std::net::SocketAddr;

use quic_handoff_directory::Process;
use quic_handoff_types::ServerId;
use stateright::{Checker, Model};

fn create_process(node: usize, incarnation: u64) -> Process {
    Process {
        server_id: ServerId(node as u16),
        incarnation,
    }
}

fn get_address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], 100 * (node as u16 + 1)).into()
}

/// Visits every state of `model`, and returns the names of the properties that it violates, or that
/// it never reaches.
fn list_failures<M>(model: M) -> Vec<&'static str>
where
    M: Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Clone + PartialEq>
        + Send
        + Sync
        + 'static,
{
    let properties = model.properties();
    let checker = (model.checker())
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    println!("{} states", checker.unique_state_count());
    let is_always = |p: &&stateright::Property<M>| p.expectation == stateright::Expectation::Always;
    let (invariants, goals): (Vec<_>, Vec<_>) = properties.iter().partition(is_always);
    let mut failures: Vec<_> = (invariants.iter().map(|property| property.name))
        .filter(|name| checker.discovery(name).is_some())
        .collect();
    if failures.is_empty() {
        let names = goals.iter().map(|property| property.name);
        failures.extend(names.filter(|name| checker.discovery(name).is_none()));
    }
    failures
}
