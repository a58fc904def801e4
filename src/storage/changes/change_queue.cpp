#include "storage/changes/change_queue.h"

#include <algorithm>

#include "common/hash.h"
#include "common/passages/document_id.h"
#include "common/passages/document_limits.h"

namespace driftless {
namespace {

using Action = PassageVerdict::Action;

// Copying metadata is at least this many times faster than parsing it.
constexpr size_t kCopyCostDivisor = 16;

// The passages of a document nearly always have the same metadata, so a rule is evaluated once for them.
struct EvaluatedMetadata {
  std::string_view metadata;
  bool is_match = false;
  Result<std::string> updated_metadata;
};

EvaluatedMetadata evaluate_metadata(const ChangeRule& rule, std::string_view id, std::string_view metadata,
                                    const MetadataCheck& check) {
  EvaluatedMetadata evaluated{.metadata = metadata, .is_match = rule.matches_passage(id, metadata)};
  if (const Status status = evaluated.is_match ? rule.check_match_is_decided(id, metadata) : Status();
      !status) {
    evaluated.updated_metadata = tl::unexpected(status.error());
  } else if (evaluated.is_match && rule.is_update()) {
    evaluated.updated_metadata = rule.update_metadata(id, metadata, check);
  }
  return evaluated;
}

size_t get_rewritten_bytes(const PassageRecord& record, const PassageVerdict& verdict) {
  return verdict.action == Action::kRewrite ? record.id.size() + verdict.metadata.size() : 0;
}

Status check_rewritten_size(std::string_view passage_id, size_t size_bytes) {
  if (size_bytes > kMaxRepeatedBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the metadata of document \"{}\" is stored with each passage, and would take over {} "
                      "bytes (128 MiB): shorten the metadata, or change fewer of its passages",
                      get_routing_key(passage_id), kMaxRepeatedBytes);
  }
  return {};
}

bool names_document(const RunningChange& change) {
  return !change.rule->get_document_id().empty();
}

// A later passage shows that an entry has already dealt with the document.
bool may_modify_document(const proto::FilterChangeProgress& progress,
                         std::span<const PassageRecord> records) {
  const auto& skipped_hashes = progress.skipped_document_hashes();
  return !progress.is_outdated() &&
         std::ranges::all_of(
             records,
             [&](const PassageRecord& record) { return record.version <= progress.start_version(); }) &&
         (skipped_hashes.empty() || records.empty() ||
          !std::ranges::binary_search(skipped_hashes, hash_document_key(records.front().id)));
}

}  // namespace

std::string get_document_key(std::string_view passage_id) {
  const std::optional<PassageLocation> location = parse_passage_id(passage_id);
  return location ? format_passage_id({location->document_id, 0}) : std::string(passage_id);
}

uint64_t hash_document_key(std::string_view passage_id) {
  return hash_bytes(get_document_key(passage_id));
}

bool DocumentVerdict::has_modification() const {
  return std::ranges::any_of(matches, &PassageMatch::is_modification);
}

Result<ChangeQueue> ChangeQueue::load(const ChangeSource& source, ChangeCache& cache,
                                      const proto::ShardState& state) {
  const Result<proto::SchemaState> schema = source.read_schema();
  DRIFTLESS_RETURN_IF_ERROR(schema);
  ChangeQueue queue(state, MetadataCheck(*schema));
  for (const proto::FilterChangeProgress& progress : state.filter_changes()) {
    Result<ChangeRulePointer> rule = cache.load_rule(source, progress.change_id());
    DRIFTLESS_RETURN_IF_ERROR(rule);
    queue.changes_.push_back({progress, std::move(*rule)});
  }
  return queue;
}

Status ChangeQueue::add_change(const std::string& change_id, const proto::FilterChangeStart& start) {
  Result<ChangeRulePointer> rule = ChangeRule::parse(start.definition());
  DRIFTLESS_RETURN_IF_ERROR(rule);
  proto::FilterChangeProgress progress;
  progress.set_change_id(change_id);
  progress.set_stage(proto::FilterChangeProgress::RUNNING);
  progress.set_start_version(state_->last_version());
  progress.set_is_outdated(start.has_first_attempt_version() &&
                           start.first_attempt_version() != state_->last_version());
  if (start.definition().has_origin()) {
    *progress.mutable_origin() = start.definition().origin();
  }
  changes_.push_back({std::move(progress), std::move(*rule)});
  return {};
}

