//! Heartbeats that are forged, replayed or malformed.

use std::time::Duration;

use quic_handoff_routing::{CaptureReader, Channel, MemberState, RecordKind, Role, SiteSender};
use quic_handoff_types::ServerId;
use rand::RngExt;

use crate::virtual_site::VirtualSite;
use crate::{create_random, create_site_keyring};

const PERIOD: Duration = Duration::from_secs(2);

/// A site of three nodes, and the datagrams that they exchanged while the last one joined.
fn record_join() -> (VirtualSite, Vec<(usize, Vec<u8>)>) {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    site.start_member(2, Role::Node(ServerId(2)));
    let mut record = Vec::new();
    for _ in 0..1000 {
        site.run_step();
        record.extend(site.in_flight.clone());
    }
    assert!(site.get_entry(0, 2).is_some());
    (site, record)
}

#[test]
fn forged_or_replayed_heartbeats_restore_neither_a_dead_node_nor_an_old_state() {
    let (mut site, record) = record_join();
    site.stopped.insert(2);
    site.members[1].set_state(MemberState::Draining);
    let is_current = |site: &VirtualSite| {
        site.get_entry(0, 2).is_none()
            && site.get_entry(0, 1).map(|entry| entry.state) == Some(MemberState::Draining)
    };
    for has_restarted in [false, true] {
        if has_restarted {
            site.start_member(0, Role::Node(ServerId(0)));
        }
        site.run_until(PERIOD, is_current);
        for (receiver, datagram) in &record {
            // The highest byte of the sequence number, so that the datagram looks new.
            let mut forged = datagram.clone();
            forged[14] ^= 1;
            site.in_flight
                .extend([(*receiver, forged), (*receiver, datagram.clone())]);
        }
        site.run_while_asserting(PERIOD, is_current);
    }
}

#[test]
fn authentic_but_altered_heartbeats_and_records_cause_no_panic() {
    let (mut site, record) = record_join();
    let random = &mut create_random(2);
    let mut sender = SiteSender::new(create_site_keyring(0, &[]), 1500, random);
    let mut alter_bytes =
        |bytes: &mut [u8]| bytes[random.random_range(0..bytes.len())] = random.random();
    let (mut result_counts, mut reader) = ([0; 2], CaptureReader::default());
    for (receiver, mut datagram) in record.into_iter().cycle().take(3000) {
        let member = &mut site.members[receiver];
        let destination = member.local().endpoint.get_destination(0, Channel::Control);
        alter_bytes(&mut datagram[1..]);
        let mut records = reader.read_records(&mut datagram).unwrap();
        while let Some((_, heartbeat @ [_, ..])) = records.next_record() {
            alter_bytes(heartbeat);
            sender.push(&destination, RecordKind::Membership, heartbeat);
        }
        sender.flush(site.now, |gso_batch| {
            for datagram in gso_batch.datagrams() {
                let result = member.handle_datagram(site.now, &mut datagram.to_vec());
                result_counts[usize::from(result.is_ok())] += 1;
            }
        });
        site.run_step();
    }
    assert!(
        result_counts.iter().all(|&count| count > 100),
        "{result_counts:?}"
    );
}
