//! Files that earlier releases have written, which every later one must open.
//!
//! Each directory in `stored_files` is the output of that commit's `init --application gateway`,
//! without its duplicates. The program was built with a validity of 100 years for its certificates.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::support::*;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/stored_files");

#[test]
fn configuration_files_keyrings_and_credentials_of_earlier_releases_open() {
    for release in ["8a0f9d9", "f22cd66"] {
        let directory = tempfile::tempdir().unwrap();
        for entry in fs::read_dir(format!("{FIXTURE_DIRECTORY}/{release}")).unwrap() {
            let entry = entry.unwrap();
            let path = directory.path().join(entry.file_name());
            fs::copy(entry.path(), &path).unwrap();
            // Git does not store this mode.
            fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
        }
        let run_command = |words: &str| run_in_directory(directory.path(), words).expect_success();
        for role in ["node", "router", "connector", "admin"] {
            run_command(&format!("config check --config {role}.toml"));
        }
        run_command("certificate issue --dir . --role node-1");
        run_command("keys add token --dir .");
        run_command("config check --config node.toml");
    }
}
