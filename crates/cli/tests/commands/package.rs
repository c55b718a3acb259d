//! Runs the Debian package's `postinst` script against a temporary root directory.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

const PACKAGE_SCRIPT: &str = include_str!("../../../../deploy/package.sh");

/// Returns the commands that `postinst configure PREVIOUS_VERSION` runs, with their arguments
/// only, while the buffer limits are `rmem_max` and `wmem_max`.
fn trace_postinst(previous_version: &str, rmem_max: u32, wmem_max: u32) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    for path in ["run/systemd/system", "proc/sys/net/core", "lib/systemd"] {
        fs::create_dir_all(root.join(path)).unwrap();
    }
    for (name, value) in [("rmem_max", rmem_max), ("wmem_max", wmem_max)] {
        fs::write(root.join("proc/sys/net/core").join(name), value.to_string()).unwrap();
    }
    if !previous_version.is_empty() {
        fs::create_dir_all(root.join("etc/quic-handoff")).unwrap();
    }
    symlink("/bin/echo", root.join("lib/systemd/systemd-sysctl")).unwrap();

    let (_, rest) = PACKAGE_SCRIPT.split_once("<<'SCRIPT'\n").unwrap();
    let mut script = rest.split_once("\nSCRIPT\n").unwrap().0.to_owned();
    for path in ["/run/", "/proc/", "/lib/", "/etc/"] {
        script = script.replace(path, &format!(".{path}"));
    }
    for program in ["systemctl", "systemd-sysusers", "install -d"] {
        script = script.replace(program, "echo");
    }
    let output = Command::new("sh")
        .args(["-c", &script, "postinst", "configure", previous_version])
        .current_dir(root)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let trace = String::from_utf8(output.stdout).unwrap();
    trace.lines().map(str::to_owned).collect()
}

#[test]
fn first_installation_applies_only_the_buffer_limit_that_is_too_low() {
    assert_eq!(
        trace_postinst("", 212_992, 64 << 20),
        [
            "quic-handoff.conf",
            "-m 750 -o quic-handoff -g quic-handoff ./etc/quic-handoff",
            "daemon-reload",
            "--prefix=/net/core/rmem_max"
        ]
    );
}

#[test]
fn package_upgrade_applies_no_sysctl_value() {
    assert_eq!(
        trace_postinst("0.1.0", 212_992, 212_992),
        ["quic-handoff.conf", "daemon-reload"]
    );
}
