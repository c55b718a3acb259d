//! The output of every command. Unlike `println!`, it does not panic on a closed pipe.

use std::fmt::Display;
use std::io::{self, Write};

/// Writes `text` to standard output. A reader that has closed the pipe is not an error, so the
/// command finishes its work and keeps its exit status.
pub fn write_result(text: impl Display) -> io::Result<()> {
    match write!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(io::Error::new(
            error.kind(),
            format!("cannot write to standard output: {error}"),
        )),
        _ => Ok(()),
    }
}

/// Like [`write_result`], followed by a newline.
pub fn print_result(text: impl Display) -> io::Result<()> {
    write_result(format_args!("{text}\n"))
}

/// Prints one line of progress. A closed standard error never interrupts the work.
pub fn print_progress(text: impl Display) {
    let _ = io::stderr().write_all(format!("{text}\n").as_bytes());
}
