//! A node's membership, peer links and drains.
//!
//! The owner of a [`Controller`] passes in heartbeats, worker statuses, link results and operator
//! requests. After any input, and at [`Controller::next_timeout`], it calls
//! [`handle_timeout`](Controller::handle_timeout), carries out each [`Action`], and then calls
//! [`flush`](Controller::flush).

mod action;
mod bypass;
mod capabilities;
mod config;
mod controller;
mod demand;
mod drain;
mod environment;
mod group_order;
mod groups;
mod known_nodes;
mod lifecycle;
mod links;
mod losses;
mod partners;
mod pauses;
mod plan;
mod probe_streams;
mod routing_lag;
mod selection;
mod site_view;
mod stop_conditions;
mod survivor_reports;
mod target_health;
mod totals;
mod unconfirmed_arrivals;
mod workers;

pub use action::Action;
pub use capabilities::Capabilities;
pub use config::{ControllerConfig, DrainPolicy};
pub use controller::Controller;
pub use environment::Environment;
pub use links::{Hello, Link};
pub use totals::DrainTotals;
