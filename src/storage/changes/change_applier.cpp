#include "storage/changes/change_applier.h"

#include <algorithm>
#include <limits>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "replication/document_field.h"
#include "replication/restore_state.h"
#include "replication/update_history.h"
#include "storage/changes/change_queue.h"

namespace driftless {
namespace {

using Action = PassageVerdict::Action;
using Progress = proto::FilterChangeProgress;

ChangeEffects make_rejection(Error error) {
  return {.rejection = std::move(error)};
}

void mark_finished(Progress& progress) {
  progress.set_stage(Progress::FINISHED);
  progress.clear_origin();
  progress.clear_skipped_document_hashes();
}

struct EvaluatedDocument {
  std::vector<PassageRecord> records;
  DocumentVerdict verdict;
};

class StepApplier {
 public:
  StepApplier(ChangeQueue& queue, proto::ShardState& state, proto::FilterChangeStep& step)
      : queue_(queue), state_(state), step_(step), match_ids_(queue.get_changes().size()) {}

  // Returns false, and changes nothing, if the step is out of date.
  Result<bool> apply_step(const ChangeSource& source, ChangeCache& cache, std::string_view change_id,
                          std::vector<PassageChange>& changes) {
    const std::optional<size_t> change_index = queue_.find_ready_change(change_id);
    if (!change_index || !is_current(queue_.get_changes()[*change_index])) {
      return false;
    }
    Result<std::vector<EvaluatedDocument>> documents = evaluate_documents(source);
    DRIFTLESS_RETURN_IF_ERROR(documents);
    if (is_too_costly() || !std::ranges::all_of(*documents, [this](const EvaluatedDocument& document) {
          return !document.verdict.is_deferred && has_texts(document);
        })) {
      return false;
    }
    for (const std::string& passage_id : step_.skipped_passage_ids()) {
      DRIFTLESS_RETURN_IF_ERROR(skip_document(source, passage_id));
    }
    for (EvaluatedDocument& document : *documents) {
      count_matches(document, *change_index);
      rewrite_document(document, changes);
    }
    report_match_ids(cache);
    Progress& progress = queue_.get_changes()[*change_index].progress;
    progress.set_cursor(step_.end_cursor());
    progress.set_has_skipped_matches(progress.has_skipped_matches() || step_.omits_document());
    if (progress.cursor() >= progress.start_version()) {
      mark_finished(progress);
    }
    return true;
  }

 private:
  bool is_current(const RunningChange& change) const {
    return step_.begin_cursor() == change.progress.cursor() && step_.end_cursor() >= step_.begin_cursor() &&
           step_.text_versions_size() == step_.texts_size() &&
           (!change.rule->get_document_id().empty() ||
            step_.listed_version() >= change.progress.start_version());
  }

  bool is_too_costly() const { return step_.max_cost_bytes() != 0 && cost_bytes_ > step_.max_cost_bytes(); }

  // It ends early once is_too_costly().
  Result<std::vector<EvaluatedDocument>> evaluate_documents(const ChangeSource& source) {
    std::vector<EvaluatedDocument> documents;
    absl::flat_hash_set<std::string> visited_keys;
    for (const std::string& passage_id : step_.passage_ids()) {
      if (!is_too_costly() && visited_keys.insert(get_document_key(passage_id)).second) {
        Result<std::vector<PassageRecord>> records = source.read_document_records(passage_id);
        DRIFTLESS_RETURN_IF_ERROR(records);
        DocumentVerdict verdict = queue_.evaluate_document(*records);
        cost_bytes_ += verdict.cost_bytes;
        documents.push_back({std::move(*records), std::move(verdict)});
      }
    }
    return documents;
  }

  Status skip_document(const ChangeSource& source, const std::string& passage_id) {
    const Result<std::vector<PassageRecord>> records = source.read_document_records(passage_id);
    DRIFTLESS_RETURN_IF_ERROR(records);
    const uint64_t hash = hash_document_key(passage_id);
    for (const PassageMatch& match : queue_.evaluate_document(*records).matches) {
      auto& [progress, rule] = queue_.get_changes()[match.change_index];
      auto& hashes = *progress.mutable_skipped_document_hashes();
      if (match.is_modification && rule->is_update() && !std::ranges::binary_search(hashes, hash)) {
        hashes.Add(hash);
        std::inplace_merge(hashes.begin(), hashes.end() - 1, hashes.end());
        progress.set_has_skipped_matches(true);
      }
    }
    return {};
  }

