#!/usr/bin/env bash
# Runs one node with one replica of each shard, and measures it through HTTP.
#
#   single_shard.sh up DIRECTORY COUNT FILE...   fits a model, starts the cluster, loads COUNT spliced passages
#   single_shard.sh run DIRECTORY [OPTION...]    runs `driftless bench run` with these further options
#   single_shard.sh node-ticks DIRECTORY         prints the node's processor time, in hundredths of a second
#   single_shard.sh down DIRECTORY               stops the cluster and keeps its data; `up` resumes it
#
# The node runs on NODE_CORES. The gateway, the controllers and etcd share GATEWAY_CORE. By default, SHARD_COUNT
# is 1 and PROFILE is mixed. MODEL replaces the fitted model, and SERVER_DRIFTLESS the binary that fits it and runs
# the servers. SCAN_KERNEL, such as avx2, restricts the node's instruction set.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../build/driftless}
server_driftless=${SERVER_DRIFTLESS:-$driftless}
node_cores=${NODE_CORES:-0-3}
gateway_cores=${GATEWAY_CORE:-4-5}
client_cores=${CLIENT_CORES:-6-$(($(nproc --all) - 1))}
profile=${PROFILE:-mixed}
port=${BASE_PORT:-7700}
action=${1:?expected up, run, node-ticks or down}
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

# Restarts the only process of the role $1 on the cores $2. The JSON array $3 replaces its kernel option.
restart_process() {
  local pid manifest=$directory/cluster/cluster.json
  pid=$(get_pids "$1")
  kill "$pid"
  while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.1; done
  jq --arg role "$1" --argjson options "$3" '(.processes[] | select(.role == $role) | .argv)
    |= map(select(startswith("--scan-kernel") | not)) + $options' "$manifest" >"$manifest.new"
  mv "$manifest.new" "$manifest"
  taskset -c "$2" "$server_driftless" cluster start --directory "$directory/cluster" "$1-0"
}

start_cluster() {
  taskset -c "$node_cores" "$server_driftless" cluster up --directory "$directory/cluster" --model "$directory/model" \
    --shards "${SHARD_COUNT:-1}" --replicas 1 --nodes 1 --gateways 1 --etcd-members 1 --base-port "$port" \
    --node-threads "$(taskset -c "$node_cores" nproc)"
  for pid in $(get_pids controller) $(get_pids etcd); do
    taskset --all-tasks --pid --cpu-list "$gateway_cores" "$pid" >/dev/null
  done
  # The gateway sizes its thread pools at start.
  restart_process gateway "$gateway_cores" '[]'
  if [[ -v SCAN_KERNEL ]] || grep -q -e --scan-kernel "$directory/cluster/cluster.json"; then
    restart_process node "$node_cores" "[${SCAN_KERNEL:+\"--scan-kernel=$SCAN_KERNEL\"}]"
  fi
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
  echo "node idle after $((SECONDS - start)) s"
}

print_node_size() {
  local count memory_kib disk_kib
  count=$(sed -n 's/^--count=//p' "$directory/corpus_arguments")
  memory_kib=$(awk '/RssAnon/ {print $2}' "/proc/$(get_pids node)/status")
  disk_kib=$(du -sk "$directory/cluster/node-0" | cut -f 1)
  echo "bytes per passage: $((memory_kib * 1024 / count)) of memory, $((disk_kib * 1024 / count)) of disk"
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
        run_client bench sources "$@" --profile "$profile" |
          "$server_driftless" model fit - --output "$directory/model" >/dev/null
      fi
      start_cluster
      run_client bench corpus --documents "$@" --profile "$profile" --count "$count" |
        taskset -c "$client_cores" "$server_driftless" load --documents - --url "http://127.0.0.1:$port"
      printf '%s\n' "$@" "--profile=$profile" "--count=$count" >"$directory/corpus_arguments"
    fi
    wait_until_node_is_idle
    print_node_size
    ;;
  run)
    mapfile -t corpus_arguments <"$directory/corpus_arguments"
    run_client bench run "${corpus_arguments[@]}" --model "$directory/model" --url "http://127.0.0.1:$port" "$@"
    ;;
  node-ticks)
    get_node_cpu_ticks
    ;;
  down)
    "$server_driftless" cluster down --directory "$directory/cluster"
    ;;
  *)
    echo "unknown action: $action; expected up, run, node-ticks or down" >&2
    exit 2
    ;;
esac
