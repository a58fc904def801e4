#!/usr/bin/env bash
# Starts a local cluster, loads invented contracts, drifts one shard, and shows its exclusion and repair.
# The optional argument is the first of the 20 ports to use.
set -euo pipefail
cd "$(dirname "$0")/.."

base_port=${1:-7700}
export DRIFTLESS_URL=http://127.0.0.1:$base_port
query="termination for convenience of a supply of turbines"

scripts/build.sh
driftless=$PWD/build/driftless
work_directory=$(mktemp -d)
stop_cluster() {
  [[ ! -d "$work_directory/cluster" ]] || "$driftless" cluster down --directory "$work_directory/cluster" >/dev/null
  rm -rf "$work_directory"
}
trap stop_cluster EXIT

print_step() { printf '\n== %s\n' "$*"; }
print_answer() {
  jq -r '(.hits[] | "  \(.distance)  \(.id)  \(.text[:90])..."),
         "  partial: \(.partial), excluded shards: \(.shards.excluded | tojson)"' <<<"$1"
}
# Searches until "partial" equals $1, and prints that response.
wait_for_answer() {
  local answer deadline=$((SECONDS + 60))
  while ((SECONDS < deadline)); do
    answer=$("$driftless" search "$query" --k 5 --json)
    if grep -q "\"partial\":$1" <<<"$answer"; then
      echo "$answer"
      return
    fi
  done
  echo "no answer with partial: $1 within 60 s" >&2
  return 1
}

print_step "Fit a model on 200,000 invented passages"
scripts/generate_contracts.py --count 200000 >"$work_directory/passages.jsonl"
"$driftless" model fit "$work_directory/passages.jsonl" --output "$work_directory/model"

print_step "Start 4 shards with 3 replicas each, and load the passages"
"$driftless" cluster up --directory "$work_directory/cluster" --model "$work_directory/model" \
  --base-port "$base_port" --enable-fault-injection
"$driftless" load "$work_directory/passages.jsonl"

print_step "Search for \"$query\""
first_answer=$(wait_for_answer false)
print_answer "$first_answer"

shard=$(curl -fsS "$DRIFTLESS_URL/v1/passages/$(jq -r '.hits[0].id' <<<"$first_answer")" | jq .shard)
print_step "Add 2% noise to the weights of shard $shard, which holds the best hit, and re-embed its passages"
"$driftless" fault --kind weights --shard "$shard" --magnitude 0.02 --seed 1 --stored-fraction 1 >/dev/null &
fault_pid=$!
partial_answer=$(wait_for_answer true)
echo "The drift is detected, and the shard is left out:"
print_answer "$partial_answer"
wait "$fault_pid"

print_step "The cluster repairs the shard by itself"
"$driftless" status
last_answer=$(wait_for_answer false)

print_step "Search again"
print_answer "$last_answer"
[[ "$(jq .hits <<<"$last_answer")" == "$(jq .hits <<<"$first_answer")" ]]
echo "The answer is full, and identical to the first."
