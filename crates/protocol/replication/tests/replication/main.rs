//! Tests of replication in virtual time.

mod handoffs;
mod leases;
mod model;
mod packets;
mod shortcuts;
mod survival;
