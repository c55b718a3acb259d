//! The application API and the probe protocol, on production workers with a quinn client.

mod copies;
mod groups;
mod interrupted_moves;
mod large_groups;
mod lifecycle;
mod match_server;
mod messages;
mod preparation;
mod probe;
mod takeovers;
