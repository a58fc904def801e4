#!/usr/bin/env bash
# Measures most figures of docs/performance.md, for two binaries in turn. It needs 32 idle cores, on which
# independent measurements run side by side. Each suite takes 5 to 10 minutes.
#
#   compare_releases.sh SUITE DIRECTORY OLD_BINARY NEW_BINARY FILE...
#
#   models     fits the models of the other suites, which need the same DIRECTORY
#   shard      one shard of 5 million passages
#   node       a node with 30 million passages
#   phrases    phrases, beside the mixed traffic of `shard`
#   requests   batch searches and walls
#   documents  document writes and backups, with the texts of the first FILE
#   faiss      NEW_BINARY beside FAISS, whose interpreter is FAISS_PYTHON
#
# OLD_BINARY is of 0.3.0 or later. For `faiss` it is of 0.2.0, the last release that fits a model of format 2.
#
# The logs stay in DIRECTORY/SUITE, and the data is stored under TMPDIR. SIZE_DIVISOR shrinks a trial's corpora and rates.
set -euo pipefail

suite=${1:?expected models, shard, node, phrases, requests, documents or faiss}
directory=$(realpath -m "${2:?expected a directory}")
declare -A binaries=([old]=$(realpath "${3:?expected the old binary}") [new]=$(realpath "${4:?expected the new binary}"))
mapfile -t files < <(realpath "${@:5}")
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
bench=$(dirname "$(realpath "$0")")
compare_builds=$bench/node/compare_builds.sh
divisor=${SIZE_DIVISOR:-1}
base_port=${BASE_PORT:-7000}
logs=$directory/$suite
rm -rf "$logs"
mkdir -p "$logs"
data=$(mktemp -d)
cd "$data"

stop_clusters() {
  for path in "$data"/*/cluster; do
    [[ ! -d $path ]] || "$compare_builds" down "${path%/cluster}" &
  done
  wait
  rm -rf "$data"
}
trap stop_clusters EXIT

# Prints $2 cores from the index $1 on. With fewer than 32 cores, the lists overlap.
list_cores() {
  local index selected=()
  for ((index = $1; index < $1 + $2; ++index)); do selected+=("${cores[index % ${#cores[@]}]}"); done
  (IFS=,; echo "${selected[*]}")
}

# Starts the command after $1 in the background, with its output in the log $1.
start_job() {
  { "${@:2}" || echo "failed: $1: $(tail -n 2 "$logs/$1.errors" | cut -c -200)"; } >"$logs/$1.log" 2>"$logs/$1.errors" &
}

# Joins the values of the lines "LABEL: NAME=VALUE..." that have the same label and name.
join_runs() {
  awk '{ split($0, parts, ": "); label = parts[1] }
    label == "failed" { print; next }
    !(label in names) { labels[++label_count] = label; names[label] = "" }
    { for (i = split(parts[2], pairs, " "); i > 0; --i) {
        split(pairs[i], pair, "="); key = label SUBSEP pair[1]
        if (key in values) values[key] = values[key] "," pair[2]
        else { values[key] = pair[2]; names[label] = pair[1] " " names[label] } } }
    END { for (i = 1; i <= label_count; ++i) {
        line = labels[i] ":"; count = split(names[labels[i]], keys, " ")
        for (j = 1; j <= count; ++j) line = line " " keys[j] "=" values[labels[i], keys[j]]
        print line } }' "$@"
}

fit_model() {
  "${binaries[$1]}" bench sources "${files[@]}" --profile "$2" |
    "${binaries[$1]}" model fit - --output "$directory/$1-$3.model" "${@:4}" >/dev/null
}

# Arguments: version, name, port offset, passage count and profile.
load_cluster() {
  MODEL=$directory/$1-$5.model PROFILE=$5 "$compare_builds" load "$1-$2" "${binaries[$1]}" $((base_port + $3)) \
    $(($4 / divisor)) "${files[@]}" | sed -E "s/.*: (loaded|idle) [a-z]+ ([0-9]+) s/$1 load: \1_s=\2/"
}

# Gives the node $2 cores from the index $1 on, the gateway the next two, and the client four more.
assign_cores() {
  NODE_CORES=$(list_cores "$1" "$2") GATEWAY_CORES=$(list_cores $(($1 + $2)) 2) CLIENT_CORES=$(list_cores $(($1 + $2 + 2)) 4)
  export NODE_CORES GATEWAY_CORES CLIENT_CORES
}

pin_clusters() {
  for version in old new; do "$compare_builds" pin "$version-$1" "${@:2}"; done
}

# Arguments: label, name of the clusters, action, rate and the options of `bench run`.
measure_pair() {
  "$compare_builds" "$3" $(($4 / divisor)) "old-$2" "new-$2" -- --threads 3 "${@:5}" |
    sed -E "s/-$2:/ $1:/; s/(p99_ms=[0-9]+\.[0-9])[0-9]*/\1/"
}

