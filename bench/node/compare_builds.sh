#!/usr/bin/env bash
# Measures several builds of a single node in turn, through HTTP on the mixed or stale profile.
#
#   compare_builds.sh load DIRECTORY BINARY PORT COUNT FILE...  starts a cluster, and loads it on all cores
#   compare_builds.sh pin DIRECTORY [GATEWAY_OPTION...]         moves it to NODE_CORES and GATEWAY_CORES
#   compare_builds.sh time RATE DIRECTORY... -- [OPTION...]     processor time per search at that rate
#   compare_builds.sh capacity RATE DIRECTORY... -- [OPTION...] the highest rate, searched from that one on
#   compare_builds.sh check DIRECTORY                           compares the saved answers with an exhaustive scan
#   compare_builds.sh down DIRECTORY
#
# `load` reads MODEL, PROFILE, SHARD_COUNT and NODE_THREADS. Each build generates its own corpus and traffic. The
# OPTIONs are those of `driftless bench run`, which runs on CLIENT_CORES, RUN_COUNT times for each directory.
set -euo pipefail

step_seconds=${STEP_SECONDS:-4}
loader_count=3
action=${1:?expected load, pin, time, capacity, check or down}
shift

select_cluster() {
  directory=$1
  manifest=$directory/cluster/cluster.json
  binary=$(<"$directory/binary")
  url=$(<"$directory/url")
  mapfile -t corpus <"$directory/corpus_arguments"
}

get_pids() {
  jq -r ".processes[] | select(.role == \"$1\") | .pid" "$manifest"
}

get_cpu_microseconds() {
  awk '{printf "%.0f", ($14 + $15) * 10000}' "/proc/$(get_pids "$1")/stat"
}

run_traffic() {
  taskset -c "$CLIENT_CORES" "$binary" bench run "${corpus[@]}" --model "$directory/model" --url "$url" --warmup 1 \
    --duration "$step_seconds" --check-count 30 --answer-log "$(mktemp "$directory/answers.XXXXXX")" "$@" 2>>"$directory/client.log"
}

load_corpus() {
  local count=$1 part pids=() start=$SECONDS format=()
  [[ $("$binary" bench corpus --help) != *--documents* ]] || format=(--documents)
  for ((part = 0; part < loader_count; ++part)); do
    "$binary" bench corpus "${corpus[@]}" "${format[@]}" --begin $((count / 50 * part / loader_count * 50)) \
      --end $((count / 50 * (part + 1) / loader_count * 50)) 2>/dev/null |
      "$binary" load "${format[@]}" - --url "$url" &>"$directory/load-$part.log" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
  echo "$directory: loaded in $((SECONDS - start)) s"
}

# The first searches end the load's deferral of merges.
wait_until_node_is_idle() {
  local start=$SECONDS time
  "$binary" bench run "${corpus[@]}" --url "$url" --rate 20 --warmup 0 --duration 1 --write-rate 0 --check-count 0 &>/dev/null || true
  while ((SECONDS - start < ${IDLE_TIMEOUT_SECONDS:-180})); do
    time=$(get_cpu_microseconds node)
    sleep 2
    (($(get_cpu_microseconds node) - time >= 1000000)) || break
  done
  echo "$directory: idle after $((SECONDS - start)) s"
}

# The gateway sizes its thread pools at start.
pin_processes() {
  local pid
  taskset --all-tasks --pid --cpu-list "$NODE_CORES" "$(get_pids node)" >/dev/null
  for pid in $(get_pids controller) $(get_pids etcd); do
    taskset --all-tasks --pid --cpu-list "$GATEWAY_CORES" "$pid" >/dev/null
  done
  pid=$(get_pids gateway)
  kill "$pid"
  while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.1; done
  jq '(.processes[] | select(.role == "gateway") | .argv) += $ARGS.positional' "$manifest" --args -- "$@" >"$manifest.new"
  mv "$manifest.new" "$manifest"
  taskset -c "$GATEWAY_CORES" "$binary" cluster start --directory "$directory/cluster" gateway-0 >/dev/null
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors "$url/readyz" >/dev/null
}

# Includes the node's writes and background work.
measure_time() {
  local start=$((EPOCHSECONDS + 2)) node_time gateway_time search_count=$((rate * (step_seconds - 1)))
  run_traffic --rate "$rate" --start-time "$start" "$@" >"$directory/report.json" &
  while ((EPOCHSECONDS <= start)); do sleep 0.01; done
  node_time=$(get_cpu_microseconds node)
  gateway_time=$(get_cpu_microseconds gateway)
  sleep $((step_seconds - 1))
  node_time=$(($(get_cpu_microseconds node) - node_time))
  gateway_time=$(($(get_cpu_microseconds gateway) - gateway_time))
  wait $!
  echo "$directory: node_us=$((node_time / search_count)) gateway_us=$((gateway_time / search_count))" \
    "$(jq -r '.steps[0].searches | "full_share=\(.full_share * 1000 | floor / 1000) p99_ms=\(.answered_p99_ms)"' "$directory/report.json")"
}

measure_capacity() {
  echo "$directory: capacity_per_s=$(run_traffic --rate "$rate" --find-capacity "$@" | jq .capacity_per_s)"
}

case $action in
  load)
    mkdir -p "$1"
    realpath "$2" >"$1/binary"
    echo "http://127.0.0.1:$3" >"$1/url"
    printf '%s\n' "${@:5}" "--profile=${PROFILE:-mixed}" "--count=$4" >"$1/corpus_arguments"
    cp "${MODEL:?expected the path of a model in MODEL}" "$1/model"
    select_cluster "$1"
    "$binary" cluster up --directory "$directory/cluster" --model "$directory/model" --shards "${SHARD_COUNT:-1}" \
      --replicas 1 --nodes 1 --gateways 1 --etcd-members 1 --base-port "$3" --node-threads "${NODE_THREADS:-4}" >/dev/null
    load_corpus "$4"
    wait_until_node_is_idle
    ;;
  pin)
    select_cluster "$1"
    pin_processes "${@:2}"
    ;;
  time | capacity)
    rate=$1
    directories=()
    for shift_count in $(seq 2 $#); do
      [[ ${!shift_count} != -- ]] || break
      directories+=("${!shift_count}")
    done
    for ((run = 1; run <= ${RUN_COUNT:-3}; ++run)); do
      for name in "${directories[@]}"; do
        select_cluster "$name"
        "measure_$action" --query-seed "$run" "${@:${#directories[@]}+3}"
      done
    done
    ;;
  check)
    select_cluster "$1"
    logs=("$directory"/answers.*)
    "$binary" bench check "${corpus[@]}" --model "$directory/model" "${logs[@]/#/--answer-log=}" 2>>"$directory/client.log" |
      jq -r --arg directory "$directory" '"\($directory): checked=\(.check.checked) wrong=\(.check.wrong)"'
    ;;
  down)
    select_cluster "$1"
    "$binary" cluster down --directory "$directory/cluster" >/dev/null
    ;;
  *)
    echo "unknown action: $action; expected load, pin, time, capacity, check or down" >&2
    exit 2
    ;;
esac
