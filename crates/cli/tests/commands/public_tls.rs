//! The `[tls]` section, as clients see it.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use quic_handoff_config::{CertificateAuthority, CertificateFiles, Validity};
use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::support::{TestSite, wait_until};

/// An echo request of the probe protocol with no payload and no response body.
const EMPTY_REQUEST: [u8; 9] = [0; 9];

/// Sends one request. `authority` and `identity` are stems of file names in the site's directory.
fn send_request(
    site: &TestSite,
    server_name: &str,
    authority: &str,
    identity: Option<&str>,
) -> Result<()> {
    let get_path = |stem: &str, extension| site.directory().join(stem).with_extension(extension);
    let read_certificate = |stem| CertificateDer::from_pem_file(get_path(stem, "pem")).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(read_certificate(authority)).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let mut tls = match identity {
        Some(stem) => {
            let key = PrivateKeyDer::from_pem_file(get_path(stem, "key")).unwrap();
            builder
                .with_client_auth_cert(vec![read_certificate(stem)], key)
                .unwrap()
        }
        None => builder.with_no_client_auth(),
    };
    tls.alpn_protocols = vec![b"handoff-probe/1".to_vec()];
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime.block_on(async {
        let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into())?;
        let connection = endpoint
            .connect_with(config, site.service_address(), server_name)?
            .await?;
        let (mut request, mut response) = connection.open_bi().await?;
        request.write_all(&EMPTY_REQUEST).await?;
        response.read_exact(&mut [0; 20]).await?;
        Ok(())
    })
}

#[test]
fn client_certificate_is_required_by_default_and_verified_even_if_optional() {
    for setting in [None, Some(false)] {
        let site = TestSite::start_with(
            1,
            |_| {},
            |layout| {
                let tls = &mut layout.nodes[0].tls;
                tls.client_ca = Some("site-ca.pem".into());
                tls.require_client_certificate = setting;
            },
        );
        let is_served = |identity| match send_request(&site, "localhost", "ca", identity) {
            Ok(()) => true,
            Err(error) => {
                assert!(format!("{error:#}").contains("certificate"), "{error:#}");
                false
            }
        };
        assert!(is_served(Some("admin")));
        assert!(!is_served(Some("server")));
        assert_eq!(is_served(None), setting == Some(false));
    }
}

#[test]
fn server_name_selects_among_the_configured_certificates() {
    let site = TestSite::start_with(
        1,
        |_| {},
        |layout| {
            layout.nodes[0].tls.certificates.push(CertificateFiles {
                certificate: "node-1.pem".into(),
                private_key: "node-1.key".into(),
            });
        },
    );
    let second_name = format!(
        "node-1.{}.quic-handoff.internal",
        site.layout.admin.site_name
    );
    send_request(&site, "localhost", "ca", None).unwrap();
    send_request(&site, &second_name, "site-ca", None).unwrap();
}

#[test]
fn unusable_certificate_affects_no_other_at_start_or_reload() {
    let mut site = TestSite::prepare_with(
        1,
        |_| {},
        |layout| {
            layout.nodes[0].tls.certificates =
                Vec::from(["expired", "missing", "server", "second"].map(|stem| {
                    CertificateFiles {
                        certificate: format!("{stem}.pem").into(),
                        private_key: format!("{stem}.key").into(),
                    }
                }));
        },
    );
    let directory = site.directory().to_owned();
    let name_files = |stem: &str| CertificateFiles {
        certificate: directory.join(stem).with_extension("pem"),
        private_key: directory.join(stem).with_extension("key"),
    };
    let authority = CertificateAuthority::generate("test", &name_files("test-ca")).unwrap();
    let issue_certificate = |stem, name: &str, day_count: u64| {
        let validity = Validity {
            not_after: SystemTime::now() + Duration::from_secs(day_count * 86_400)
                - Duration::from_secs(60),
            ..Validity::from_days(0)
        };
        (authority.issue_server_certificate(&[name.to_owned()], validity, &name_files(stem)))
            .unwrap();
    };
    issue_certificate("expired", "localhost", 0);
    issue_certificate("second", "first.example", 1);
    site.start_members().unwrap();
    site.wait_until_serving().unwrap();
    send_request(&site, "localhost", "ca", None).unwrap();
    let wait_until_served = |name| {
        wait_until("the renewed certificate is served", || {
            send_request(&site, name, "test-ca", None).is_ok()
        });
    };

    issue_certificate("second", "second.example", 1);
    site.run_on_node(0, "reload").expect_success();
    wait_until_served("second.example");

    std::fs::write(name_files("server").certificate, "").unwrap();
    issue_certificate("second", "third.example", 1);
    (site.run_on_node(0, "reload")).expect_failure(1, &["server.pem", "everything but"]);
    wait_until_served("third.example");
    send_request(&site, "localhost", "ca", None).unwrap();
}
