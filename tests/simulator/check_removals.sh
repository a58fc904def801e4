#!/usr/bin/env bash
# Shows that the simulator can fail: removes one safety mechanism at a time from a copy of the sources, and
# expects a scripted test or a random run to notice. The tests must pass on the unchanged sources.
# Usage: tests/simulator/check_removals.sh [SEED_COUNT [PART_INDEX PART_COUNT]]
# A part checks the removals whose index modulo PART_COUNT is PART_INDEX. Parts can run concurrently.
set -euo pipefail

seed_count=${1:-2000}
part_index=${2:-0}
part_count=${3:-1}
seeds_per_batch=100
repository=$(cd "$(dirname "$0")/../.." && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
git -C "$repository" ls-files -z | tar -C "$repository" --null -T - -c | tar -C "$copy" -x
cd "$copy"
cp -r src original_src
export CCACHE_BASEDIR=$copy CCACHE_NOHASHDIR=1
cmake -S . -B build -G Ninja -DDRIFTLESS_BUILD_TESTS=ON -DCMAKE_UNITY_BUILD=OFF >/dev/null
removal_index=0
missed_count=0
edited_files=()

is_in_part() { ((removal_index % part_count == part_index)); }

# Replaces the text $2, which must occur exactly once, with $3 in src/$1.
replace_text() {
  is_in_part || return 0
  local file=src/$1 content
  content=$(<"$file")
  [[ $content == *"$2"* ]] || { echo "$file no longer contains: $2" >&2; exit 2; }
  [[ $content != *"$2"*"$2"* ]] || { echo "$file contains more than once: $2" >&2; exit 2; }
  printf '%s\n' "${content/"$2"/"$3"}" >"$file"
  edited_files+=("$file")
}

build_targets() { cmake --build build --target "$@" >build.log || { cat build.log >&2; exit 2; }; }

build_targets simulate
cp build/tests/simulator/simulate original_simulate

# Runs the tests of the program build/tests/$1 that match $2, up to the first failure.
run_tests() {
  build_targets "${1##*/}"
  "build/tests/$1" --gtest_filter="$2" --gtest_fail_fast >tests.log 2>&1 && return
  # The test that failed or crashed is the last to start before the first failure.
  failure=$(sed -n 's/^\[ RUN      \] //p; /^\[  FAILED  \]/q' tests.log | tail -n 1)
  return 1
}

# Runs the scripted tests, then the seeds, up to the first failure. The arguments are passed to the simulator.
run_simulator() {
  run_tests simulator/simulator_test '-RandomRun.*' || return
  build_targets simulate
  for ((seed = 1; seed <= seed_count; seed += seeds_per_batch)); do
    build/tests/simulator/simulate --seed "$seed" --count "$seeds_per_batch" "$@" >seeds.log 2>&1 && continue
    failure=$(grep -m 1 '^seed [0-9]' seeds.log) || { cat seeds.log >&2; exit 2; }
    # A seed that fails on the unchanged sources too shows nothing about the removal.
    ./original_simulate --seed "$seed" --count "$seeds_per_batch" "$@" >seeds.log 2>&1 || true
    grep -qxF "$failure" seeds.log || return 1
  done
}

# Runs the command that follows $1 on the edited sources, reports the outcome under the name $1, and restores them.
expect_failure() {
  if is_in_part; then
    if "${@:2}"; then
      echo "== $1: MISSED"
      missed_count=$((missed_count + 1))
    else
      echo "== $1: caught by $failure"
    fi
    for file in "${edited_files[@]}"; do cp "original_$file" "$file"; done
    edited_files=()
  fi
  removal_index=$((removal_index + 1))
}

# Arguments: the removal's name, then options of the simulator.
check_removal() { expect_failure "$1" run_simulator "${@:2}"; }
# Arguments: the removal's name, the module, the test filter, and the program's directory below build/tests.
check_unit_removal() { expect_failure "$1" run_tests "${4:-.}/$2_test" "$3"; }
check_document_removal() { check_unit_removal "$1" gateway 'DocumentSimulation*:FilterChangeSimulation*'; }
check_split_removal() { check_unit_removal "$1" gateway 'SplitSimulation*'; }
check_upgrade_removal() { check_unit_removal "$1" simulator 'ReleaseUpgradeSimulation*' simulator; }
check_request_removal() { check_unit_removal "$1" request_simulator '*Simulation*' simulator/requests; }
check_conflict_removal() { check_unit_removal "$1" repair 'WriteConflicts*:EntryFootprint*'; }

replace_text replication/secondary.cpp 'std::min(matched_position_, log_.get_durable_position())' 'matched_position_'
check_removal "fsync before a secondary's acknowledgement"

replace_text replication/read_quorum.cpp 'compute_majority_value(&Peer::confirmed_fence, sent_fence_)' 'sent_fence_'
check_removal "read fence"

replace_text replication/replica.cpp 'primary_->compute_acknowledged_position(get_visible_position())' 'get_visible_position()'
check_removal "visibility on every in-sync member before an acknowledgement"

replace_text replication/replica.cpp 'indexed_position_, get_visible_position())' 'indexed_position_, indexed_position_)'
check_removal "visibility to scans before a secondary reports an entry as visible"

replace_text replication/primary.cpp 'position >= no_op_position_ ?' 'true ?'
check_removal "published eviction before an acknowledgement without the evicted member"

replace_text replication/pending_reads.cpp 'position <= status.stable_position' 'true'
check_removal "stable position before a read's reply"

replace_text replication/replica.cpp 'std::max(admission_position_, quorum_.get_served_position())' 'admission_position_'
check_removal "repeating a scan that is behind a written-back position"

replace_text replication/pending_reads.cpp 'stale_scans_.front().required_position <= actions.visible_position' 'true'
check_removal "visible written-back position before a repeated scan"

replace_text replication/replica.cpp 'std::max(admission_position_,' 'std::max(LogPosition{},'
check_removal "visible admission before a scan that runs beside its fence"

replace_text replication/log_survey.cpp 'is_in_sync(activated_.members(), node, report->incarnation())' \
  'std::ranges::count(list_serving_nodes(current_), node) != 0'
check_removal "incarnation check"

# Only the first epoch keeps its no-op, because position 0 means that an epoch is not prepared.
replace_text replication/primary.cpp 'log_.append(std::move(no_op));' \
  'if (no_op_position_ == LogPosition{1}) { log_.append(std::move(no_op)); } else { no_op_position_ = no_op_position_ - 1; }'
replace_text replication/log_survey.cpp 'best_node)) < get_committed_point()' 'best_node)) < LogPoint{}'
check_removal "epoch no-op"

replace_text replication/log_survey.cpp 'evidence_.committed' 'LogPoint{}'
check_removal "recorded commit position"

replace_text replication/planner.cpp 'update_recoveries(current_, survey_, next);' ''
check_removal "recorded recoveries, which reveal a forked log"

replace_text replication/replica.cpp 'is_unassigned_ && is_log_superseded()' 'is_unassigned_'
check_removal "later activation before a replica is deleted"

replace_text replication/planner.cpp ' && !survey_.can_old_quorum_survive(nodes)' ''
check_removal "distrust of a process that started without the log"

replace_text replication/log_survey.cpp '(report->predecessor().is_copy() &&' '(false &&'
check_removal "distrust of a process that started on a current copy"

replace_text replication/log_survey.cpp ' || are_only_copies_complete()' ''
check_removal "waiting for an absent member when only copies have restarted"

replace_text replication/deduplication.cpp 'if (request_id.empty())' 'if (true)'
check_removal "retry deduplication"

replace_text replication/replica.cpp 'collect_apply(ReplicaActions& actions) {
    const LogPosition position = std::min(quorum_.get_published_position(),' 'collect_apply(ReplicaActions& actions) {
    const LogPosition position = std::min(quorum_.get_committed_position(),'
check_removal "publication before apply"

replace_text replication/replica.cpp 'if (is_activated(configuration_))' 'if (quorum_.is_member())'
check_removal "recorded activation before commit"

replace_text replication/planner.cpp 'activated_.epoch() == 0 || !is_published' 'activated_.epoch() == 0 || (false && is_published)'
check_removal "published activation before a membership change"

replace_text replication/planner.cpp 'required_primary_ = survey_.find_later_log(list_base_voters());' ''
check_removal "preferring a log beyond the activated epoch after a restore of etcd" --restore-etcd

replace_text replica/vectors/repair_tracker.cpp 'std::max(required_position_, position)' 'std::min(LogPosition{}, position)'
check_removal "catching up with the log before a repaired index serves"

replace_text replication/log_survey.cpp 'committed.epoch == epoch && !is_rolled_back' 'false && is_rolled_back'
check_removal "distrust of a process that started on an outdated copy"

replace_text replication/read_quorum.cpp ' || confirmed_fence_ == sent_fence_)) {' ') && started_fence_ > confirmed_fence_) {'
check_removal "fence of a resumed replica before its first read"

replace_text replication/replica.cpp ' || is_overloaded()' ''
check_removal "eviction by a primary that has too many pending bytes" --suspend-repairs

replace_text replication/log_survey.cpp 'best_node && is_confirmed_by_closed_log' 'false && is_confirmed_by_closed_log'
check_removal "counting a closed log in a recovery" --damage-databases

replace_text replication/log_survey.cpp 'return end >= get_committed_point() &&' 'return'
check_removal "distrust of an outdated closed log"

replace_text replication/log_survey.cpp 'get_log_end(report) >= published' 'true'
check_removal "published entry of a closed log"

replace_text replication/closed_log.cpp 'state.predecessor.is_copy()' 'false'
check_removal "distrust of a copied closed log"

replace_text controller/coordinator/coordinator_decisions.cpp 'model_.cluster.replica_count() == 1' 'true'
check_removal "eviction of a stalled replica that is the last searchable one" --suspend-repairs

replace_text controller/coordinator/coordinator_decisions.cpp 'has_searchable_member(current) &&' \
  'is_activated(next) && std::ranges::any_of(route.replicas(), is_searchable) &&'
check_removal "withholding a move's epoch instead of its activation" --suspend-repairs

replace_text controller/planning/lost_nodes.cpp 'replica == nullptr ? 0' 'true ? 0'
check_removal "exemption of a running replica from a declaration" --declare-lost --repeat-declarations

replace_text controller/planning/shard_planning.cpp 'model.is_node_gone(model.members.at(node))' 'model.members.at(node).is_lost()'
check_removal "waiting for a replica whose declaration may have ended"

replace_text replication/closed_log.cpp 'state.predecessor.state() != proto::Predecessor::STATE_SHUT_DOWN' 'true'
check_removal "counting a closed log that was copied after a shutdown"

replace_text replication/predecessor.cpp 'owner.state() != proto::Predecessor::STATE_SHUT_DOWN' 'true'
check_removal "evidence of a shutdown across an interrupted activation"

replace_text replication/predecessor.cpp 'inherited.set_is_copy(owner.is_copy());' 'inherited = owner;'
check_removal "naming the activated incarnation after a crash during an activation"

replace_text replication/predecessor.cpp 'owner.state() != proto::Predecessor::STATE_SHUT_DOWN' 'false'
check_removal "dropping the evidence of an owner that has not shut down"

replace_text controller/planning/shard_planning.cpp 'list_preferred_nodes(model, shard)' \
  '{shard.record->desired_nodes().begin(), shard.record->desired_nodes().end()}'
check_removal "replacing a primary that no gateway reaches"

replace_text controller/coordinator/coordinator_heartbeats.cpp \
  'publish_assignment(ShardId{number}, request.member().name());' ''
check_removal "assignment of a quarantined shard that has moved"

replace_text controller/coordinator/coordinator_heartbeats.cpp 'may_grant_rebuild(model_, sender)' 'true'
check_removal "conditions of a rebuild grant"

replace_text controller/planning/node_removal.cpp 'std::max(counts[name], needed_count)' 'counts[name]'
check_removal "counting the replicas that a node still stores after their moves"

replace_text storage/shard/write_applier.cpp '!has_expected_state(document, *row)' '!has_expected_state(document, *row) && false'
check_document_removal "comparing a document with the state that its gateway has read"

replace_text storage/shard/write_applier.cpp 'decided_.mutable_document_lines()->MergeFrom(document.lines());' ''
check_document_removal "recording the lines of a document request"

replace_text storage/shard/write_applier.cpp 'if (document.is_redacted() || has_decided_line(recorded_, document)) {' 'if (document.is_redacted()) {'
check_document_removal "skipping a late or duplicated document mutation"

replace_text gateway/documents/document_decision.cpp '!rules_.is_caller_restricted();' 'true;'
check_document_removal "the condition of a delete by a caller with a wall"

replace_text storage/changes/change_applier.cpp 'return verdict.has_modification() ||' 'return'
check_document_removal "rejecting a write that a running change by filter precedes"

replace_text storage/changes/change_applier.cpp 'step_.listed_version() >= change.progress.start_version()' 'true'
check_document_removal "listing the matches of a change after its start"

replace_text storage/changes/change_applier.cpp 'step_.begin_cursor() == change.progress.cursor()' 'true'
check_document_removal "the cursor of a step"

replace_text storage/changes/change_queue.cpp '!progress.is_outdated()' 'true'
check_document_removal "keeping a retry of a change from undoing later writes"

replace_text replication/pending_writes.cpp 'members(), write.replica_count);' 'members(), 1);'
check_removal "a majority of the configured replicas for an acknowledgement"

replace_text schema/schema_state.cpp 'if (state.has_pending()) {' 'if (false) {'
check_removal "refusing writes that do not fit a pending declaration"

replace_text schema/schema_state.cpp 'change.successor().revision() == state.revision() + 1' 'true'
check_removal "the compare-and-set of the first shard's schema"

replace_text schema/schema_state.cpp 'change.copy().revision() > state.revision()' 'true'
check_removal "ignoring an old copy of the schema"

replace_text schema/declaration_driver.cpp 'now - change_time_.value_or(now) >= kSchemaAbandonmentTimeout' 'false'
check_removal "ending an abandoned declaration"

replace_text schema/declaration_driver.cpp 'failure_ = checks_.check_connection();' ''
check_removal "checking the connection once a declaration is pending"

replace_text schema/declaration_driver.cpp 'if (has_started_) {' 'if (false) {'
check_removal "ending a deposed declaration"

replace_text schema/declaration_driver.cpp 'if (state.stage() != State::CHECKING) {' 'if (true) {'
check_removal "the fence of a pending declaration"

# Scans without a fence.
replace_text replication/planner.cpp '!evidence_.floor || evidence_.floor->stored_floor >= Epoch{current_.epoch()}' 'true'
check_removal "floor before an activation" --unfenced-scans

replace_text replication/planner.cpp 'readers.empty() && evidence_.history == ActivationHistory::kComplete' 'readers.empty()'
replace_text replication/readers.cpp '*next.add_readers() = member;' ''
check_removal "floor for the readers of an activation that etcd has lost" --unfenced-scans --restore-etcd

replace_text replication/readers.cpp '*next.add_readers() = member;' ''
check_removal "list of those readers, while the floor shard is down" --unfenced-scans --restore-etcd

replace_text replication/readers.cpp 'evidence.max_known_epoch > Epoch{current.epoch()}' 'false'
check_removal "reader for an epoch that only logs have recorded" --unfenced-scans --restore-etcd

replace_text replication/readers.cpp 'survey.is_reader_replaced(reader)' 'false'
check_removal "mark on a replaced reader" --unfenced-scans --restore-etcd

replace_text replication/readers.cpp 'return reader.is_in_sync() &&' \
  'return reader.is_in_sync() && find_member(current.members(), reader.node()) != nullptr &&'
check_removal "floor for a voter that has moved" --unfenced-scans

replace_text replication/readers.cpp 'report->second.epoch() == current.epoch()' 'true'
check_removal "report of the epoch by a reader that needs no floor" --unfenced-scans

replace_text replication/replica.cpp ' || activated_epoch <= excluding_epoch_' ''
check_removal "fence of a reader that has reported its eviction" --unfenced-scans

replace_text replication/planner.cpp '!survey_.has_stopped(reader)' 'false'
check_removal "waiting for a silent reader while the floor shard is down" --unfenced-scans

replace_text replication/planner.cpp ' || survey_.is_clone_awaited(reader)' ''
check_removal "waiting for a reader that may be cloned" --unfenced-scans

replace_text replication/planner.cpp 'activate_epoch(Epoch{current_.epoch()})' 'activate_epoch(Epoch{})'
check_removal "record of an owed floor" --unfenced-scans

replace_text replication/planner.cpp 'activate_epoch(get_owed_floor(current_))' 'activate_epoch(Epoch{})'
check_removal "owed floor in a later activation" --unfenced-scans

replace_text replication/planner.cpp 'is_prepared && evidence_.floor->is_floor_shard_down' 'false'
check_removal "restart of a shard while the floor shard is down" --unfenced-scans

replace_text replication/epoch_floors.cpp 'Epoch{table.histories(shard)} >= history' 'true'
check_removal "unknown floors after a recovery of the floor shard" --unfenced-scans

replace_text replication/epoch_floors.cpp 'std::max(table.histories(shard), update.history())' 'UINT64_MAX'
check_removal "history that a request for a floor has named" --unfenced-scans

replace_text replication/epoch_floors.cpp 'std::max(table.epochs(shard), update.epochs(shard))' 'update.epochs(shard)'
check_removal "maximum of a floor and a delayed request" --unfenced-scans

replace_text controller/planning/shard_planning.cpp 'return {.reason = std::move(reason)};' \
  'return {.reason = std::move(reason), .issued_epoch = Epoch{shard.record->configuration().epoch()}};'
check_removal "reports of a shard before its floor is requested" --unfenced-scans --restore-etcd

replace_text replication/replica.cpp ' || activated_epoch < floor' ' || floor == Epoch{}'
check_removal "comparison of the activated epoch with the floor" --unfenced-scans

replace_text replication/epoch_floors.cpp 'apply_floor_update(record.epoch_floors(), last_position, table);' ''
check_unit_removal "unstable updates in a read of the floors" replication 'EpochFloors*'

replace_text search/floor_check.cpp 'FloorReadId{read_count_ + 1}' 'FloorReadId{read_count_}'
check_unit_removal "read of the floors after the search has arrived" search 'FloorCheck*'

replace_text search/floor_check.cpp ' || known.position() < current.position()' ''
check_removal "repeating a search whose floors have risen" --unfenced-scans

replace_text search/floor_check.cpp 'known.activated_epoch() != current.activated_epoch() || ' ''
check_removal "repeating a search whose floors are of another epoch of the floor shard" --unfenced-scans

replace_text search/floor_check.cpp ' || floor > used.epochs(index)' ''
check_removal "repeating the scan of a shard whose floor has risen" --unfenced-scans

replace_text search/floor_check.cpp 'floor == 0 || ' ''
check_removal "repeating the scan of a shard whose floor has become unknown" --unfenced-scans

replace_text search/floor_check.cpp 'confirmed_floors_ = read.known_floors;' 'confirmed_floors_ = floors_;'
check_unit_removal "floors of the confirming read for the repeated scan" search 'FloorCheck*'

replace_text search/call_table.cpp 'has_any_shard(call.sets, raised_shards)' 'has_any_shard(call.sets, {})'
check_unit_removal "cancelling the open scans of a raised shard" search '*floor*'

replace_text search/call_table.cpp 'round.coverage.discard_lists(raised_shards);' ''
check_unit_removal "discarding the hits of a raised shard" search '*floor*'

replace_text search/coordinator.cpp 'round->plan.job = search.job;' ''
check_unit_removal "raised floors in the repeated scan" search '*floor*'

replace_text search/scan_codec.cpp '? 0 : get_floor(highest)' '? 0 : get_floor(lowest)'
check_unit_removal "highest floor of a call's searches" search '*floor*'

replace_text search/scan_codec.cpp 'get_floor(lowest) == 0 ? 0 : ' ''
check_unit_removal "fence for a floor that one search of a call lacks" search '*floor*'

replace_text search/floor_check.cpp 'response->required_count())' '1)'
check_removal "majority for a read of the floors" --unfenced-scans

replace_text search/floor_check.cpp '(responder_count,' '(std::max<size_t>(responder_count, read.responders.size()),'
check_unit_removal "one epoch in that majority" search 'FloorCheck*'

replace_text replication/replica.cpp 'return tl::unexpected(FenceReason::kPause);' ''
check_removal "fence after a pause" --unfenced-scans

replace_text replication/replica.cpp 'UnstableSuffix{base_position, stable_position,' 'UnstableSuffix{base_position, kMaxLogPosition,'
replace_text replication/replica.cpp 'base_position <= stable_position ?' 'true ?'
check_removal "stable snapshot for a scan without a fence" --unfenced-scans

replace_text replication/replica_log.cpp 'entries.push_back(entry);' ''
check_removal "test of the unstable entries" --unfenced-scans

replace_text replica/scan/write_conflicts.cpp 'hit_keys.insert(get_routing_key(hit.id))' 'hit_keys.insert(hit.id)'
check_conflict_removal "conflict with the document of a hit"

replace_text replica/scan/write_conflicts.cpp 'hit.copy_count > 1' 'false'
check_conflict_removal "conflict with the copies of a hit"

replace_text replica/scan/write_conflicts.cpp 'query.collapse && query.after' 'false'
check_conflict_removal "conflict with a collapsed page"

replace_text replica/scan/write_conflicts.cpp '<= cutoff' '< cutoff'
check_conflict_removal "conflict with a candidate that ties with the last hit"

replace_text replica/scan/write_conflicts.cpp 'is_full ? hits.back().distance' '!hits.empty() ? hits.back().distance'
check_conflict_removal "infinite cutoff of a reply with fewer than k hits"

replace_text replica/scan/write_conflicts.cpp ' || filter->may_be_undecided(*footprint, index)' ''
check_conflict_removal "conflict with a value that the filter cannot compare"

replace_text replica/scan/write_conflicts.cpp 'code == ErrorCode::kInvalidArgument' 'false'
check_conflict_removal "conflict with a rejection"

replace_text replica/scan/write_conflicts.cpp 'footprint->has_partial_document()' 'false'
check_conflict_removal "conflict of a phrase with a part of a document"

replace_text replica/scan/entry_footprint.cpp 'compute_vector_digest(vector) == candidate.vector_digests[space_index]' '!vector.empty()'
check_conflict_removal "logged digest of a candidate's vector"

replace_text replica/scan/entry_footprint.cpp 'std::ranges::count(kKnownNumbers, field->number()) != 0' 'field != nullptr && !kKnownNumbers.empty()'
check_conflict_removal "global footprint of a write with other fields"

replace_text storage/shard/entry_applier.cpp 'record.has_write() || ' ''
check_split_removal "refusal of writes by a sealed shard and a closed child"

replace_text storage/shard/entry_applier.cpp 'record.has_filter_change() || ' ''
check_split_removal "refusal of changes by filter during a split"

replace_text storage/shard/entry_applier.cpp ' || record.schema_change().has_copy()' ''
check_split_removal "refusal of declarations during a split"

replace_text replication/split_state.cpp 'state.split().stage() == proto::SPLIT_RETIRED' 'state.split().stage() > proto::SPLIT_RETIRED'
check_split_removal "refusal of reads by a retired shard"

replace_text replication/split_state.cpp '!state.filter_changes().empty()' 'false'
check_split_removal "wait of a seal for changes by filter"

replace_text replication/split_state.cpp 'if (has_unfinished_restore(state))' 'if (false)'
check_split_removal "wait of a seal for a restore"

replace_text replication/split_state.cpp 'LogPosition{split.stage_position()} > stable_position' 'stable_position < LogPosition{}'
check_split_removal "stability of a reported stage"

replace_text replication/split_state.cpp 'split.source_request_position() - to_underlying(point.position)' '0'
check_split_removal "request positions of a child"

replace_text placement/split_planning.cpp 'if (stage != proto::SPLIT_RETIRED)' 'if (stage < proto::SPLIT_SEALED)'
check_split_removal "retirement before the children open"

replace_text placement/split_planning.cpp 'child.report.seal().SerializeAsString() == sealed.seal().SerializeAsString()' 'sealed.IsInitialized()'
check_split_removal "comparison of the seals"

replace_text placement/split_planning.cpp 'copied_count != sealed.passage_count()' 'false'
check_split_removal "comparison of the passage counts"

replace_text storage/shard/import_applier.cpp ' || import.import_index() != state.split().import_count()' ''
check_split_removal "order of imports"

replace_text storage/shard/table_shard_copier.cpp 'get_applied_point(parent->state) < decode_log_point(split.source())' 'false'
check_split_removal "refusal of a lagging source"

replace_text storage/shard/table_shard_copier.cpp 'DRIFTLESS_RETURN_IF_ERROR(add_deletions(child));' ''
check_split_removal "tracked deletions of a parent"

replace_text storage/shard/table_shard_copier.cpp 'DRIFTLESS_RETURN_IF_ERROR(add_changed_rows(*parent));' ''
check_split_removal "tracked rows of a parent"

replace_text storage/shard/table_shard_copier.cpp 'if (compared_version_) {' 'if (false) {'
check_split_removal "comparison of a child's records"

replace_text storage/shard/table_shard_copier.cpp 'if (!uncopied.empty())' 'if (false)'
check_split_removal "new copy after a parent has lost entries"

replace_text storage/shard/table_shard_copier.cpp 'put.set_is_document_incomplete(is_incomplete);' ''
check_split_removal "inherited mark of an incomplete document"

replace_text storage/shard/filter_change_rows.cpp 'outcome->mutable_progress()->clear_passage_count();' ''
check_split_removal "single count of an inherited change"

replace_text gateway/write/batch_division.cpp 'get_line_index(elements, element_count)' 'part.batch.mutations_size()'
check_split_removal "line indexes of a divided batch"

replace_text replication/planner.cpp 'half_voters.empty() ? base : half_voters' 'base'
check_removal "removal of only a voter that shares its vote"

replace_text replication/planner.cpp 'member.set_has_half_vote(contains(half_voters, node));' ''
check_removal "shared vote of a move"

replace_text replication/read_quorum.cpp '? peer.vote_weight : 0' '? 3 : 0'
check_removal "weights of a fence's responses"

replace_text replication/planner.cpp 'is_quorum(nodes, voters) && ' 'nodes.size() >= (voters.size() + 1) / 2 && '
check_removal "weight of the in-sync set"

# Rolling upgrades.
replace_text common/cluster_version.cpp 'store_version_ ? store_version_(version) : Status()' 'Status()'
check_upgrade_removal "storing a cluster version before using it"

replace_text common/cluster_version.cpp 'check_cluster_version(version, "the cluster", release_)' 'Status()'
check_upgrade_removal "refusal of a cluster version that the release lacks"

replace_text controller/planning/release_upgrade.cpp 'std::min(upgrade.common_version, max_version)' 'upgrade.common_version'
replace_text controller/planning/release_upgrade.cpp 'max_version == version' 'false'
check_upgrade_removal "support of every member before a finalization"

replace_text controller/planning/release_upgrade.cpp 'state.sequence == 0)' 'false)'
check_upgrade_removal "reports to a new controller before a finalization"

replace_text controller/coordinator/coordinator_heartbeats.cpp 'check_member_release(model_, request)' 'Status()'
check_upgrade_removal "refusal of a member whose release lacks the cluster version"

replace_text controller/planning/restore_recovery.cpp 'cluster_version_ = request.known_cluster_version();' ''
check_upgrade_removal "recovery of the cluster version after a restore of etcd"

replace_text node/document_reservations.cpp 'is_reserving && std::ranges::any_of(waiters_' 'false && std::ranges::any_of(waiters_'
check_request_removal "queue of the writes that a reservation refuses"

replace_text node/document_reservations.cpp '!is_holder ||' 'true ||'
check_request_removal "precedence of a reservation's holder over the writes that wait for it"

replace_text gateway/search/group_expansion.cpp 'if (has_cluster_version(ClusterVersion::kRelease040))' 'if (false)'
check_request_removal "one scan for the groups and their members"

exit $((missed_count > 0))
