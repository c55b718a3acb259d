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

#[test]
fn ca_file_may_have_a_byte_order_mark() {
    let site = TestSite::start(1);
    let pem = std::fs::read_to_string(site.ca_certificate()).unwrap();
    std::fs::write(site.ca_certificate(), format!("\u{feff}{pem}")).unwrap();
    let address = site.service_address();
    let load = format!(
        "load --address {address} --ca-certificate ca.pem --sockets 1 --connections 1 --duration 200ms"
    );
    run_in_directory(site.directory(), &load).expect_success();
}
