//! Tests of the gateway without sockets: a model check of its fence and resumption, and a
//! deterministic simulation of the real application and connector.

mod backend;
mod config;
mod connection;
mod encoding;
mod frames;
mod http;
mod model;
mod simulation;
