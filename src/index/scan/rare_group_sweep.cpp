#include "index/scan/rare_group_sweep.h"

#include <bit>

namespace driftless {
namespace {

// The sweep starts after this many offers, plus some per hit. A search with a useful bound makes fewer.
constexpr size_t kMinSampleCount = 4096;
constexpr size_t kSamplesPerHit = 16;
// From this many offers on, each doubling tests whether all groups have been offered.
constexpr size_t kMinCompletionTestOfferCount = 32;
// A group is frequent if it has one in this many of those offers.
constexpr size_t kMaxFrequentGroupCount = 128;

constexpr WorkCost kCreditPerOffer{1000};
constexpr WorkCost kKeyCost{3};

}  // namespace

RareGroupSweep::RareGroupSweep(const IndexQuery& query, const std::vector<const SegmentView*>& segments,
                               RowScorer& scorer)
    : query_(query), segments_(segments), scorer_(scorer), rare_hits_(make_hit_set(query)) {}

RareGroupSweep::Progress RareGroupSweep::record_offer(const HitEntry& entry, WorkCost& cost) {
  if (is_busy_.test_and_set(std::memory_order_acquire)) {
    return {};
  }
  Progress progress = advance_sweep(entry, cost);
  is_busy_.clear(std::memory_order_release);
  return progress;
}

RareGroupSweep::Progress RareGroupSweep::advance_sweep(const HitEntry& entry, WorkCost& cost) {
  const size_t sample_count = kMinSampleCount + kSamplesPerHit * query_.k;
  if (++offer_count_ <= sample_count && entry.group_key != 0) {
    ++groups_[entry.group_key].offer_count;
  }
  if (offer_count_ < sample_count && offer_count_ >= kMinCompletionTestOfferCount &&
      std::has_single_bit(offer_count_) && has_only_offered_groups(cost)) {
    offer_count_ = sample_count;
    segment_index_ = segments_.size();
  } else if (offer_count_ == sample_count) {
    absl::erase_if(groups_, [&](const auto& group) {
      return group.second.offer_count < sample_count / kMaxFrequentGroupCount;
    });
  }
  if (const auto group = groups_.find(entry.group_key); group != groups_.end()) {
    group->second.min_distance = std::min(group->second.min_distance, entry.distance);
  }
  if (offer_count_ < sample_count) {
    return {};
  }
  for (credit_ += kCreditPerOffer; credit_ > WorkCost::zero() && segment_index_ < segments_.size();) {
    const WorkCost step_cost = run_step();
    credit_ -= step_cost;
    cost += step_cost;
  }
  if (segment_index_ < segments_.size()) {
    return {};
  }
  Progress progress{.max_distance = 0};
  for (const auto& [key, group] : groups_) {
    progress.max_distance = std::max(progress.max_distance, group.min_distance);
  }
  if (rare_hits_) {
    progress.rare_hits = std::exchange(rare_hits_, nullptr)->list_entries().value();
  }
  return progress;
}

bool RareGroupSweep::has_only_offered_groups(WorkCost& cost) const {
  return groups_.size() < query_.k && std::ranges::all_of(segments_, [&](const SegmentView* view) {
           return view->attributes->has_only_known_groups(
               query_.group_field, view->row_count, [&](ValueDigest key) { return groups_.contains(key); },
               cost);
         });
}

WorkCost RareGroupSweep::run_step() {
  const SegmentView& view = *segments_[segment_index_];
  WorkCost cost{};
  if (query_.accepted_rows) {
    add_rare_rows((*query_.accepted_rows)[segment_index_], cost);
    ++segment_index_;
  } else if (!evaluation_) {
    evaluation_.emplace(query_.filter ? *query_.filter : no_filter_, *view.attributes, view.row_count);
  } else if (!evaluation_->is_finished()) {
    evaluation_->run_step(cost);
  } else {
    if (evaluation_->get_accepted_row_count() != 0) {
      add_rare_rows(evaluation_->take_accepted_rows(), cost);
    }
    evaluation_.reset();
    ++segment_index_;
  }
  return cost;
}

void RareGroupSweep::add_rare_rows(const RowBitmap& rows, WorkCost& cost) {
  const SegmentView& view = *segments_[segment_index_];
  const std::vector<ValueDigest> keys =
      view.attributes->compute_group_keys(query_.group_field, view.row_count, cost);
  std::vector<uint32_t> rare_rows;
  // A direct-mapped cache of frequent keys. A miss only costs a comparison. The 1 keeps key 0 from a false
  // hit.
  std::array<ValueDigest, 1024> frequent_keys{1};
  for (const auto& [key, group] : groups_) {
    frequent_keys[absl::Uint128Low64(key) % frequent_keys.size()] = key;
  }
  rows.visit_rows([&](uint32_t row) {
    if (frequent_keys[absl::Uint128Low64(keys[row]) % frequent_keys.size()] != keys[row] &&
        is_row_visible(view, row)) {
      rare_rows.push_back(row);
    }
  });
  const std::vector<int32_t> distances = scorer_.compute_distances(segment_index_, rare_rows, cost);
  for (size_t index = 0; const uint32_t row : rare_rows) {
    if (const int32_t distance = distances[index++]; std::cmp_less_equal(distance, query_.max_distance)) {
      rare_hits_->add_entry({distance, row, view.segment.get(), keys[row]});
    }
  }
  cost += kKeyCost * view.row_count;
}

}  // namespace driftless
