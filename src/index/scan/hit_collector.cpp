#include "index/scan/hit_collector.h"

#include <algorithm>

namespace driftless {
namespace {

constexpr uint32_t kLargestDistance = kDimensionCount * 255 * 255;

}  // namespace

bool HitCollector::Entry::operator<(const Entry& other) const {
  return distance != other.distance ? distance < other.distance : get_id() < other.get_id();
}

HitCollector::HitCollector(const IndexQuery& query)
    : query_(query), max_distance_(static_cast<int32_t>(std::min(query.max_distance, kLargestDistance))) {}

bool HitCollector::offer_row(int32_t distance, const Segment& segment, uint32_t row) {
  const Entry entry{distance, row, &segment};
  if (const std::optional<ResultPosition>& after = query_.after) {
    if (std::cmp_less(distance, after->distance)) {
      return false;
    }
    if (!query_.collapse && std::cmp_equal(distance, after->distance) && entry.get_id() <= after->id) {
      return true;
    }
  }
  const std::lock_guard lock(mutex_);
  if (distance > get_max_distance()) {
    return false;
  }
  if (!query_.collapse) {
    return add_to_heap(entry);
  }
  add_to_group(entry);
  return true;
}

bool HitCollector::add_to_heap(const Entry& entry) {
  if (heap_.size() == query_.k) {
    if (!(entry < heap_.front())) {
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end());
    heap_.pop_back();
  }
  heap_.push_back(entry);
  std::push_heap(heap_.begin(), heap_.end());
  if (heap_.size() == query_.k) {
    max_distance_.store(heap_.front().distance, std::memory_order_relaxed);
  }
  return true;
}

// A group is dropped only when its distance exceeds the maximum for good, so the others miss no copy.
void HitCollector::add_to_group(const Entry& entry) {
  const auto [position, inserted] =
      groups_[entry.distance].try_emplace(entry.segment->get_text_hash(entry.row), entry);
  if (!inserted) {
    const uint32_t copy_count = position->second.copy_count + 1;
    position->second = std::min(position->second, entry);
    position->second.copy_count = copy_count;
    return;
  }
  if (query_.after && std::cmp_equal(entry.distance, query_.after->distance)) {
    return;
  }
  if (++counted_group_count_ < query_.k) {
    return;
  }
  if (const size_t last_count = groups_.rbegin()->second.size();
      counted_group_count_ - last_count >= query_.k) {
    counted_group_count_ -= last_count;
    groups_.erase(std::prev(groups_.end()));
  }
  max_distance_.store(groups_.rbegin()->first, std::memory_order_relaxed);
}

void HitCollector::forget_rows() {
  const std::lock_guard lock(mutex_);
  heap_.clear();
  groups_.clear();
  counted_group_count_ = 0;
}

IndexHits HitCollector::make_hits() {
  const std::lock_guard lock(mutex_);
  std::vector<Entry> entries = heap_;
  for (const auto& [distance, groups] : groups_) {
    for (const auto& [text_hash, entry] : groups) {
      entries.push_back(entry);
    }
  }
  std::sort(entries.begin(), entries.end());
  IndexHits hits;
  hits.reserve(entries.size());
  for (const auto& [distance, row, segment, copy_count] : entries) {
    hits.push_back({static_cast<uint32_t>(distance), std::string(segment->get_id(row)),
                    segment->get_version(row), segment->get_text_hash(row), copy_count});
  }
  return hits;
}

}  // namespace driftless
