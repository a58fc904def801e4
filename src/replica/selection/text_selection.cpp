#include "replica/selection/text_selection.h"

#include "common/metrics.h"
#include "embedding/phrases/required_terms.h"
#include "index/store/segment.h"
#include "index/term_selection.h"
#include "replica/selection/stored_passages.h"

namespace driftless {
namespace {

constexpr size_t kMaxBatchRowCount = 512;
// A round of batches takes some 10 ms. Between rounds, other requests get the threads.
constexpr size_t kRoundRowsPerCore = 8 * kMaxBatchRowCount;

// A pick passes over the index, which costs about as much as reading this many texts.
constexpr size_t kReadsPerPick = 2048;

constexpr size_t kSampleSize = 256;

// A row needs its text read only if it satisfies all clauses of one of the returned sets. Any other row lacks
// a required phrase or, if there is none, has no excluded phrase.
Result<std::vector<TermClauses>> list_candidate_terms(DriftService& drift, SpaceId space,
                                                      const TextConditions& conditions) {
  std::vector<std::span<const std::string>> phrase_sets;
  if (conditions.required_phrases.empty()) {
    for (const std::string& phrase : conditions.excluded_phrases) {
      phrase_sets.emplace_back(&phrase, 1);
    }
  } else {
    phrase_sets.emplace_back(conditions.required_phrases);
  }
  std::vector<TermClauses> alternatives;
  const ModelBundlePointer model = drift.find_model(space);
  if (!model) {
    return alternatives;
  }
  // A drifted tokenizer would give other terms and so lose matches, which the witness path rules out.
  const auto embed_passages = [&](TextSpan texts) {
    return drift.embed_verified(space, texts, TextRole::kPassage, Detector::kQueryWitness);
  };
  for (const std::span<const std::string> phrases : phrase_sets) {
    Result<TermClauses> terms = select_required_terms(*model, phrases, embed_passages);
    if (!terms) {
      if (terms.error().code == ErrorCode::kDrifted) {
        drift.report_drift(space, {Detector::kQueryWitness, terms.error().message});
      }
      return make_error(ErrorCode::kUnavailable, "{}", terms.error().message);
    }
    alternatives.push_back(std::move(*terms));
  }
  return alternatives;
}

}  // namespace

Result<TextSelection> TextSelection::create(TextWorkers& workers, std::vector<SelectedShard> shards,
                                            std::string_view filter, TextBudget budget) {
  TextSelection selection(workers, std::move(shards), std::move(budget));
  selection.conditions_ = detach_text_conditions(filter);
  const Result<Filter> metadata_filter = parse_filter_text(filter);
  DRIFTLESS_RETURN_IF_ERROR(metadata_filter);
  Result<std::vector<TermClauses>> alternatives = list_candidate_terms(
      workers.get_drift(), selection.shards_.front().snapshot->get_space(), selection.conditions_);
  DRIFTLESS_RETURN_IF_ERROR(alternatives);
  selection.pending_terms_ = std::move(*alternatives);
  for (const SelectedShard& shard : selection.shards_) {
    DRIFTLESS_RETURN_IF_ERROR(selection.add_shard(shard, *metadata_filter));
  }
  if (!selection.conditions_.required_phrases.empty()) {
    selection.narrow_candidates();
  }
  return selection;
}

Status TextSelection::add_shard(const SelectedShard& shard, const Filter& filter) {
  // A version names the same text on every replica, so this may be a successor of the snapshot's replica.
  const ReplicaDataPointer data = workers_.get_host().find_data(shard.shard);
  if (!data) {
    return make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}",
                      to_underlying(shard.shard));
  }
  Result<SegmentRows> rows = select_rows(*shard.snapshot, filter, budget_.deadline);
  DRIFTLESS_RETURN_IF_ERROR(rows);
  for (size_t index = 0; const SegmentView& view : shard.snapshot->get_segments()) {
    segment_indexes_[view.segment.get()] = segments_.size();
    segments_.push_back({&view, data});
    candidate_count_ += candidates_.emplace_back(std::move((*rows)[index++])).count_rows();
    matches_.emplace_back(view.row_count);
  }
  return {};
}

void TextSelection::narrow_candidates() {
  if (pending_terms_.empty()) {
    return;
  }
  SegmentRows rows_without_phrases = candidates_;
  for (const TermClauses& terms : std::exchange(pending_terms_, {})) {
    SegmentRows rows_with_terms = rows_without_phrases;
    for (std::span<RowBitmap> rest = rows_with_terms; const SelectedShard& shard : shards_) {
      const size_t segment_count = shard.snapshot->get_segments().size();
      retain_rows_with_terms(*shard.snapshot, terms, rest.first(segment_count));
      rest = rest.subspan(segment_count);
    }
    for (size_t index = 0; index < segments_.size(); ++index) {
      rows_without_phrases[index].intersect(rows_with_terms[index], /*is_negated=*/true);
    }
  }
  for (size_t index = 0; const RowBitmap& rows : rows_without_phrases) {
    const size_t row_count = rows.count_rows();
    candidates_[index].intersect(rows, /*is_negated=*/true);
    candidate_count_ -= row_count;
    if (conditions_.required_phrases.empty()) {
      matches_[index].insert_shifted(rows, 0);
      match_count_ += row_count;
    }
    ++index;
  }
}

