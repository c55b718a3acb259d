//! Tests that run the `quic-handoff` program as processes, with quinn clients on real sockets.

mod bandwidth;
mod closed_pipes;
mod config_export;
mod configuration_errors;
mod connections;
mod contract;
mod crashes;
mod direct_mode;
mod drain_controls;
mod exhaustion;
mod fast_path;
mod flood;
mod guide;
mod id_rotation;
mod join;
mod joint_drains;
mod keys;
mod load_generator;
mod mixed_releases;
mod monitoring;
mod node_lifecycle;
mod package;
#[path = "../previous_release/mod.rs"]
mod previous_release;
mod public_tls;
mod qlog;
#[path = "../quinn_endpoint/mod.rs"]
mod quinn_endpoint;
mod registry;
mod replication;
mod rollout;
mod room_joins;
mod rooms;
mod router_drains;
mod scale;
mod site_network;
mod soak;
mod stored_files;
mod support;
mod unfit_targets;
mod unlisted_nodes;
mod upgrade;
mod zone_network;
mod zones;
