//! Reloads after a package update has replaced a shared library.

use std::process::Command;

use super::read_reload_command;
use super::site::UpgradableSite;
use crate::support::*;

const LIBRARY_NAME: &str = "libgcc_s.so.1";

fn find_system_library() -> String {
    let output = Command::new("ldd").arg(get_binary()).output().unwrap();
    let output = String::from_utf8(output.stdout).unwrap();
    let mut paths = output.split_whitespace().filter(|it| it.starts_with('/'));
    paths.find(|it| it.ends_with(LIBRARY_NAME)).unwrap().into()
}

#[test]
fn reload_replaces_a_process_only_once_its_library_has_been_replaced() {
    let mut site = UpgradableSite::start(1, |_| {});
    let directory = site.site.directory().to_owned();
    let install_library = || {
        std::fs::copy(find_system_library(), directory.join("update")).unwrap();
        std::fs::rename(directory.join("update"), directory.join(LIBRARY_NAME)).unwrap();
    };
    install_library();
    for member in site.site.iter_members() {
        (member.environment).push(("LD_LIBRARY_PATH".into(), directory.clone().into()));
        member.restart().unwrap();
    }
    site.site.wait_until_serving().unwrap();
    let clients = site.site.connect_clients(10);
    let members = [
        ("node", &site.site.nodes[0]),
        ("router", &site.site.routers[0]),
    ]
    .map(|(role, member)| (role, member.config_path().to_owned()));
    let mut reload_members = |expected_output: &str| {
        for (role, config_path) in &members {
            let mut command = read_reload_command(role, &get_binary(), config_path);
            command.env("LD_LIBRARY_PATH", &directory);
            let outcome = site.run_upgrade(command).expect_success();
            assert!(outcome.stdout.contains(expected_output), "{outcome:?}");
        }
    };
    reload_members("has reloaded");
    install_library();
    reload_members("now runs as");
    verify_clients(clients);
}
