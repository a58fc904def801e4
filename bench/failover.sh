#!/usr/bin/env bash
# Pauses and kills the primary and a secondary of one shard under open-loop load, and prints what clients saw.
#
#   failover.sh FILE...   splices 100,000 passages from these passage files
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../build/driftless}
port=${BASE_PORT:-7700}
url=http://127.0.0.1:$port
corpus=("${@:?expected passage files}" --profile mixed --count 100000)
directory=$(mktemp -d)
trap '"$driftless" cluster down --directory "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT

wait_until_verified() {
  until curl --silent "$url/v1/cluster" |
    jq --exit-status '.shards[0].replicas | all(.state == "verified") and .[0].primary' >/dev/null; do
    sleep 0.2
  done
}

# Sends signal $1 to node $2 during a run, and labels the result with $3.
measure_failure() {
  local pid
  pid=$(jq -r ".processes[] | select(.name == \"$2\") | .pid" "$directory/cluster/cluster.json")
  (sleep 6 && kill "-$1" "$pid") &
  "$driftless" bench run "${corpus[@]}" --model "$directory/model" --url "$url" --duration 10 --rate 1000 \
    --write-rate 2500 --max-in-flight 8000 2>"$directory/log" |
    jq -r --arg name "$3" '.steps[0] | "\($name): searches=\(.searches.count) full=\(.searches.full)"
      + " search_p99_ms=\(.searches.p99_ms) search_max_ms=\(.searches.answered_max_ms)"
      + " writes=\(.writes.count) acknowledged=\(.writes.full) write_max_ms=\(.writes.answered_max_ms)"'
  wait
  if [[ $1 == STOP ]]; then
    kill -CONT "$pid"
  else
    "$driftless" cluster start --directory "$directory/cluster" "$2" >/dev/null
  fi
  wait_until_verified
}

"$driftless" bench sources "${corpus[@]}" | "$driftless" model fit - --output "$directory/model" >/dev/null
"$driftless" cluster up --directory "$directory/cluster" --model "$directory/model" --shards 1 --gateways 1 \
  --etcd-members 1 --node-threads 2 --base-port "$port" >/dev/null
"$driftless" bench corpus --documents "${corpus[@]}" | "$driftless" load --documents - --url "$url" >/dev/null

measure_failure STOP node-1 "paused secondary"
measure_failure STOP node-0 "paused primary"
measure_failure KILL node-1 "killed secondary"
measure_failure KILL node-0 "killed primary"
