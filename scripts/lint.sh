#!/usr/bin/env bash
# Runs clang-format, clang-tidy and ruff on all code, and mypy on the Python source outside the tests.
set -euo pipefail
cd "$(dirname "$0")/.."

# Debian 12 has no ruff package: it comes from conda-forge or from PyPI.
if [[ ! -x .tools/bin/ruff ]]; then
  if command -v micromamba >/dev/null; then
    micromamba create -y -q -p "$PWD/.tools" -c conda-forge "ruff=0.16.9"
  else
    /usr/bin/python3 -m venv .tools && .tools/bin/pip install -q "ruff==0.16.9"
  fi
fi
.tools/bin/ruff check .
.tools/bin/ruff format --check .

find_code() { find . -type d \( -name "build*" -o -name dist -o -name node_modules -o -name ".?*" \) -prune -o -type f "$@" -print0; }
find_code -name '*.py' -not -path "./tests/*" | xargs -0 /usr/bin/python3 -m mypy --strict --scripts-are-modules
find_code \( -name '*.h' -o -name '*.cpp' \) | xargs -0 clang-format --dry-run --Werror
# GCC 12 miscompiles a coroutine that awaits in a condition and has no local variable.
if grep -rnE '\b(if|switch) \(!?co_await' src tests; then
  echo "Assign the result of co_await to a variable first." && exit 1
fi

# Separate translation units show that each file includes what it uses.
cmake -S . -B build-lint -G Ninja --log-level=WARNING -DDRIFTLESS_BUILD_TESTS=ON -DCMAKE_UNITY_BUILD=OFF
cmake --build build-lint --target driftless_proto
# Version 22 skips the declarations in system headers, which took two thirds of the time of version 16.
# The experiments are outside the build, so they have no compile commands.
find_code -name '*.cpp' -not -path "./experiments/*" | xargs -0 -n 1 -P "$(nproc)" clang-tidy-22 -p build-lint --quiet 2> >(grep -v 'warnings generated' >&2)
