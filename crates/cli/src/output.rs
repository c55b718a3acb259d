//! Results go to standard output, and progress to standard error.

use std::fmt::Display;

use anyhow::Result;
use comfy_table::{Table, presets};
pub use quic_handoff_history::print_progress;
use serde::Serialize;

/// Prints one line. A reader that has closed the pipe is not an error.
pub fn print_result(text: impl Display) -> Result<()> {
    Ok(quic_handoff_history::print_result(text)?)
}

/// Prints one line for a command whose exit status reports an action or a check. If the write fails,
/// the error and the line go to standard error, so that the exit status stays true.
pub fn print_outcome(text: impl Display) {
    if let Err(error) = print_result(&text) {
        print_progress(format_args!("error: {error}; the result is: {text}"));
    }
}

/// Like [`print_outcome`], for one JSON value.
pub fn print_json_outcome(value: &impl Serialize) -> Result<()> {
    print_outcome(serde_json::to_string(value)?);
    Ok(())
}

/// Prints one JSON value on one line.
pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_result(serde_json::to_string(value)?)
}

/// Prints aligned columns without borders.
pub fn print_table<const WIDTH: usize>(
    rows: impl IntoIterator<Item = [String; WIDTH]>,
) -> Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    print_result(table.trim_fmt())
}

/// Formats `items` with commas between them.
pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    items.join(", ")
}
