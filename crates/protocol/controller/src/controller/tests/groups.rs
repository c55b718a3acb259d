//! The links, the targets of joins and the seeds of a site that uses groups.

use super::*;

use quic_handoff_worker_messages::{GroupCommand, JoinTarget};

fn start_group_site(adjust: impl Fn(usize, &mut ControllerConfig)) -> Site {
    let mut site = Site::create(&[0, 0], |index, config| {
        config.capabilities.uses_groups = true;
        adjust(index, config);
    });
    site.exchanges_keys = true;
    site.run_for(Duration::from_secs(2));
    site
}

/// What node `index` has told its worker about the other node.
fn get_join_target(site: &Site, index: usize) -> JoinTarget {
    let mut commands = site.nodes[index].commands.iter().rev();
    let target = commands.find_map(|command| match command {
        Command::Group(GroupCommand::SetJoinTarget(_, target)) => Some(target.clone()),
        _ => None,
    });
    target.unwrap_or_default()
}

/// Lets the worker of node 2 ask once for a dial to node 1, and returns the number of dials.
fn request_dial(site: &mut Site) -> usize {
    let initial_count = site.dial_count;
    site.nodes[1].status.transfers.dial_requests = vec![(ServerId(1), site.now)];
    site.run_for(Duration::from_secs(2));
    site.dial_count - initial_count
}

#[test]
fn node_that_cannot_read_the_state_version_is_no_join_target_whichever_end_has_dialled() {
    for newer_index in [0, 1] {
        let site = start_group_site(|index, config| {
            if index == newer_index {
                config.capabilities.state_version += 1;
                config.capabilities.readable_state_versions = 0..=u32::MAX;
            }
        });
        let get_families = |index| get_join_target(&site, index).excluded_families;
        assert_eq!(get_families(newer_index), [true; 2]);
        assert_eq!(get_families(1 - newer_index), [false; 2]);
    }
}

#[test]
fn node_with_another_ipv6_service_address_is_a_join_target_for_ipv4() {
    let site = &mut start_group_site(|_, _| {});
    for (index, node) in site.nodes.iter_mut().enumerate() {
        let addresses = ["192.0.2.1:443".into(), format!("[2001:db8::{index}]:443")];
        node.controller.set_environment(Environment {
            reply_mode: ReplyMode::Direct,
            service_addresses: addresses.iter().map(|it| it.parse().unwrap()).collect(),
            routers: Vec::new(),
            protocols: Vec::new(),
            id_keys: Vec::new(),
        });
    }
    request_dial(site);
    assert_eq!(get_join_target(site, 1).excluded_families, [false, true]);
}

#[test]
fn requested_dial_is_made_once_and_checks_the_dependencies() {
    let site = &mut start_group_site(|_, _| {});
    site.nodes[1].status.connections.dependencies = vec!["database".into()];
    assert_eq!(request_dial(site), 1);
    assert_eq!(get_join_target(site, 1).met_dependencies, ["database"]);
    site.nodes[0].dependency_errors = vec!["no database".into()];
    assert_eq!(request_dial(site), 1);
    assert!(get_join_target(site, 1).met_dependencies.is_empty());
}

#[test]
fn seed_is_not_absent_if_a_live_node_has_it_as_an_alias() {
    let alias = SocketAddr::from(([192, 168, 0, 1], 4000));
    let site = &mut start_group_site(|_, config| config.membership.seeds.push(alias));
    let list_absent_seeds = |site: &Site| {
        let get_absent_seeds = |command: &Command| match command {
            Command::Group(GroupCommand::SetSite(site)) => Some(site.absent_seeds.clone()),
            _ => None,
        };
        [0, 1].map(|index| (site.nodes[index].commands.iter().rev()).find_map(get_absent_seeds))
    };
    assert_eq!(
        list_absent_seeds(site),
        [Some(vec![alias]), Some(vec![alias])]
    );
    site.nodes[0].controller.set_seed_aliases(vec![alias]);
    request_dial(site);
    assert_eq!(list_absent_seeds(site), [Some(vec![]), Some(vec![])]);
}

#[test]
fn node_in_relay_mode_founds_no_directory_without_a_router() {
    for (reply_mode, expected) in [(ReplyMode::Relay, false), (ReplyMode::Direct, true)] {
        // Only the node runs, so it hears no router.
        let mut site = Site::create(&[0], |_, config| {
            config.capabilities.uses_groups = true;
            config.reply_mode = reply_mode;
        });
        let controller = &mut site.nodes[0].controller;
        let mut has_all_nodes = None;
        for step in 0..10 {
            controller.handle_timeout(site.now + Duration::from_millis(100) * step);
            while let Some(action) = controller.poll_action() {
                if let Action::SendCommand {
                    command: Command::Group(GroupCommand::SetSite(site)),
                    ..
                } = action
                {
                    has_all_nodes = Some(site.has_all_nodes);
                }
            }
        }
        assert_eq!(has_all_nodes, Some(expected));
    }
}

#[test]
fn group_that_counts_twice_while_it_moves_between_workers_causes_no_refusal() {
    for (handoff_ms, expected) in [(100, DrainPhase::SafeToStop), (1_000, DrainPhase::Refused)] {
        let mut site = Site::start(&[600, 0], |_, _| {});
        let status = &mut site.nodes[0].status;
        (status.connections.established_count, status.groups.count) = (1_200, 2);
        site.start_drain(0, DrainOptions::default());
        site.run_for(Duration::from_millis(handoff_ms));
        // The stub worker moves no groups, so the test removes both.
        let status = &mut site.nodes[0].status;
        (status.connections.established_count, status.groups.count) = (600, 0);
        assert_eq!(site.wait_for_drain(0).phase, expected);
    }
}
