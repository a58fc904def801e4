#include "index/scan/hit_collector.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "index/scan/hit_sets.h"
#include "index/scan/rare_group_sweep.h"

namespace driftless {
namespace {

constexpr uint32_t kLargestDistance = kDimensionCount * 255 * 255;
constexpr WorkCost kOfferCost{100};

}  // namespace

HitCollector::HitCollector(const IndexQuery& query, const std::vector<const SegmentView*>& segments,
                           RowScorer& scorer)
    : query_(query),
      max_distance_(static_cast<int32_t>(std::min(query.max_distance, kLargestDistance))),
      hits_(make_hit_set(query)),
      sweep_(query.group_field.empty() || !query.group_keys.empty()
                 ? nullptr
                 : std::make_unique<RareGroupSweep>(query, segments, scorer)) {}

HitCollector::~HitCollector() = default;

bool HitCollector::offer_row(int32_t distance, const SegmentView& view, uint32_t row, WorkCost& cost) {
  cost += kOfferCost;
  HitEntry entry{distance, row, view.segment.get()};
  if (!query_.group_field.empty()) {
    entry.group_key = view.attributes->compute_group_key(query_.group_field, row, cost);
  } else if (const std::optional<ResultPosition>& after = query_.after) {
    if (std::cmp_less(distance, after->distance)) {
      return false;
    }
    if (!query_.collapse && std::cmp_equal(distance, after->distance) &&
        entry.get_id() <= RowId::parse(after->id)) {
      return true;
    }
  }
  const auto progress = sweep_ ? sweep_->record_offer(entry, cost) : RareGroupSweep::Progress();
  const MutexLock lock(mutex_);
  for (const HitEntry& rare_hit : progress.rare_hits) {
    hits_->add_entry(rare_hit);
  }
  if (distance > get_max_distance()) {
    return false;
  }
  const bool accepts_ties = hits_->add_entry(entry);
  const int32_t max_distance = std::min(get_max_distance(), progress.max_distance);
  max_distance_.store(std::min(max_distance, hits_->get_max_distance().value_or(max_distance)),
                      std::memory_order_relaxed);
  return accepts_ties;
}

void HitCollector::clear_rows() {
  const MutexLock lock(mutex_);
  // Groups tolerate a repeated row, and the rows of a sweep would not be offered again.
  if (!sweep_) {
    hits_ = make_hit_set(query_);
  }
}

Result<IndexHits> HitCollector::make_hits() {
  const MutexLock lock(mutex_);
  Result<std::vector<HitEntry>> entries = hits_->list_entries();
  DRIFTLESS_RETURN_IF_ERROR(entries);
  std::ranges::sort(*entries, std::less());
  // The loops are short, so that the cache misses of different hits overlap.
  IndexHits hits(entries->size());
  for (size_t index = 0; const auto& [distance, row, segment, group_key, copy_count] : *entries) {
    IndexHit& hit = hits[index++];
    hit.distance = distance;
    hit.text_digest = segment->get_text_digest(row);
    hit.copy_count = copy_count;
    hit.group_key = group_key;
    hit.location = {segment, row};
  }
  for (size_t index = 0; const HitEntry& entry : *entries) {
    hits[index++].version = entry.segment->get_version(entry.row);
  }
  absl::InlinedVector<RowId, 16> ids(hits.size());
  for (size_t index = 0; const HitEntry& entry : *entries) {
    ids[index++] = entry.get_id();
  }
  for (size_t index = 0; const RowId id : ids) {
    hits[index++].id = id.format();
  }
  return hits;
}

}  // namespace driftless
