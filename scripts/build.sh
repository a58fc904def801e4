#!/usr/bin/env bash
# Installs the missing dependencies and builds the optimized binary, build/driftless.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-dependencies.sh build
cmake -S . -B build -G Ninja --log-level=WARNING
cmake --build build --target driftless
