//! What a router sends under pressure.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_router::{Counter, Forwarder};
use quic_handoff_routing::{
    Endpoint, IdConfig, IdFormat, IdIssuer, IdKeyring, Incarnation, IngressId, MemberState,
    MemberTable, NodeEntry, SiteKey, SiteKeyring,
};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Random, ServerId, WorkerId};
use rand::{RngExt, SeedableRng};

const SITE_SIZE: u16 = 400;

struct Fixture {
    forwarder: Forwarder,
    keyring: Arc<IdKeyring>,
    random: Random,
    now: Instant,
}

impl Fixture {
    fn new() -> Self {
        let id_config = IdConfig::new(0, IdFormat::Encrypted, &[1; 16]).unwrap();
        let keyring = Arc::new(IdKeyring::new(id_config, Vec::new()).unwrap());
        let site_keyring = SiteKeyring::new(SiteKey::new(0, &[2; 32]), Vec::new()).unwrap();
        let mut random = Random::seed_from_u64(1);
        let (id_keyring, site_keyring) = (keyring.clone(), Arc::new(site_keyring));
        let mut forwarder = Forwarder::new(
            id_keyring,
            site_keyring,
            1500,
            Incarnation(1),
            0,
            &mut random,
        );
        forwarder.set_table(create_table(1..=SITE_SIZE));
        Self {
            forwarder,
            keyring,
            random,
            now: Instant::default(),
        }
    }

    fn receive_datagram(&mut self, datagram: &[u8]) {
        let address: SocketAddr = ([192, 0, 2, 1], 443).into();
        let ingress = IngressId::new(address, address);
        self.now += Duration::from_micros(1);
        self.forwarder.advance_time(self.now);
        (self.forwarder).handle_client_datagram(ingress, address, Ecn::NotEct, datagram);
    }

    fn receive_client_packet(&mut self, server_id: u16) {
        let worker = WorkerId {
            server_id: ServerId(server_id),
            index: 0,
        };
        let mut issuer = IdIssuer::new(self.keyring.clone(), worker, Incarnation(2));
        let (id, _) = issuer.issue_id(ConnectionKey::from_bits(self.random.random()));
        self.receive_datagram(&[&[0x40], &id[..], &[0; 80]].concat());
    }
}

fn create_table(server_ids: impl IntoIterator<Item = u16>) -> Arc<MemberTable> {
    let create_entry = |server_id: u16| NodeEntry {
        server_id: ServerId(server_id),
        endpoint: Endpoint {
            site_address: ([127, 0, 0, 1], 10 * server_id).into(),
            incarnation: Incarnation(server_id.into()),
            worker_count: 1,
        },
        state: MemberState::Serving,
        capacity: 1,
        is_reachable: true,
    };
    let nodes = server_ids.into_iter().map(create_entry).collect();
    Arc::new(MemberTable::new(nodes, Vec::new()))
}

#[test]
fn backlog_of_a_large_site_is_sent_in_full_datagrams() {
    let measure_packing = |may_delay: bool| {
        let mut fixture = Fixture::new();
        for _ in 0..70 {
            for _ in 0..512 {
                let server_id = fixture.random.random_range(1..=SITE_SIZE);
                fixture.receive_client_packet(server_id);
            }
            if !(may_delay && fixture.forwarder.should_delay_flush(fixture.now)) {
                fixture.forwarder.flush(fixture.now, |_| {});
            }
        }
        let counters = fixture.forwarder.counters();
        counters[Counter::SentClientPacket] as f64 / counters[Counter::SentSiteDatagram] as f64
    };
    let (immediate, delayed) = (measure_packing(false), measure_packing(true));
    println!("packets for each datagram: {immediate:.2} at once, {delayed:.2} with the delay");
    assert!(immediate < 2.0 && delayed > 6.0);
}

#[test]
fn overloaded_router_sheds_only_datagrams_without_an_id_of_the_site() {
    for (is_overloaded, expected_range) in [(false, 8_000..8_001), (true, 400..600)] {
        let mut fixture = Fixture::new();
        if is_overloaded {
            fixture.forwarder.record_overload(fixture.now);
        }
        for _ in 0..2_000 {
            fixture.receive_client_packet(1);
            (0..4).for_each(|_| fixture.receive_datagram(&[0x40; 100]));
        }
        let counters = fixture.forwarder.counters();
        assert_eq!(counters[Counter::RoutedById], 2_000);
        let passed_count = counters[Counter::RoutedByHash];
        assert!(expected_range.contains(&passed_count), "{passed_count}");
        assert_eq!(passed_count + counters[Counter::DroppedOverload], 8_000);
    }
}

#[test]
fn copy_does_not_circulate_while_nodes_keep_failing() {
    let mut fixture = Fixture::new();
    fixture.receive_client_packet(SITE_SIZE + 1);
    for server_id in 1..100 {
        fixture.forwarder.set_table(create_table([server_id]));
        fixture.now += Duration::from_millis(100);
        fixture.forwarder.flush(fixture.now, |_| {});
    }
    assert_eq!(fixture.forwarder.counters()[Counter::SentCopy], 3);
}
