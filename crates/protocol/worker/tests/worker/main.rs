//! Tests of one worker with many quinn clients, in memory and in virtual time.

mod admission;
mod application;
mod handoffs;
mod isolation;
mod lookups;
mod overload;
mod resets;
mod search;
mod support;
