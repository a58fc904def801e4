#!/usr/bin/env bash
# Measures each workload of docs/performance.md on a cluster from `single_shard.sh up DIRECTORY ...`.
# Usage: single_shard_table.sh DIRECTORY [WORKLOAD...]. Prints one line per workload.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../build/driftless}
directory=${1:?expected a directory}
shift
workloads=("$@")
(($#)) || workloads=(mix latency k100 matter office off-topic default-mix identical)

# Prints the figures of the step with the highest rate that met the objective, or else of the last step.
measure() {
  "$(dirname "$0")/single_shard.sh" run "$directory" --duration "${STEP_SECONDS:-10}" --warmup 1 --check-count 300 "$@" |
    jq -c --arg workload "$workload" '
      ((.steps | map(select(.meets_objective)) | max_by(.rate)) // .steps[-1]) as $step
      | {$workload, rate: $step.rate, met: $step.meets_objective, p50_ms: $step.searches.p50_ms,
         p99_ms: $step.searches.p99_ms, checked: .check.checked, wrong: .check.wrong}'
}

# Rewrites the first 100,000 passages, and leaves time for their layout.
load_first_passages() {
  mapfile -t corpus_arguments <"$directory/corpus_arguments"
  "$driftless" bench corpus "${corpus_arguments[@]}" --end 100000 "$@" |
    "$driftless" load - --url "http://127.0.0.1:${BASE_PORT:-7700}" >&2
  sleep 5
}

for workload in "${workloads[@]}"; do
  case $workload in
    mix) measure --mix 1,1,0 --find-capacity --rate 3000 ;;
    latency) measure --mix 1,1,0 --rate 2000 ;;
    k100) measure --mix 1,1,0 --find-capacity --rate 1500 --k 100 ;;
    matter | office) measure --mix 1,1,0 --find-capacity --rate 3000 --filter-field "$workload" ;;
    off-topic) measure --mix 0,0,1 --find-capacity --rate 900 ;;
    default-mix) measure --find-capacity --rate 2000 ;;
    identical)
      load_first_passages --identical-count 100000
      measure --mix 1,1,0 --find-capacity --rate 3000 --identical-count 100000
      load_first_passages
      ;;
    *)
      echo "unknown workload: $workload" >&2
      exit 2
      ;;
  esac
done
