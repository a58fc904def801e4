#!/usr/bin/env bash
# Measures the table of events in docs/performance.md, in about 15 minutes. It needs 32 idle cores, on which three
# clusters run side by side.
#
#   measure_table.sh OUTPUT_DIRECTORY FILE...   writes OUTPUT_DIRECTORY/{failures,burst,maintenance}.jsonl
set -euo pipefail

output_directory=$(realpath "${1:?expected an output directory}")
mapfile -t files < <(realpath "${@:2}")
cd "$(dirname "$0")/../.."
driftless=${DRIFTLESS:-build/driftless}
mkdir -p "$output_directory"

for seed in 0 1; do
  "$driftless" bench sources "${files[@]}" --profile mixed |
    "$driftless" model fit - --seed $seed --output "$output_directory/$seed.model" >/dev/null 2>&1 &
done
wait

# Starts the benchmark with the name $1 on the cores $2, with the options that follow.
start_benchmark() {
  taskset -c "$2" python3 -m bench.events "${files[@]}" --binary "$driftless" --models "$output_directory"/{0,1}.model \
    --check-count 100 "${@:3}" >"$output_directory/$1.jsonl" 2>"$output_directory/$1.log" &
}

start_benchmark failures 0-15 --base-port 7700 --count 10000000 --shards 2 --node-cores 3 --duration 8 \
  --events drift_storm node_killed node_paused node_suspended_30 node_suspended_90 rolling_restart node_added none
start_benchmark burst 16-26 --base-port 7800 --count 2000000 --shards 4 --node-cores 2 --duration 600 --events write_burst
start_benchmark maintenance 27-31 --base-port 7900 --count 1000000 --shards 2 --node-cores 1 --events none backup model_upgrade
for _ in 1 2 3; do
  wait -n
done