  std::string* find_text(Version version) const {
    const auto& versions = step_.text_versions();
    const auto found = std::ranges::lower_bound(versions, version);
    return found == versions.end() || *found != version
               ? nullptr
               : step_.mutable_texts(static_cast<int>(found - versions.begin()));
  }

  // False if a change has started, or the document was written, since the step was planned.
  bool has_texts(const EvaluatedDocument& document) const {
    for (size_t index = 0; index < document.records.size(); ++index) {
      if (document.verdict.passages[index].action == Action::kRewrite) {
        const std::string* text = find_text(document.records[index].version);
        if (text == nullptr || hash_bytes(*text) != document.records[index].text_hash) {
          return false;
        }
      }
    }
    return true;
  }

  // A match that keeps its version is counted when its change's cursor passes it, and so only once.
  void count_matches(const EvaluatedDocument& document, size_t stepping_index) {
    for (const auto& [change_index, passage_index, is_modification] : document.verdict.matches) {
      auto& [progress, rule] = queue_.get_changes()[change_index];
      const PassageRecord& record = document.records[passage_index];
      const bool is_last_visit = document.verdict.passages[passage_index].action != Action::kKeep ||
                                 (change_index == stepping_index && record.version <= step_.end_cursor());
      if (is_modification || (is_last_visit && record.version > progress.cursor())) {
        progress.set_passage_count(progress.passage_count() + 1);
        if (rule->reports_ids()) {
          match_ids_[change_index].push_back(record.id);
        }
      }
    }
    for (const size_t change_index : document.verdict.skipping_change_indexes) {
      queue_.get_changes()[change_index].progress.set_has_skipped_matches(true);
    }
  }

  void rewrite_document(EvaluatedDocument& document, std::vector<PassageChange>& changes) {
    for (size_t index = 0; index < document.records.size(); ++index) {
      PassageVerdict& verdict = document.verdict.passages[index];
      if (verdict.action == Action::kKeep) {
        continue;
      }
      state_.set_last_version(state_.last_version() + 1);
      PassageChange& change = changes.emplace_back(PassageChange{std::move(document.records[index])});
      if (verdict.action == Action::kRewrite) {
        const PassageRecord& previous = *change.previous;
        change.text = std::move(*find_text(previous.version));
        change.current = {.version = state_.last_version(),
                          .id = previous.id,
                          .metadata = std::move(verdict.metadata),
                          .text_hash = previous.text_hash,
                          .digests = previous.digests,
                          .text_digest = previous.text_digest};
      }
    }
  }

  void report_match_ids(ChangeCache& cache) {
    for (size_t index = 0; index < match_ids_.size(); ++index) {
      if (std::vector<std::string>& ids = match_ids_[index]; !ids.empty()) {
        const Progress& progress = queue_.get_changes()[index].progress;
        const uint64_t first_index = progress.passage_count() - ids.size();
        cache.add_match_ids(progress.change_id(), {first_index, std::move(ids)});
      }
    }
  }

