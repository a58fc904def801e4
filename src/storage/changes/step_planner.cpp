#include "storage/changes/step_planner.h"

#include <algorithm>
#include <set>

#include "common/passages/document_id.h"

namespace driftless {
namespace {

constexpr Version kLastCursor = std::numeric_limits<Version>::max();

class StepBuilder {
 public:
  StepBuilder(const ShardView& view, const ChangeQueue& queue, const StepLimits& limits)
      : view_(view), queue_(queue), limits_(limits) {}

  bool is_full() const {
    return versions_.size() >= limits_.passage_count || text_bytes_ >= limits_.text_bytes;
  }
  bool has_version(Version version) const { return versions_.contains(version); }

  // Returns false if the document is too large for a step.
  Result<bool> add_document(const std::string& passage_id) {
    Result<std::vector<PassageRecord>> records = view_.read_document_records(passage_id);
    DRIFTLESS_RETURN_IF_ERROR(records);
    if (!records->empty() && has_version(records->front().version)) {
      return true;
    }
    const DocumentVerdict verdict = queue_.evaluate_document(*records);
    std::vector<PassageRecord> rewritten;
    for (size_t index = 0; index < records->size(); ++index) {
      if (verdict.passages[index].action == PassageVerdict::Action::kRewrite) {
        rewritten.push_back((*records)[index]);
      }
    }
    std::ranges::sort(rewritten, {}, &PassageRecord::version);
    Result<bool> is_added = add_texts(rewritten);
    if (is_added && *is_added) {
      step_.add_passage_ids(passage_id);
      for (const PassageRecord& record : *records) {
        versions_.insert(record.version);
      }
    }
    return is_added;
  }

  proto::FilterChangeStep build_step() && {
    std::ranges::sort(texts_, {}, &std::pair<Version, std::string>::first);
    for (auto& [version, text] : texts_) {
      step_.add_text_versions(version);
      step_.add_texts(std::move(text));
    }
    return std::move(step_);
  }

 private:
  static constexpr size_t kTextsPerRead = 256;

  Result<bool> add_texts(std::span<const PassageRecord> records) {
    const size_t earlier_count = texts_.size();
    size_t document_bytes = 0;
    for (size_t offset = 0; offset < records.size(); offset += kTextsPerRead) {
      auto texts =
          view_.read_texts(records.subspan(offset, std::min(kTextsPerRead, records.size() - offset)));
      DRIFTLESS_RETURN_IF_ERROR(texts);
      for (size_t index = 0; index < texts->size(); ++index) {
        document_bytes += (*texts)[index].size();
        texts_.emplace_back(records[offset + index].version, std::move((*texts)[index]));
      }
      if (document_bytes > limits_.max_document_text_bytes) {
        texts_.resize(earlier_count);
        return false;
      }
    }
    text_bytes_ += document_bytes;
    return true;
  }

  const ShardView& view_;
  const ChangeQueue& queue_;
  const StepLimits& limits_;
  proto::FilterChangeStep step_;
  absl::flat_hash_set<Version> versions_;  // Of all passages of the step's documents.
  std::vector<std::pair<Version, std::string>> texts_;
  size_t text_bytes_ = 0;
};

struct CoveredRange {
  Version end_cursor = kLastCursor;
  bool omits_document = false;
};

// Adds at least one document, so that the change advances however many writes are blocked.
Result<CoveredRange> add_candidates(const ShardView& view, const proto::FilterChangeProgress& progress,
                                    const ChangeCandidates& candidates, StepBuilder& builder) {
  CoveredRange range{.end_cursor = candidates.end_version};
  std::set<std::string, std::less<>> omitted_documents;
  const auto first = std::ranges::upper_bound(candidates.versions, progress.cursor());
  for (auto version = first; version != candidates.versions.end() && *version <= progress.start_version();
       ++version) {
    if (builder.has_version(*version)) {
      continue;
    }
    if (builder.is_full() && version != first) {
      range.end_cursor = *version - 1;
      break;
    }
    const Result<std::optional<PassageRecord>> found = view.find_record(*version);
    DRIFTLESS_RETURN_IF_ERROR(found);
    const std::optional<PassageRecord>& record = *found;
    if (!record) {
      continue;
    }
    const std::string_view document_id = parse_passage_id(record->id).value_or(PassageLocation()).document_id;
    if (omitted_documents.contains(document_id)) {
      continue;
    }
    const Result<bool> is_added = builder.add_document(record->id);
    DRIFTLESS_RETURN_IF_ERROR(is_added);
    if (!*is_added) {
      range.omits_document = true;
      omitted_documents.emplace(document_id);
    }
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

Result<proto::FilterChangeStep> plan_step(const ShardView& view, const ChangeQueue& queue,
                                          size_t change_index, const ChangeCandidates& candidates,
                                          std::span<const std::string> blocked_ids,
                                          const StepLimits& limits) {
  const auto& [progress, rule] = queue.get_changes()[change_index];
  StepBuilder builder(view, queue, limits);
  for (size_t index = 0; index < blocked_ids.size() && !builder.is_full(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(builder.add_document(blocked_ids[index]));
  }
  const Result<CoveredRange> range =
      rule->get_document_id().empty()
          ? add_candidates(view, progress, candidates, builder)
          : builder.add_document(format_passage_id({rule->get_document_id(), 0})).map([](bool is_added) {
              return CoveredRange{.omits_document = !is_added};
            });
  DRIFTLESS_RETURN_IF_ERROR(range);
  proto::FilterChangeStep step = std::move(builder).build_step();
  step.set_begin_cursor(progress.cursor());
  step.set_end_cursor(range->end_cursor);
  step.set_listed_version(candidates.listed_version);
  step.set_omits_document(range->omits_document);
  return step;
}

}  // namespace driftless
