#include "index/scan/hit_collector.h"

#include <algorithm>

#include "index/scan/hit_sets.h"

namespace driftless {
namespace {

constexpr uint32_t kLargestDistance = kDimensionCount * 255 * 255;
constexpr WorkCost kOfferCost{100};

}  // namespace

HitCollector::HitCollector(const IndexQuery& query)
    : query_(query),
      max_distance_(static_cast<int32_t>(std::min(query.max_distance, kLargestDistance))),
      hits_(make_hit_set(query)) {}

HitCollector::~HitCollector() = default;

bool HitCollector::offer_row(int32_t distance, const SegmentView& view, uint32_t row, WorkCost& cost) {
  cost += kOfferCost;
  HitEntry entry{distance, row, view.segment.get()};
  if (!query_.group_field.empty()) {
    entry.group_key = view.terms->compute_group_key(query_.group_field, row, cost);
  } else if (const std::optional<ResultPosition>& after = query_.after) {
    if (std::cmp_less(distance, after->distance)) {
      return false;
    }
    if (!query_.collapse && std::cmp_equal(distance, after->distance) && entry.get_id() <= after->id) {
      return true;
    }
  }
  const MutexLock lock(mutex_);
  if (distance > get_max_distance()) {
    return false;
  }
  const bool accepts_ties = hits_->add_entry(entry);
  if (const std::optional<int32_t> max_distance = hits_->get_max_distance()) {
    max_distance_.store(*max_distance, std::memory_order_relaxed);
  }
  return accepts_ties;
}

void HitCollector::clear_rows() {
  const MutexLock lock(mutex_);
  hits_ = make_hit_set(query_);
}

Result<IndexHits> HitCollector::make_hits() {
  const MutexLock lock(mutex_);
  Result<std::vector<HitEntry>> entries = hits_->list_entries();
  DRIFTLESS_RETURN_IF_ERROR(entries);
  IndexHits hits;
  hits.reserve(entries->size());
  for (const auto& [distance, row, segment, group_key, copy_count] : *entries) {
    hits.push_back({static_cast<uint32_t>(distance), std::string(segment->get_id(row)),
                    segment->get_version(row), segment->get_text_hash(row), copy_count, group_key});
  }
  std::ranges::sort(hits, {}, [](const IndexHit& hit) { return std::tie(hit.distance, hit.id); });
  return hits;
}

}  // namespace driftless
