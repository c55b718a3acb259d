//! Tests of the handoff protocol: a model check of its state machines, and whole endpoints on a
//! simulated network.

mod copies;
mod drain;
mod faults;
mod links;
mod load;
mod lookup;
mod messages;
mod model;
mod network;
mod preparation;
mod recalls;
mod requests;
mod slow_site;
mod worker;
