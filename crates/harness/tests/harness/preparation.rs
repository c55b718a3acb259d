//! Connections and groups whose calls of a database must finish before a freeze.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use quic_handoff_application::{
    Application, Connection, ConnectionKey, Connections, Descriptor, Event, Group, Instant,
    Members, RestoreError,
};
use quic_handoff_harness::{Handoffs, STEP_DURATION, Session};

const CALL_DURATION: Duration = Duration::from_millis(150);
/// The call for this item never returns.
const STUCK_ITEM: u16 = u16::MAX;

#[derive(Default)]
struct Log {
    purchases: Vec<u16>,
    /// The callbacks of the group, and the number of `prepare_freeze` calls of connections.
    group_calls: Vec<&'static str>,
    preparation_count: usize,
}

/// A datagram of two bytes buys an item, and is echoed when the call has returned.
struct Shop {
    log: Rc<RefCell<Log>>,
    state_size: usize,
    now: Instant,
    calls: BTreeSet<(Instant, ConnectionKey, u16)>,
    paused_keys: BTreeSet<ConnectionKey>,
}

#[derive(Default)]
struct Customer {
    deferred_items: Vec<u16>,
    running_count: usize,
}

/// A message starts a checkpoint, which keeps the group busy until its timer fires.
struct Market {
    log: Rc<RefCell<Log>>,
    is_checkpointing: bool,
}

impl Shop {
    fn start_calls(&mut self, customer: &mut Customer, connection: &dyn Connection) {
        let key = connection.key();
        assert_eq!(
            connection.is_preparing_freeze(),
            self.paused_keys.contains(&key)
        );
        if !connection.is_preparing_freeze() {
            for item in customer.deferred_items.drain(..) {
                self.log.borrow_mut().purchases.push(item);
                customer.running_count += 1;
                if item != STUCK_ITEM {
                    self.calls.insert((self.now + CALL_DURATION, key, item));
                }
            }
        }
    }
}

impl Application for Shop {
    type State = Customer;

    fn describe(&self) -> Descriptor {
        Descriptor::new("shop", b"shop/1")
    }

    fn accept(&mut self, _: &mut dyn Connection) -> Customer {
        Customer::default()
    }

    fn handle_event(
        &mut self,
        state: &mut Customer,
        connection: &mut dyn Connection,
        event: Event,
    ) {
        match event {
            Event::Datagram(b"join") => connection.join_group("market").unwrap(),
            Event::Datagram(b"leave") => connection.leave_group(),
            Event::Datagram(b"checkpoint") => connection.send_to_group(&[]),
            Event::Datagram(&[high, low]) => {
                state.deferred_items.push(u16::from_be_bytes([high, low]));
                self.start_calls(state, connection);
            }
            Event::Datagram(payload) => connection.send_datagram(&[payload]).unwrap(),
            _ => {}
        }
    }

    fn poll(&mut self, connections: &mut dyn Connections<Customer>) -> Instant {
        self.now = connections.now();
        while let Some(&(due_at, key, item)) = self.calls.first()
            && due_at <= self.now
        {
            self.calls.pop_first();
            let _ = connections.access(key, &mut |customer, connection| {
                customer.running_count -= 1;
                connection.send_datagram(&[&item.to_be_bytes()]).unwrap();
            });
        }
        self.calls.first().map_or(Instant::NEVER, |call| call.0)
    }

    fn can_freeze(&self, customer: &Customer) -> bool {
        customer.running_count == 0
    }

    fn prepare_freeze(&mut self, _: &mut Customer, connection: &mut dyn Connection) {
        assert!(self.paused_keys.insert(connection.key()));
        self.log.borrow_mut().preparation_count += 1;
    }

    fn cancel_freeze(&mut self, customer: &mut Customer, connection: &mut dyn Connection) {
        assert!(self.paused_keys.remove(&connection.key()));
        self.start_calls(customer, connection);
    }

