use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use quic_handoff_config::{
    CertificateAuthority, CertificateFiles, Role, SiteCredentials, SiteFiles, SiteIdentity,
    read_certificates,
};
use quic_handoff_types::ServerId;

use crate::{Fixture, assert_error_contains};

#[test]
fn certificate_carries_its_role_and_site() {
    let fixture = Fixture::generate();
    for role in [Role::Node(ServerId(65535)), Role::Admin, Role::Connector] {
        let files = fixture.files.issue_credentials(role).unwrap();
        let identity = SiteCredentials::load(&files, "paris").unwrap().identity;
        assert_eq!((identity.role, identity.site.as_str()), (role, "paris"));
        assert_error_contains(
            SiteCredentials::load(&files, "oslo"),
            &["\"paris\"", "\"oslo\""],
        );
    }
}

#[test]
fn private_keys_may_be_indented_like_certificates() {
    let fixture = Fixture::generate();
    let indent_file = |path: &std::path::Path| {
        let text = std::fs::read_to_string(path).unwrap();
        std::fs::write(
            path,
            format!("\u{feff}  {}", text.replace('\n', "\r\n\t  ")),
        )
        .unwrap();
    };
    indent_file(&fixture.files.directory().join("site-ca.key"));
    let files = fixture.files.issue_credentials(Role::Admin).unwrap();
    indent_file(&files.private_key);
    let credentials = SiteCredentials::load(&files, "paris").unwrap();
    assert_eq!(credentials.identity.role, Role::Admin);
}

#[test]
fn node_refuses_the_certificate_of_another_role() {
    let mut fixture = Fixture::generate();
    for role in [Role::Node(ServerId(8)), Role::Admin] {
        fixture.node.credentials = fixture.files.issue_credentials(role).unwrap();
        assert_error_contains(
            fixture.node.load_credentials(),
            &[&format!("is for {role}"), "node-7"],
        );
    }
}

#[test]
fn files_that_do_not_belong_together_are_named() {
    let (fixture, other) = (Fixture::generate(), Fixture::generate());
    let mut node = fixture.node.clone();
    node.credentials.ca_certificate = other.node.credentials.ca_certificate.clone();
    assert_error_contains(node.load_credentials(), &["node-7.pem", "site-ca.pem"]);
    node.credentials.private_key = other.node.credentials.private_key.clone();
    assert_error_contains(
        node.load_credentials(),
        &["node-7.key", "is not the private key"],
    );
}

#[test]
fn private_key_must_be_closed_to_other_users() {
    let fixture = Fixture::generate();
    let path = &fixture.node.tls.certificates[0].private_key;
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fixture.node.tls.load().unwrap().certificates.len(), 1);
    std::fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap();
    assert_error_contains(
        fixture.node.tls.load(),
        &["server.key", "0644", "chmod 600"],
    );
}

#[test]
fn concatenated_certificates_are_all_read() {
    let fixture = Fixture::generate();
    let files = &fixture.node.credentials;
    let paths = [&files.certificate, &files.ca_certificate];
    let [first, second] = paths.map(|path| std::fs::read_to_string(path).unwrap());
    let expected = paths.map(|path| read_certificates(path).unwrap().remove(0));
    let path = fixture.files.directory().join("chain.pem");
    for chain in [
        format!("{}{second}", first.trim_end()),
        format!("\u{feff}{first}\u{feff}{second}"),
        format!("{}\u{feff}{second}", first.trim_end()),
        format!("{first}  {}", second.replace('\n', "\r\n  ")),
        format!("{first}# {}\n{second}", first.replace('\n', "\n# ")),
    ] {
        std::fs::write(&path, &chain).unwrap();
        assert_eq!(read_certificates(&path).unwrap(), expected, "{chain}");
    }
}

