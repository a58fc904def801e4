#!/usr/bin/env bash
# Writes the inputs of these experiments: make_codes.sh DIRECTORY COUNT FILE...
#
# corpus.codes holds COUNT spliced passages, and real.codes the passages that they were spliced from. The
# queries in mix.codes (keywords and pasted clauses) come from the other documents. off_topic.codes holds
# everyday words, and random.codes uniform components in [-19, 19].
set -euo pipefail

driftless=${DRIFTLESS:-$(dirname "$0")/../../build/driftless}
directory=${1:?expected a directory}
count=${2:?expected a passage count}
shift 2
mkdir -p "$directory"

embed_passages() {
  "$driftless" model embed --model "$directory/model" - --output "$directory/$1.codes"
}

"$driftless" bench corpus "$@" --count 200000 | "$driftless" model fit - --output "$directory/model" >/dev/null
"$driftless" bench corpus "$@" --count "$count" | embed_passages corpus
"$driftless" bench sources "$@" | embed_passages real
"$driftless" bench queries "$@" --query-count 20000 --mix 1,1,0 | embed_passages mix
"$driftless" bench queries "$@" --query-count 20000 --mix 0,0,1 | embed_passages off_topic
head -c $((2048 * 128)) /dev/urandom | LC_ALL=C tr '\000-\377' "$(for _ in {1..7}; do printf '%s' '\000-\023\355-\377'; done)" \
  >"$directory/random.codes"
