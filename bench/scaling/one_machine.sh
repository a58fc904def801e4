#!/usr/bin/env bash
# Starts 400 shards x 3 replicas on 12 node processes, loads 2 million passages, and runs `driftless bench run`.
# Usage: one_machine.sh DIRECTORY FILE... [-- OPTION...]
# The options go to `bench run`, and $CLUSTER_OPTIONS to `cluster up`.
# DIRECTORY must not exist, and is removed at the end.
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
port=${BASE_PORT:-7700}
read -ra cluster_options <<<"${CLUSTER_OPTIONS:-}"
directory=${1:?expected a directory}
shift
files=()
while (($# > 0)) && [[ $1 != -- ]]; do
  files+=("$1")
  shift
done
corpus=("${files[@]}" --profile mixed --count 2000000)

mkdir "$directory"
trap '"$driftless" cluster down --directory "$directory/cluster" >&2; rm -r "$directory"' EXIT
"$driftless" bench sources "${files[@]}" --profile mixed | "$driftless" model fit - --output "$directory/model" >/dev/null
TIMEFORMAT='cluster up took %1R s'
time "$driftless" cluster up --directory "$directory/cluster" --model "$directory/model" --base-port "$port" \
  --shards 400 --replicas 3 --nodes 12 --gateways 2 --node-threads 2 "${cluster_options[@]}" >&2
"$driftless" bench corpus --documents "${corpus[@]}" | "$driftless" load --documents - --url "http://127.0.0.1:$port" >&2
"$driftless" bench run "${corpus[@]}" --model "$directory/model" --warmup 5 \
  --url "http://127.0.0.1:$port,http://127.0.0.1:$((port + 1))" "${@:2}"
