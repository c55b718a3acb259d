//! Lookups of a connection whose owner is not in the member table.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_routing::{Incarnation, MemberTable};
use quic_handoff_types::Ecn;
use quic_handoff_worker_messages::SiteCommand;

use crate::handoffs::{create_node_entry, deliver_handoff_messages, set_members};
use crate::support::{Fixture, STEP};

const DUPLICATE: Incarnation = Incarnation(9);

/// Node 1 pauses for 7 s, and a withheld duplicate replaces it in the member table. A balancer gives a
/// client's DATAGRAM frame to the duplicate if `is_sent_to_duplicate` is set, and otherwise to node 2.
/// Returns how many frames node 1 gets after its pause.
fn count_frames_after_pause(is_sent_to_duplicate: bool) -> usize {
    let [mut owner, mut peer] = [1, 2].map(|id| Fixture::with_server_id(id, |_| {}));
    let mut duplicate = Fixture::with_incarnation(1, DUPLICATE, 2, |_| {});
    set_members(&mut owner, &[(1, true), (2, true)]);
    assert_eq!(owner.connect("192.0.2.100", 1), 1);
    let (client, mut packet) = (&mut owner.clients[0], Vec::new());
    (client.connection.datagrams().send(vec![1].into(), false)).unwrap();
    let transmit = (client.connection).poll_transmit(owner.client_now, 1, &mut packet);
    assert!(transmit.is_some());

    let mut nodes = [1, 2].map(|id| create_node_entry(id, true));
    nodes[0].endpoint.incarnation = DUPLICATE;
    let table = MemberTable::new(nodes.into(), Vec::new()).with_disabled_processes(vec![DUPLICATE]);
    let table = Arc::new(table);
    for fixture in [&mut peer, &mut duplicate] {
        (fixture.worker)
            .handle_command(fixture.network.now, SiteCommand::SetMembers(table.clone()));
    }
    let Fixture {
        worker, network, ..
    } = match is_sent_to_duplicate {
        true => &mut duplicate,
        false => &mut peer,
    };
    worker.handle_service_datagram(
        network.now,
        client.address,
        Ecn::NotEct,
        &mut packet,
        network,
    );
    duplicate.run_for(STEP);
    for (channel, _, mut datagram) in duplicate.network.site_datagrams.drain(..) {
        (peer.worker).handle_site_datagram(
            peer.network.now,
            channel,
            &mut datagram,
            &mut peer.network,
        );
    }
    exchange_messages(&mut duplicate, &mut peer, Duration::from_secs(7));

    // The duplicate exits as soon as it hears node 1.
    set_members(&mut peer, &[(1, true), (2, true)]);
    exchange_messages(&mut peer, &mut owner, 10 * STEP);
    owner.network.flushed_count.get()
}

fn exchange_messages(first: &mut Fixture, second: &mut Fixture, duration: Duration) {
    for _ in 0..duration.as_millis() / STEP.as_millis() {
        first.run_for(STEP);
        deliver_handoff_messages(first, second);
        second.run_for(STEP);
        deliver_handoff_messages(second, first);
    }
}

#[test]
fn owner_that_replaces_its_duplicate_in_the_member_table_gets_the_newest_packet() {
    assert_eq!(count_frames_after_pause(false), 1);
}

#[test]
fn packet_that_a_balancer_gives_to_a_duplicate_reaches_the_owner() {
    let frame_count = count_frames_after_pause(true);
    assert!(
        frame_count == 1,
        "the client's packet was lost with the duplicate"
    );
}
