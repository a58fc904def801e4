#!/bin/sh
# Installs the systemd units of an unpacked release archive, pointed at its present directory, and creates the
# user driftless. Starts nothing. Run it as root, and again after moving the directory.
#
# Usage: install-units.sh [ROOT_DIRECTORY]     (default: /)
set -eu
prefix=$(dirname "$(realpath "$0")")
root=$(realpath "${1:-/}")

mkdir -p "$root/etc/systemd/system"
for unit in "$prefix"/lib/systemd/system/*.service; do
  sed "s|/opt/driftless/bin/driftless|\"$prefix/bin/driftless\"|" "$unit" >"$root/etc/systemd/system/${unit##*/}"
done
systemd-sysusers --root="$root" - <"$prefix/lib/sysusers.d/driftless.conf"
[ "$root" != / ] || systemctl daemon-reload
