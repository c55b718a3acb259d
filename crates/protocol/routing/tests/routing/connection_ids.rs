use std::collections::HashSet;
use std::sync::Arc;

use quic_handoff_routing::{IdConfig, IdFormat, IdIssuer, IdKeyring, Incarnation, KeyringError};
use quic_handoff_types::ConnectionKey;
use rand::RngExt;

use crate::{create_id_config, create_id_keyring, create_random, create_worker_id};

const FORMATS: [IdFormat; 2] = [IdFormat::Encrypted, IdFormat::Katran];
const KEY: ConnectionKey = ConnectionKey::from_bits(0x0011_2233_4455_6677);

fn create_issuer(format: IdFormat, seed: u64) -> IdIssuer {
    IdIssuer::new(
        create_id_keyring(format),
        create_worker_id(0x1234, 7),
        Incarnation(seed),
    )
}

#[test]
fn ids_are_unique_and_decode_in_every_format() {
    for format in FORMATS {
        let mut issuer = create_issuer(format, 1);
        let (mut ids, mut tokens) = (HashSet::new(), HashSet::new());
        for _ in 0..1000 {
            let (id, token) = issuer.issue_id(KEY);
            assert_eq!(id.len(), format.id_length());
            assert_eq!(id[0], 4 << 5 | (id.len() as u8 - 1));
            let decoded = issuer.keyring().decode(&id).unwrap();
            assert_eq!(
                (decoded.worker, decoded.key),
                (create_worker_id(0x1234, 7), KEY)
            );
            assert_eq!(issuer.get_reset_token(&decoded), Some(token));
            assert!(ids.insert(id) && tokens.insert(token));
        }
    }
}

#[test]
fn only_a_plaintext_server_id_links_the_ids_of_a_connection() {
    for (format, constant_length) in [(IdFormat::Encrypted, 1), (IdFormat::Katran, 4)] {
        let mut issuer = create_issuer(format, 1);
        let ids: Vec<_> = (0..2000).map(|_| issuer.issue_id(KEY).0).collect();
        for offset in 0..format.id_length() {
            let value_count = ids
                .iter()
                .map(|id| id[offset])
                .collect::<HashSet<_>>()
                .len();
            let expected = if offset < constant_length {
                1..=1
            } else {
                250..=256
            };
            assert!(
                expected.contains(&value_count),
                "{format:?}, offset {offset}"
            );
        }
    }
}

#[test]
fn katran_reads_version_2_and_a_server_id_in_octets_1_to_3() {
    for config_id in IdFormat::Katran.config_ids() {
        let keyring = IdKeyring::new(create_id_config(config_id, IdFormat::Katran), Vec::new());
        let mut issuer = create_issuer(IdFormat::Katran, 1);
        issuer.set_keyring(Arc::new(keyring.unwrap()));
        let (id, _) = issuer.issue_id(KEY);
        assert_eq!(id[0] >> 6, 2);
        assert_eq!(id[1..4], [0, 0x12, 0x34]);
    }
}

#[test]
fn random_ids_with_a_valid_first_octet_rarely_decode() {
    let mut random = create_random(2);
    for format in FORMATS {
        let mut issuer = create_issuer(format, 1);
        let first_octet = issuer.issue_id(KEY).0[0];
        let decoded_count = (0..100_000)
            .filter(|_| {
                let mut id: [u8; 20] = random.random();
                id[0] = first_octet;
                issuer.keyring().decode(&id).is_some()
            })
            .count();
        assert!(decoded_count < 10, "{format:?}: {decoded_count}");
    }
}

#[test]
fn issuer_has_no_token_for_an_id_from_before_a_handoff_or_a_restart() {
    let mut issuer = create_issuer(IdFormat::Encrypted, 1);
    let (id, _) = issuer.issue_id(KEY);
    let decoded = issuer.keyring().decode(&id).unwrap();
    issuer.start_generation();
    issuer.issue_id(KEY);
    assert_eq!(issuer.get_reset_token(&decoded), None);

    let mut restarted = create_issuer(IdFormat::Encrypted, 2);
    restarted.issue_id(KEY);
    assert_eq!(restarted.get_reset_token(&decoded), None);
}

#[test]
fn rotation_keeps_old_ids_until_their_config_is_removed() {
    let mut issuer = create_issuer(IdFormat::Encrypted, 1);
    let (old_id, old_token) = issuer.issue_id(KEY);
    let [old, new] = [4, 5].map(|config_id| create_id_config(config_id, IdFormat::Encrypted));
    issuer.set_keyring(Arc::new(IdKeyring::new(new.clone(), vec![old]).unwrap()));
    let (new_id, _) = issuer.issue_id(KEY);
    let decoded = issuer.keyring().decode(&old_id).unwrap();
    assert_eq!(issuer.get_reset_token(&decoded), Some(old_token));

    let final_keyring = IdKeyring::new(new, Vec::new()).unwrap();
    assert_eq!(final_keyring.decode(&old_id), None);
    assert_eq!(final_keyring.decode(&new_id).unwrap().config_id, 5);
}

#[test]
fn invalid_keyrings_are_rejected() {
    for (config_id, format) in [(7, IdFormat::Encrypted), (0, IdFormat::Katran)] {
        let error = IdConfig::new(config_id, format, &[0; 16]).unwrap_err();
        assert_eq!(error, KeyringError::InvalidConfigId { config_id, format });
    }
    let active = create_id_config(0, IdFormat::Encrypted);
    let error = IdKeyring::new(active.clone(), vec![active]).unwrap_err();
    assert_eq!(error, KeyringError::DuplicateId(0));
}

#[test]
fn token_depends_on_the_issuer_and_on_every_field_of_the_id() {
    let mut issuer = create_issuer(IdFormat::Katran, 1);
    let (id, token) = issuer.issue_id(KEY);
    let keyring = issuer.keyring();
    let id = keyring.decode(&id).unwrap();
    assert_eq!(
        keyring.compute_reset_token(Incarnation(1), &id),
        Some(token)
    );
    assert_ne!(
        keyring.compute_reset_token(Incarnation(2), &id),
        Some(token)
    );
    let mut altered = [id; 4];
    altered[0].worker.server_id.0 += 1;
    altered[1].worker.index += 1;
    altered[2].key = ConnectionKey::from_bits(1);
    altered[3].serial ^= 1;
    for id in altered {
        assert_ne!(
            keyring.compute_reset_token(Incarnation(1), &id),
            Some(token)
        );
    }
}

/// quiche compares a reset only with the token of the handshake's ID.
#[test]
#[should_panic(expected = "the reset after a handoff lacks the handshake's token")]
fn known_issue_reset_after_a_handoff_lacks_the_only_token_that_quiche_checks() {
    let (_, handshake_token) = create_issuer(IdFormat::Encrypted, 1).issue_id(KEY);
    let keyring = create_id_keyring(IdFormat::Encrypted);
    let mut target = IdIssuer::new(keyring.clone(), create_worker_id(2, 0), Incarnation(2));
    let id = keyring.decode(&target.issue_id(KEY).0).unwrap();
    let tokens = [1, 2].map(|issuer| keyring.compute_reset_token(Incarnation(issuer), &id));
    assert!(
        tokens.contains(&Some(handshake_token)),
        "the reset after a handoff lacks the handshake's token"
    );
}
