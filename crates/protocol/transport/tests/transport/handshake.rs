//! Handshakes, and what of them survives a handoff.

use std::time::Duration;

use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::frame::Frame;
use quic_handoff_transport::{
    Admission, ClientAuthentication, CloseReason, ErrorCode, Event, ServerConfig, TlsSettings,
};
use quinn_proto::{ConnectionError, EndpointConfig};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::CertificateDer;

use crate::pair::{Pair, create_client_config, create_test_data};
use crate::scripted::{INITIAL, ScriptedClient, find_close_code, iter_frames};
use crate::server::*;

fn create_default_pair(seed: u64) -> Pair {
    Pair::new(
        create_server_config(),
        create_client_config(create_default_client_tls()),
        seed,
    )
}

pub fn wait_for_close_code(pair: &mut Pair) -> u64 {
    pair.run_until(|pair| pair.find_client_error().is_some());
    match pair.find_client_error() {
        Some(ConnectionError::ConnectionClosed(close)) => close.error_code.into(),
        error => panic!("expected a CONNECTION_CLOSE, found {error:?}"),
    }
}

#[test]
fn each_cipher_suite_echoes_across_key_updates_and_handoffs() {
    let suites = [
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    for suite in suites {
        let tls = create_client_tls(
            CryptoProvider {
                cipher_suites: vec![suite, suites[0]],
                ..default_provider()
            },
            None,
        );
        let mut pair = Pair::new(create_server_config(), create_client_config(tls), 1);
        pair.connect();
        for _ in 0..3 {
            pair.check_echo(&create_test_data(50_000));
            pair.run_for(Duration::from_secs(1));
            pair.server.connection().request_key_update();
            pair.hand_off();
        }
        pair.check_echo(b"last");
        let connection = pair.server.connection();
        assert!(connection.key_generation() >= 3, "{suite:?}");
        assert_eq!(
            (connection.protocol(), connection.server_name()),
            (PROTOCOL, Some(SERVER_NAME))
        );
        let keys = Snapshot::decode(&pair.server.freeze(pair.elapsed))
            .unwrap()
            .transport
            .unwrap()
            .keys
            .unwrap();
        assert_eq!(keys.cipher_suite, u32::from(u16::from(suite.suite())));
    }
}

#[test]
fn post_quantum_handshake_completes_with_loss_and_reordering() {
    for seed in 0..40 {
        let provider = CryptoProvider {
            kx_groups: vec![kx_group::X25519MLKEM768],
            ..default_provider()
        };
        let mut pair = Pair::new(
            create_server_config(),
            create_client_config(create_client_tls(provider, None)),
            seed,
        );
        pair.server.node.config.handshake_timeout = Duration::from_secs(60);
        pair.link.loss_probability = 0.15;
        pair.link.jitter = Duration::from_millis(15);
        pair.connect();
        pair.check_echo(b"hello");
    }
}

#[test]
fn handoff_before_handshake_done_is_sent_completes_the_handshake() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    let (space, finished) = client.create_tls_flight();
    let datagram = client.seal(space, &finished);
    client.deliver(datagram);
    assert!(!client.server.connection().can_freeze());
    assert_eq!(
        client.server.connection().poll_event(),
        Some(Event::Established)
    );

    let first = client.hand_off();
    client.hand_off();
    let retransmitted = client.wait(Duration::from_secs(4));
    for packets in [first, retransmitted] {
        assert!(iter_frames(&packets).any(|frame| frame == Frame::HandshakeDone));
        assert!(iter_frames(&packets).any(|frame| matches!(frame, Frame::NewToken { .. })));
        assert!(
            iter_frames(&packets).any(|frame| matches!(frame, Frame::Crypto { offset: 0, .. }))
        );
    }
}

#[test]
fn server_selects_the_certificate_for_the_server_name() {
    let identities = vec![
        create_identity(&["a.example"]),
        create_identity(&["*.b.example"]),
    ];
    let certificates: Vec<_> = identities
        .iter()
        .map(|identity| identity.chain.clone())
        .collect();
    let config = ServerConfig::new(
        TlsSettings {
            identities,
            ..create_tls_settings()
        },
        &[SITE_KEY],
    )
    .unwrap();
    for (name, expected) in ["a.example", "eu.b.example"].into_iter().zip(certificates) {
        let mut pair = Pair::with_endpoint(
            config.clone(),
            EndpointConfig::default(),
            create_client_config(create_default_client_tls()),
            name,
            1,
        );
        pair.connect();
        assert_eq!(get_server_chain(&pair), expected);
    }
}