#[test]
fn certificate_comes_from_the_ca_of_the_key_in_a_file_of_two() {
    let fixture = Fixture::generate();
    let directory = fixture.files.directory();
    let new_files = CertificateFiles {
        certificate: directory.join("new-ca.pem"),
        private_key: directory.join("site-ca.key"),
    };
    CertificateAuthority::generate("second CA", &new_files).unwrap();
    assert_error_contains(
        SiteFiles::open(directory, "paris").map(drop),
        &["site-ca.pem", "no certificate for the private key"],
    );

    let ca_path = &fixture.node.credentials.ca_certificate;
    let bundle = [ca_path, &new_files.certificate].map(|path| std::fs::read(path).unwrap());
    std::fs::write(ca_path, bundle.concat()).unwrap();
    let files = SiteFiles::open(directory, "paris").unwrap();
    SiteCredentials::load(&files.issue_credentials(Role::Admin).unwrap(), "paris").unwrap();
}

#[test]
fn invalid_renewal_changes_nothing() {
    let mut fixture = Fixture::generate();
    fixture.files.validity.not_after = fixture.files.validity.not_before;
    assert_error_contains(
        fixture.files.renew_credentials(Role::Node(ServerId(7))),
        &["nothing was changed", "expired"],
    );
    fixture.node.load_credentials().unwrap();
}

#[test]
fn only_an_administrator_may_lack_the_server_usage() {
    let fixture = Fixture::generate();
    let read_file = |name| std::fs::read_to_string(fixture.files.directory().join(name)).unwrap();
    let ca_key = rcgen::KeyPair::from_pem(&read_file("site-ca.key")).unwrap();
    let issuer = rcgen::Issuer::from_ca_cert_pem(&read_file("site-ca.pem"), ca_key).unwrap();
    for role in [Role::Node(ServerId(7)), Role::Connector, Role::Admin] {
        let files = fixture.files.issue_credentials(role).unwrap();
        let identity = SiteCredentials::load(&files, "paris").unwrap().identity;
        let mut names = vec![identity.to_string()];
        if let Role::Node(_) = role {
            names.push(SiteIdentity::site_server_name("paris").to_str().into());
        }
        let mut parameters = rcgen::CertificateParams::new(names).unwrap();
        parameters.extended_key_usages = vec![rcgen::ExtendedKeyUsagePurpose::ClientAuth];
        let key = std::fs::read_to_string(&files.private_key).unwrap();
        let certificate = parameters.signed_by(&rcgen::KeyPair::from_pem(&key).unwrap(), &issuer);
        std::fs::write(&files.certificate, certificate.unwrap().pem()).unwrap();
        let result = SiteCredentials::load(&files, "paris");
        match role {
            Role::Admin => drop(result.unwrap()),
            _ => drop(assert_error_contains(result, &["serverAuth"])),
        }
    }
}

#[test]
fn expiry_is_that_of_an_intermediate_that_expires_before_its_leaf() {
    let fixture = Fixture::generate();
    let read_file = |name| std::fs::read_to_string(fixture.files.directory().join(name)).unwrap();
    let ca_key = rcgen::KeyPair::from_pem(&read_file("site-ca.key")).unwrap();
    let root = rcgen::Issuer::from_ca_cert_pem(&read_file("site-ca.pem"), ca_key).unwrap();
    let files = fixture.files.issue_credentials(Role::Admin).unwrap();
    let identity = SiteCredentials::load(&files, "paris").unwrap().identity;

    let expiry = std::time::SystemTime::now() + std::time::Duration::from_secs(3_600);
    let mut parameters = rcgen::CertificateParams::default();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    parameters.not_after = expiry.into();
    let [intermediate_key, leaf_key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let intermediate = parameters.signed_by(&intermediate_key, &root).unwrap();
    let issuer = rcgen::Issuer::new(parameters, intermediate_key);
    let mut parameters = rcgen::CertificateParams::new([identity.to_string()]).unwrap();
    parameters.distinguished_name = rcgen::DistinguishedName::new();
    let leaf = parameters.signed_by(&leaf_key, &issuer).unwrap();
    std::fs::write(&files.certificate, leaf.pem() + &intermediate.pem()).unwrap();
    std::fs::write(&files.private_key, leaf_key.serialize_pem()).unwrap();

    let actual = SiteCredentials::load(&files, "paris").unwrap().expiry;
    assert_eq!(expiry.duration_since(actual).unwrap().as_secs(), 0);
}
