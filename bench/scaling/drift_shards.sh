#!/usr/bin/env bash
# Drifts COUNT whole shards at once, evenly spaced among SHARD_COUNT, with all their stored vectors.
# Usage: drift_shards.sh URL COUNT SHARD_COUNT
set -euo pipefail
url=$1 count=$2 shard_count=$3

for ((index = 0; index < count; index++)); do
  curl --silent --show-error --write-out ' after %{time_total} s\n' "$url/v1/faults" --data \
    "{\"kind\": \"weights\", \"shard\": $((index * shard_count / count)), \"stored_fraction\": 1, \"perturb_stored\": true}" &
done
wait