    fn activate(&mut self, customer: &mut Customer, connection: &mut dyn Connection) {
        self.start_calls(customer, connection);
    }

    fn remove(&mut self, key: ConnectionKey, _: Customer, _: quic_handoff_application::Removal) {
        self.paused_keys.remove(&key);
    }

    fn estimate_state_size(&self, _: &Customer) -> usize {
        self.state_size
    }

    fn save(&self, customer: &Customer, output: &mut Vec<u8>) {
        output.resize(output.len() + self.state_size, 0);
        output.extend(
            customer
                .deferred_items
                .iter()
                .flat_map(|it| it.to_be_bytes()),
        );
    }

    fn restore(&self, _: u32, bytes: &[u8]) -> Result<Customer, RestoreError> {
        let items = bytes[self.state_size..].as_chunks().0.iter();
        Ok(Customer {
            deferred_items: items.copied().map(u16::from_be_bytes).collect(),
            running_count: 0,
        })
    }

    fn uses_groups(&self) -> bool {
        true
    }

    fn create_group(&mut self, _: &str) -> Result<Box<dyn Group<Customer>>, String> {
        Ok(self.restore_group(1, &[]).unwrap())
    }

    fn restore_group(&self, _: u32, _: &[u8]) -> Result<Box<dyn Group<Customer>>, RestoreError> {
        Ok(Box::new(Market {
            log: self.log.clone(),
            is_checkpointing: false,
        }))
    }
}

impl Group<Customer> for Market {
    fn handle_message(
        &mut self,
        members: &mut dyn Members<Customer>,
        _: Option<ConnectionKey>,
        _: &[u8],
    ) {
        if !self.is_checkpointing && !members.is_preparing_freeze() {
            self.is_checkpointing = true;
            members.set_timer(Some(members.age() + CALL_DURATION));
        }
    }

    fn handle_timer(&mut self, members: &mut dyn Members<Customer>) {
        self.is_checkpointing = false;
        self.handle_message(members, None, &[]);
    }

    fn can_freeze(&self) -> bool {
        !self.is_checkpointing
    }

    fn prepare_freeze(&mut self, _: &mut dyn Members<Customer>) {
        self.log.borrow_mut().group_calls.push("prepare");
    }

    fn cancel_freeze(&mut self, _: &mut dyn Members<Customer>) {
        self.log.borrow_mut().group_calls.push("cancel");
    }

    fn save(&self, _: &mut Vec<u8>) {}
}

struct Scenario {
    session: Session<Shop>,
    log: Rc<RefCell<Log>>,
    client_count: usize,
    /// The client of each item that has been ordered.
    buyers: Vec<usize>,
}

impl Scenario {
    fn new(client_count: usize, state_size: usize) -> Self {
        let log = Rc::<RefCell<Log>>::default();
        let create_shop = |_| Shop {
            log: log.clone(),
            state_size,
            now: Instant::default(),
            calls: BTreeSet::new(),
            paused_keys: BTreeSet::new(),
        };
        let mut session = Session::connect(create_shop, Handoffs::Never);
        (1..client_count).for_each(|_| _ = session.add_client());
        Self {
            session,
            log,
            client_count,
            buyers: Vec::new(),
        }
    }

    /// The group runs on node 1.
    fn with_group(client_count: usize, member_count: usize) -> Self {
        let mut scenario = Self::new(client_count, 0);
        scenario.send(0, b"join");
        scenario.session.run_in_one_step(|session| {
            for index in 1..member_count {
                session.select_client(index);
                session.send_datagram(b"join");
            }
        });
        scenario.session.run_for(Duration::from_millis(600));
        scenario
    }

    fn send(&mut self, client_index: usize, payload: &[u8]) {
        self.session.select_client(client_index);
        self.session.send_datagram(payload);
    }

