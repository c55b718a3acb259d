use std::sync::Arc;

use quic_handoff_admin::HandshakeSettings;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
};
use rustls::RootCertStore;

use super::{Profile, Roots};

const NAME: &str = "play.example.com";

struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    fn create(name: &str, parent: Option<&Self>) -> Self {
        Self::create_with(name, parent, |_| {})
    }

    fn create_with(name: &str, parent: Option<&Self>, edit: fn(&mut CertificateParams)) -> Self {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.use_authority_key_identifier_extension = true;
        edit(&mut parameters);
        let certificate = match parent {
            Some(parent) => parameters.signed_by(&key, &parent.issuer),
            None => parameters.self_signed(&key),
        };
        Self {
            certificate: hex::encode(certificate.unwrap().der()),
            issuer: Issuer::new(parameters, key),
        }
    }

    fn issue_leaf(&self, names: &[&str]) -> String {
        self.issue_leaf_with(names, KeyPair::generate().unwrap(), |_| {})
    }

    fn issue_leaf_with(
        &self,
        names: &[&str],
        key: KeyPair,
        edit: fn(&mut CertificateParams),
    ) -> String {
        let names: Vec<_> = names.iter().map(|name| name.to_string()).collect();
        let mut parameters = CertificateParams::new(names).unwrap();
        parameters.use_authority_key_identifier_extension = true;
        edit(&mut parameters);
        hex::encode(parameters.signed_by(&key, &self.issuer).unwrap().der())
    }

    /// A leaf for [`NAME`], followed by this CA's certificate.
    fn issue_chain(&self) -> Vec<String> {
        vec![self.issue_leaf(&[NAME]), self.certificate.clone()]
    }
}

fn create_store(authorities: &[&Authority]) -> RootCertStore {
    let mut store = RootCertStore::empty();
    for authority in authorities {
        (store.add(hex::decode(&authority.certificate).unwrap().into())).unwrap();
    }
    store
}

fn create_system_roots(authorities: &[&Authority]) -> Roots {
    Roots {
        named: None,
        system: create_store(authorities).into(),
    }
}

fn create_settings(chains: &[&[String]]) -> HandshakeSettings {
    HandshakeSettings {
        chains: chains.iter().map(|chain| chain.to_vec()).collect(),
        protocols: vec!["h3".into(), "game/1".into()],
        ..HandshakeSettings::default()
    }
}

/// `expected` is a part of the regression's description.
#[track_caller]
fn check_change(
    old: &HandshakeSettings,
    new: &HandshakeSettings,
    roots: &Roots,
    expected: Option<&str>,
) {
    let [old, new] = [old, new].map(|settings| Profile::describe(settings, roots).unwrap());
    let regression = new.find_regression(&old, roots);
    match (&regression, expected) {
        (Some(text), Some(expected)) => assert!(text.contains(expected), "{text}"),
        _ => assert_eq!(regression.as_deref(), expected),
    }
}

#[track_caller]
fn check_chains(old: &[&[String]], new: &[&[String]], expected: Option<&str>) {
    let (old, new) = (create_settings(old), create_settings(new));
    check_change(&old, &new, &create_system_roots(&[]), expected);
}

#[test]
fn every_name_must_stay_covered() {
    let root = Authority::create("root", None);
    let issue = |names| [root.issue_leaf(names)];
    let (single, wildcard) = (issue(&[NAME]), issue(&["*.example.com"]));
    let (other, address) = (issue(&["example.org"]), issue(&["192.0.2.1"]));
    check_chains(&[&single], &[&issue(&["example.org", NAME])], None);
    check_chains(&[&single, &other], &[&other, &wildcard], None);
    check_chains(&[&wildcard], &[&single], Some("*.example.com"));
    check_chains(&[&single, &other], &[&single], Some("example.org"));
    check_chains(&[&address], &[&single, &address], Some("192.0.2.1"));
}

#[test]
fn authority_without_a_key_identifier_must_be_named_unless_the_certificate_stays() {
    let [old, new] = [(); 2].map(|()| Authority::create("root", None));
    let issue = |authority: &Authority| {
        [
            authority.issue_leaf_with(&[NAME], KeyPair::generate().unwrap(), |parameters| {
                parameters.use_authority_key_identifier_extension = false
            }),
        ]
    };
    let (first, renewed, foreign) = (issue(&old), issue(&old), issue(&new));
    check_chains(&[&[old.issue_leaf(&[NAME])]], &[&foreign], Some("root"));
    check_chains(&[&first], &[&foreign], Some("--ca-certificate"));
    check_chains(&[&first], &[&first], None);
    let mut roots = create_system_roots(&[]);
    roots.named = Some(Arc::new(create_store(&[&old])));
    let [first, renewed, foreign] = [first, renewed, foreign].map(|it| create_settings(&[&it]));
    check_change(&first, &renewed, &roots, None);
    check_change(&first, &foreign, &roots, Some("another CA"));
}

