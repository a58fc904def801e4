#!/usr/bin/env bash
# Measures what 20,000 walls and a change each second cost: the server CPU time of a search and of a write, on two
# clusters with the same passages and the same 9,000 keys, alternately. Every run checks its answers.
#
#   measure_walls.sh DIRECTORY PASSAGE_COUNT SHARD_COUNT SEARCH_RATE WRITE_RATE FILE...
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
port=${BASE_PORT:-7700}
duration_seconds=${DURATION_SECONDS:-20}
directory=${1:?expected a directory}
passage_count=${2:?expected a passage count}
shard_count=${3:?expected a shard count}
search_rate=${4:?expected searches per second}
write_rate=${5:?expected writes per second}
corpus=("${@:6}" --profile walls --count "$passage_count")
declare -A ports=([open]=$port [walled]=$((port + 50))) api_keys=()
declare -A wall_options=([open]="--walls 0 --wall-changes 0" [walled]="")

stop_clusters() {
  for mode in open walled; do
    "$driftless" cluster down --directory "$directory/$mode" >/dev/null
  done
}
trap stop_clusters EXIT

get_cpu_ticks() {
  jq -r '.processes[] | "/proc/\(.pid)/stat"' "$directory/$1/cluster.json" | xargs awk '{sum += $14 + $15} END {print sum}'
}

run_client() {
  DRIFTLESS_API_KEY=${api_keys[$1]:-} "$driftless" "${@:2}" --url "http://127.0.0.1:${ports[$1]}"
}

# The count starts with the traffic and ends before the corpus is restored, so it omits the setup.
measure_run() {
  local mode=$1 seed=$2 kind=$3 report="$directory/$1-$2-$3.json" start_ticks ticks
  # shellcheck disable=SC2086
  run_client "$mode" bench run "${corpus[@]}" ${wall_options[$mode]} --model "$directory/model" --warmup 0 \
    --duration $((duration_seconds + 2)) --query-seed "$seed" --check-count 100 "${@:4}" >"$report" 2>"$report.log" &
  until grep -qs 'sending traffic' "$report.log" || ! kill -0 $!; do sleep 0.1; done
  sleep 1
  start_ticks=$(get_cpu_ticks "$mode")
  sleep "$duration_seconds"
  ticks=$(($(get_cpu_ticks "$mode") - start_ticks))
  wait $! || cat "$report.log"
  jq -r --arg name "$kind $mode" --arg kind "$kind" --argjson duration "$((duration_seconds + 2))" \
    --argjson cpu_us_per_s "$((ticks * 1000000 / $(getconf CLK_TCK) / duration_seconds))" '.steps[0][$kind] as $requests |
    "\($name): \($cpu_us_per_s * $duration / $requests.full | round) us of CPU each, \($requests.full) of \($requests.count) full, " +
    "p50 \($requests.p50_ms) ms, p99 \($requests.p99_ms) ms, \(.check.wrong) of \(.check.checked) wrong, changes \(.wall_changes)"' "$report"
}

mkdir -p "$directory"
rm -f "$directory"/*.json.log
[[ -e $directory/model ]] || "$driftless" bench sources "${corpus[@]}" | "$driftless" model fit - --output "$directory/model" >/dev/null
for mode in open walled; do
  "$driftless" cluster up --directory "$directory/$mode" --model "$directory/model" --base-port "${ports[$mode]}" \
    --shards "$shard_count" --nodes "${NODE_COUNT:-3}" --gateways 1 --controllers 1 --etcd-members 1 --node-threads 2 \
    --gateway-argument=--threads=1 >/dev/null
  if [[ ! -e $directory/$mode.key ]]; then
    "$driftless" bench corpus "${corpus[@]}" 2>/dev/null | run_client "$mode" load - >/dev/null 2>&1
    run_client "$mode" key create benchmark --role admin >"$directory/$mode.key"
  fi
  api_keys[$mode]=$(<"$directory/$mode.key")
done
sleep $((passage_count / 50000)) # Lets the background index builds finish.

for kind in searches writes; do
  rates=(--rate "$search_rate")
  [[ $kind == searches ]] || rates=(--rate 1 --write-rate "$write_rate")
  for seed in 1 2 3; do
    for mode in open walled; do
      measure_run "$mode" "$seed" "$kind" "${rates[@]}"
    done
  done
done