#[test]
fn server_selects_a_certificate_with_a_signature_scheme_of_the_client() {
    let identities = vec![
        create_identity(&["other.example"]),
        crate::server::create_identity_for(&rcgen::PKCS_ECDSA_P256_SHA256, &[SERVER_NAME]),
        create_identity(&[SERVER_NAME]),
    ];
    let chains = Vec::from_iter(identities.iter().map(|identity| identity.chain.clone()));
    let settings = TlsSettings {
        identities,
        ..create_tls_settings()
    };
    let config = ServerConfig::new(settings, &[SITE_KEY]).unwrap();
    for (has_ecdsa, expected_index) in [(true, 1), (false, 2)] {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        let mapping = &mut provider.signature_verification_algorithms.mapping;
        let offered = (mapping.iter().copied())
            .filter(|(scheme, _)| has_ecdsa || *scheme == rustls::SignatureScheme::ED25519);
        *mapping = Vec::from_iter(offered).leak();
        let client_config = create_client_config(create_client_tls(provider, None));
        let mut pair = Pair::new(config.clone(), client_config, 1);
        pair.connect();
        assert_eq!(get_server_chain(&pair), chains[expected_index]);
    }
}

/// RFC 9287 §3.1.
#[test]
fn handshake_packets_may_grease_the_quic_bit() {
    let mut client = crate::scripted::ScriptedClient::new_default();
    client.flipped_header_bits = 0x40;
    client.connect();
    assert!(client.server.connection().is_established());
}

pub fn get_server_chain(pair: &Pair) -> Vec<CertificateDer<'static>> {
    *pair
        .client
        .crypto_session()
        .peer_identity()
        .unwrap()
        .downcast()
        .unwrap()
}

pub fn create_authenticating_config(is_required: bool) -> ServerConfig {
    let client_authentication = Some(ClientAuthentication {
        roots: vec![AUTHORITY.der().clone()],
        is_required,
    });
    ServerConfig::new(
        TlsSettings {
            client_authentication,
            ..create_tls_settings()
        },
        &[SITE_KEY],
    )
    .unwrap()
}

#[test]
fn client_certificate_survives_a_handoff() {
    let identity = create_identity(&["player"]);
    let certificate = identity.chain[0].clone();
    let mut pair = Pair::new(
        create_authenticating_config(true),
        create_client_config(create_client_tls(default_provider(), Some(identity))),
        1,
    );
    pair.connect();
    pair.hand_off();
    assert_eq!(
        pair.server.connection().client_certificate(),
        Some(&certificate[..])
    );
}

#[test]
fn client_without_certificate_is_refused_only_if_one_is_required() {
    let create_pair = |is_required| {
        Pair::new(
            create_authenticating_config(is_required),
            create_client_config(create_default_client_tls()),
            1,
        )
    };
    let mut pair = create_pair(false);
    pair.connect();
    assert_eq!(pair.server.connection().client_certificate(), None);
    assert_eq!(wait_for_close_code(&mut create_pair(true)), 0x100 + 116);
}

/// Each configuration has its own certificate, and a resumed session keeps the first one's.
#[test]
fn ticket_resumes_on_any_node_that_has_the_site_key() {
    for (site_keys, should_resume) in [(&[[9; 32], SITE_KEY][..], true), (&[[9; 32]], false)] {
        let client_config = create_client_config(create_default_client_tls());
        let mut first = Pair::new(create_server_config(), client_config.clone(), 1);
        first.connect();
        let mut second = Pair::new(
            ServerConfig::new(create_tls_settings(), site_keys).unwrap(),
            client_config,
            2,
        );
        second.connect();
        second.hand_off();
        second.check_echo(b"hello");
        assert_eq!(
            get_server_chain(&second) == get_server_chain(&first),
            should_resume
        );
    }
}

#[test]
fn ticket_does_not_bypass_a_new_client_certificate_requirement() {
    let client_config = create_client_config(create_default_client_tls());
    Pair::new(create_server_config(), client_config.clone(), 1).connect();
    assert_eq!(
        wait_for_close_code(&mut Pair::new(
            create_authenticating_config(true),
            client_config,
            2
        )),
        0x100 + 116
    );
}

#[test]
fn new_token_from_one_node_avoids_the_retry_of_another() {
    let client_config = create_client_config(create_default_client_tls());
    let measure_time_to_accept = |seed, address: &str| {
        let mut pair = Pair::new(create_server_config(), client_config.clone(), seed);
        pair.client_address = address.parse().unwrap();
        pair.server.admission = Admission::RequireRetry;
        pair.run_until(|pair| pair.server.connection.is_some());
        let elapsed = pair.elapsed.as_millis();
        pair.connect();
        pair.check_echo(b"hello");
        elapsed
    };
    assert_eq!(measure_time_to_accept(1, "192.0.2.1:1000"), 30);
    assert_eq!(measure_time_to_accept(2, "192.0.2.1:2000"), 10);
    assert_eq!(measure_time_to_accept(3, "192.0.2.2:2000"), 30);
}

