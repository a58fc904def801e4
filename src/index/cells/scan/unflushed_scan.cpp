#include "index/cells/scan/unflushed_scan.h"

#include <numeric>

#include "index/cells/cell_column.h"
#include "index/multiversioned.h"
#include "index/prefetch.h"

namespace driftless {
namespace {

constexpr WorkCost kWordCost{50};
constexpr WorkCost kCandidateCost{10};
constexpr WorkCost kDecodingCost{400};
// After this many rows have failed their tests, the filter is evaluated for the rest of each segment.
constexpr size_t kMaxRejectedTestCount = 16;
// Decoding these takes about as long as a step.
constexpr size_t kMinStepEndingRowCount = 128;

using WordWeights = std::array<uint8_t, kTileRowCount>;

// Byte i of an element is bit i of its index.
constexpr std::array<uint64_t, 256> kSpreadBits = [] {
  std::array<uint64_t, 256> table{};
  for (size_t index = 0; index < table.size(); ++index) {
    for (size_t bit = 0; bit < 8; ++bit) {
      table[index] |= (index >> bit & 1) << 8 * bit;
    }
  }
  return table;
}();

// Returns the weight of the terms that each row may have. No sum exceeds a byte.
WordWeights sum_weights(const SignatureBlock& block, size_t word, std::span<const QueryTerm> terms,
                        std::span<const SignatureBlock::BucketPair> buckets) {
  std::array<uint64_t, kTileRowCount / 8> sums{};
  for (size_t term = 0; term < terms.size(); ++term) {
    const LaneMask lanes = block.find_rows(buckets[term], word);
#pragma GCC unroll 8
    for (size_t part = 0; part < sums.size(); ++part) {
      sums[part] += kSpreadBits[lanes >> 8 * part & 0xFF] * terms[term].weight;
    }
  }
  return std::bit_cast<WordWeights>(sums);
}

[[gnu::always_inline]] inline int32_t multiply_coordinates(const CellCoordinates& left,
                                                           const CellCoordinates& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0);
}

// Returns those of the lanes whose coordinates and weights reach min_score, and sets their bounds. The word
// has lane_count rows.
[[DRIFTLESS_MULTIVERSIONED]] LaneMask select_lanes(const SignatureBlock& block, size_t word, LaneMask lanes,
                                                   size_t lane_count, const WordWeights& weights,
                                                   const ProjectedQuery& query, int32_t min_score,
                                                   std::span<int32_t, kTileRowCount> bounds) {
  const uint8_t* cells = &block.cells[word * kTileRowCount];
  const float max_norm = block.max_norm.load(std::memory_order_relaxed);
  LaneMask reachable_lanes = 0;
  for (size_t lane = lane_count; lane-- > 0;) {
    const int32_t max_score =
        static_cast<int32_t>(query.norms[cells[lane]] * max_norm) + 2 + kTermWeightUnit * weights[lane];
    reachable_lanes = 2 * reachable_lanes + LaneMask{max_score >= min_score};
  }
  lanes &= reachable_lanes;
  visit_bits(lanes, [&](size_t lane) { prefetch_address(&block.coordinates[word * kTileRowCount + lane]); });
  LaneMask selected_lanes = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    bounds[lane] =
        multiply_coordinates(block.coordinates[word * kTileRowCount + lane], query.coordinates[cells[lane]]) +
        kTermWeightUnit * weights[lane];
    selected_lanes |= LaneMask{bounds[lane] >= min_score} << lane;
  }
  return selected_lanes;
}

}  // namespace

UnflushedScan::UnflushedScan(Search& search, const CellAxes& axes, const ProjectedQuery& query)
    : search_(search), axes_(axes), query_(query) {
  std::ranges::transform(query.query.terms, term_buckets_.begin(), &SignatureBlock::compute_buckets,
                         &QueryTerm::key);
}

void UnflushedScan::prefetch_block(SearchRow row) const {
  const SegmentView& view = *search_.segments[row.segment];
  const size_t index = row.row % SignatureBlock::kRowCount;
  const SignatureBlock* block =
      view.vectors && row.row < view.row_count
          ? get_cell_column(view).get_signatures().find_partial_block(row.row / SignatureBlock::kRowCount)
          : nullptr;
  if (block == nullptr) {
    return;
  }
  prefetch_address(&block->row_count);
  for (const SignatureBlock::BucketPair pair : std::span(term_buckets_).first(query_.query.terms.size())) {
    prefetch_address(&block->buckets[pair[0]]);
    prefetch_address(&block->buckets[pair[1]]);
  }
  prefetch_bytes(&block->cells[index],
                 std::min<size_t>(SignatureBlock::kRowCount - index, view.row_count - row.row));
}

void UnflushedScan::run_step(WorkCost& cost, WorkCost max_cost, ScanStatistics& statistics) {
  if (!std::exchange(has_started_, true)) {
    std::ranges::for_each(search_.first_uncovered_rows,
                          std::bind_front(&UnflushedScan::prefetch_block, this));
  }
  for (; !is_finished(); search_.first_uncovered_rows.pop_back()) {
    SearchRow& next = search_.first_uncovered_rows.back();
    const uint32_t first_row = next.row;
    const Progress progress = scan_segment(next, cost, max_cost);
    statistics.scanned_pair_count += next.row - first_row;
    if (progress == Progress::kEndStep) {
      return;
    }
    evaluation_.reset();
    accepted_rows_.reset();
  }
}

