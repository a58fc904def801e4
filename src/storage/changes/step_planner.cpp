#include "storage/changes/step_planner.h"

#include <algorithm>
#include <tuple>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

constexpr Version kLastCursor = std::numeric_limits<Version>::max();

class StepBuilder {
 public:
  StepBuilder(const ShardView& view, const ChangeQueue& queue, const ChangeCache& cache,
              const StepLimits& limits)
      : view_(view), queue_(queue), cache_(cache), limits_(limits) {}

  bool is_full() const {
    return versions_.size() >= limits_.passage_count || text_bytes_ >= limits_.text_bytes ||
           cost_bytes_ >= limits_.cost_bytes;
  }
  // Whether a further document could make the entry exceed an RPC frame.
  bool has_huge_document() const { return text_bytes_ > limits_.max_document_text_bytes / 2; }
  bool has_version(Version version) const { return versions_.contains(version); }
  uint64_t get_cost_bytes() const { return cost_bytes_; }

  // Omits the document if it is too large for a step, or needs a lost text. A failure adds nothing.
  Status add_document(const std::string& passage_id, bool is_blocked) {
    const Result<std::vector<PassageRecord>> records = view_.read_document_records(passage_id);
    DRIFTLESS_RETURN_IF_ERROR(records);
    if (!records->empty() && has_version(records->front().version)) {
      return {};
    }
    const DocumentVerdict verdict = queue_.evaluate_document(*records);
    if (verdict.is_deferred) {
      return make_error(ErrorCode::kOverloaded, "a new declaration is being checked");
    }
    std::vector<PassageRecord> rewritten;
    for (size_t index = 0; index < records->size(); ++index) {
      if (verdict.passages[index].action == PassageVerdict::Action::kRewrite) {
        rewritten.push_back((*records)[index]);
      }
    }
    std::ranges::sort(rewritten, {}, &PassageRecord::version);
    const size_t earlier_text_count = texts_.size();
    const Result<bool> has_texts = add_texts(rewritten);
    if (!has_texts || !*has_texts) {
      texts_.resize(earlier_text_count);
    }
    DRIFTLESS_RETURN_IF_ERROR(has_texts);
    cost_bytes_ += verdict.cost_bytes;
    for (const PassageRecord& record : *records) {
      versions_.insert(record.version);
      if (!*has_texts) {
        omitted_versions_.insert(record.version);
      }
    }
    if (*has_texts) {
      step_.add_passage_ids(passage_id);
    } else if (is_blocked && limits_.cluster_version >= ClusterVersion::kRelease040) {
      step_.add_skipped_passage_ids(passage_id);
    }
    return {};
  }

  bool is_empty() const { return versions_.empty(); }
  bool has_omitted_document() const { return !omitted_versions_.empty(); }
  bool is_omitted(Version version) const { return omitted_versions_.contains(version); }

  proto::FilterChangeStep build_step() && {
    std::ranges::sort(texts_, {}, &std::pair<Version, std::string>::first);
    for (auto& [version, text] : texts_) {
      step_.add_text_versions(version);
      step_.add_texts(std::move(text));
    }
    if (limits_.cluster_version >= ClusterVersion::kRelease040) {
      step_.set_max_cost_bytes(2 * cost_bytes_ + limits_.cost_bytes);
      step_.set_separates_plain_passages(true);
    }
    return std::move(step_);
  }

 private:
  static constexpr size_t kTextsPerRead = 256;

  Result<bool> add_texts(std::span<const PassageRecord> records) {
    size_t document_bytes = 0;
    for (size_t offset = 0; offset < records.size(); offset += kTextsPerRead) {
      const auto chunk = records.subspan(offset, std::min(kTextsPerRead, records.size() - offset));
      auto texts = view_.read_texts(chunk);
      if (!texts && std::ranges::any_of(chunk, [&](const PassageRecord& record) {
            return cache_.is_text_lost(record.version);
          })) {
        return false;
      }
      DRIFTLESS_RETURN_IF_ERROR(texts);
      for (size_t index = 0; index < texts->size(); ++index) {
        document_bytes += (*texts)[index].size();
        texts_.emplace_back(records[offset + index].version, std::move((*texts)[index]));
      }
      if (document_bytes > limits_.max_document_text_bytes) {
        return false;
      }
    }
    text_bytes_ += document_bytes;
    return true;
  }

