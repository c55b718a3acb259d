//! Record formats of the three histories that `quic-handoff check` checks.
//!
//! A history is a sequence of [postcard](https://docs.rs/postcard) records of one type, split over
//! any number of files in one directory. Each file has one writer. Times are microseconds on a
//! clock that all writers share: [`read_wall_clock`], or a simulation's virtual time.
//!
//! The commands that record or check them also share their output functions through this crate.

mod application;
mod file;
mod output;
mod records;

pub use application::ApplicationHistory;
pub use file::{DecodeError, HistoryWriter, decode_records, read_wall_clock};
pub use output::{print_progress, print_result, write_result};
pub use records::{ApplicationRecord, ClientRecord, Direction, Outcome, Record, WireRecord};

/// The file in a history directory that holds the clients' TLS secrets, in the
/// [SSLKEYLOGFILE format](https://www.rfc-editor.org/rfc/rfc9850).
pub const KEY_LOG_FILE_NAME: &str = "keys.log";
