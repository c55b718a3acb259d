//! Commands whose reader has closed the pipe, as `head` does.

use quic_handoff_cluster::spawn_dependent_process;

use crate::support::*;

fn run_with_closed_pipes(words: &str) -> Option<i32> {
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = create_command(words.split_whitespace());
    command.stdout(writer.try_clone().unwrap()).stderr(writer);
    let mut child = spawn_dependent_process(command).unwrap();
    child.wait().unwrap().code()
}

#[test]
fn closed_pipe_does_not_change_the_exit_status() {
    for (words, expected) in [
        ("chaos list", 0),
        ("completions bash", 0),
        ("simulate --seed 1", 0),
        ("simulate --seeds 1", 0),
        ("check /nonexistent", 1),
    ] {
        assert_eq!(run_with_closed_pipes(words), Some(expected), "{words}");
    }
}
