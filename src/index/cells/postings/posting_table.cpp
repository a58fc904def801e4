#include "index/cells/postings/posting_table.h"

#include <memory>

namespace driftless {

void PostingTable::visit_postings(const SlotSet& selection,
                                  absl::FunctionRef<void(TermKey, std::span<const Slot>)> visit) const {
  constexpr size_t kPrefetchDistance = 2;
  const auto slots = std::make_unique_for_overwrite<Slot[]>(kMaxPartitionTileCount * kTileRowCount + 1);
  for (size_t index = 0; index < bucket_count_; ++index) {
    const Bucket& bucket = get_bucket(index);
    const Bucket& upcoming = get_bucket(std::min(index + kPrefetchDistance, bucket_count_ - 1));
    for (size_t entry = 0; entry < Bucket::kEntryCount; ++entry) {
      __builtin_prefetch(bytes_ + upcoming.references[entry] / 2);
      if (const size_t count = get_list(bucket.references[entry]).select_slots(selection, slots.get());
          count > 0) {
        visit(bucket.keys[entry], {slots.get(), count});
      }
    }
  }
}

}  // namespace driftless