UnflushedScan::Progress UnflushedScan::scan_segment(SearchRow& next, WorkCost& cost, WorkCost max_cost) {
  const SegmentView& view = *search_.segments[next.segment];
  // Without a column, the rows were in a layout, and all have been deleted.
  if (!view.vectors ||
      (search_.filter && search_.filter->has_all_bitmaps() && !search_.filter->get_bitmap(next.segment))) {
    return Progress::kContinue;
  }
  const CellColumn& column = get_cell_column(view);
  RowSignatures& signatures = column.get_signatures();
  while (next.row < view.row_count) {
    if (cost >= max_cost || !advance_filter_evaluation(next, cost, max_cost)) {
      return Progress::kEndStep;
    }
    const size_t block_index = next.row / SignatureBlock::kRowCount;
    if (get_possible_lanes(next) == 0) {
      next.row = std::min<uint32_t>(view.row_count, (next.row / kTileRowCount + 1) * kTileRowCount);
    } else if (const SignatureBlock* block = signatures.find_block(block_index, view.row_count)) {
      if (next.row % SignatureBlock::kRowCount == 0) {
        prefetch_block({next.segment, static_cast<uint32_t>(next.row + SignatureBlock::kRowCount)});
      }
      scan_word(*block, next, cost);
    } else if (signatures.extend_block(block_index, column, view.row_count, axes_) >=
               kMinStepEndingRowCount) {
      return Progress::kEndStep;
    }
  }
  return Progress::kContinue;
}

void UnflushedScan::scan_word(const SignatureBlock& block, SearchRow& next, WorkCost& cost) {
  const SegmentView& view = *search_.segments[next.segment];
  const uint32_t first_row = next.row / kTileRowCount * kTileRowCount;
  const size_t word = first_row % SignatureBlock::kRowCount / kTileRowCount;
  const size_t lane_count = std::min<size_t>(kTileRowCount, view.row_count - first_row);
  const WordWeights weights = sum_weights(block, word, query_.query.terms, term_buckets_);
  std::array<int32_t, kTileRowCount> bounds;
  const LaneMask lanes = select_lanes(block, word, get_possible_lanes(next), lane_count, weights, query_,
                                      get_min_score(), bounds);
  cost += kWordCost + kCandidateCost * std::popcount(lanes);
  visit_bits(lanes, [&](size_t lane) {
    const auto row = static_cast<uint32_t>(first_row + lane);
    if (bounds[lane] < get_min_score() || !is_row_visible(view, row) ||
        !passes_filter({next.segment, row}, cost)) {
      return;
    }
    const int32_t score =
        weights[lane] == 0 ? bounds[lane] : score_vector(get_encoded_vector(view, row), cost);
    if (score >= get_min_score()) {
      search_.collector.offer_row(kZeroScoreDistance - score, view, row, cost);
    }
  });
  next.row = first_row + lane_count;
}

bool UnflushedScan::advance_filter_evaluation(SearchRow next, WorkCost& cost, WorkCost max_cost) {
  if (rejected_test_count_ < kMaxRejectedTestCount || accepted_rows_) {
    return true;
  }
  if (!evaluation_) {
    const SegmentView& view = *search_.segments[next.segment];
    evaluation_.emplace(*search_.query.filter, *view.attributes, view.row_count, next.row);
  }
  while (!evaluation_->is_finished()) {
    if (cost >= max_cost) {
      return false;
    }
    evaluation_->run_step(cost);
  }
  accepted_rows_ = evaluation_->take_accepted_rows();
  return true;
}

LaneMask UnflushedScan::get_possible_lanes(SearchRow next) const {
  const std::optional<RowBitmap>& rows = search_.filter && search_.filter->has_all_bitmaps()
                                             ? search_.filter->get_bitmap(next.segment)
                                             : accepted_rows_;
  const LaneMask lanes = ~LaneMask{0} << next.row % kTileRowCount;
  return rows ? lanes & rows->get_words()[next.row / kTileRowCount] : lanes;
}

bool UnflushedScan::passes_filter(SearchRow row, WorkCost& cost) {
  if (!search_.filter || search_.filter->has_all_bitmaps() || accepted_rows_ ||
      search_.segments[row.segment]->attributes->matches_filter(*search_.query.filter, row.row, cost)) {
    return true;
  }
  ++rejected_test_count_;
  return false;
}

int32_t UnflushedScan::score_vector(std::string_view vector, WorkCost& cost) {
  if (std::exchange(previous_vector_, vector) != vector) {
    cost += kDecodingCost;
    DRIFTLESS_CHECK(decode_cell_passage(vector, axes_, passage_));
    previous_score_ = kZeroScoreDistance - static_cast<int32_t>(compute_cell_distance(
                                               query_.query, query_.coordinates[passage_.cell], passage_));
  }
  return previous_score_;
}

}  // namespace driftless