    /// Takes one step, in which each of `client_indexes` orders an item.
    fn order_items(&mut self, client_indexes: impl IntoIterator<Item = usize>) {
        self.session.run_in_one_step(|session| {
            for index in client_indexes {
                session.select_client(index);
                session.send_datagram(&(self.buyers.len() as u16).to_be_bytes());
                self.buyers.push(index);
            }
        });
    }

    /// Keeps the clients of `select_clients` busy, and returns the time until `count` more connections have moved.
    fn order_until_moved<I: IntoIterator<Item = usize>>(
        &mut self,
        count: u64,
        select_clients: impl Fn(usize) -> I,
    ) -> Duration {
        let expected_count = self.session.count_handoffs() + count;
        for step in 0..50 {
            if self.session.count_handoffs() >= expected_count {
                return STEP_DURATION * step as u32;
            }
            self.order_items(select_clients(step));
        }
        panic!("{count} connections have not moved in 50 steps");
    }

    fn count_paused(&self) -> usize {
        let count = |index| self.session.get_application(index).paused_keys.len();
        count(0) + count(1)
    }

    fn assert_each_item_is_sold_once(&mut self) {
        self.session.run_for(Duration::from_millis(600));
        assert_eq!(self.count_paused(), 0);
        let mut purchases = self.log.borrow().purchases.clone();
        purchases.retain(|item| *item != STUCK_ITEM);
        purchases.sort_unstable();
        assert_eq!(purchases, Vec::from_iter(0..self.buyers.len() as u16));
        for index in 0..self.client_count {
            self.session.select_client(index);
            let transcript = self.session.transcript();
            let mut replies = transcript.datagrams.clone();
            replies.retain(|reply| reply.len() == 2);
            replies.sort_unstable();
            let items = (0..self.buyers.len()).filter(|item| self.buyers[*item] == index);
            let expected = Vec::from_iter(items.map(|item| (item as u16).to_be_bytes()));
            assert_eq!(replies, expected, "client {index}");
            assert_eq!(transcript.close, None);
        }
    }
}

#[test]
fn group_of_100_members_that_each_call_every_2_s_moves_within_one_call() {
    let mut scenario = Scenario::with_group(100, 100);
    let select_clients = |step: usize| (0..3).map(move |index| (3 * step + index) % 100);
    (30..33).for_each(|step| scenario.order_items(select_clients(step)));
    scenario.session.start_drain(0);
    let elapsed = scenario.order_until_moved(100, select_clients);
    assert!(elapsed <= CALL_DURATION + STEP_DURATION, "{elapsed:?}");
    scenario.assert_each_item_is_sold_once();
    let log = scenario.log.borrow();
    assert_eq!(
        (log.preparation_count, &log.group_calls[..]),
        (100, &["prepare"][..])
    );
}

#[test]
fn group_that_always_checkpoints_moves_after_the_running_checkpoint() {
    let mut scenario = Scenario::with_group(2, 2);
    scenario.send(0, b"checkpoint");
    scenario.session.start_drain(0);
    let elapsed = scenario.order_until_moved(2, |_| []);
    assert!(elapsed <= CALL_DURATION, "{elapsed:?}");
}

#[test]
fn always_busy_connection_moves_with_a_small_or_a_copied_state() {
    for state_size in [0, 200 << 10] {
        let mut scenario = Scenario::new(1, state_size);
        scenario.order_items([0]);
        scenario.session.start_drain(0);
        let elapsed = scenario.order_until_moved(1, |_| [0]);
        assert!(elapsed <= CALL_DURATION + STEP_DURATION, "{elapsed:?}");
        scenario.assert_each_item_is_sold_once();
    }
}

#[test]
fn always_busy_connection_joins_a_group_on_another_node() {
    let mut scenario = Scenario::with_group(2, 1);
    scenario.order_items([1]);
    scenario.send(1, b"join");
    let elapsed = scenario.order_until_moved(1, |_| [1]);
    assert!(elapsed <= STEP_DURATION, "{elapsed:?}");
    scenario.assert_each_item_is_sold_once();
}

