//! The implementation of `include/quic_handoff.h`.
//!
//! Workers and the program meet in one `Hub`. A worker's `Bridge` queues events there,
//! and applies the program's calls. A move asks the program for its state, and waits for the answer.

mod bridge;
mod connection;
mod error;
mod event;
#[expect(unsafe_code, reason = "it takes C pointers")]
mod exports;
mod hub;
mod node;
mod program_calls;
#[expect(unsafe_code, reason = "it calls pthread_sigmask")]
mod signals;
#[cfg(test)]
mod tests;
