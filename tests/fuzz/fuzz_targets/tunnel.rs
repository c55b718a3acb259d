//! Site datagrams: the envelope, records, fragments, heartbeats and connection IDs.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use quic_handoff_fuzz::Patch;
use quic_handoff_membership::{MemberInfo, Membership, MembershipConfig};
use quic_handoff_routing::{
    CaptureReader, Channel, DEFAULT_SITE_MTU, Endpoint, IdConfig, IdFormat, IdKeyring, Incarnation,
    RecordKind, Role, SiteKey, SiteKeyring, SiteReceiver, SiteSender,
};
use quic_handoff_types::{Instant, Random, ServerId};
use rand::SeedableRng;

static SITE_KEYS: LazyLock<Arc<SiteKeyring>> =
    LazyLock::new(|| Arc::new(SiteKeyring::new(SiteKey::new(0, &[1; 32]), Vec::new()).unwrap()));

static ID_KEYS: LazyLock<[IdKeyring; 2]> = LazyLock::new(|| {
    [IdFormat::Encrypted, IdFormat::Katran].map(|format| {
        IdKeyring::new(IdConfig::new(4, format, &[2; 16]).unwrap(), Vec::new()).unwrap()
    })
});

#[derive(Arbitrary, Debug)]
enum Input {
    /// Bytes from outside the site.
    Datagram(Vec<u8>),
    /// The members exchange their heartbeats. With a patch, a holder of the site key also sends an
    /// altered copy of each.
    Exchange { millis: u8, patch: Option<Patch> },
}

fn create_member(index: u16, random: &mut Random) -> Membership {
    let get_address = |index: u16| ([10, 0, 0, 1], 1000 * (index + 1)).into();
    let endpoint = Endpoint {
        site_address: get_address(index),
        incarnation: Incarnation::generate(random),
        worker_count: 2,
    };
    let config = MembershipConfig {
        local: MemberInfo::new(Role::Node(ServerId(index)), endpoint),
        seeds: vec![get_address(0), get_address(1)],
        keyring: SITE_KEYS.clone(),
        site_mtu: DEFAULT_SITE_MTU,
        routing_lag: Duration::ZERO,
    };
    Membership::new(config, Instant::default(), random)
}

libfuzzer_sys::fuzz_target!(|inputs: Vec<Input>| {
    let random = &mut Random::seed_from_u64(1);
    let mut members = [0, 1].map(|index| create_member(index, random));
    let mut insider = SiteSender::new(SITE_KEYS.clone(), DEFAULT_SITE_MTU, random);
    let mut outside_receiver =
        SiteReceiver::new(SITE_KEYS.clone(), Incarnation::generate(random), 0);
    let (mut reader, mut now) = (CaptureReader::default(), Instant::default());
    for input in inputs.into_iter().take(32) {
        let (millis, patch) = match input {
            Input::Exchange { millis, patch } => (millis, patch),
            Input::Datagram(mut bytes) => {
                assert!(outside_receiver.open(now, &mut bytes.clone()).is_err());
                for keyring in &*ID_KEYS {
                    members[0].table().route(keyring, &bytes);
                }
                // The capture reader runs the record parser without authentication.
                if let Some(mut records) = reader.read_records(&mut bytes) {
                    while records.next_record().is_some() {}
                }
                continue;
            }
        };
        now += Duration::from_millis(millis.into());
        for (sender, receiver) in [(0, 1), (1, 0)] {
            let mut datagrams = Vec::new();
            members[sender].handle_timeout(now);
            members[sender].poll_table(now);
            members[sender].flush(now, |gso_batch| {
                datagrams.extend(gso_batch.datagrams().map(<[u8]>::to_vec))
            });
            let destination = members[receiver]
                .local()
                .endpoint
                .get_destination(0, Channel::Control);
            for mut datagram in datagrams.clone() {
                let mut records = reader.read_records(&mut datagram).unwrap();
                while let Some(((_, heartbeat), patch)) = records.next_record().zip(patch.as_ref())
                {
                    let mut heartbeat = heartbeat.to_vec();
                    patch.apply(&mut heartbeat);
                    insider.push(&destination, RecordKind::Membership, &heartbeat);
                }
            }
            insider.flush(now, |gso_batch| {
                datagrams.extend(gso_batch.datagrams().map(<[u8]>::to_vec))
            });
            for mut datagram in datagrams {
                // A patched heartbeat may be malformed, and one for another member is not authentic.
                let _ = members[receiver].handle_datagram(now, &mut datagram);
            }
        }
    }
});
