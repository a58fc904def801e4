#!/bin/sh
# Installs the systemd units of an unpacked release archive, pointed at its present directory, and creates the
# user driftless. Starts nothing. Run it as root, and again after moving the directory.
#
# Usage: install-units.sh [ROOT_DIRECTORY]     (default: /)
set -eu
prefix=$(dirname "$(realpath "$0")")
root=$(realpath "${1:-/}")

case $prefix in
  *[\\\"\'[:cntrl:]]*)
    echo "systemd cannot run a program in $prefix: move it to a path without quotes, backslashes or control characters" >&2
    exit 1
    ;;
esac
# systemd reads % as a specifier, and sed's replacement gives & and the delimiter a meaning.
escaped_prefix=$(printf '%s\n' "$prefix" | sed 's/%/%%/g; s/[&|]/\\&/g')

mkdir -p "$root/etc/systemd/system"
for unit in "$prefix"/lib/systemd/system/*.service; do
  sed "s|/opt/driftless/bin/driftless|\"$escaped_prefix/bin/driftless\"|" "$unit" >"$root/etc/systemd/system/${unit##*/}"
done
systemd-sysusers --root="$root" - <"$prefix/lib/sysusers.d/driftless.conf"
[ "$root" != / ] || systemctl daemon-reload
