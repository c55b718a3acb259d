//! The `quic-handoff` program.

mod allocator;

fn main() -> std::process::ExitCode {
    quic_handoff_cli::run_builtin_program(allocator::start_purge_thread)
}
