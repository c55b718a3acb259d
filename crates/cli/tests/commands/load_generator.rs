//! The load generator against a site that outlives it.

use crate::support::*;

#[test]
fn second_run_with_the_same_seed_connects() {
    let site = TestSite::start(1);
    for _ in 0..2 {
        let clients = site.connect_clients(10);
        wait_until("the node has 10 connections", || {
            site.count_connections(0) == 10
        });
        verify_clients(clients);
    }
}
