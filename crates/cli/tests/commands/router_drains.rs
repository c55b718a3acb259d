//! `drain`, `undrain` and `rollout` of routers that share their service address on one machine.

use std::time::Duration;

use serde_json::json;

use crate::support::*;

/// Router 1 and node 1 are in the rack `r12`.
fn start_site() -> TestSite {
    TestSite::start_with(
        2,
        |options| options.router_count = 2,
        |layout| {
            layout.nodes[0].labels = [("rack".into(), "r12".into())].into();
            layout.routers[0].labels = layout.nodes[0].labels.clone();
            for router in &mut layout.routers {
                router.drain.balancer_quiet_period = Duration::from_millis(100);
            }
        },
    )
}

fn get_address(site: &TestSite, index: usize) -> String {
    site.layout.routers[index].site.address.to_string()
}

/// Waits until node 2 sees the routers in the states `expected`, and returns their incarnations.
#[track_caller]
fn wait_for_states(site: &TestSite, expected: [&str; 2]) -> Vec<u64> {
    let mut incarnations = Vec::new();
    wait_until(&format!("the routers are {expected:?}"), || {
        let mut routers = site.connect_admin(1).unwrap().list_members().unwrap();
        routers.retain(|it| it.server_id.is_none());
        incarnations = routers.iter().map(|it| it.incarnation).collect();
        routers.iter().map(|it| it.state.to_string()).eq(expected)
    });
    incarnations
}

#[test]
fn selected_router_stays_drained_through_a_restart_until_it_is_undrained() {
    let mut site = start_site();
    let clients = site.connect_clients(10);
    let (first, second) = (get_address(&site, 0), get_address(&site, 1));
    site.run_as_admin("drain --router 127.0.0.1 --json")
        .expect_failure(3, &["no router would be left"]);
    site.run_as_admin("drain --router 127.0.0.1:1")
        .expect_failure(1, &["no live router at 127.0.0.1:1"]);
    site.run_as_admin("cordon --select rack=r12 --role router")
        .expect_failure(1, &["holds no connection"]);
    wait_for_states(&site, ["serving"; 2]);

    let result = site.run_as_admin("drain --select rack=r12 --hold --reason CHG-1 --json");
    let result = result.expect_success().parse_json();
    assert_eq!(result["nodes"]["1"]["phase"], "safe_to_stop");
    let router = &result["routers"][0];
    assert_eq!(
        [&router["address"], &router["state"], &router["hold"]],
        [&first, "drained", "CHG-1"]
    );
    let old_incarnations = wait_for_states(&site, ["drained", "serving"]);
    site.run_as_admin(&format!("drain --router {second} --dry-run"))
        .expect_failure(3, &[]);

    let status = site.run_as_admin("status --site --json").parse_json();
    assert_eq!(status["router_holds"], json!({ &first: "CHG-1" }));
    site.routers[0].restart().unwrap();
    wait_until("the new process has drained", || {
        wait_for_states(&site, ["drained", "serving"]) != old_incarnations
    });
    site.run_as_admin("undrain --select rack=r12")
        .expect_success();
    wait_for_states(&site, ["serving"; 2]);
    site.run_as_admin(&format!("drain --router {second}"))
        .expect_success();
    wait_for_states(&site, ["serving", "drained"]);
    verify_clients(clients);
}

#[test]
fn rack_with_a_silent_router_is_not_reported_as_safe_to_stop() {
    let mut site = start_site();
    site.routers[0].kill().unwrap();
    wait_until("the router is silent", || {
        (0..2).all(|index| !site.get_status(index).unwrap().silent_routers.is_empty())
    });
    site.run_as_admin("drain --select rack=r12")
        .expect_failure(1, &[&get_address(&site, 0), "is silent"]);
    site.run_as_admin("drain --select rack=r12 --role node")
        .expect_success();
}

fn wait_until_only_drained(site: &TestSite, index: usize) {
    wait_for_states(
        site,
        [["drained", "serving"], ["serving", "drained"]][index],
    );
}

/// The command runs `precondition`, and then asks this process to call `check_router` and restart its router.
pub fn run_router_rollout(
    site: &mut TestSite,
    precondition: &str,
    check_router: fn(&TestSite, usize),
) -> Outcome {
    let directory = site.directory().to_owned();
    let mut command = create_command("rollout --json --config admin.toml --router-exec".split(' '));
    command.current_dir(&directory);
    command.arg(format!("{precondition} && touch $QUIC_HANDOFF_ADDRESS"));
    std::thread::scope(|scope| {
        let rollout = scope.spawn(|| run_to_completion(command));
        while !rollout.is_finished() {
            for index in 0..2 {
                if std::fs::remove_file(directory.join(get_address(site, index))).is_ok() {
                    check_router(site, index);
                    site.routers[index].restart().unwrap();
                }
            }
            std::thread::sleep(Duration::from_millis(20));
        }
        rollout.join().unwrap()
    })
}

#[test]
fn rollout_restarts_each_router_while_it_is_drained_and_resumes_after_a_failure() {
    let mut site = start_site();
    let clients = site.connect_clients(10);
    let (first, second) = (get_address(&site, 0), get_address(&site, 1));
    let precondition = format!("test $QUIC_HANDOFF_ADDRESS = {first} -o -e fixed");
    let outcome = run_router_rollout(&mut site, &precondition, wait_until_only_drained);
    let report = outcome.expect_failure(1, &[&second]).parse_json();
    assert_eq!(report["patched_routers"], json!([first]));

    std::fs::write(site.directory().join("fixed"), "").unwrap();
    let outcome = run_router_rollout(&mut site, &precondition, wait_until_only_drained);
    let report = outcome.expect_success().parse_json();
    assert_eq!(report["patched_routers"], json!([second]));
    assert_eq!(report["patched"], json!([]));
    wait_for_states(&site, ["serving"; 2]);

    // An operator's drain holds, and leaves the other router without an alternative.
    site.run_as_admin(&format!("drain --router {first}"))
        .expect_success();
    wait_for_states(&site, ["drained", "serving"]);
    run_router_rollout(&mut site, "false", wait_until_only_drained)
        .expect_failure(1, &["undrain --router", "no router would be left"]);
    verify_clients(clients);
}
