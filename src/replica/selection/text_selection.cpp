#include "replica/selection/text_selection.h"

#include <cmath>

#include "replica/selection/text_matcher.h"
#include "words/text/characters.h"

namespace driftless {
namespace {

constexpr size_t kMaxBatchRowCount = 512;
// A round of batches takes some 10 ms. Between rounds, other requests get the threads.
constexpr size_t kRoundRowsPerCore = 8 * kMaxBatchRowCount;

constexpr size_t kSampleSize = 256;

Result<std::shared_ptr<const TextRequest>> parse_request(std::string_view filter_text,
                                                         const RestrictionSource* restrictions,
                                                         TextBudget budget) {
  Result<TextConditions> conditions = detach_text_conditions(filter_text);
  DRIFTLESS_RETURN_IF_ERROR(conditions);
  Result<Filter> filter = parse_filter_text(filter_text, restrictions);
  DRIFTLESS_RETURN_IF_ERROR(filter);
  std::optional<Filter> wall;
  if (conditions->wall() != filter_text) {
    Result<Filter> parsed_wall = parse_filter_text(conditions->wall(), restrictions);
    DRIFTLESS_RETURN_IF_ERROR(parsed_wall);
    wall = std::move(*parsed_wall);
  }
  TextRequest request{std::move(*conditions), std::move(*filter), std::move(wall), std::move(budget)};
  request.defer_restriction();
  return std::make_shared<const TextRequest>(std::move(request));
}

}  // namespace

Result<TextSelection> TextSelection::create(TextWorkers& workers, std::vector<SelectedShard> shards,
                                            std::string_view filter, TextBudget budget) {
  DRIFTLESS_RETURN_IF_ERROR(budget.check_deadline());
  Result<std::shared_ptr<const TextRequest>> request =
      parse_request(filter, workers.get_host().get_restrictions(), std::move(budget));
  DRIFTLESS_RETURN_IF_ERROR(request);
  TextSelection selection(workers, std::move(shards), std::move(*request));
  DRIFTLESS_RETURN_IF_ERROR(selection.compute_bounds());
  return selection;
}

Status TextSelection::compute_bounds() {
  std::vector<std::shared_ptr<TextMatcher>> matchers;
  for (const SelectedShard& shard : shards_) {
    // A version names the same text on every replica, so this may be a successor of the snapshot's replica.
    ReplicaDataPointer data = workers_.get_host().find_data(shard.shard);
    if (!data) {
      return make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}",
                        to_underlying(shard.shard));
    }
    matchers.push_back(std::make_shared<TextMatcher>(workers_.get_task_runner(), *request_, *shard.snapshot,
                                                     std::move(data)));
  }
  std::vector<Result<MatchBounds>> bounds(matchers.size());
  workers_.run_tasks(matchers.size(),
                     [&](size_t index) { bounds[index] = matchers[index]->compute_bounds(); });
  size_t text_count = 0;
  for (size_t index = 0; index < matchers.size(); ++index) {
    Result<MatchBounds> shard_bounds = std::move(bounds[index]);
    DRIFTLESS_RETURN_IF_ERROR(shard_bounds);
    const ShardRows& rows = matchers[index]->get_rows();
    const ShardRowSet candidates =
        shard_bounds->candidates.filter_rows([&](ShardRow row) { return rows.is_visible(row); });
    candidates.split_segments(rows, candidates_);
    shard_bounds->matches.split_segments(rows, matches_);
    const size_t candidate_count = candidates.count_rows();
    candidate_count_ += candidate_count;
    text_count += shard_bounds->read_count.value_or(candidate_count);
    indexed_match_count_ += shard_bounds->matches.count_rows();
    unindexed_count_ += shard_bounds->unindexed_count;
    for (size_t segment_index = 0; const SegmentView& view : rows.get_views()) {
      segment_indexes_[view.segment.get()] = segments_.size();
      segments_.push_back({&view, matchers[index], ShardRows::make_row(segment_index++, 0)});
    }
  }
  texts_per_candidate_ =
      static_cast<double>(text_count) / static_cast<double>(std::max<size_t>(1, candidate_count_));
  return {};
}

bool TextSelection::is_match(RowLocation location) const {
  const RowBitmap& matches = matches_[segment_indexes_.at(location.segment)];
  return !matches.get_words().empty() && matches.contains(location.row);
}

size_t TextSelection::estimate_text_count(size_t candidate_count) const {
  return std::llround(texts_per_candidate_ * static_cast<double>(candidate_count));
}