#[test]
fn chain_must_lead_to_the_same_private_authority() {
    let root = Authority::create("root", None);
    let [first, second] = ["first", "second"].map(|name| Authority::create(name, Some(&root)));
    let expired = Authority::create_with("first", Some(&root), |parameters| {
        parameters.not_after = rcgen::date_time_ymd(2001, 1, 1)
    });
    let old = first.issue_chain();
    for renewed in [
        second.issue_chain(),
        root.issue_chain(),
        vec![root.issue_leaf(&[NAME])],
    ] {
        check_chains(&[&old], &[&renewed], None);
        check_chains(&[&renewed], &[&old], None);
    }
    for broken in [
        vec![first.issue_leaf(&[NAME])],
        vec![second.issue_leaf(&[NAME]), first.certificate.clone()],
        vec![Authority::create("root", None).issue_leaf(&[NAME])],
        expired.issue_chain(),
    ] {
        check_chains(&[&old], &[&broken], Some("another CA"));
        check_chains(&[&old], &[&broken, &old], Some("another CA"));
    }
}

#[test]
fn authority_may_change_among_those_that_clients_trust() {
    let [first, second, private] =
        ["first", "second", "private"].map(|it| Authority::create(it, None));
    let create = |authority: &Authority| create_settings(&[&authority.issue_chain()]);
    let mut roots = create_system_roots(&[&first, &second]);
    check_change(&create(&first), &create(&second), &roots, None);
    check_change(
        &create(&first),
        &create(&private),
        &roots,
        Some("another CA"),
    );
    check_change(
        &create(&private),
        &create(&first),
        &roots,
        Some("another CA"),
    );
    roots.named = Some(Arc::new(create_store(&[&first])));
    check_change(&create(&private), &create(&first), &roots, None);
}

#[test]
fn certificate_must_suit_a_server_and_common_clients() {
    let root = Authority::create("root", None);
    let old = [root.issue_leaf(&[NAME])];
    let issue = |algorithm, edit| {
        [root.issue_leaf_with(&[NAME], KeyPair::generate_for(algorithm).unwrap(), edit)]
    };
    check_chains(
        &[&old],
        &[&issue(&rcgen::PKCS_ECDSA_P384_SHA384, |_| {})],
        None,
    );
    let uncommon = issue(&rcgen::PKCS_ED25519, |_| {});
    check_chains(&[&old], &[&uncommon], Some("not RSA"));
    check_chains(&[&uncommon], &[&uncommon], None);
    let edits: [fn(&mut CertificateParams); 3] = [
        |it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth],
        |it| it.not_after = rcgen::date_time_ymd(2001, 1, 1),
        |it| it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained),
    ];
    for edit in edits {
        let broken = issue(&rcgen::PKCS_ECDSA_P256_SHA256, edit);
        check_chains(&[&old], &[&broken], Some("is rejected"));
        check_chains(&[&broken], &[&old], None);
    }
}

#[test]
fn protocols_addresses_and_client_authorities_may_only_be_added() {
    let [first, second] = ["first", "second"].map(|it| Authority::create(it, None).certificate);
    let old = HandshakeSettings {
        client_roots: Some(vec![first]),
        service_addresses: Some(vec![([192, 0, 2, 1], 443).into()]),
        ..create_settings(&[])
    };
    let check_edit = |edit: &dyn Fn(&mut HandshakeSettings), expected| {
        let (mut new, roots) = (old.clone(), create_system_roots(&[]));
        edit(&mut new);
        check_change(&old, &new, &roots, expected);
    };
    check_edit(&|it| it.protocols.insert(0, "game/2".into()), None);
    check_edit(&|it| it.protocols.truncate(1), Some("game/1"));
    check_edit(
        &|it| it.service_addresses = Some(Vec::new()),
        Some("192.0.2.1:443"),
    );
    check_edit(
        &|it| it.requires_client_certificate = true,
        Some("requires"),
    );
    check_edit(
        &|it| it.client_roots.as_mut().unwrap().push(second.clone()),
        None,
    );
    check_edit(
        &|it| it.client_roots = Some(vec![second.clone()]),
        Some("CN=first"),
    );
}
