//! Runs asynchronous servers on production workers, in virtual time.

mod browsers;
mod groups;
mod requests;
mod support;
mod takeovers;
