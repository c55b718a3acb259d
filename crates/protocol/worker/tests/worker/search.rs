//! An operator's search for connections, and the close of one.

use std::time::Duration;

use quic_handoff_admin_messages::ConnectionSearch;
use quinn_proto::TransportErrorCode;

use crate::handoffs::{create_linked_workers, exchange_messages, run_drain};
use crate::support::Fixture;

fn create_search(address: &str) -> ConnectionSearch {
    let filter = address.parse().unwrap();
    ConnectionSearch { id: 1, filter }
}

/// The number of pages, and the client ports in them.
fn find_ports(fixture: &mut Fixture, address: &str) -> (usize, Vec<u16>) {
    let (mut page_count, mut ports, mut cursor) = (0, Vec::new(), Some(0));
    while let Some(start) = cursor {
        let search = create_search(address);
        let page = (fixture.worker).find_connections(fixture.network.now, search, start);
        ports.extend(page.items.iter().map(|it| it.client_address.port()));
        (page_count, cursor) = (page_count + 1, page.next_cursor);
    }
    ports.sort();
    (page_count, ports)
}

#[test]
fn search_takes_several_pages_and_finds_each_connection_of_an_address_once() {
    let mut fixture = Fixture::new(|_| {});
    for index in 0..11 {
        fixture.connect(&format!("192.0.2.{index}"), 100);
    }
    assert_eq!(find_ports(&mut fixture, "198.51.100.1"), (2, vec![]));
    assert_eq!(find_ports(&mut fixture, "192.0.2.10:1099"), (2, vec![1099]));
    let (page_count, ports) = find_ports(&mut fixture, "::ffff:192.0.2.3");
    assert_eq!(ports, Vec::from_iter(300..400));
    assert!(page_count > 3);
}

/// The target is searched after any number of a drain's round trips, and the source any number later.
#[test]
fn search_finds_a_connection_at_every_step_of_its_handoff() {
    const ROUND_COUNT: usize = 12;
    for first_count in 0..ROUND_COUNT {
        for second_count in 0..ROUND_COUNT {
            let [mut source, mut target] = create_linked_workers(0);
            source.connect("192.0.2.100", 1);
            run_drain(&mut source, &mut target, 0);
            exchange_messages(&mut source, &mut target, first_count);
            for fixture in [&mut source, &mut target] {
                fixture.worker.start_search(create_search("192.0.2.100"));
            }
            let mut ports = find_ports(&mut target, "192.0.2.100").1;
            exchange_messages(&mut source, &mut target, second_count);
            ports.extend(find_ports(&mut source, "192.0.2.100").1);
            ports.dedup();
            assert_eq!(ports, [0], "{first_count} and {second_count} round trips");
            exchange_messages(&mut source, &mut target, ROUND_COUNT);
            assert_eq!(find_ports(&mut source, "192.0.2.100").1, [0; 0]);
            assert_eq!(find_ports(&mut target, "192.0.2.100").1, [0]);
        }
    }
}

#[test]
fn close_ends_only_the_selected_connection() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 3);
    let (now, key) = (fixture.network.now, fixture.worker.list_keys(0).items[1]);
    let report = fixture.worker.close_connection(now, key).unwrap();
    fixture.run_for(Duration::from_millis(10));
    for client in &fixture.clients {
        let is_selected = client.address == report.client_address;
        assert_eq!(
            client.close_code,
            is_selected.then_some(TransportErrorCode::NO_ERROR)
        );
    }
    assert_eq!(fixture.worker.close_connection(now, key), None);
}
