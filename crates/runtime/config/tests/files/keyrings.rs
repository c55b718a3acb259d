use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use quic_handoff_config::{IdFormat, RotationStep, RoutingKeyrings, SiteKeyring};

use crate::{Fixture, assert_error_contains};

#[test]
fn error_and_debug_output_hold_no_secret() {
    let fixture = Fixture::generate();
    let path = &fixture.node.keyring;
    let keyring = SiteKeyring::load(path).unwrap();
    let secret = hex::encode(*keyring.site_keys.active_key().secret);
    assert!(!format!("{keyring:?}").contains("secret"));
    let text = std::fs::read_to_string(path).unwrap();
    for (original, replacement, expected) in [
        (
            secret.as_str(),
            format!("{secret}0"),
            "64 hexadecimal digits",
        ),
        (&format!("{secret}\""), secret.clone(), "line "),
        (
            "active = 0",
            format!("active = '{secret}'"),
            "site_keys.active",
        ),
        ("active = 0", "active = 3".to_owned(), "no key has this ID"),
    ] {
        std::fs::write(path, text.replacen(original, &replacement, 1)).unwrap();
        let message = assert_error_contains(SiteKeyring::load(path), &[expected]);
        assert!(!message.contains(&secret[..16]), "{message}");
    }
}

#[test]
fn rotation_steps_apply_only_in_order_and_key_ids_cycle() {
    for (format, expected_ids) in [
        (IdFormat::Encrypted, &[1, 2, 3, 4, 5, 6, 0, 1][..]),
        (IdFormat::Katran, &[5, 4, 5]),
    ] {
        let mut keyring = SiteKeyring::generate(format);
        for &expected_id in expected_ids {
            let old_id = keyring.connection_id_keys.active;
            let mut rotate = |step| keyring.rotate_connection_id_keys(step);
            assert!(rotate(RotationStep::Activate).is_err());
            assert_eq!(rotate(RotationStep::Add), Ok(expected_id));
            assert!(rotate(RotationStep::Add).is_err());
            assert!(rotate(RotationStep::Retire).is_err());
            rotate(RotationStep::Activate).unwrap();
            let keys = keyring.connection_id_keys.iter_active_first();
            assert_eq!(
                keys.map(|key| key.id).collect::<Vec<_>>(),
                [expected_id, old_id]
            );
            keyring
                .rotate_connection_id_keys(RotationStep::Retire)
                .unwrap();
            assert_eq!(keyring.connection_id_keys.keys.len(), 1);
        }
    }
}

#[test]
fn keyring_with_the_removed_aws_nlb_format_gets_the_upgrade_step() {
    let fixture = Fixture::generate();
    let path = &fixture.node.keyring;
    let text = std::fs::read_to_string(path).unwrap();
    std::fs::write(path, text.replace("\"encrypted\"", "\"aws-nlb\"")).unwrap();
    assert_error_contains(
        SiteKeyring::load(path),
        &[
            "aws-nlb was removed",
            "set connection_id_format to encrypted",
        ],
    );
}

#[test]
fn saved_keyring_keeps_its_owner_mode_and_symbolic_link() {
    let fixture = Fixture::generate();
    let (path, link) = (
        &fixture.node.keyring,
        fixture.node_path.with_file_name("link"),
    );
    std::os::unix::fs::symlink(path, &link).unwrap();
    std::fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
    if path.metadata().unwrap().uid() == 0 {
        std::os::unix::fs::chown(path, Some(65534), Some(65533)).unwrap();
    }
    let get_access = || {
        path.metadata()
            .map(|it| (it.uid(), it.gid(), it.mode()))
            .unwrap()
    };
    let expected = get_access();
    let mut keyring = SiteKeyring::load(path).unwrap();
    keyring.rotate_site_keys(RotationStep::Add).unwrap();
    for saved_path in [&link, path] {
        keyring.save(saved_path).unwrap();
        assert_eq!(get_access(), expected);
        assert_eq!(SiteKeyring::load(path).unwrap().site_keys.keys.len(), 2);
    }
}

#[test]
fn fingerprint_shows_that_a_member_accepts_the_active_key_across_an_activation_only() {
    let fixture = Fixture::generate();
    let path = &fixture.node.keyring;
    let mut keyring = SiteKeyring::load(path).unwrap();
    let steps = [
        RotationStep::Add,
        RotationStep::Activate,
        RotationStep::Retire,
    ];
    let [added, activated, retired] = steps.map(|step| {
        keyring.rotate_site_keys(step).unwrap();
        keyring.save(path).unwrap();
        RoutingKeyrings::load(path).unwrap()
    });
    assert!(
        added
            .site
            .is_accepted_by(1, activated.fingerprints.site_keys)
    );
    assert!(
        activated
            .site
            .is_accepted_by(0, added.fingerprints.site_keys)
    );
    assert!(!added.site.is_accepted_by(1, retired.fingerprints.site_keys));
    assert!(!added.site.is_accepted_by(1, 0));
}