#[test]
fn idle_connections_move_without_a_preparation() {
    let mut scenario = Scenario::with_group(4, 2);
    scenario.session.start_drain(0);
    scenario.order_until_moved(3, |_| []);
    assert_eq!(scenario.log.borrow().preparation_count, 0);
}

#[test]
fn stuck_call_delays_only_its_connection_whose_other_calls_run_after_the_timeout() {
    let mut scenario = Scenario::new(5, 0);
    scenario.send(0, &STUCK_ITEM.to_be_bytes());
    scenario.order_items([2, 4]);
    scenario.session.start_drain(0);
    let elapsed = scenario.order_until_moved(2, |_| [0, 2, 4]);
    assert!(elapsed <= CALL_DURATION + STEP_DURATION, "{elapsed:?}");
    scenario.send(0, b"ping");
    assert_eq!(
        scenario.session.transcript().datagrams.last().unwrap(),
        b"ping"
    );
    scenario.session.run_for(Duration::from_secs(4));
    assert_eq!(scenario.count_paused(), 1);
    scenario.session.run_for(Duration::from_secs(1));
    scenario.assert_each_item_is_sold_once();
}

#[test]
fn cancelled_drain_resumes_a_group_at_once() {
    let mut scenario = Scenario::with_group(3, 3);
    scenario.send(1, &STUCK_ITEM.to_be_bytes());
    scenario.session.start_drain(0);
    scenario.session.step();
    scenario.order_items(0..3);
    assert_eq!(scenario.count_paused(), 3);
    scenario.session.cancel_drain(0);
    assert_eq!(scenario.count_paused(), 0);
    assert_eq!(scenario.log.borrow().group_calls, ["prepare", "cancel"]);
    scenario.assert_each_item_is_sold_once();
}

#[test]
fn dropped_join_resumes_its_connection() {
    let mut scenario = Scenario::with_group(2, 1);
    scenario.send(1, &STUCK_ITEM.to_be_bytes());
    scenario.send(1, b"join");
    scenario.order_items([1]);
    assert_eq!(scenario.count_paused(), 1);
    scenario.send(1, b"leave");
    scenario.assert_each_item_is_sold_once();
}

#[test]
fn members_that_join_or_leave_follow_the_preparation_of_their_group() {
    let mut scenario = Scenario::with_group(4, 2);
    scenario.send(0, &STUCK_ITEM.to_be_bytes());
    scenario.session.start_drain(0);
    scenario.session.step();
    scenario.send(3, b"join");
    scenario.session.run_for(Duration::from_millis(300));
    assert_eq!(scenario.count_paused(), 3);
    scenario.order_items([1]);
    scenario.send(1, b"leave");
    scenario.session.run_for(Duration::from_millis(300));
    assert_eq!(scenario.count_paused(), 2);
    assert_eq!(scenario.log.borrow().purchases, [STUCK_ITEM, 0]);
}

#[test]
fn aborted_and_released_handoffs_resume_the_calls_and_are_repeated() {
    let faults: [fn(&mut Session<Shop>); 2] = [
        |session| session.delay_next_offer(1, Duration::from_millis(150)),
        |session| session.cut_link_at_next_commit(Duration::from_millis(200)),
    ];
    for (fault, member_count) in faults.into_iter().flat_map(|it| [(it, 0), (it, 3)]) {
        let mut scenario = match member_count {
            0 => Scenario::new(1, 0),
            _ => Scenario::with_group(member_count, member_count),
        };
        scenario.order_items([0]);
        fault(&mut scenario.session);
        scenario.session.start_drain(0);
        let moved_count = member_count.max(1);
        scenario.order_until_moved(moved_count as u64, |_| [0]);
        assert_eq!(scenario.log.borrow().preparation_count, 2 * moved_count);
        scenario.assert_each_item_is_sold_once();
    }
}
