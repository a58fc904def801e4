#!/usr/bin/env bash
# Drifts every vector of shard 0 while searches arrive, and prints the latency of each 5-second window. The
# windows after the first full answers show what the rebuild of the index layouts costs.
# Usage: measure_recovery_latency.sh URL ARGUMENT...   The arguments are for `driftless bench run`.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
url=${1:?expected the URL of a gateway with fault injection}
shift

(sleep 20 && curl --silent --fail --output /dev/null "$url/v1/faults" \
  --json '{"kind": "weights", "shard": 0, "stored_fraction": 1}') &
"$driftless" bench run "$@" --url "$url" --window 5 |
  jq -c '(.steps[0].windows[].searches | {count, full, p50_ms, p99_ms}), .check'
wait
