#!/bin/sh
# Builds the release archives, and the Debian packages if dpkg-deb is installed, in target/dist.
# `libquic-handoff` has the C interface and its examples.
# Its arguments go to cargo: --no-default-features packages a server without the tools.
set -eu
umask 022
cd "$(dirname "$0")/.."

cargo build --release --locked --package quic-handoff-cli --package quic-handoff-c "$@"
target_directory=${CARGO_TARGET_DIR:-target}
binary=$target_directory/release/quic-handoff
output_directory=$target_directory/dist
version=$("$binary" --version | cut -d ' ' -f 2)
roots=$(mktemp -d)
trap 'rm -rf "$roots"' EXIT
root=$roots/quic-handoff
library_root=$roots/libquic-handoff
mkdir -p "$output_directory"

install -D -s "$binary" "$root/usr/bin/quic-handoff"
install -D -m 644 -t "$root/usr/lib/systemd/system" deploy/systemd/*.service deploy/systemd/*.timer
install -D -m 644 deploy/systemd/sysusers.conf "$root/usr/lib/sysusers.d/quic-handoff.conf"
install -D -m 644 deploy/systemd/sysctl.conf "$root/usr/lib/sysctl.d/60-quic-handoff.conf"
install -D -m 644 -t "$root/usr/share/doc/quic-handoff" ./*.md LICENSE-* deploy/grafana-dashboard.json \
    deploy/prometheus/alerts.yml deploy/cloud-init.yaml deploy/systemd/own-program.conf
cp -R docs "$root/usr/share/doc/quic-handoff"
for role in node router connector; do
    install -D deploy/systemd/needrestart.sh "$root/etc/needrestart/restart.d/quic-handoff-$role.service"
done
for entry in bash:bash-completion/completions/quic-handoff \
    zsh:zsh/vendor-completions/_quic-handoff \
    fish:fish/vendor_completions.d/quic-handoff.fish; do
    "$binary" completions "${entry%%:*}" | install -D -m 644 /dev/stdin "$root/usr/share/${entry#*:}"
done

DESTDIR=$library_root crates/c/install /usr "$target_directory/release"
strip --strip-debug "$library_root"/usr/lib/libquic_handoff_c.a "$library_root"/usr/lib/libquic_handoff_c.so.0
install -D -m 644 -t "$library_root/usr/share/doc/libquic-handoff" LICENSE-* docs/c.md
cp -R examples/c "$library_root/usr/share/doc/libquic-handoff/examples"

for name in quic-handoff libquic-handoff; do
    archive=$output_directory/$name-$version-linux-$(uname -m).tar.gz
    (cd "$roots/$name" && tar -cz --owner=0 --group=0 --sort=name -- *) >"$archive"
    echo "$archive"
done

command -v dpkg-deb >/dev/null || exit 0
architecture=$(dpkg --print-architecture)

# Usage: build_package NAME SECTION DESCRIPTION
build_package() {
    cat >"$roots/$1/DEBIAN/control" <<CONTROL
Package: $1
Version: $version
Architecture: $architecture
Maintainer: The quic-handoff developers
Depends: libc6 (>= $(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)), libgcc-s1
Section: $2
Priority: optional
Description: $3
CONTROL
    package=$output_directory/$1_${version}_$architecture.deb
    dpkg-deb --root-owner-group --build "$roots/$1" "$package" >/dev/null
    echo "$package"
}

mkdir "$root/DEBIAN" "$library_root/DEBIAN"
echo 'activate-noawait ldconfig' >"$library_root/DEBIAN/triggers"
build_package libquic-handoff libs "C interface of a QUIC server that moves live connections between machines"
(cd "$root" && find etc -type f -printf '/%p\n' | sort) >"$root/DEBIAN/conffiles"
# The package neither starts nor restarts a service: that is the job of a rollout.
cat >"$root/DEBIAN/postinst" <<'SCRIPT'
#!/bin/sh
set -e
if [ "$1" = configure ] && [ -d /run/systemd/system ]; then
    systemd-sysusers quic-handoff.conf
    # `join` gives its files the owner of this directory.
    [ -e /etc/quic-handoff ] || install -d -m 750 -o quic-handoff -g quic-handoff /etc/quic-handoff
    systemctl daemon-reload
    # Other values may have been set at run time, and so may these after the first installation.
    for name in rmem_max wmem_max; do
        if [ -z "$2" ] && [ "$(cat /proc/sys/net/core/$name)" -lt 16777216 ]; then
            /lib/systemd/systemd-sysctl --prefix=/net/core/$name || true
        fi
    done
fi
SCRIPT
chmod 755 "$root/DEBIAN/postinst"
build_package quic-handoff net "QUIC server that moves live connections between machines"
