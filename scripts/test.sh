#!/usr/bin/env bash
# Installs the missing dependencies, then runs the stages given as arguments:
#   release   every unit test and cluster test, on the optimized build
#   lint      clang-format, clang-tidy, ruff and mypy
#   address   the unit tests and the smoke tests under AddressSanitizer and UndefinedBehaviorSanitizer
#   thread    the same under ThreadSanitizer
# The default is "release lint address".
set -euo pipefail
cd "$(dirname "$0")/.."

core_count=$(nproc)
# A test cluster has about ten processes. They often wait for timers, so two clusters share even two cores.
cluster_count=$((core_count > 4 ? (core_count + 3) / 4 : 2))

# Arguments: build directory, sanitizers, pytest marker expression.
build_and_test() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING -DDRIFTLESS_BUILD_TESTS=ON -DDRIFTLESS_SANITIZERS="$2"
  cmake --build "$1"
  ctest --test-dir "$1" --output-on-failure --parallel "$cluster_count"
  DRIFTLESS_BINARY="$PWD/$1/driftless" /usr/bin/python3 -m pytest tests -q -n "$cluster_count" -m "$3"
}

stages=("$@")
(($#)) || stages=(release lint address)
scripts/install-dependencies.sh test
for stage in "${stages[@]}"; do
  echo "== $stage (at $SECONDS s)"
  case "$stage" in
    release) build_and_test build "" "not long" ;;
    lint) scripts/lint.sh ;;
    address) build_and_test build-address address,undefined "smoke and not long" ;;
    thread) build_and_test build-thread thread "smoke and not long" ;;
    *) echo "unknown stage \"$stage\": expected release, lint, address or thread" >&2 && exit 2 ;;
  esac
done
echo "All stages passed in $SECONDS s."
