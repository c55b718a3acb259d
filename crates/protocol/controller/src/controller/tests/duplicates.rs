//! A node that starts with the server ID of a silent one.

use super::*;

#[test]
fn replacement_that_waits_for_a_declaration_is_in_service_but_accepts_nothing() {
    let mut site = Site::create(&[0, 0, 0], |index, config| {
        if index == 2 {
            config.membership.local.role = Role::Node(ServerId(2));
        }
    });
    site.nodes[2].is_paused = true;
    site.run_for(Duration::from_secs(2));
    (site.nodes[1].is_paused, site.nodes[2].is_paused) = (true, false);
    site.run_for(Duration::from_secs(8));
    let replacement = &site.nodes[2].controller;
    assert!(!replacement.is_accepting());
    assert!(replacement.is_in_service() && replacement.is_ready_for_balancer());
}
