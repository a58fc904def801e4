#!/usr/bin/env bash
# Runs one node with one replica of each shard, and measures it through HTTP on the mixed profile.
#
#   single_shard.sh up DIRECTORY COUNT FILE...   fits a model, starts the cluster, loads COUNT spliced passages
#   single_shard.sh run DIRECTORY [OPTION...]    runs `driftless bench run` with these further options
#   single_shard.sh down DIRECTORY               stops the cluster and keeps its data; `up` resumes it
#
# The node runs on NODE_CORES. The gateway, the controllers and etcd share GATEWAY_CORE. SHARD_COUNT is 1 by
# default. MODEL replaces the fitted model, and SERVER_DRIFTLESS the binary of the servers.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../build/driftless}
server_driftless=${SERVER_DRIFTLESS:-$driftless}
node_cores=${NODE_CORES:-0-3}
gateway_core=${GATEWAY_CORE:-4}
client_cores=${CLIENT_CORES:-5-$(($(nproc --all) - 1))}
port=${BASE_PORT:-7700}
action=${1:?expected up, run or down}
directory=${2:?expected a directory}
shift 2

run_client() {
  taskset -c "$client_cores" "$driftless" "$@"
}

get_pids() {
  jq -r ".processes[] | select(.role == \"$1\") | .pid" "$directory/cluster/cluster.json"
}

get_node_cpu_ticks() {
  awk '{print $14 + $15}' "/proc/$(get_pids node)/stat"
}

start_cluster() {
  taskset -c "$node_cores" "$server_driftless" cluster up --directory "$directory/cluster" --model "$directory/model" \
    --shards "${SHARD_COUNT:-1}" --replicas 1 --nodes 1 --gateways 1 --etcd-members 1 --base-port "$port" \
    --node-threads "$(taskset -c "$node_cores" nproc)"
  for pid in $(get_pids controller) $(get_pids etcd); do
    taskset --all-tasks --pid --cpu-list "$gateway_core" "$pid" >/dev/null
  done
  # The gateway sizes its thread pools at start.
  local gateway_pid
  gateway_pid=$(get_pids gateway)
  kill "$gateway_pid"
  while [[ -e /proc/$gateway_pid/fd/0 ]]; do sleep 0.1; done
  taskset -c "$gateway_core" "$server_driftless" cluster start --directory "$directory/cluster" gateway-0
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors "http://127.0.0.1:$port/readyz" >/dev/null
}

# Waits until compaction and index building use less than half a core, for two minutes at most.
wait_until_node_is_idle() {
  local start=$SECONDS ticks
  for _ in {1..60}; do
    ticks=$(get_node_cpu_ticks)
    sleep 2
    (($(get_node_cpu_ticks) - ticks >= 100)) || break
  done
  echo "node idle after $((SECONDS - start)) s; $(grep RssAnon "/proc/$(get_pids node)/status")"
}

case $action in
  up)
    if [[ -e $directory/corpus_arguments ]]; then
      start_cluster
    else
      count=${1:?expected a passage count}
      shift
      mkdir -p "$directory"
      if [[ -v MODEL ]]; then
        cp "$MODEL" "$directory/model"
      else
        run_client bench sources "$@" --profile mixed | "$driftless" model fit - --output "$directory/model" >/dev/null
      fi
      start_cluster
      run_client bench corpus "$@" --profile mixed --count "$count" |
        taskset -c "$client_cores" "$server_driftless" load - --url "http://127.0.0.1:$port"
      printf '%s\n' "$@" --profile=mixed "--count=$count" >"$directory/corpus_arguments"
    fi
    wait_until_node_is_idle
    ;;
  run)
    mapfile -t corpus_arguments <"$directory/corpus_arguments"
    run_client bench run "${corpus_arguments[@]}" --model "$directory/model" --url "http://127.0.0.1:$port" "$@"
    ;;
  down)
    "$server_driftless" cluster down --directory "$directory/cluster"
    ;;
  *)
    echo "unknown action: $action; expected up, run or down" >&2
    exit 2
    ;;
esac