DocumentVerdict ChangeQueue::evaluate_document(std::span<const PassageRecord> records,
                                               Version min_start_version) const {
  DocumentVerdict verdict{.passages = std::vector<PassageVerdict>(records.size())};
  for (size_t change_index = 0; change_index < changes_.size() && !verdict.is_deferred; ++change_index) {
    if (changes_[change_index].progress.start_version() >= min_start_version) {
      evaluate_change(change_index, records, verdict);
    }
  }
  return verdict;
}

void ChangeQueue::evaluate_change(size_t change_index, std::span<const PassageRecord> records,
                                  DocumentVerdict& verdict) const {
  const auto& [progress, rule] = changes_[change_index];
  std::vector<PassageMatch> matches;
  std::vector<std::pair<size_t, PassageVerdict>> modifications;
  Status refusal;
  size_t rewritten_bytes = 0;  // Under this change and the earlier ones, which one entry applies together.
  for (size_t index = 0; index < records.size(); ++index) {
    rewritten_bytes += get_rewritten_bytes(records[index], verdict.passages[index]);
  }
  const bool may_modify = may_modify_document(progress, records);
  std::optional<EvaluatedMetadata> last;
  for (size_t index = 0; refusal && index < records.size(); ++index) {
    const PassageRecord& record = records[index];
    const PassageVerdict& passage = verdict.passages[index];
    if (passage.action == Action::kDelete || record.version > progress.start_version()) {
      continue;
    }
    const std::string& metadata = passage.action == Action::kKeep ? record.metadata : passage.metadata;
    if (!last || last->metadata != metadata) {
      last = evaluate_metadata(*rule, record.id, metadata, check_);
      verdict.cost_bytes += metadata.size() + (last->updated_metadata ? last->updated_metadata->size() : 0);
    }
    verdict.cost_bytes +=
        (last->is_match && last->updated_metadata ? std::max(metadata.size(), last->updated_metadata->size())
                                                  : metadata.size()) /
        kCopyCostDivisor;
    if (!last->is_match) {
      continue;
    }
    if (!last->updated_metadata) {
      refusal = tl::unexpected(last->updated_metadata.error());
      continue;
    }
    const bool is_modification = !rule->is_update() || *last->updated_metadata != metadata;
    matches.push_back({change_index, index, is_modification});
    if (is_modification) {
      modifications.push_back(
          {index, {rule->is_update() ? Action::kRewrite : Action::kDelete, *last->updated_metadata}});
      rewritten_bytes += get_rewritten_bytes(record, modifications.back().second);
      rewritten_bytes -= get_rewritten_bytes(record, passage);
      refusal = check_rewritten_size(record.id, rewritten_bytes);
    }
  }
  if (!refusal || (!may_modify && !modifications.empty())) {
    verdict.refusal = refusal ? verdict.refusal : refusal;
    verdict.is_deferred =
        !refusal && refusal.error().code == ErrorCode::kOverloaded && rule->awaits_declarations();
    if (!verdict.is_deferred) {
      verdict.skipping_change_indexes.push_back(change_index);
    }
    return;
  }
  verdict.matches.insert(verdict.matches.end(), matches.begin(), matches.end());
  for (auto& [index, passage] : modifications) {
    verdict.passages[index] = std::move(passage);
  }
}

std::optional<size_t> ChangeQueue::find_ready_change(std::string_view change_id) const {
  for (size_t index = 0; index < changes_.size(); ++index) {
    if (changes_[index].progress.change_id() == change_id &&
        (index == 0 || names_document(changes_[index]))) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<size_t> ChangeQueue::choose_next_change(std::span<const std::string> planned_ids) const {
  std::optional<size_t> oldest_index;
  for (size_t index = 0; index < changes_.size(); ++index) {
    if (std::ranges::count(planned_ids, changes_[index].progress.change_id()) != 0) {
      continue;
    }
    if (names_document(changes_[index])) {
      return index;
    }
    oldest_index = oldest_index.value_or(index);
  }
  return oldest_index;
}

Result<proto::FilterChangeOutcome> find_change(const ChangeSource& source, const proto::ShardState& state,
                                               std::string_view change_id) {
  return source.read_change_outcome(change_id).map([&](proto::FilterChangeOutcome outcome) {
    for (const proto::FilterChangeProgress& progress : state.filter_changes()) {
      if (progress.change_id() == change_id) {
        *outcome.mutable_progress() = progress;
      }
    }
    return outcome;
  });
}

}  // namespace driftless
