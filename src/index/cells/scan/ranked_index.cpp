#include "index/cells/scan/ranked_index.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace driftless {
namespace {

// A histogram needs no unpredictable branch. Its first bucket has the greatest estimate.
class EstimateHistogram {
 public:
  explicit EstimateHistogram(std::span<const RankedIndex> ranking) {
    for (const RankedIndex ranked : ranking) {
      max_estimate_ = std::max(max_estimate_, ranked.estimate);
    }
    for (const RankedIndex ranked : ranking) {
      ++counts[get_bucket(ranked)];
    }
  }

  uint32_t get_bucket(RankedIndex ranked) const {
    return std::min(kBucketCount - 1, static_cast<uint32_t>(max_estimate_ - ranked.estimate) / kBucketWidth);
  }

  static constexpr uint32_t kBucketCount = 128;
  std::array<uint32_t, kBucketCount> counts{};

 private:
  static constexpr uint32_t kBucketWidth = 128;

  int32_t max_estimate_ = INT32_MIN;
};

}  // namespace

void sort_by_estimate(std::vector<RankedIndex>& ranking) {
  EstimateHistogram histogram(ranking);
  std::exclusive_scan(histogram.counts.begin(), histogram.counts.end(), histogram.counts.begin(), 0U);
  std::vector<RankedIndex> sorted(ranking.size());
  for (const RankedIndex ranked : ranking) {
    sorted[histogram.counts[histogram.get_bucket(ranked)]++] = ranked;
  }
  ranking = std::move(sorted);
}

void retain_best_estimates(std::vector<RankedIndex>& ranking, size_t count) {
  if (count >= ranking.size()) {
    return;
  }
  const EstimateHistogram histogram(ranking);
  uint32_t last_bucket = 0;
  for (; histogram.counts[last_bucket] < count; ++last_bucket) {
    count -= histogram.counts[last_bucket];
  }
  size_t kept_count = 0;
  for (const RankedIndex ranked : ranking) {
    const uint32_t bucket = histogram.get_bucket(ranked);
    const size_t is_last = size_t{bucket == last_bucket} & size_t{count > 0};
    ranking[kept_count] = ranked;
    kept_count += is_last | size_t{bucket < last_bucket};
    count -= is_last;
  }
  ranking.resize(kept_count);
}

}  // namespace driftless
