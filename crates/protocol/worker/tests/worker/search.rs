//! An operator's search for connections, and the close of one.

use std::time::Duration;

use quinn_proto::TransportErrorCode;

use crate::support::Fixture;

/// The number of pages, and the client ports in them.
fn find_ports(fixture: &Fixture, address: &str) -> (usize, Vec<u16>) {
    let (mut page_count, mut ports, mut cursor) = (0, Vec::new(), Some(0));
    while let Some(start) = cursor {
        let filter = address.parse().unwrap();
        let page = (fixture.worker).find_connections(fixture.network.now, filter, start);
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
    assert_eq!(find_ports(&fixture, "198.51.100.1"), (2, vec![]));
    assert_eq!(find_ports(&fixture, "192.0.2.10:1099"), (2, vec![1099]));
    let (page_count, ports) = find_ports(&fixture, "::ffff:192.0.2.3");
    assert_eq!(ports, Vec::from_iter(300..400));
    assert!(page_count > 3);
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
