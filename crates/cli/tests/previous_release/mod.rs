//! The program of the previous release, the only earlier one with which this one must work.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

/// Release 0.1.1.
const PREVIOUS_REVISION: &str = "0e361c63";

/// Builds `QUIC_HANDOFF_OLD_REVISION` or that release, unless `QUIC_HANDOFF_OLD_BINARY` names a program.
pub fn build_previous_release() -> PathBuf {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
        if let Some(path) = std::env::var_os("QUIC_HANDOFF_OLD_BINARY") {
            return path.into();
        }
        let revision = std::env::var("QUIC_HANDOFF_OLD_REVISION");
        build_revision(revision.as_deref().unwrap_or(PREVIOUS_REVISION))
    });
    BINARY.clone()
}

/// Concurrent calls replace each other's sources.
fn build_revision(revision: &str) -> PathBuf {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("previous-release");
    // `tar -m` sets new modification times, so that cargo notices a change of revision.
    let script = r#"
        mkdir -p "$DIRECTORY"
        git archive --output "$DIRECTORY/next.tar" "$REVISION"
        cd "$DIRECTORY"
        if ! cmp -s next.tar source.tar; then
            rm -rf source
            mkdir source
            tar -xmf next.tar -C source
            mv next.tar source.tar
        fi
        cd source
        cargo build --quiet --locked --package quic-handoff-cli --target-dir "$DIRECTORY/target"
    "#;
    let status = Command::new("sh")
        .args(["-ec", script])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .env("REVISION", revision)
        .env("DIRECTORY", &directory)
        .status()
        .unwrap();
    assert!(
        status.success(),
        "cannot build revision {revision}; in a shallow clone, run `git fetch --unshallow`"
    );
    directory.join("target/debug/quic-handoff")
}
