#!/usr/bin/env bash
# Times the restart of one shard's three replicas, a drift of all their vectors, and its repair, without searches.
#
#   time_repair.sh load DIRECTORY COUNT FILE...   fits a model, and loads about COUNT spliced passages
#   time_repair.sh run DIRECTORY                  prints each phase's seconds, and the first node's processor time
#
# The shard is one of 24, so that neighboring rows share as little metadata as in a large cluster. A run confines the
# cluster to CORES, by default three for each node, which is about what a half-loaded node has idle.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
port=${BASE_PORT:-7700}
url=http://127.0.0.1:$port
shard_count=24
action=${1:?expected load or run}
directory=${2:?expected a directory}
shift 2

# Runs it on the cores $1.
start_cluster() {
  taskset -c "$1" "$driftless" cluster up --directory "$directory/cluster" --model "$directory/model" --shards $shard_count \
    --nodes 3 --node-threads 3 --gateways 1 --controllers 1 --etcd-members 1 --base-port "$port" \
    --enable-fault-injection >/dev/null 2>&1
}

get_node_cpu_ticks() {
  local pid
  pid=$(jq -r '.processes[] | select(.name == "node-0") | .pid' "$directory/cluster/cluster.json")
  awk '{print $14 + $15}' "/proc/$pid/stat"
}

wait_until_node_is_idle() {
  local ticks
  while ticks=$(get_node_cpu_ticks) && sleep 1 && (($(get_node_cpu_ticks) - ticks >= 50)); do :; done
}

send_fault() {
  curl --silent --fail "$url/v1/faults" --json "{\"shard\": 0, $1}" >/dev/null
}

repair_shard() {
  send_fault '"hold_repair_seconds": 0'
  until curl --silent "$url/v1/cluster" | jq -e 'all(.shards[0].replicas[]; .state == "verified")' >/dev/null; do
    sleep 0.2
  done
}

# Runs the command after the name $1. Processor time counts from the end of the previous phase.
time_phase() {
  local start_time=$EPOCHREALTIME start_ticks=${end_ticks:-0}
  "${@:2}"
  end_ticks=$(get_node_cpu_ticks)
  awk "BEGIN {printf \"$1: %.1f s, %.1f core-s\n\", $EPOCHREALTIME - $start_time, ($end_ticks - $start_ticks) / 100}"
}

trap '"$driftless" cluster down --directory "$directory/cluster" >/dev/null' EXIT
case $action in
  load)
    count=${1:?expected a passage count}
    shift
    mkdir -p "$directory"
    "$driftless" bench sources "$@" --profile mixed | "$driftless" model fit - --output "$directory/model" >/dev/null
    start_cluster "0-$(($(nproc --all) - 1))"
    "$driftless" bench corpus --documents "$@" --profile mixed --count $((count * shard_count)) --shard-count $shard_count --shards 0 |
      "$driftless" load --documents - --url "$url"
    ;;
  run)
    time_phase restart start_cluster "${CORES:-0-8}"
    time_phase merges wait_until_node_is_idle
    time_phase injection send_fault '"kind": "weights", "stored_fraction": 1, "perturb_stored": true, "hold_repair_seconds": 600'
    sleep 2
    time_phase repair repair_shard
    ;;
  *)
    echo "unknown action: $action; expected load or run" >&2
    exit 2
    ;;
esac
