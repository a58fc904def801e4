#!/usr/bin/env bash
# Measures each workload of docs/performance.md on a cluster from `single_shard.sh up DIRECTORY ...`.
# Usage: single_shard_table.sh DIRECTORY [WORKLOAD[:START_RATE]...]. Prints one line per measurement.
set -euo pipefail

directory=${1:?expected a directory}
shift
workloads=("$@")
(($#)) || workloads=(mixed:8000 node-time:8000 node-time:50 off-topic other-language question two-topics long-clause
  party-name keywords clause equality conjunction range wall range-3% k100 isolation:3000)

run_load() {
  "$(dirname "$0")/single_shard.sh" run "$directory" --warmup 1 "$@"
}

# Prints the figures of the step with the highest rate that met the objective, or else of the last step.
measure_load() {
  run_load --rate "$rate" --duration "${STEP_SECONDS:-10}" --check-count "${CHECK_COUNT:-300}" "$@" |
    jq -c --arg workload "$workload" '
      ((.steps | map(select(.meets_objective)) | max_by(.rate)) // .steps[-1]) as $step
      | {$workload, rate: $step.rate, met: $step.meets_objective, p50_ms: $step.searches.p50_ms,
         p99_ms: $step.searches.p99_ms, checked: .check.checked, wrong: .check.wrong}'
}

# Prints the node's processor time per search at one rate, beyond that of a run with writes only.
measure_node_time() {
  local seconds=${STEP_SECONDS:-10} ticks=()
  for step_rate in 0.001 "$rate"; do
    ticks+=("$("$(dirname "$0")/single_shard.sh" node-ticks "$directory")")
    report=$("$(dirname "$0")/single_shard.sh" run "$directory" --rate "$step_rate" --warmup 0 --duration "$seconds" --check-count 0)
  done
  ticks+=("$("$(dirname "$0")/single_shard.sh" node-ticks "$directory")")
  jq -c --arg workload "$workload" --argjson ticks $((ticks[2] - 2 * ticks[1] + ticks[0])) '.steps[0]
    | {$workload, rate, met: .meets_objective, p50_ms: .searches.p50_ms, p99_ms: .searches.p99_ms,
       node_ms_per_search: ($ticks * 10 / .searches.count)}' <<<"$report"
}

# Keeps 16 searches in flight that are off-topic, have k = 1000, and filter for 3% of the passages.
send_expensive_searches() {
  run_load --query-kind off-topic --k 1000 --filter-kind range --selectivity 0.03,0.03 --rate 1000 --max-in-flight 16 \
    --timeout-ms 10000 --duration $((${STEP_SECONDS:-10} + 1)) --write-rate 0 --check-count 0 --threads 1 |
    jq -c '{expensive_per_s: .steps[0].searches.full_per_s}'
}

ordinary_options=(--mix '1,1' --k 10 --filter-kind none)
for argument in "${workloads[@]}"; do
  IFS=: read -r workload rate <<<"$argument"
  rate=${rate:-4000}
  case $workload in
    mixed) measure_load --find-capacity ;;
    latency) measure_load ;;
    node-time) measure_node_time ;;
    ordinary) measure_load --find-capacity "${ordinary_options[@]}" ;;
    equality | conjunction | range | wall) measure_load --find-capacity --filter-kind "$workload" ;;
    range-3%) measure_load --find-capacity --filter-kind range --selectivity 0.03,0.03 ;;
    k100) measure_load --find-capacity --k 100 ;;
    isolation)
      measure_load "${ordinary_options[@]}"
      send_expensive_searches &
      measure_load "${ordinary_options[@]}"
      wait
      ;;
    *) measure_load --find-capacity --query-kind "$workload" ;;
  esac
done
