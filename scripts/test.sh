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
cluster_count=$((core_count > 6 ? (core_count + 2) / 3 : 2))
# For the same reason, a large machine compiles the other stages at a low priority while the first runs its tests.
concurrent_stage_count=$((core_count >= 16 ? 3 : 1))

# Arguments: build directory, sanitizers, niceness of the build, pytest marker expression.
build_and_test() {
  cmake -S . -B "$1" -G Ninja --log-level=WARNING -DDRIFTLESS_BUILD_TESTS=ON -DDRIFTLESS_SANITIZERS="$2"
  nice -n "$3" cmake --build "$1"
  ctest --test-dir "$1" --output-on-failure --parallel "$cluster_count"
  [[ -z "$2" ]] || export DRIFTLESS_WAIT_TIMEOUT_S=180
  DRIFTLESS_BINARY="$PWD/$1/driftless" /usr/bin/python3 -m pytest tests -q -n "$cluster_count" -m "$4"
}

run_stage() {
  case "$1" in
    release) build_and_test build "" 0 "not long" ;;
    lint) nice -n 19 scripts/lint.sh ;;
    address) build_and_test build-address address,undefined 12 "smoke and not long" ;;
    thread) TSAN_OPTIONS="suppressions=$PWD/tests/thread_sanitizer.supp" build_and_test build-thread thread 12 "smoke and not long" ;;
    *) echo "unknown stage \"$1\": expected release, lint, address or thread" && exit 2 ;;
  esac
  echo "Stage $1 passed in $SECONDS s."
}

stages=("$@")
(($#)) || stages=(release lint address)
scripts/install-dependencies.sh test
export cluster_count
export -f build_and_test run_stage
printf '%s\n' "${stages[@]}" | xargs -n 1 -P "$concurrent_stage_count" bash -euo pipefail -c 'run_stage "$0"'
echo "All stages passed in $SECONDS s."
