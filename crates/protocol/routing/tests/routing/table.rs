use proptest::prelude::*;
use quic_handoff_routing::{
    Endpoint, IdFormat, IdIssuer, Incarnation, MemberState, MemberTable, NodeEntry,
};
use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};

use crate::{create_id_keyring, create_worker_id};
use MemberState::{Cordoned, Drained, Draining, Serving};

/// Server IDs are indexes into `nodes`, whose items are a state and a capacity.
fn build_table(nodes: &[(MemberState, u32)]) -> MemberTable {
    let entries = (0..)
        .zip(nodes)
        .map(|(server_id, &(state, capacity))| NodeEntry {
            server_id: ServerId(server_id),
            endpoint: Endpoint {
                site_address: ([127, 0, 0, 1], 1000 + 16 * server_id).into(),
                incarnation: Incarnation(u64::from(server_id) + 1),
                worker_count: 4,
            },
            state,
            capacity,
            is_reachable: true,
        });
    MemberTable::new(entries.collect(), Vec::new())
}

fn route_initials(table: &MemberTable) -> Vec<WorkerId> {
    let keyring = create_id_keyring(IdFormat::Encrypted);
    (0..20_000_u64)
        .map(|id| [&[0xc0, 0, 0, 0, 1, 8][..], &id.to_be_bytes(), &[0; 30]].concat())
        .map(|datagram| table.route(&keyring, &datagram).unwrap().worker)
        .collect()
}

#[test]
fn id_routes_to_its_issuer_until_that_is_drained() {
    let keyring = create_id_keyring(IdFormat::Encrypted);
    let worker = create_worker_id(0, 3);
    let mut issuer = IdIssuer::new(keyring.clone(), worker, Incarnation(1));
    let key = ConnectionKey::from_bits(99);
    for state in [Serving, Cordoned, Draining, Drained] {
        let table = build_table(&[(state, 1), (Serving, 1), (Serving, 1)]);
        let expected = if state == Drained {
            table.route_key(key).unwrap()
        } else {
            worker
        };
        assert_eq!(expected.server_id == worker.server_id, state != Drained);
        for prefix in [&[0x40][..], &[0xe0, 0, 0, 0, 1, 17]] {
            let datagram = [prefix, &issuer.issue_id(key).0, &[0; 20]].concat();
            let route = table.route(&keyring, &datagram).unwrap();
            assert_eq!((route.worker, route.id.unwrap().key), (expected, key));
        }
    }
}

#[test]
fn initials_spread_over_serving_workers_in_proportion_to_capacity() {
    let table = build_table(&[
        (Serving, 100),
        (Serving, 100),
        (Serving, 200),
        (Cordoned, 100),
        (Draining, 100),
    ]);
    let routes = route_initials(&table);
    for (node, expected_count) in table.nodes().iter().zip([1250, 1250, 2500, 0, 0]) {
        for worker in node.workers() {
            let count = routes.iter().filter(|&&route| route == worker).count();
            assert!(
                count.abs_diff(expected_count) <= expected_count / 10,
                "{worker}: {count}"
            );
        }
    }
}

#[test]
fn removing_a_node_changes_only_its_own_routes() {
    let mut nodes = vec![(Serving, 100); 40];
    let before = route_initials(&build_table(&nodes));
    nodes[7].0 = Draining;
    for (before, after) in before.into_iter().zip(route_initials(&build_table(&nodes))) {
        assert_eq!(before != after, before.server_id == ServerId(7));
    }
}

#[test]
fn site_without_a_serving_node_still_routes_old_ids() {
    let key = ConnectionKey::from_bits(99);
    let worker = build_table(&[(Drained, 1), (Cordoned, 1)])
        .route_key(key)
        .unwrap();
    assert_eq!(worker.server_id, ServerId(1));
    assert_eq!(build_table(&[(Drained, 1)]).route_key(key), None);
}

proptest! {
    #[test]
    fn arbitrary_datagram_is_dropped_or_routed_to_a_serving_node(
        datagram in proptest::collection::vec(any::<u8>(), 0..64),
    ) {
        let table = build_table(&[(Drained, 1), (Serving, 0)]);
        let route = table.route(&create_id_keyring(IdFormat::Katran), &datagram);
        prop_assert!(route.is_none_or(|route| route.worker.server_id == ServerId(1)));
    }
}

#[test]
fn replacement_shares_the_machine_and_has_as_many_workers_unless_the_source_is_interim() {
    let node = build_table(&[(Serving, 1)]).nodes()[0];
    let interim_id = node.server_id.to_interim().unwrap();
    for (server_id, host, worker_count, expected) in [
        (interim_id, 1, 4, [true, true]),
        (interim_id, 1, 3, [false, true]),
        (interim_id, 2, 4, [false, false]),
        (ServerId(1), 1, 4, [false, false]),
    ] {
        let mut other = NodeEntry { server_id, ..node };
        other.endpoint.site_address.set_ip([127, 0, 0, host].into());
        other.endpoint.worker_count = worker_count;
        let table = MemberTable::new(vec![node, other], Vec::new());
        let directions = [(node.server_id, server_id), (server_id, node.server_id)];
        let results = directions.map(|(source, target)| table.is_replacement(source, target));
        assert_eq!(results, expected, "{other:?}");
    }
}