double TextSelection::estimate_pick_count(size_t match_count, size_t extra_match_count) const {
  const auto total_count = static_cast<double>(candidate_count_ + read_count_);
  const double match_share = read_count_ == 0 ? 1
                                              : static_cast<double>(read_match_count_ + extra_match_count) /
                                                    static_cast<double>(read_count_);
  const double expected_match_count = static_cast<double>(indexed_match_count_) + match_share * total_count;
  return total_count * static_cast<double>(match_count) / std::max(1.0, expected_match_count);
}

bool TextSelection::should_read_all(size_t match_count, size_t pick_size, PickCost cost) const {
  const auto expected_pick_count =
      static_cast<size_t>(estimate_pick_count(match_count, /*extra_match_count=*/1));
  return estimate_text_count(candidate_count_) <=
         cost.fixed_read_count + cost.reads_per_row * std::max(read_count_ + pick_size, expected_pick_count);
}

Status TextSelection::check_picks_fit_budget(size_t match_count, size_t reads_per_row) {
  if (check_read_count(estimate_text_count(candidate_count_))) {
    return {};
  }
  std::vector<RowLocation> sample;
  const size_t step = std::max<size_t>(1, candidate_count_ / kSampleSize);
  for (size_t index = 0, skipped_count = 0; index < segments_.size(); ++index) {
    candidates_[index].visit_rows([&](uint32_t row) {
      if (++skipped_count == step) {
        skipped_count = 0;
        sample.push_back({segments_[index].view->segment.get(), row});
      }
    });
  }
  DRIFTLESS_RETURN_IF_ERROR(read_candidates(sample));
  const auto pick_count = static_cast<size_t>(estimate_pick_count(match_count, /*extra_match_count=*/0));
  return check_read_count(
      std::min(estimate_text_count(candidate_count_ + read_count_), reads_per_row * pick_count));
}

Status TextSelection::check_read_count(size_t read_count) const {
  const auto check_budget = std::bind_front(&TextBudget::check_read_count, &request_->budget);
  Status status = check_budget(read_count, workers_.get_core_count());
  if (!status &&
      check_budget(read_count - std::min(read_count, unindexed_count_), workers_.get_core_count())) {
    return make_error(ErrorCode::kOverloaded, "a node is still building the word index of these passages");
  }
  return status;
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
  if (candidate_count_ == 0) {
    return {};
  }
  return read_rows(std::exchange(candidate_count_, 0), [&](size_t index) {
    std::vector<uint32_t> rows;
    std::exchange(candidates_[index], RowBitmap()).visit_rows([&](uint32_t row) { rows.push_back(row); });
    return rows;
  });
}

Status TextSelection::read_rows(size_t row_count,
                                absl::FunctionRef<std::vector<uint32_t>(size_t)> list_rows) {
  DRIFTLESS_RETURN_IF_ERROR(check_read_count(estimate_text_count(read_count_ + row_count)));
  std::vector<Batch> round;
  size_t round_row_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    for (const uint32_t row : list_rows(index)) {
      if (round.empty() || round.back().segment_index != index ||
          round.back().shard_rows.size() == kMaxBatchRowCount) {
        if (round_row_count >= kRoundRowsPerCore * workers_.get_core_count()) {
          round_row_count = 0;
          DRIFTLESS_RETURN_IF_ERROR(read_batches(std::exchange(round, {})));
        }
        round.push_back({index});
      }
      round.back().shard_rows.push_back(segments_[index].first_shard_row + row);
      ++round_row_count;
    }
  }
  return read_batches(std::move(round));
}

Status TextSelection::read_batches(std::vector<Batch> batches) {
  for (const Batch& batch : batches) {
    read_count_ += batch.shard_rows.size();
  }
  const CharacterTable& characters = get_word_characters();
  std::vector<Result<std::vector<ShardRow>>> batch_matches(batches.size());
  workers_.run_tasks(batches.size(), [&](size_t index) {
    batch_matches[index] =
        segments_[batches[index].segment_index].matcher->read_matches(std::move(batches[index].shard_rows));
  });
  DRIFTLESS_RETURN_IF_ERROR(verify_word_characters(characters));
  for (size_t index = 0; index < batches.size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(batch_matches[index]);
    read_match_count_ += batch_matches[index]->size();
    for (const ShardRow row : *batch_matches[index]) {
      RowBitmap& matches = matches_[batches[index].segment_index];
      if (matches.get_words().empty()) {
        matches = RowBitmap(segments_[batches[index].segment_index].view->row_count);
      }
      matches.insert(ShardRows::get_segment_row(row));
    }
  }
  return {};
}

}  // namespace driftless
