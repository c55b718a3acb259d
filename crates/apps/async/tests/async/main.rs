//! Runs asynchronous servers on production workers, in virtual time.

mod groups;
mod requests;
mod support;
