//! Commands whose standard output is on a full disk.

use std::path::Path;
use std::process::{Command, Stdio};

use super::site::UpgradableSite;
use crate::support::*;

fn create_redirected_command(words: &str, config_path: &Path) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", r#"exec "$@" > /dev/full"#, "sh"]);
    command.arg(get_binary()).args(words.split(' '));
    command
        .arg("--config")
        .arg(config_path)
        .stdin(Stdio::null());
    command
}

#[test]
fn failed_write_does_not_replace_the_exit_status_of_an_action() {
    let mut site = UpgradableSite::start(2, |_| {});
    let node_path = site.site.nodes[0].config_path().to_owned();
    let admin_path = site.site.layout.admin_config_path();
    for (words, config_path, expected_code, expected_text) in [
        ("rebalance --json", &admin_path, 0, r#""moved":0"#),
        ("upgrade", &node_path, 0, "the node now runs as process"),
        ("reload", &node_path, 0, "has reloaded"),
        ("cordon", &node_path, 0, "is cordoned"),
        ("undrain", &node_path, 0, "node 1 is"),
        ("drain --json", &node_path, 0, r#""phase":"safe_to_stop""#),
        // The text is all that a query gives.
        ("status", &node_path, 1, ""),
    ] {
        let outcome = site.run_upgrade(create_redirected_command(words, config_path));
        let fragments = ["cannot write to standard output", expected_text];
        outcome.expect_failure(expected_code, &fragments);
    }
}
