//! The application API and the probe protocol, on production workers with a quinn client.

mod groups;
mod large_groups;
mod lifecycle;
mod probe;
