//! The programs of the earlier releases with which this one must work.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

const OLDEST_SUPPORTED_REVISION: &str = "8a0f9d9";

/// Builds `QUIC_HANDOFF_OLD_REVISION` or that release, unless `QUIC_HANDOFF_OLD_BINARY` names one.
pub fn build_earlier_release() -> PathBuf {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
        let revision = std::env::var("QUIC_HANDOFF_OLD_REVISION");
        let revision = revision.unwrap_or(OLDEST_SUPPORTED_REVISION.into());
        build_revision(&revision, "QUIC_HANDOFF_OLD_BINARY", "earlier-release")
    });
    BINARY.clone()
}

/// Builds the first release that can hand over in place, unless `QUIC_HANDOFF_PREVIOUS_BINARY` names it.
pub fn build_previous_release() -> PathBuf {
    static BINARY: LazyLock<PathBuf> = LazyLock::new(|| {
        build_revision(
            "f22cd66",
            "QUIC_HANDOFF_PREVIOUS_BINARY",
            "previous-release",
        )
    });
    BINARY.clone()
}

/// Builds `revision` in `directory_name`, unless the variable `binary_variable` names its program.
/// Call it once for each directory, because concurrent calls replace each other's sources.
fn build_revision(revision: &str, binary_variable: &str, directory_name: &str) -> PathBuf {
    if let Some(path) = std::env::var_os(binary_variable) {
        return path.into();
    }
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(directory_name);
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
