#!/usr/bin/env bash
# Measures repair on shards of COUNT spliced passages. Every node runs on four cores of its own.
#
#   repair_at_scale.sh repair DIRECTORY COUNT FILE...    one shard with three replicas, on 16 cores: repairs 100
#                                                        vectors, a whole shard, and one replica
#   repair_at_scale.sh prepare DIRECTORY COUNT FILE...   two shards on one node, on 8 cores: loads them, and drifts
#                                                        the second
#   repair_at_scale.sh throttle DIRECTORY [FLAG]         after `prepare`: latency at half capacity, without and
#                                                        with repair; FLAG is for the node
#
# The cores are counted from FIRST_CORE. Each action stops its cluster and keeps the data.
set -euo pipefail

script_directory=$(dirname "$0")
driftless=${DRIFTLESS:-$script_directory/../../build/driftless}
first_core=${FIRST_CORE:-0}
port=${BASE_PORT:-7700}
url=http://127.0.0.1:$port
action=${1:?expected repair, prepare or throttle}
directory=${2:?expected a directory}
cluster=$directory/cluster
shift 2

format_cores() {
  echo "$((first_core + $1))-$((first_core + $2))"
}

get_pid() {
  jq -r ".processes[] | select(.name == \"$1\") | .pid" "$cluster/cluster.json"
}

get_cpu_seconds() {
  awk '{print ($14 + $15) / 100}' "/proc/$(get_pid "$1")/stat"
}

# Waits until index building and compaction use less than a quarter of a core.
wait_until_idle() {
  local previous_seconds=-1 seconds
  while seconds=$(get_cpu_seconds "$1") && jq -en "$seconds - $previous_seconds > 0.5" >/dev/null; do
    previous_seconds=$seconds
    sleep 2
  done
}

# Arguments: the cores, the passage count, the options of `cluster up` as one word, and the files.
create_cluster() {
  local cores=$1 count=$2 options=$3
  shift 3
  mkdir -p "$directory"
  printf '%s\n' "$@" "--count=$count" >"$directory/corpus_arguments"
  "$driftless" bench corpus "$@" --count 200000 >"$directory/sample.jsonl"
  "$driftless" model fit "$directory/sample.jsonl" --output "$directory/model" >/dev/null
  # shellcheck disable=SC2086
  taskset -c "$cores" "$driftless" cluster up --directory "$cluster" --model "$directory/model" --gateways 1 \
    --controllers 1 --etcd-members 1 --node-threads 4 --base-port "$port" --enable-fault-injection $options >/dev/null
  "$driftless" bench corpus "$@" --count "$count" | "$driftless" load - --url "$url" 2>&1 | tail -n 1
}

measure_repair() {
  echo "$1: $("$script_directory/measure_repair.py" --url "$url" repair "${@:2}")"
  for node in 0 1 2; do
    wait_until_idle "node-$node"
  done
}

trap '"$driftless" cluster down --directory "$cluster" >/dev/null' EXIT
case $action in
  repair)
    count=$1
    create_cluster "$(format_cores 0 15)" "$count" "--shards 1 --replicas 3 --nodes 3" "${@:2}"
    for node in 0 1 2; do
      taskset -a -p -c "$(format_cores $((4 * node)) $((4 * node + 3)))" "$(get_pid "node-$node")" >/dev/null
      wait_until_idle "node-$node"
    done
    measure_repair "100 vectors of one replica" --replica 1 --stored-fraction "$(jq -n "100 / $count")"
    measure_repair "all replicas"
    measure_repair "one replica" --replica 1
    ;;
  prepare)
    create_cluster "$(format_cores 0 7)" $((2 * $1)) \
      "--shards 2 --replicas 1 --nodes 1 --controller-argument=--repair-limit=0" "${@:2}"
    curl --silent --fail "$url/v1/faults" --json '{"kind": "weights", "shard": 1, "stored_fraction": 1}' >/dev/null
    cp "$cluster/cluster.json" "$directory/prepared.json"
    ;;
  throttle)
    # `cluster up` would wait for the drifted shard, so each process is started by itself.
    jq --arg flag "${1:-}" '(.processes[] | select(.role == "node").argv) += ([$flag] - [""])' \
      "$directory/prepared.json" >"$cluster/cluster.json"
    for process in etcd-0:5:5 controller-0:5:5 node-0:0:3 gateway-0:4:4; do
      IFS=: read -r name first last <<<"$process"
      taskset -c "$(format_cores "$first" "$last")" "$driftless" cluster start --directory "$cluster" "$name" >/dev/null
    done
    sleep 3
    wait_until_idle node-0
    mapfile -t corpus_arguments <"$directory/corpus_arguments"
    taskset -c "$(format_cores 6 7)" "$script_directory/measure_throttle.py" --directory "$cluster" \
      --pair-count "${PAIR_COUNT:-3}" -- "${corpus_arguments[@]}" --mix 50,50,0 --check-count 0
    ;;
  *)
    echo "unknown action: $action; expected repair, prepare or throttle" >&2
    exit 2
    ;;
esac
