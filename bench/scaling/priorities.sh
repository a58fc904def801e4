#!/usr/bin/env bash
# Measures interactive searches beside batch searches at twice the capacity, on a cluster that holds the corpus.
# Usage: priorities.sh CAPACITY INTERACTIVE_RATE OPTION...
# CAPACITY is the cluster's highest rate of answers. The options go to both runs of `driftless bench run`.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
capacity=${1:?expected the capacity in searches per second}
interactive_rate=${2:?expected the rate of interactive searches}
shift 2
batch_report=$(mktemp)
trap 'rm "$batch_report"' EXIT

# Neither run writes, because the other's check would not know of it.
options=("$@" --write-rate 0 --start-time $(($(date +%s) + 5)))
"$driftless" bench run "${options[@]}" --priority batch --rate $((2 * capacity)) --query-seed 2 >"$batch_report" &
interactive_report=$("$driftless" bench run "${options[@]}" --rate "$interactive_rate")
wait $!
jq --slurpfile batch "$batch_report" --argjson capacity "$capacity" '
  {interactive: .steps[0].searches, batch: $batch[0].steps[0].searches}
  | .batch_share_of_remaining_capacity = .batch.full_per_s / ($capacity - .interactive.full_per_s)' \
  <<<"$interactive_report"
