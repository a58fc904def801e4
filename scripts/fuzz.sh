#!/usr/bin/env bash
# Runs every fuzzer of tests/fuzz at once, under AddressSanitizer and UndefinedBehaviorSanitizer.
# The optional argument is the duration in seconds. Logs, corpora and failing inputs stay in build-fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-dependencies.sh test
CC=clang-22 CXX=clang++-22 cmake -S . -B build-fuzz -G Ninja --log-level=WARNING -DDRIFTLESS_BUILD_TESTS=ON \
  -DDRIFTLESS_SANITIZERS=address,undefined,fuzzer-no-link
cmake --build build-fuzz --target fuzzers

run_fuzzer() {
  mkdir -p "build-fuzz/$1.corpus"
  local exit_code=0
  "build-fuzz/tests/fuzz/$1" -max_total_time="$2" -len_control=0 -dict=tests/fuzz/parsers.dict \
    -artifact_prefix="build-fuzz/$1." "build-fuzz/$1.corpus" tests/fuzz/seeds 2>"build-fuzz/$1.log" || exit_code=$?
  echo "$1: $(tail -n 1 "build-fuzz/$1.log")"
  return "$exit_code"
}
export -f run_fuzzer
basename -s .cpp tests/fuzz/*.cpp | xargs -P 0 -I {} bash -c "run_fuzzer {} ${1:-600}"
