//! The connections that `keys retire connection-id` waits for.

use crate::support::*;

#[test]
fn moved_client_that_has_only_ids_of_the_active_key_delays_no_retirement() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 20);
    // These clients stay in the state that each client has just after a join.
    clients.set_blackhole(0..7, true);
    wait_until_packets_have_arrived();
    site.drain(0).unwrap();
    let status = site.connect_admin(1).unwrap().get_id_rotation().unwrap();
    assert!(status.activated_connections >= 20);
    assert_eq!(
        (status.pending_connections, status.old_key_activations),
        (0, Some(0))
    );
    clients.set_blackhole(0..7, false);
    verify_clients(clients);
}
