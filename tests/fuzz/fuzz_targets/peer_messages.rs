//! A drain between two workers whose messages are altered by a holder of the link key.

#![no_main]

use std::collections::VecDeque;
use std::time::Duration;

use arbitrary::Arbitrary;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hmac;
use quic_handoff_fuzz::Patch;
use quic_handoff_handoff::{
    Candidate, Config, CopyHost, HandoffHost, Outcome, ProtocolStack, Refusal, Snapshot,
    SourceHost, Step, TargetHost,
};
use quic_handoff_health::HealthHost;
use quic_handoff_locator::{LocatorConfig, LocatorHost, Member, Search};
use quic_handoff_peer::{PeerOutput, Route};
use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId};
use rand::SeedableRng;

const LINK_SECRET: [u8; 32] = [3; 32];
const SNAPSHOT_SIZE: usize = 700;
/// The prefix, the link ID and the counter of a sealed message.
const SEALED_HEADER_SIZE: usize = 2 + 8 + 8;

#[derive(Arbitrary, Debug)]
enum Action {
    Deliver {
        patch: Option<Patch>,
        is_duplicated: bool,
    },
    Drop,
    Wait {
        millis: u8,
    },
    Lookup(u8),
}

/// A host that accepts any snapshot and any order of calls.
#[derive(Default)]
struct PermissiveHost {
    now: Instant,
    keys: Vec<ConnectionKey>,
    outbox: VecDeque<Vec<u8>>,
}

impl PeerOutput for PermissiveHost {
    fn send_message(&mut self, _: WorkerId, _: Route, message: &[u8]) {
        self.outbox.push_back(message.to_vec());
    }
}

impl LocatorHost for PermissiveHost {
    type Packet = ();

    fn forward_packet(&mut self, _: ConnectionKey, _: WorkerId, (): ()) {}

    fn find_local_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        self.get_epoch(key)
    }
}

impl HealthHost for PermissiveHost {
    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        self.keys.contains(&key).then_some(0)
    }

    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>) {
        keys.extend(&self.keys);
    }

    fn poll_client_response(
        &mut self,
        _: ConnectionKey,
    ) -> Option<quic_handoff_types::ClientResponse> {
        Some(Default::default())
    }

    fn require_full_size_confirmation(&mut self, _: ConnectionKey) {}
}

impl HandoffHost for PermissiveHost {
    fn read_clock(&mut self) -> Instant {
        self.now
    }

    fn flush_messages(&mut self) {}

    fn reach_step(&mut self, _: Step) {}
}

impl CopyHost for PermissiveHost {}

impl SourceHost for PermissiveHost {
    type Frozen = ();

    fn check_candidate(&mut self, key: ConnectionKey) -> Candidate {
        self.get_epoch(key)
            .map_or(Candidate::Gone, |_| Candidate::Movable {
                snapshot_size: SNAPSHOT_SIZE,
            })
    }

    fn freeze(&mut self, key: ConnectionKey, _: ServerId) -> Result<((), Snapshot), Refusal> {
        self.keys.retain(|&running| running != key);
        Ok((
            (),
            Snapshot {
                epoch: 0,
                bytes: vec![0; SNAPSHOT_SIZE].into(),
            },
        ))
    }

    fn resume(&mut self, key: ConnectionKey, (): (), _: Duration) {
        self.keys.push(key);
    }

    fn mark_output(&mut self) -> u64 {
        0
    }

    fn poll_output(&mut self, _: ConnectionKey, _: u64) -> bool {
        true
    }

    fn is_output_blocked(&mut self, _: ConnectionKey) -> bool {
        false
    }

    fn commit(&mut self, _: ConnectionKey, (): (), _: WorkerId) -> Duration {
        Duration::from_secs(4)
    }

    fn finish(&mut self, _: ConnectionKey, _: Outcome<'_>) {}
}

impl TargetHost for PermissiveHost {
    type Prepared = ();

    fn get_free_capacity(&mut self) -> usize {
        100
    }

    fn prepare(&mut self, _: ConnectionKey, _: &[u8]) -> Result<(), Refusal> {
        Ok(())
    }

    fn activate(&mut self, key: ConnectionKey, (): (), _: u64, _: Duration) {
        self.keys.push(key);
    }

    fn discard(&mut self, _: ConnectionKey, (): (), _: WorkerId) -> Duration {
        Duration::from_secs(1)
    }
}

fn get_worker(index: usize) -> WorkerId {
    WorkerId {
        server_id: ServerId(index as u16),
        index: 0,
    }
}

/// Applies `patch` to the plaintext of a sealed message, or else to the whole message.
fn alter_message(message: &mut Vec<u8>, sender: usize, patch: &Patch) {
    if message[1] != 0 {
        return patch.apply(message);
    }
    let key = hmac::sign(
        &hmac::Key::new(hmac::HMAC_SHA256, &LINK_SECRET),
        b"link key",
    );
    let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key.as_ref()).unwrap());
    let mut body = message.split_off(SEALED_HEADER_SIZE);
    let nonce = [&[0, sender as u8, 0, 0], &message[SEALED_HEADER_SIZE - 8..]].concat();
    let create_nonce = || Nonce::try_assume_unique_for_key(&nonce).unwrap();
    let receiver = [0, 1 - sender as u8, 0, 0];
    let mut plaintext = key
        .open_in_place(create_nonce(), Aad::from(receiver), &mut body)
        .expect("the target matches the link's format")
        .to_vec();
    patch.apply(&mut plaintext);
    key.seal_in_place_append_tag(create_nonce(), Aad::from(receiver), &mut plaintext)
        .unwrap();
    message.extend(plaintext);
}

libfuzzer_sys::fuzz_target!(|actions: Vec<(bool, Action)>| {
    let mut now = Instant::from_micros(1_000_000);
    let mut workers = [0, 1].map(|index| {
        let config = Config {
            worker_count: 1,
            ..Config::default()
        };
        let mut endpoint = ProtocolStack::new(
            get_worker(index),
            config,
            LocatorConfig::default(),
            Random::seed_from_u64(index as u64),
        );
        endpoint.locator.set_members(&[0, 1].map(|id| Member {
            server_id: ServerId(id),
            worker_count: 1,
        }));
        endpoint.add_link(now, get_worker(1 - index).server_id, 1, &LINK_SECRET);
        (endpoint, PermissiveHost::default())
    });
    workers[0].1.keys = (0..6).map(ConnectionKey::from_bits).collect();
    workers[0].0.start_drain(now, &[ServerId(1)], None);
    for (is_target, action) in actions.into_iter().take(128) {
        now += Duration::from_micros(50);
        for (endpoint, host) in &mut workers {
            host.now = now;
            endpoint.poll(now, host);
        }
        let sender = usize::from(is_target);
        match action {
            Action::Wait { millis } => now += Duration::from_millis(millis.into()),
            Action::Lookup(key) => workers[sender].0.locator.hold_packet(
                now,
                ConnectionKey::from_bits(key.into()),
                Search::default(),
                (),
                100,
            ),
            Action::Drop => drop(workers[sender].1.outbox.pop_front()),
            Action::Deliver {
                patch,
                is_duplicated,
            } => {
                let Some(mut message) = workers[sender].1.outbox.pop_front() else {
                    continue;
                };
                if is_duplicated {
                    workers[sender].1.outbox.push_back(message.clone());
                }
                if let Some(patch) = patch {
                    alter_message(&mut message, sender, &patch);
                }
                let (endpoint, host) = &mut workers[1 - sender];
                endpoint.handle_message(now, get_worker(sender), &message, host);
            }
        }
    }
});
