//! Lookups of a connection whose owner is not in the member table.

use std::time::Duration;

use quic_handoff_node::Command;
use quic_handoff_routing::{Incarnation, MemberTable};
use quic_handoff_types::Ecn;

use crate::handoffs::{create_node_entry, deliver_handoff_messages, set_members};
use crate::support::{Fixture, STEP};

#[test]
fn owner_that_replaces_its_duplicate_in_the_member_table_gets_the_newest_packet() {
    let [mut owner, mut peer] = [1, 2].map(|id| Fixture::with_server_id(id, |_| {}));
    set_members(&mut owner, &[(1, true), (2, true)]);
    assert_eq!(owner.connect("192.0.2.100", 1), 1);
    let (client, mut packet) = (&mut owner.clients[0], Vec::new());
    (client.connection.datagrams().send(vec![1].into(), false)).unwrap();
    let transmit = (client.connection).poll_transmit(owner.client_now, 1, &mut packet);
    assert!(transmit.is_some());

    let mut nodes = [1, 2].map(|id| create_node_entry(id, true));
    nodes[0].endpoint.incarnation = Incarnation(9);
    let table =
        MemberTable::new(nodes.into(), Vec::new()).with_withheld_processes(vec![Incarnation(9)]);
    let (now, network) = (peer.network.now, &mut peer.network);
    (peer.worker).handle_command(now, Command::SetMembers(table.into()));
    (peer.worker).handle_service_datagram(now, client.address, Ecn::NotEct, &mut packet, network);
    peer.run_for(Duration::from_secs(7));
    peer.network.site_datagrams.clear();

    set_members(&mut peer, &[(1, true), (2, true)]);
    for _ in 0..10 {
        peer.run_for(STEP);
        deliver_handoff_messages(&mut peer, &mut owner);
        owner.run_for(STEP);
        deliver_handoff_messages(&mut owner, &mut peer);
    }
    assert_eq!(owner.network.flushed_count.get(), 1);
}
