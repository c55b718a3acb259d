//! The gateway with real node, router and connector processes. Each test plays the backend.

mod authorization;
mod callback;
mod closed_clients;
mod connectors;
mod credentials;
#[path = "../earlier_release/mod.rs"]
mod earlier_release;
mod end_orders;
mod failures;
mod forward;
mod handover;
mod https_callback;
mod limits;
mod links;
mod mixed_releases;
mod monitoring;
mod muted_clients;
mod ports;
mod programs;
mod stream_ends;
mod stream_ports;
mod support;
mod traffic;