  const ShardView& view_;
  const ChangeQueue& queue_;
  const ChangeCache& cache_;
  const StepLimits& limits_;
  proto::FilterChangeStep step_;
  absl::flat_hash_set<Version> versions_;  // Of all passages of the step's documents, omitted ones too.
  absl::flat_hash_set<Version> omitted_versions_;
  std::vector<std::pair<Version, std::string>> texts_;
  size_t text_bytes_ = 0;
  uint64_t cost_bytes_ = 0;
};

struct CoveredRange {
  Version end_cursor = kLastCursor;
  bool omits_document = false;
};

// Adds at least one document if it can, so that the change advances however many writes are blocked.
Result<CoveredRange> add_candidates(const ShardView& view, const proto::FilterChangeProgress& progress,
                                    const ChangeCandidates& candidates, StepBuilder& builder) {
  CoveredRange range{.end_cursor = candidates.end_version};
  const auto first = std::ranges::upper_bound(candidates.versions, progress.cursor());
  for (auto version = first; version != candidates.versions.end() && *version <= progress.start_version();
       ++version) {
    if (!builder.has_version(*version)) {
      if (builder.is_full() && (version != first || builder.has_huge_document())) {
        range.end_cursor = *version - 1;
        break;
      }
      const Result<std::optional<PassageRecord>> found = view.find_record(*version);
      DRIFTLESS_RETURN_IF_ERROR(found);
      if (const std::optional<PassageRecord>& record = *found) {
        const Status status = builder.add_document(record->id, /*is_blocked=*/false);
        if (!status && !builder.is_empty()) {
          range.end_cursor = *version - 1;
          break;
        }
        DRIFTLESS_RETURN_IF_ERROR(status);
      }
    }
    range.omits_document |= builder.is_omitted(*version);
  }
  return range;
}

}  // namespace

Result<ChangeCandidates> scan_candidates(const ShardView& view, const RunningChange& change,
                                         size_t version_count) {
  ChangeCandidates candidates{.end_version = change.progress.cursor() + version_count,
                              .listed_version = view.get_state().last_version()};
  DRIFTLESS_RETURN_IF_ERROR(view.visit_records(
      {change.progress.cursor() + 1, candidates.end_version + 1}, [&](const PassageRecord& record) {
        if (change.rule->matches_passage(record.id, record.metadata)) {
          candidates.versions.push_back(record.version);
        }
        return true;
      }));
  return candidates;
}

Result<StepPlan> plan_step(const ShardView& view, const ChangeQueue& queue, const ChangeCache& cache,
                           size_t change_index, const ChangeCandidates& candidates,
                           std::span<const std::string> blocked_keys, const StepLimits& limits) {
  const auto& [progress, rule] = queue.get_changes()[change_index];
  StepBuilder builder(view, queue, cache, limits);
  Result<CoveredRange> range;
  if (!rule->get_document_id().empty()) {
    const std::string key = format_passage_id({rule->get_document_id(), 0});
    DRIFTLESS_RETURN_IF_ERROR(builder.add_document(key, std::ranges::count(blocked_keys, key) != 0));
    range->omits_document = builder.has_omitted_document();
  }
  StepPlan plan;
  for (; plan.blocked_key_count < blocked_keys.size() && !builder.is_full(); ++plan.blocked_key_count) {
    // After a failure, its writes are rejected again, and those of the other documents proceed.
    std::ignore = builder.add_document(blocked_keys[plan.blocked_key_count], /*is_blocked=*/true);
  }
  if (rule->get_document_id().empty()) {
    range = add_candidates(view, progress, candidates, builder);
    DRIFTLESS_RETURN_IF_ERROR(range);
  }
  plan.cost_bytes = builder.get_cost_bytes();
  plan.step = std::move(builder).build_step();
  plan.step.set_begin_cursor(progress.cursor());
  plan.step.set_end_cursor(range->end_cursor);
  plan.step.set_listed_version(candidates.listed_version);
  plan.step.set_omits_document(range->omits_document);
  return plan;
}

}  // namespace driftless
