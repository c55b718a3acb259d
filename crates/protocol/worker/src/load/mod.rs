//! Measures a worker's load, and compares it with that of the node's other workers.

mod meter;
mod shares;
mod starvation;
mod uploads;

pub(crate) use self::meter::{Account, Deferrable, Meter};
pub(crate) use self::shares::{Move, SATURATED_CORES, ShareTable};
