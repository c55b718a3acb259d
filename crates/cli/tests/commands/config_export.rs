//! `config export`, with which the units of a router and a connector hide a node's keys.

use std::fs;
use std::path::Path;

use crate::support::*;

const INIT_COMMAND: &str = "init --dir site --site test --service-address 192.0.2.1:443 --node 10.0.0.1:7000 \
    --router 10.0.0.2:7000 --application gateway --connector 10.0.0.3:7400 --backend 127.0.0.1:6379";

fn list_names(directory: &Path) -> Vec<String> {
    let entries = fs::read_dir(directory).unwrap();
    let mut names: Vec<_> =
        (entries.map(|it| it.unwrap().file_name().into_string().unwrap())).collect();
    names.sort();
    names
}

#[test]
fn init_warns_that_a_static_route_admits_every_client() {
    let directory = tempfile::tempdir().unwrap();
    let outcome = run_in_directory(directory.path(), INIT_COMMAND).expect_success();
    assert!(
        outcome.stderr.contains("can use --backend 127.0.0.1:6379"),
        "{outcome:?}"
    );
}

#[test]
fn export_from_a_shared_directory_copies_only_the_files_of_its_role() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let run_command = |words: &str| run_in_directory(root, words).expect_success();
    run_command(INIT_COMMAND);
    for path in ["node-1/node", "router-1/router", "connector/connector"] {
        run_command(&format!(
            "config export --config site/{path}.toml --dir shared"
        ));
    }
    for (role, member) in [("router", "router-1"), ("connector", "connector")] {
        // The second export replaces the files of the first with themselves.
        for source in ["shared", role] {
            run_command(&format!(
                "config export --config {source}/{role}.toml --dir {role}"
            ));
            run_command(&format!("config check --config {role}/{role}.toml"));
        }
        assert_eq!(
            list_names(&root.join(role)),
            list_names(&root.join("site").join(member))
        );
    }
}

#[test]
fn export_keeps_files_of_the_same_name_apart() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    run_in_directory(root, INIT_COMMAND).expect_success();
    fs::copy(root.join("site/site-ca.pem"), root.join("connector.pem")).unwrap();
    let path = root.join("site/connector/connector.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("site-ca.pem", "../../connector.pem")).unwrap();
    run_in_directory(
        root,
        "config export --config site/connector/connector.toml --dir copy",
    )
    .expect_success();
    run_in_directory(root, "config check --config copy/connector.toml").expect_success();
}
