//! Tests of the transport through its public API, against clients that share no code with it
//! beyond the frame codec.

mod bottleneck;
mod delayed_handshake;
mod exchange;
mod pair;
mod scripted;
mod server;
mod takeover;
mod traffic;

mod ack_frequency;
mod address_validation;
mod closing;
mod compact;
mod confirmation;
mod congestion;
mod connection_ids;
mod datagram_expiry;
mod datagram_queue;
mod estimators;
mod handoff;
mod handshake;
mod handshake_errors;
mod handshake_loss;
mod key_update;
mod late_input;
mod late_packets;
mod liveness;
mod moving_handshakes;
mod outages;
mod owner_death;
mod parsers;
mod path_changes;
mod paths;
mod qlog;
mod recovery;
mod resource_limits;
mod resumption;
mod snapshots;
mod standby;
mod stream_signals;
mod streams;
mod violations;
mod window_limit;