#[test]
fn retry_token_is_invalid_from_another_port_or_after_its_lifetime() {
    for (port, delay_seconds, expected) in [
        (40_000, 1, None),
        (40_001, 1, Some(ErrorCode::INVALID_TOKEN)),
        (40_000, 20, Some(ErrorCode::INVALID_TOKEN)),
    ] {
        let mut client = ScriptedClient::new_default();
        client.server.admission = Admission::RequireRetry;
        let (_, hello) = client.create_tls_flight();
        let datagram = client.seal(INITIAL, &hello);
        client.deliver(datagram);
        let (_, retry) = client.server.poll_transmit(client.elapsed).unwrap();
        client.follow_retry(&retry);
        client.address.set_port(port);
        client.elapsed += Duration::from_secs(delay_seconds);
        assert_eq!(
            find_close_code(&client.send_payload(INITIAL, &hello)),
            expected
        );
        assert_eq!(client.server.connection.is_some(), expected.is_none());
    }
}

#[test]
fn refused_client_gets_connection_refused() {
    let mut pair = create_default_pair(1);
    pair.server.admission = Admission::Refuse;
    assert_eq!(
        wait_for_close_code(&mut pair),
        ErrorCode::CONNECTION_REFUSED.0
    );
    assert!(pair.server.connection.is_none());
}

#[test]
fn unknown_protocol_gets_no_application_protocol_alert() {
    let mut tls = create_default_client_tls();
    tls.alpn_protocols = vec![b"other".to_vec()];
    assert_eq!(
        wait_for_close_code(&mut Pair::new(
            create_server_config(),
            create_client_config(tls),
            1
        )),
        0x100 + 120
    );
}

#[test]
fn unknown_version_gets_version_negotiation() {
    let mut client_config = create_client_config(create_default_client_tls());
    client_config.version(0xff00_001d);
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    pair.run_until(|pair| pair.find_client_error().is_some());
    assert_eq!(
        pair.find_client_error(),
        Some(&ConnectionError::VersionMismatch)
    );
}

#[test]
fn short_or_corrupt_initial_gets_no_answer_and_no_state() {
    let corruptions: [fn(&mut Vec<u8>); 3] = [
        |datagram| datagram.truncate(1199),
        |datagram| datagram[600] ^= 1,
        |datagram| datagram[1..5].fill(0),
    ];
    for corrupt in corruptions {
        let mut client = ScriptedClient::new_default();
        let (_, hello) = client.create_tls_flight();
        let mut datagram = client.seal(INITIAL, &hello);
        corrupt(&mut datagram);
        assert!(client.send_datagram(datagram).is_empty());
        assert!(client.server.connection.is_none());
    }
}

#[test]
fn silent_client_gets_three_times_its_bytes_and_then_times_out() {
    let names: Vec<_> = (0..300)
        .map(|index| format!("host-{index}.example"))
        .collect();
    let names: Vec<_> = names
        .iter()
        .map(String::as_str)
        .chain([SERVER_NAME])
        .collect();
    let config = ServerConfig::new(
        TlsSettings {
            identities: vec![create_identity(&names)],
            ..create_tls_settings()
        },
        &[SITE_KEY],
    )
    .unwrap();
    let mut client = ScriptedClient::new_default();
    client.server.node.config = config.clone();
    let mut packets = client.send_tls_flight();
    packets.extend(client.wait(Duration::from_secs(11)));
    let sent_bytes: usize = packets
        .iter()
        .filter(|packet| packet.space != INITIAL)
        .map(|packet| packet.datagram_size)
        .sum();
    assert_eq!(sent_bytes, 3600);
    assert_eq!(
        client.server.events,
        [Event::Closed(CloseReason::HandshakeTimeout)]
    );
    assert!(client.server.connection().is_drained());

    Pair::new(config, create_client_config(create_default_client_tls()), 1).connect();
}

#[test]
fn two_nodes_answer_one_initial_with_different_packet_numbers() {
    let numbers = [1, 2].map(|seed| {
        let mut client = ScriptedClient::new_default();
        client.server = Server::new(create_server_config(), seed);
        client.send_tls_flight()[0].number
    });
    assert!(numbers[0].abs_diff(numbers[1]) > 1000, "{numbers:?}");
}