get_node_pid() {
  jq '.processes[] | select(.role == "node") | .pid' "$1/cluster/cluster.json"
}

print_size() {
  local count memory_kib disk_kib
  count=$(sed -n 's/^--count=//p' "$1/corpus_arguments")
  memory_kib=$(awk '/RssAnon/ {print $2}' "/proc/$(get_node_pid "$1")/status")
  disk_kib=$(du -sk "$1/cluster/node-0" | cut -f 1)
  echo "${1%-*} bytes: memory=$((memory_kib * 1024 / count)) disk=$((disk_kib * 1024 / count))"
}

# The time runs from the start of the killed node until its first full answer.
measure_restart() {
  local pid start_us
  pid=$(get_node_pid "$1")
  kill -KILL "$pid"
  while [[ -e /proc/$pid/fd/0 ]]; do sleep 0.05; done
  start_us=${EPOCHREALTIME/./}
  taskset -c "$NODE_CORES" "$(<"$1/binary")" cluster start --directory "$1/cluster" node-0 >/dev/null
  until curl --silent --fail --json '{"query": "termination", "allow_partial": false}' "$(<"$1/url")/v1/search" >/dev/null; do
    ((${EPOCHREALTIME/./} - start_us < 180000000)) || return 1
    sleep 0.1
  done
  echo "${1%-*} restart: ms=$(((${EPOCHREALTIME/./} - start_us) / 1000))"
}

check_answers() {
  "$compare_builds" check "$1" | sed -E 's/-[a-z0-9]+:/ answers:/'
}

measure_mixed() {
  assign_cores 0 4
  pin_clusters mixed
  STEP_SECONDS=2 measure_pair mixed mixed capacity 5000
  STEP_SECONDS=5 measure_pair time mixed time 3000
}

measure_mixed_and_restarts() {
  measure_mixed
  for version in old new; do print_size "$version-mixed"; done
  for _ in 1 2 3; do
    for version in old new; do measure_restart "$version-mixed"; done
  done
}

measure_large_results() {
  assign_cores 10 4
  pin_clusters filtered
  STEP_SECONDS=2 measure_pair k=100 filtered capacity 1200 --k 100
  STEP_SECONDS=2 measure_pair conjunctions filtered capacity 5000 --filter-kind conjunction
}

measure_stale() {
  assign_cores 20 4
  pin_clusters stale
  STEP_SECONDS=2 measure_pair stale stale capacity 5000
}

measure_faiss() {
  assign_cores 0 4
  "$compare_builds" pin new-faiss
  taskset -c "$(list_cores 6 6)" "${FAISS_PYTHON:-python3}" "$bench/peers/compare_with_faiss.py" new-faiss corpus.codes queries.codes |
    jq -r '"\(.system // "faiss") \(.in_flight // ""): " + (del(.system, .in_flight) | to_entries
      | map("\(.key)=\(.value | if type == "number" then . * 1000 | round / 1000 else gsub(" "; "+") end)") | join(" "))'
}

embed_for_faiss() {
  local corpus=("${files[@]}" --profile mixed --count $((2000000 / divisor)))
  local embed=("${binaries[old]}" model embed - --model "$directory/old-format2.model" --output)
  fit_model old mixed format2 --format 2
  "${binaries[new]}" bench corpus "${corpus[@]}" | "${embed[@]}" corpus.codes >&2
  "${binaries[new]}" bench queries "${corpus[@]}" --requests | jq -c '{id: "query", text: .query}' | "${embed[@]}" queries.codes >&2
}

measure_large_node() {
  assign_cores 0 6
  pin_clusters large --batch-interval-ms=2.3
  STEP_SECONDS=5 measure_pair mixed large time 1500 --k 5
  STEP_SECONDS=5 measure_pair conjunctions large time 1000 --k 5 --filter-kind conjunction
  for version in old new; do print_size "$version-large"; done
}

