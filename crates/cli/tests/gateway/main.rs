//! The gateway with real node, router and connector processes. Each test plays the backend.

mod authorization;
mod callback;
mod closed_clients;
mod connectors;
mod control_socket;
mod credentials;
mod end_orders;
mod failures;
mod forward;
mod handover;
mod http3;
mod https_callback;
mod limits;
mod links;
mod mixed_releases;
mod monitoring;
mod muted_clients;
mod ports;
#[path = "../previous_release/mod.rs"]
mod previous_release;
mod programs;
mod stream_ends;
mod stream_ports;
mod support;
mod traffic;