bool TextSelection::should_read_all(size_t match_count, size_t pick_size, size_t reads_per_row) const {
  const size_t expected_pick_count = read_count_ * match_count / (match_count_ + 1);
  return candidate_count_ <=
         kReadsPerPick + reads_per_row * std::max(read_count_ + pick_size, expected_pick_count);
}

Status TextSelection::check_picks_fit_budget(size_t match_count, size_t reads_per_row) {
  Status status = budget_.check_read_count(candidate_count_, workers_.get_core_count());
  if (status) {
    return status;
  }
  std::vector<RowLocation> sample;
  const size_t step = std::max<size_t>(1, candidate_count_ / kSampleSize);
  for (size_t index = 0, number = 0; index < segments_.size(); ++index) {
    const SegmentView& view = *segments_[index].view;
    candidates_[index].visit_rows([&](uint32_t row) {
      if (is_row_visible(view, row) && number++ % step == 0) {
        sample.push_back({view.segment.get(), row});
      }
    });
  }
  DRIFTLESS_RETURN_IF_ERROR(read_candidates(sample));
  return match_count_ == 0
             ? status
             : budget_.check_read_count(reads_per_row * read_count_ * match_count / match_count_,
                                        workers_.get_core_count());
}

Status TextSelection::read_candidates(std::span<const RowLocation> rows) {
  std::vector<std::vector<uint32_t>> rows_by_segment(segments_.size());
  for (const auto [segment, row] : rows) {
    const size_t index = segment_indexes_.at(segment);
    rows_by_segment[index].push_back(row);
    candidates_[index].erase(row);
  }
  candidate_count_ -= rows.size();
  return read_rows(rows.size(), [&](size_t index) { return std::move(rows_by_segment[index]); });
}

Status TextSelection::read_all_candidates() {
  narrow_candidates();
  return read_rows(std::exchange(candidate_count_, 0), [&](size_t index) {
    const SegmentView& view = *segments_[index].view;
    std::vector<uint32_t> rows;
    std::exchange(candidates_[index], RowBitmap(view.row_count)).visit_rows([&](uint32_t row) {
      if (is_row_visible(view, row)) {
        rows.push_back(row);
      }
    });
    return rows;
  });
}

Status TextSelection::read_rows(size_t row_count,
                                absl::FunctionRef<std::vector<uint32_t>(size_t)> list_rows) {
  DRIFTLESS_RETURN_IF_ERROR(budget_.check_read_count(read_count_ + row_count, workers_.get_core_count()));
  std::vector<Batch> round;
  size_t round_row_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    const std::vector<uint32_t> rows = list_rows(index);
    for (std::span rest(rows); !rest.empty();) {
      const std::span batch_rows = rest.first(std::min(rest.size(), kMaxBatchRowCount));
      rest = rest.subspan(batch_rows.size());
      round.push_back({index, {batch_rows.begin(), batch_rows.end()}});
      round_row_count += batch_rows.size();
      if (round_row_count < kRoundRowsPerCore * workers_.get_core_count()) {
        continue;
      }
      round_row_count = 0;
      DRIFTLESS_RETURN_IF_ERROR(read_batches(std::exchange(round, {})));
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(read_batches(std::move(round)));
  return Status();
}

Status TextSelection::read_batches(std::vector<Batch> batches) {
  static prometheus::Counter& read_counter =
      get_counter("text_condition_reads_total", "Texts that were read to evaluate contains and excludes");
  for (const Batch& batch : batches) {
    read_count_ += batch.rows.size();
    read_counter.Increment(static_cast<double>(batch.rows.size()));
  }
  const CharacterTable& characters = get_phrase_characters();
  workers_.run_tasks(batches.size(), [&](size_t index) { read_batch(batches[index]); });
  DRIFTLESS_RETURN_IF_ERROR(verify_phrase_characters(characters));
  for (const Batch& batch : batches) {
    DRIFTLESS_RETURN_IF_ERROR(batch.is_interrupted ? budget_.check_deadline() : Status());
    DRIFTLESS_RETURN_IF_ERROR(batch.status);
    match_count_ += batch.rows.size();
    for (const uint32_t row : batch.rows) {
      matches_[batch.segment_index].insert(row);
    }
  }
  return {};
}

void TextSelection::read_batch(Batch& batch) const {
  const auto& [view, data] = segments_[batch.segment_index];
  const auto get_version = std::bind_front(&Segment::get_version, view->segment.get());
  std::vector<uint32_t> rows = std::exchange(batch.rows, {});
  std::ranges::sort(rows, {}, get_version);
  std::vector<Version> versions(rows.size());
  std::ranges::transform(rows, versions.begin(), get_version);
  batch.status =
      visit_stored_passages(*data->store, versions, [&](size_t index, const proto::StoredPassage& passage) {
        batch.is_interrupted = !budget_.check_deadline();
        if (!batch.is_interrupted && conditions_.matches_text(passage.text())) {
          batch.rows.push_back(rows[index]);
        }
      });
}

}  // namespace driftless