measure_large_restart() {
  assign_cores "$2" 6
  measure_restart "$1-large"
  sleep 5
  print_size "$1-large"
}

# Arguments: version, port offset and index of the first core.
measure_phrases() {
  assign_cores "$3" 4
  "$compare_builds" pin "$1-phrases"
  taskset -c "$CLIENT_CORES" python3 "$bench/words/measure_phrases.py" "${files[@]}" --count $((5000000 / divisor)) \
    --address "127.0.0.1:$((base_port + $2))" --driftless "${binaries[$1]}" | tee -a "$logs/phrases-$1.txt" | sed -E "
    s/'(distinct|scope)': 'document'|[{}'\"]| ms| \(.*\)$//g; s/^plain search //
    s/^(count [0-9]+ pairs|beside .*): .* ([0-9.]+), slowest ([0-9.]+)$/\1=\2\/\3/
    s/: ([^ ]+ in|median) ([0-9.]+).*/=\2/; s/[,: ]+/_/g; s/^([a-z]+)_(.*[^_])?_?=/$1 \1: \2=/; s/: =/: documents=/"
}

# Both binaries run at once, and exchange their cores after each run.
measure_phrase_pairs() {
  for run in 1 2 3; do
    start_job "phrases-$run-old" measure_phrases old 200 $((10 + run % 2 * 10))
    start_job "phrases-$run-new" measure_phrases new 300 $((20 - run % 2 * 10))
    wait
  done
}

# The capacity is the rate of answers under overload.
measure_batch_share() {
  local options capacity
  mapfile -t options <"$1-batch/corpus_arguments"
  options+=(--url "$(<"$1-batch/url")" --model "$1-batch/model" --check-count 0 --duration 8)
  capacity=$(taskset -c "$CLIENT_CORES" "${binaries[$1]}" bench run "${options[@]}" --threads 3 --write-rate 0 \
    --rate $((24000 / divisor)) --max-in-flight 256 | jq '.steps[0].searches.full_per_s | round')
  echo "$1 batch: capacity=$capacity"
  for timeout_ms in 10000 1000; do
    DRIFTLESS=${binaries[$1]} taskset -c "$CLIENT_CORES" "$bench/scaling/priorities.sh" "$capacity" $((capacity / 3)) \
      "${options[@]}" --timeout-ms "$timeout_ms" | jq -r --arg name "$1 batch $timeout_ms" '"\($name): " +
      "share=\(.batch_share_of_remaining_capacity * 100 | round) p99=\(.interactive.answered_p99_ms | round) " +
      "missed=\(.interactive.count - .interactive.full)"'
  done
}

measure_batch_shares() {
  assign_cores 0 4
  pin_clusters batch
  for _ in 1 2 3; do
    for version in old new; do measure_batch_share "$version"; done
  done
}

# Arguments: version, index of the first core, passage count, shard count, search rate and write rate.
measure_walls() {
  local name=$1-walls-$4
  mkdir "$name"
  cp "$directory/$1-mixed.model" "$name/model"
  DRIFTLESS=${binaries[$1]} BASE_PORT=$((base_port + 20 * $2)) NODE_COUNT=1 DURATION_SECONDS=10 taskset -c "$(list_cores "$2" 5)" \
    "$bench/security/measure_walls.sh" "$name" $(($3 / divisor)) "${@:4}" "${files[@]}" | tee "$logs/$name.txt" |
    awk -v label="$1 walls $4" '$2 !~ /^(open|walled):$/ { print "failed: " label ": " $0; next }
      { for (i = 1; i <= NF; ++i) {
        if ($i == "wrong,") { wrong += $(i - 3); checked += $(i - 1) }
        if ($i == "p99") p99_ms = $(i + 1) } }
      { printf "%s %s: %s_us=%d", label, $1, substr($2, 1, length($2) - 1), $3 }
      $1 == "writes" { printf " %s_p99=%.0f", substr($2, 1, length($2) - 1), p99_ms }
      $2 == "walled:" && match($0, /"p50_ms":[0-9.]+/) { split(substr($0, RSTART, RLENGTH), pair, ":"); printf " change_ms=%.0f", pair[2] }
      { print "" }
      END { print label ": wrong=" wrong " checked=" checked }'
}

# Arguments: version, index of the first core, core count, shard count and the options of document_costs.py.
measure_documents() {
  taskset -c "$(list_cores "$2" "$3")" python3 "$bench/document_costs.py" "${binaries[$1]}" "$directory/$1-mixed.model" "${files[0]}" \
    --base-port $((base_port + 25 * $2)) --shards "${@:4}" | jq -r --arg name "$1 $4" '"\($name): " + (
    to_entries | map("\(.key | sub("_median"; ""))=\(.value | if . > 100 then round else . * 10 | round / 10 end)") | join(" "))'
}

