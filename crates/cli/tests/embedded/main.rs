//! Nodes inside the test process, with real clients and an application that the test controls.

mod callbacks;
mod clock_step;
mod limits;
mod messages;
#[path = "../quinn_endpoint/mod.rs"]
mod quinn_endpoint;
mod support;
mod targets;
mod unread_input;
mod upgrade_panics;
