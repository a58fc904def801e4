#!/usr/bin/env bash
# Packs the binary, its libraries and etcd into an archive that runs from any directory, on any x86-64 Linux
# with the glibc of this machine or a later one. Prints the archive's path.
#
# Usage: scripts/package-release.sh [OUTPUT_DIRECTORY]     (default: dist)
# DRIFTLESS_BINARY names a binary to pack, instead of building one.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath -m "${1:-$repository/dist}")

[[ -n "${DRIFTLESS_BINARY:-}" ]] || "$repository/scripts/build.sh" >&2
binary=${DRIFTLESS_BINARY:-$repository/build/driftless}
name="driftless-$("$binary" --version)-linux-$(uname -m)"
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name

# Copies a file of a Debian package to the directory $2, and the package's licence to licenses/.
copy_packaged_file() {
  local package
  package=$(dpkg-query --search "*/$(basename "$(dirname "$1")")/$(basename "$1")" | head -n 1 | cut -d : -f 1)
  install -D -t "$root/$2" "$1"
  install -D -m 644 "/usr/share/doc/$package/copyright" "$root/licenses/$package"
}

install -D "$binary" "$root/bin/driftless"
strip --strip-debug "$root/bin/driftless"
# Unlike RUNPATH, RPATH also applies to the libraries' own dependencies.
patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$root/bin/driftless"
copy_packaged_file "$(command -v etcd)" bin
# glibc stays out, because it has to match the machine's loader and name service modules.
ldd "$binary" | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread)\.so/ { print $3 }' | while read -r library; do
  copy_packaged_file "$library" lib
done
cp "$repository/packaging/systemd/install-units.sh" "$root"
cmake -DCMAKE_INSTALL_PREFIX="$root" -Dmanual_directory=. -P "$repository/cmake/install_manual.cmake"
install -D -m 644 -t "$root/share/driftless" "$repository/packaging/prometheus/alerts.yml" \
  "$repository/packaging/grafana/dashboard.json"
install -D -m 644 -t "$root/share/driftless/examples" "$repository"/packaging/config/*
install -D -m 644 -t "$root/lib/sysusers.d" "$repository/packaging/systemd/driftless.conf"
DESTDIR=$staging_directory cmake -DCMAKE_INSTALL_PREFIX=/opt/driftless -P "$repository/cmake/install_units.cmake"
mv "$staging_directory/opt/driftless/lib/systemd" "$root/lib"

mkdir -p "$output_directory"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
echo "$output_directory/$name.tar.gz"
