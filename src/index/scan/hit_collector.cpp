#include "index/scan/hit_collector.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr uint32_t kLargestDistance = kDimensionCount * 255 * 255;

}  // namespace

bool HitCollector::Entry::operator<(const Entry& other) const {
  if (distance != other.distance) {
    return distance < other.distance;
  }
  return segment->get_id(row) < other.segment->get_id(other.row);
}

HitCollector::HitCollector(const IndexQuery& query)
    : query_(query), max_distance_(static_cast<int32_t>(std::min(query.max_distance, kLargestDistance))) {}

void HitCollector::offer_row(int32_t distance, const Segment& segment, uint32_t row) {
  const Entry entry{distance, row, &segment};
  const std::lock_guard lock(mutex_);
  if (distance > get_max_distance()) {
    return;
  }
  if (heap_.size() == query_.k) {
    if (!(entry < heap_.front())) {
      return;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    heap_.pop_back();
  }
  heap_.push_back(entry);
  std::push_heap(heap_.begin(), heap_.end());
  if (heap_.size() == query_.k) {
    max_distance_.store(heap_.front().distance, std::memory_order_relaxed);
  }
}

IndexHits HitCollector::take_hits() {
  const std::lock_guard lock(mutex_);
  std::sort_heap(heap_.begin(), heap_.end());
  IndexHits hits;
  hits.reserve(heap_.size());
  for (const auto& [distance, row, segment] : heap_) {
    hits.push_back({static_cast<uint32_t>(distance), std::string(segment->get_id(row)),
                    segment->get_version(row), segment->get_text_hash(row)});
  }
  heap_.clear();
  return hits;
}

}  // namespace driftless
