#!/usr/bin/env bash
# Installs the missing Debian packages of one group: "build" (default) or "test" (includes "build").
# "test" also installs the npm packages of clients/typescript.
set -euo pipefail

packages=(
  ca-certificates ccache cmake curl etcd-server g++ jq mold ninja-build patchelf pkg-config
  poppler-data poppler-utils protobuf-compiler python3
  libabsl-dev libboost1.81-dev libboost-json1.81-dev libboost-url1.81-dev libcli11-dev libeigen3-dev
  libexpected-dev libfmt-dev libjemalloc-dev libprotobuf-dev librocksdb-dev libspdlog-dev libssl-dev
  libutf8proc-dev libxxhash-dev libzstd-dev prometheus-cpp-dev zlib1g-dev
  libcjose-dev libjansson-dev libcsv-dev libcurl4-openssl-dev libgmime-3.0-dev libgsf-1-dev libpugixml-dev libxml2-dev libzip-dev
)
if [[ "${1:-build}" == test ]]; then
  packages+=(
    clang-22 clang-format clang-tidy-22 libclang-rt-22-dev git iproute2 libbenchmark-dev libgmock-dev libgtest-dev librapidcheck-dev mypy
    python3-numpy python3-pytest python3-pytest-xdist python3-xxhash python3-venv util-linux
    chromium chromium-driver fonts-dejavu-core python3-build python3-jsonschema python3-pip python3-selenium
    python3-setuptools python3-wheel dpkg-dev fakeroot file rocksdb-tools systemd
    dbconfig-sqlite3 glewlwyd python3-jwcrypto
    etcd-client haproxy libreoffice-calc nginx pandoc prometheus python3-zstandard python3-aiohttp
  )
  # Node.js from another source includes npm, and conflicts with Debian's.
  command -v npm >/dev/null || packages+=(npm)
  # Debian has no small S3 server. Without MinIO, the tests of S3 repositories are skipped.
  minio_directory=$HOME/.cache/driftless/minio
  if [[ ! -x "$minio_directory/bin/minio" ]] && command -v micromamba >/dev/null; then
    micromamba create --yes --quiet --prefix "$minio_directory" --channel conda-forge minio-server
  fi
fi

missing=()
for package in "${packages[@]}"; do
  [[ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" == installed ]] || missing+=("$package")
done
if ((${#missing[@]})); then
  privileged=(env DEBIAN_FRONTEND=noninteractive)
  ((EUID == 0)) || privileged=(sudo "${privileged[@]}")
  echo "Installing ${missing[*]}"
  "${privileged[@]}" apt-get update -qq
  "${privileged[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}"
fi

if [[ "${1:-build}" == test ]]; then
  cd "$(dirname "$0")/../clients/typescript"
  [[ node_modules -nt package-lock.json ]] || npm ci --ignore-scripts --no-audit --no-fund
fi
