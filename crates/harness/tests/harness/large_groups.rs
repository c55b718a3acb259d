//! Groups and joining connections whose states are copied before the freeze.

use std::time::Duration;

use quic_handoff_application::{
    Application, Bytes, Connection, ConnectionKey, Descriptor, Event, Group, Members, RestoreError,
};
use quic_handoff_harness::{Handoffs, Session};

const PAGE_SIZE: usize = 1 << 10;
const PAGE_COUNT: u8 = 100;

/// It restores only states that were copied.
struct Server;

/// A message is the index of a page to increment. Members then get the first byte of each page.
struct Board(Vec<Bytes>);

fn create_pages() -> Vec<Bytes> {
    let create_page = |index| vec![index; PAGE_SIZE].into();
    (0..PAGE_COUNT).map(create_page).collect()
}

fn split_pages(bytes: Bytes) -> Vec<Bytes> {
    (bytes.chunks(PAGE_SIZE).map(|page| bytes.slice_ref(page))).collect()
}

impl Application for Server {
    type State = Vec<Bytes>;

    fn describe(&self) -> Descriptor {
        Descriptor::new("board", b"board/1")
    }

    fn accept(&mut self, _: &mut dyn Connection) -> Vec<Bytes> {
        create_pages()
    }

    fn handle_event(&mut self, _: &mut Vec<Bytes>, connection: &mut dyn Connection, event: Event) {
        match event {
            Event::Datagram(b"join") => connection.join_group("board").unwrap(),
            Event::Datagram(message) => connection.send_to_group(&[message]),
            _ => {}
        }
    }

    fn estimate_state_size(&self, pages: &Vec<Bytes>) -> usize {
        pages.len() * PAGE_SIZE
    }

    fn save(&self, _: &Vec<Bytes>, _: &mut Vec<u8>) {
        panic!("the node must call save_pages");
    }

    fn restore(&self, _: u32, _: &[u8]) -> Result<Vec<Bytes>, RestoreError> {
        panic!("the node must call restore_pages");
    }

    fn save_pages(&self, pages: &Vec<Bytes>) -> Option<Vec<Bytes>> {
        Some(pages.clone())
    }

    fn restore_pages(&self, _: u32, bytes: Bytes) -> Result<Vec<Bytes>, RestoreError> {
        assert_eq!(bytes, create_pages().concat());
        Ok(split_pages(bytes))
    }

    fn uses_groups(&self) -> bool {
        true
    }

    fn create_group(&mut self, _: &str) -> Result<Box<dyn Group<Vec<Bytes>>>, String> {
        Ok(Box::new(Board(create_pages())))
    }

    fn restore_group_pages(
        &self,
        _: u32,
        bytes: Bytes,
    ) -> Result<Box<dyn Group<Vec<Bytes>>>, RestoreError> {
        Ok(Box::new(Board(split_pages(bytes))))
    }
}

impl Group<Vec<Bytes>> for Board {
    fn handle_message(
        &mut self,
        members: &mut dyn Members<Vec<Bytes>>,
        _: Option<ConnectionKey>,
        message: &[u8],
    ) {
        let page = &mut self.0[usize::from(message[0])];
        *page = vec![page[0] + 1; PAGE_SIZE].into();
        let summary: Vec<_> = self.0.iter().map(|page| page[0]).collect();
        members.access_all(&mut |_, connection| connection.send_datagram(&[&summary]).unwrap());
    }

    fn estimate_state_size(&self) -> usize {
        self.0.len() * PAGE_SIZE
    }

    fn save(&self, _: &mut Vec<u8>) {
        panic!("the node must call save_pages");
    }

    fn save_pages(&self) -> Option<Vec<Bytes>> {
        Some(self.0.clone())
    }

    /// It also follows the save of a copy, so the last page changes between that and the freeze.
    fn activate(&mut self, _: &mut dyn Members<Vec<Bytes>>) {
        let page = self.0.last_mut().unwrap();
        *page = vec![page[0] + 1; PAGE_SIZE].into();
    }
}

#[test]
fn group_with_pages_moves_with_those_that_changed_after_its_copy() {
    let mut session = Session::connect(|_| Server, Handoffs::EveryStep);
    session.send_datagram(b"join");
    session.run_for(Duration::from_millis(500));
    session.send_datagram(&[3]);
    let handoff_count = session.count_handoffs();
    session.run_for(Duration::from_secs(1));
    session.send_datagram(&[7]);
    let move_count = (session.count_handoffs() - handoff_count) as u8;
    let datagrams = &session.transcript().datagrams;
    let mut expected: Vec<_> = (0..PAGE_COUNT).collect();
    (expected[3], expected[7], expected[99]) = (4, 8, datagrams[0][99] + 2 * move_count);
    assert!(move_count > 0);
    assert_eq!(datagrams[1], expected);
}

#[test]
fn large_connection_joins_after_its_first_move_is_released() {
    for delay_millis in 1..12 {
        let mut session = Session::connect(|_| Server, Handoffs::Never);
        session.send_datagram(b"join");
        // The join is then retried while its copy runs.
        session.set_peer_delay(Duration::from_millis(delay_millis));
        session.cut_link_at_next_commit(Duration::from_millis(200));
        session.add_client();
        session.send_datagram(b"join");
        session.run_for(Duration::from_secs(2));
        session.send_datagram(&[0]);
        let counts = (
            session.transcript().datagrams.len(),
            session.count_handoffs(),
        );
        assert_eq!(counts, (1, 1), "{delay_millis} ms");
    }
}