measure_backups() {
  taskset -c "$(list_cores 24 8)" python3 "$bench/backup/measure_backups.py" "${binaries[$1]}" "$directory/$1-mixed.model" "${files[0]}" \
    --base-port $((base_port + 600)) --documents $((5000 / divisor)) | jq -r --arg version "$1" '
    select(.step | IN("backup", "increment", "restore")) | . as $figures | "\($version) \(.step): " +
    (["seconds", "bytes", "search_p99_ms"] | map(select(in($figures)) | "\(.)=\($figures[.])") | join(" "))'
}

measure_writes() {
  measure_documents "$1" 0 8 4 --measure writes
  measure_documents "$1" 0 8 4 --measure large
  measure_documents "$1" 0 8 400 --measure writes
  measure_documents "$1" 0 4 400 --measure small-files
}

case $suite in
  models)
    for version in old new; do
      for profile in mixed stale; do start_job "$version-$profile" fit_model "$version" "$profile" "$profile"; done
    done
    ;;
  shard)
    offset=0
    for version in old new; do
      for name in mixed filtered stale; do
        start_job "load-$version-$name" load_cluster "$version" "$name" "$offset" 5000000 "${name/filtered/mixed}"
        offset=$((offset + 100))
      done
    done
    wait
    for name in mixed_and_restarts large_results stale; do start_job "$name" "measure_$name"; done
    wait
    for name in {old,new}-{mixed,filtered,stale}; do start_job "check-$name" check_answers "$name"; done
    ;;
  node)
    export SHARD_COUNT=6 NODE_THREADS=6
    start_job load-old load_cluster old large 0 30000000 mixed
    start_job load-new load_cluster new large 100 30000000 mixed
    wait
    start_job large measure_large_node
    wait
    start_job restart-old measure_large_restart old 0
    start_job restart-new measure_large_restart new 6
    taskset --pid --cpu-list "$(list_cores 12 20)" $$ >/dev/null
    for name in {old,new}-large; do start_job "check-$name" check_answers "$name"; done
    ;;
  phrases)
    start_job load-old load_cluster old mixed 0 5000000 mixed
    start_job load-new load_cluster new mixed 100 5000000 mixed
    start_job load-old-phrases load_cluster old phrases 200 5000000 mixed
    start_job load-new-phrases load_cluster new phrases 300 5000000 mixed
    wait
    start_job phrases measure_phrase_pairs
    start_job mixed measure_mixed
    wait
    for name in {old,new}-mixed; do start_job "check-$name" check_answers "$name"; done
    ;;
  requests)
    start_job load-old load_cluster old batch 0 5000000 mixed
    start_job load-new load_cluster new batch 100 5000000 mixed
    wait
    start_job batch measure_batch_shares
    start_job walls-4-old measure_walls old 10 400000 4 400 200
    start_job walls-4-new measure_walls new 15 400000 4 400 200
    start_job walls-400-old measure_walls old 20 200000 400 150 100
    start_job walls-400-new measure_walls new 25 200000 400 150 100
    ;;
  documents)
    for run in 1 2 3; do
      for version in old new; do
        start_job "$run-$version-writes" measure_writes "$version"
        start_job "$run-$version-loads" measure_documents "$version" 8 8 4 --measure loads
        start_job "$run-$version-changes" measure_documents "$version" 16 8 4 --measure changes
        start_job "$run-$version-backups" measure_backups "$version"
        wait
      done
    done
    ;;
  faiss)
    start_job load-faiss load_cluster new faiss 0 2000000 mixed
    start_job load-codes embed_for_faiss
    wait
    start_job faiss measure_faiss
    wait
    start_job check-new-faiss check_answers new-faiss
    ;;
  *)
    echo "unknown suite: $suite; expected models, shard, node, phrases, requests, documents or faiss" >&2
    exit 2
    ;;
esac
wait
join_runs "$logs"/*.log
! grep -qE '^failed|wrong=[1-9]' "$logs"/*.log
