#include "index/scan/row_filter.h"

#include <cmath>
#include <numbers>

namespace driftless {
namespace {

// Sampling ends at the first of these limits.
constexpr size_t kMaxSampleCount = 32;
constexpr size_t kMaxAcceptedSampleCount = 6;
constexpr WorkCost kMaxSamplingCost = std::chrono::microseconds(100);

}  // namespace

RowFilter::RowFilter(const Filter& filter, std::span<const SegmentView* const> segments)
    : filter_(filter), segments_(segments), bitmaps_(segments.size()) {}

double RowFilter::estimate_accepted_share(size_t row_count, WorkCost& cost) const {
  const WorkCost max_cost = cost + kMaxSamplingCost;
  double sample_count = 0;
  double accepted_count = 0;
  while (row_count > 0 && sample_count < kMaxSampleCount && accepted_count < kMaxAcceptedSampleCount &&
         cost < max_cost) {
    // Any prefix of the multiples of the golden ratio is evenly distributed modulo 1.
    auto row =
        static_cast<size_t>(++sample_count * std::numbers::phi * static_cast<double>(row_count)) % row_count;
    auto view = segments_.begin();
    for (; row >= (*view)->row_count; ++view) {
      row -= (*view)->row_count;
    }
    accepted_count += (*view)->terms->matches_filter(filter_, row, cost) ? 1 : 0;
  }
  return accepted_count / std::max(1.0, sample_count);
}

void RowFilter::build_bitmaps(WorkCost& cost, WorkCost max_cost) {
  for (size_t segment = get_bitmap_count(); segment < segments_.size();) {
    if (!evaluation_) {
      evaluation_.emplace(filter_, *segments_[segment]->terms, segments_[segment]->row_count);
    }
    while (!evaluation_->is_finished()) {
      if (cost >= max_cost) {
        return;
      }
      evaluation_->run_step(cost);
    }
    if (evaluation_->get_accepted_row_count() > 0) {
      accepted_row_count_ += evaluation_->get_accepted_row_count();
      bitmaps_[segment] = evaluation_->take_accepted_rows();
    }
    evaluation_.reset();
    bitmap_count_.store(++segment, std::memory_order_release);
  }
}

bool RowFilter::accepts_row(SearchRow row, WorkCost& cost) const {
  if (row.segment < get_bitmap_count()) {
    return !is_rejected_by_bitmap(row);
  }
  WorkCost test_cost{};
  const bool is_accepted = segments_[row.segment]->terms->matches_filter(filter_, row.row, test_cost);
  row_test_cost_ns_.fetch_add(test_cost.count(), std::memory_order_relaxed);
  cost += test_cost;
  return is_accepted;
}

}  // namespace driftless
