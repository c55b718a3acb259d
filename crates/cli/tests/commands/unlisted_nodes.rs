//! Commands whose first node does not list every node of the site.

use quic_handoff_cluster::SiteLayout;
use serde_json::json;

use crate::support::*;

fn use_router_as_only_seed(layout: &mut SiteLayout) {
    let seeds = vec![layout.routers[0].site.address.into()];
    layout.routers[0].site.seeds.clone_from(&seeds);
    for node in &mut layout.nodes {
        node.site.seeds.clone_from(&seeds);
    }
}

#[test]
fn commands_with_the_file_of_a_node_do_not_omit_a_paused_node() {
    let mut site = TestSite::start_with(3, |_| {}, use_router_as_only_seed);
    let run_command = |site: &TestSite, words: &str| {
        run_in_directory(site.directory(), &format!("{words} --config node-1.toml"))
    };
    run_in_directory(site.directory(), "keys add site --dir .").expect_success();
    site.nodes[2].pause().unwrap();
    wait_until("nodes 1 and 2 have dropped node 3", || {
        let mut statuses = (0..2).map(|index| site.get_status(index).unwrap());
        statuses.all(|status| status.node_count == 2 && !status.silent_nodes.is_empty())
    });
    run_command(&site, "keys activate site --dir . --timeout 0s")
        .expect_failure(1, &["node 3 is silent"]);
    let rollout = "rollout --json --exec true --no-restart";
    let outcome = run_command(&site, rollout).expect_failure(1, &["node 3 is silent"]);
    assert_eq!(outcome.parse_json()["patched"], json!([1, 2]));
    run_command(&site, &format!("{rollout} --skip 3")).expect_success();
}

#[test]
fn rebalance_does_not_use_the_view_of_an_isolated_node() {
    let isolate_first_node = |layout: &mut SiteLayout| {
        use_router_as_only_seed(layout);
        layout.nodes[0].site.seeds = vec![layout.nodes[0].site.address.into()];
    };
    let mut site = TestSite::prepare_with(3, |_| {}, isolate_first_node);
    site.start_members().unwrap();
    wait_until("node 1 runs, and the others serve together", || {
        let is_serving = |index| {
            (site.get_status(index)).is_ok_and(|status| status.is_ready && status.node_count == 2)
        };
        site.get_status(0).is_ok() && is_serving(1) && is_serving(2)
    });
    site.cordon(2).unwrap();
    let _clients = site.connect_clients(20);
    site.undrain(2).unwrap();
    wait_until("node 2 knows that node 3 serves", || {
        let members = site.connect_admin(1).unwrap().list_members().unwrap();
        (members.iter()).all(|member| member.state == quic_handoff::admin::NodeState::Serving)
    });
    let outcome = site.run_as_admin("rebalance --dry-run --json");
    let plan = outcome.expect_success().parse_json();
    assert_eq!(plan["transfers"][0]["source"], 2, "{plan}");
}

#[test]
fn site_status_lists_a_node_that_has_fallen_silent_until_it_returns() {
    let mut site = TestSite::start_with(3, |_| {}, use_router_as_only_seed);
    let list_missing = |site: &TestSite| {
        let outcome = site.run_on_node(0, "status --site --json").expect_success();
        outcome.parse_json()["missing_nodes"].take()
    };
    let wait_for_state = |site: &TestSite, state: &str| {
        let address = site.layout.nodes[2].site.address;
        let expected = json!([{ "server_id": 3, "address": address, "state": state }]);
        wait_until(state, || list_missing(site) == expected);
        let table = site.run_on_node(0, "status --site").expect_success().stdout;
        let words = Vec::from_iter(table.split_whitespace()).join(" ");
        assert!(
            words.contains(&format!("node 3 {address} {state}")),
            "{table}"
        );
    };
    site.nodes[2].kill().unwrap();
    wait_for_state(&site, "silent");
    wait_until("node 3 is declared dead", || {
        site.run_as_admin("declare-dead --node 3").exit_code == Some(0)
    });
    wait_for_state(&site, "dead");
    site.restart_node(2).unwrap();
    wait_until("no node is missing", || list_missing(&site) == json!([]));
}
