#!/usr/bin/env bash
# Measures what TLS, an API key and the audit log cost: the server CPU time of one search, on a plain and on a
# secured cluster with the same passages, alternately.
#
#   measure_overhead.sh DIRECTORY PASSAGE_COUNT RATE FILE...
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
port=${BASE_PORT:-7700}
directory=${1:?expected a directory}
passage_count=${2:?expected a passage count}
rate=${3:?expected searches per second}
corpus=("${@:4}" --profile mixed --count "$passage_count")
duration_seconds=20
declare -A urls=([plain]="http://127.0.0.1:$port" [secured]="https://127.0.0.1:$((port + 50))")

stop_clusters() {
  for mode in plain secured; do
    "$driftless" cluster down --directory "$directory/$mode" >/dev/null
  done
}
trap stop_clusters EXIT

get_cpu_ticks() {
  jq -r '.processes[] | "/proc/\(.pid)/stat"' "$directory/$1/cluster.json" | xargs awk '{sum += $14 + $15} END {print sum}'
}

run_client() {
  local mode=$1 credentials=()
  shift
  [[ $mode == plain ]] || credentials=(--ca-file "$directory/secured/tls/ca.crt" --api-key "$api_key")
  "$driftless" "$@" --url "${urls[$mode]}" "${credentials[@]}"
}

mkdir -p "$directory"
"$driftless" bench sources "${corpus[@]}" | "$driftless" model fit - --output "$directory/model" >/dev/null
layout=(--model "$directory/model" --shards 1 --nodes 1 --gateways 1 --etcd-members 1 --node-threads 4
  --gateway-argument=--threads=1)
"$driftless" cluster up --directory "$directory/plain" "${layout[@]}" --base-port "$port" --insecure >/dev/null
"$driftless" cluster up --directory "$directory/secured" "${layout[@]}" --base-port $((port + 50)) --tls >/dev/null
api_key=$("$driftless" key create benchmark --role admin --url "${urls[secured]}" --tls-directory "$directory/secured/tls")
for mode in plain secured; do
  echo "$mode: $("$driftless" bench corpus "${corpus[@]}" | run_client "$mode" load - 2>/dev/null)"
done
sleep $((passage_count / 50000)) # Lets the background index builds finish.

for seed in 1 2 3; do
  for mode in plain secured; do
    start_ticks=$(get_cpu_ticks "$mode")
    run_client "$mode" bench run "${corpus[@]}" --rate "$rate" --duration "$duration_seconds" \
      --warmup 0 --query-seed "$seed" --check-count 0 >"$directory/$mode-$seed.json" 2>/dev/null
    ticks=$(($(get_cpu_ticks "$mode") - start_ticks))
    jq -r --arg mode "$mode" --argjson cpu_us "$((ticks * 1000000 / $(getconf CLK_TCK)))" '.steps[0].searches |
      "\($mode): \($cpu_us / .full | round) us of CPU per answer, \(.full) of \(.count) full, p99 \(.p99_ms) ms"' \
      "$directory/$mode-$seed.json"
  done
done