  ChangeQueue& queue_;
  proto::ShardState& state_;
  proto::FilterChangeStep& step_;
  std::vector<std::vector<std::string>> match_ids_;  // Parallel to the queue.
  uint64_t cost_bytes_ = 0;
};

// Returns the progress of the change, which leaves the state if it has finished.
Progress store_queue(const ChangeQueue& queue, std::string_view change_id, proto::ShardState& state) {
  Progress found;
  state.clear_filter_changes();
  for (const RunningChange& change : queue.get_changes()) {
    if (change.progress.stage() == Progress::RUNNING) {
      *state.add_filter_changes() = change.progress;
    }
    if (change.progress.change_id() == change_id) {
      found = change.progress;
    }
  }
  return found;
}

// A step applies all running changes to its documents.
WallFields collect_deleted_wall_fields(const ChangeQueue& queue) {
  WallFields fields(std::in_place);
  for (const RunningChange& change : queue.get_changes()) {
    const WallFields& added = change.rule->get_wall_fields();
    if (!added) {
      return std::nullopt;
    }
    fields->insert(added->begin(), added->end());
  }
  return fields;
}

// Returns the number of running changes beside which start is rejected.
int get_start_limit(const proto::FilterChangeStart& start) {
  // For the changes that have passed their surveys at the same time.
  constexpr int kMaxBurstChangeCount = 8 * kMaxRunningChangeCount;
  constexpr int kNoLimit = std::numeric_limits<int>::max();
  if (!start.definition().document_id().empty()) {
    return kNoLimit;
  }
  // Only a change of cluster version 2 awaits declarations. Release 0.3.0 does not wait before the start.
  if (!start.definition().awaits_declarations()) {
    return kMaxRunningChangeCount;
  }
  // A rejection after the anchor would leave the change half done.
  return start.shard_versions().empty() ? kNoLimit : kMaxBurstChangeCount;
}

Result<ChangeEffects> start_change(const ChangeSource& source, ChangeCache& cache, proto::ShardState& state,
                                   const std::string& change_id, proto::FilterChangeStart& start) {
  const Result<proto::FilterChangeOutcome> earlier = find_change(source, state, change_id);
  DRIFTLESS_RETURN_IF_ERROR(earlier);
  const Progress::Stage stage = earlier->progress().stage();
  if (stage == Progress::RUNNING || stage == Progress::FINISHED) {
    return ChangeEffects();
  }
  // A cancellation stops only a delayed first attempt, because a retry undoes no later write anyway.
  if (stage == Progress::CANCELLED && !start.has_first_attempt_version()) {
    return make_rejection({ErrorCode::kPreconditionFailed, "the request has been cancelled"});
  }
  if (has_unfinished_restore(state)) {
    return make_rejection({ErrorCode::kConflict, std::string(kUnfinishedRestoreMessage)});
  }
  if (const int limit = get_start_limit(start); state.filter_changes_size() >= limit) {
    return make_rejection(
        {ErrorCode::kOverloaded,
         fmt::format("{} updates and deletes by filter are running, which is the limit", limit)});
  }
  Result<ChangeQueue> queue = ChangeQueue::load(source, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  if (const Status status = queue->add_change(change_id, start); !status) {
    return make_rejection(status.error());
  }
  // An update may confirm metadata without modifying it, which a retry of another change must not undo.
  state.set_last_version(state.last_version() + (start.definition().has_update() ? 1 : 0));
  // Only a change of cluster version 2 awaits declarations.
  if (start.definition().has_update() && start.definition().awaits_declarations() &&
      start.definition().document_id().empty()) {
    record_update_start(change_id, start, state);
  }
  ChangeEffects effects{.wall_fields = collect_deleted_wall_fields(*queue)};
  if (start.has_first_step()) {
    DRIFTLESS_RETURN_IF_ERROR(StepApplier(*queue, state, *start.mutable_first_step())
                                  .apply_step(source, cache, change_id, effects.changes));
  }
  proto::FilterChangeOutcome& outcome = effects.outcome.emplace();
  *outcome.mutable_progress() = store_queue(*queue, change_id, state);
  *outcome.mutable_shard_versions() = start.shard_versions();
  if (outcome.progress().stage() == Progress::RUNNING) {
    effects.added_definition = &start.definition();
  }
  return effects;
}

Result<ChangeEffects> finish_change(const ChangeSource& source, Progress progress, ChangeEffects effects) {
  Result<proto::FilterChangeOutcome> outcome = source.read_change_outcome(progress.change_id());
  DRIFTLESS_RETURN_IF_ERROR(outcome);
  *outcome->mutable_progress() = std::move(progress);
  effects.outcome = std::move(*outcome);
  effects.removes_definition = true;
  return effects;
}

Result<ChangeEffects> continue_change(const ChangeSource& source, ChangeCache& cache,
                                      proto::ShardState& state, const std::string& change_id,
                                      proto::FilterChangeStep& step) {
  Result<ChangeQueue> queue = ChangeQueue::load(source, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  ChangeEffects effects{.wall_fields = collect_deleted_wall_fields(*queue)};
  const Result<bool> is_applied =
      StepApplier(*queue, state, step).apply_step(source, cache, change_id, effects.changes);
  DRIFTLESS_RETURN_IF_ERROR(is_applied);
  if (!*is_applied) {
    return make_rejection({ErrorCode::kConflict, "the step of a change by filter is out of date"});
  }
  if (Progress progress = store_queue(*queue, change_id, state); progress.stage() == Progress::FINISHED) {
    return finish_change(source, std::move(progress), std::move(effects));
  }
  return effects;
}

Result<ChangeEffects> cancel_change(const ChangeSource& source, proto::ShardState& state,
                                    const proto::FilterChangeRecord& record) {
  return find_change(source, state, record.change_id()).map([&](const proto::FilterChangeOutcome& earlier) {
    ChangeEffects effects;
    if (earlier.progress().stage() == Progress::UNKNOWN) {
      effects.outcome.emplace().mutable_progress()->set_stage(Progress::CANCELLED);
      effects.outcome->set_refusal_code(record.cancellation().refusal_code());
    }
    if (record.cancellation().is_fence()) {
      const bool has_started =
          earlier.progress().stage() == Progress::RUNNING || earlier.progress().stage() == Progress::FINISHED;
      state.set_last_version(state.last_version() + (has_started ? 0 : 1));
      record_update_fence(record.change_id(), state);
    }
    return effects;
  });
}

Result<ChangeEffects> revoke_change(const ChangeSource& source, proto::ShardState& state,
                                    const std::string& change_id) {
  auto& changes = *state.mutable_filter_changes();
  const auto change = std::find_if(changes.begin(), changes.end(), [&](const Progress& progress) {
    return progress.change_id() == change_id;
  });
  if (change == changes.end()) {
    return ChangeEffects();
  }
  Progress progress = std::move(*change);
  changes.erase(change);
  auto& origins = *state.mutable_revoked_filter_changes();
  origins.DeleteSubrange(0, std::max(0, origins.size() + 1 - kMaxRunningChangeCount));
  *origins.Add() = progress.origin();
  progress.set_has_skipped_matches(true);
  progress.set_is_revoked(true);
  mark_finished(progress);
  return finish_change(source, std::move(progress), {});
}

// Returns one key for each document of the write, in its order.
std::vector<std::string> list_document_keys(const proto::WriteBatch& write) {
  std::vector<std::string> keys;
  absl::flat_hash_set<std::string> visited_keys;
  const auto add_key = [&](std::string key) {
    if (visited_keys.insert(key).second) {
      keys.push_back(std::move(key));
    }
  };
  for (const proto::Mutation& mutation : write.mutations()) {
    add_key(get_document_key(mutation.id()));
  }
  for (const proto::DocumentMutation& document : write.documents()) {
    add_key(format_passage_id({document.id(), 0}));
  }
  return keys;
}

// Whether a running change has yet to modify the document. The write may replace a document that a change
// has to skip before any step sees it, so state records that now.
Result<bool> is_document_blocked(const ChangeSource& source, const ChangeQueue& queue, const std::string& key,
                                 proto::ShardState& state) {
  // A later version shows that an entry has dealt with the document under all running changes. Reading it
  // again would make each put of invoice#N as slow as a write of all those passages.
  const Result<Version> version = source.read_document_version(key);
  DRIFTLESS_RETURN_IF_ERROR(version);
  if (*version > queue.get_changes().back().progress.start_version()) {
    return false;
  }
  return source.read_document_records(key).map([&](const std::vector<PassageRecord>& records) {
    const DocumentVerdict verdict = queue.evaluate_document(records, *version);
    for (const size_t change_index : verdict.skipping_change_indexes) {
      state.mutable_filter_changes(static_cast<int>(change_index))->set_has_skipped_matches(true);
    }
    return verdict.has_modification() || verdict.is_deferred;
  });
}

Error make_blocked_error() {
  return {ErrorCode::kConflict, "an earlier update or delete by filter has not reached a passage yet"};
}

}  // namespace

Result<ChangeEffects> apply_filter_change(const ChangeSource& source, ChangeCache& cache,
                                          proto::ShardState& state, proto::FilterChangeRecord& record) {
  cache.get_blocked_documents().invalidate_rejections();
  switch (record.kind_case()) {
    case proto::FilterChangeRecord::kStart:
      return start_change(source, cache, state, record.change_id(), *record.mutable_start());
    case proto::FilterChangeRecord::kStep:
      return continue_change(source, cache, state, record.change_id(), *record.mutable_step());
    case proto::FilterChangeRecord::kCancellation:
      return cancel_change(source, state, record);
    case proto::FilterChangeRecord::kRevocation:
      return revoke_change(source, state, record.change_id());
    case proto::FilterChangeRecord::kDocumentFieldUse:
      state.set_document_field_use(std::max(state.document_field_use(), record.document_field_use()));
      return ChangeEffects();
    case proto::FilterChangeRecord::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInternal, "a change by filter has a kind that this release does not know");
}

Result<std::optional<Error>> admit_write(const ChangeSource& source, ChangeCache& cache,
                                         proto::ShardState& state, const proto::WriteBatch& write) {
  if (const Status status = check_document_field(write, state); !status) {
    return status.error();
  }
  if (state.filter_changes().empty()) {
    return std::nullopt;
  }
  const Result<ChangeQueue> queue = ChangeQueue::load(source, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  BlockedDocuments& documents = cache.get_blocked_documents();
  std::optional<Error> rejection;
  for (const std::string& key : list_document_keys(write)) {
    const Result<bool> is_blocked = documents.has_current_rejection(key, state.schema_revision())
                                        ? true
                                        : is_document_blocked(source, *queue, key, state);
    DRIFTLESS_RETURN_IF_ERROR(is_blocked);
    if (*is_blocked) {
      documents.add_rejection(key, state.schema_revision());
      rejection = make_blocked_error();
    }
  }
  return rejection;
}

Status count_replaced_matches(const ChangeSource& source, ChangeCache& cache, proto::ShardState& state,
                              std::span<const PassageChange> changes) {
  if (state.filter_changes().empty()) {
    return {};
  }
  const Result<ChangeQueue> queue = ChangeQueue::load(source, cache, state);
  DRIFTLESS_RETURN_IF_ERROR(queue);
  std::vector<std::vector<std::string>> match_ids(queue->get_changes().size());
  for (const PassageChange& change : changes) {
    const std::optional<PassageRecord>& record = change.previous;
    if (!record) {
      continue;
    }
    for (const PassageMatch& match : queue->evaluate_document({&*record, 1}, record->version).matches) {
      const auto& [progress, rule] = queue->get_changes()[match.change_index];
      // Only a change of cluster version 2 awaits declarations. Release 0.3.0 does not count these matches.
      if (!match.is_modification && record->version > progress.cursor() && rule->awaits_declarations()) {
        match_ids[match.change_index].push_back(record->id);
      }
    }
  }
  for (int index = 0; index < state.filter_changes_size(); ++index) {
    Progress& progress = *state.mutable_filter_changes(index);
    const uint64_t first_index = progress.passage_count();
    progress.set_passage_count(first_index + match_ids[index].size());
    if (!match_ids[index].empty() && queue->get_changes()[index].rule->reports_ids()) {
      cache.add_match_ids(progress.change_id(), {first_index, std::move(match_ids[index])});
    }
  }
  return {};
}

Status check_no_document_waits(ChangeCache& cache, const proto::ShardState& state,
                               const proto::WriteBatch& write) {
  if (!state.filter_changes().empty() &&
      std::ranges::any_of(list_document_keys(write), [&](const std::string& key) {
        return cache.get_blocked_documents().is_waiting(key);
      })) {
    return tl::unexpected(make_blocked_error());
  }
  return {};
}

}  // namespace driftless
