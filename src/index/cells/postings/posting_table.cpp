#include "index/cells/postings/posting_table.h"

#include <memory>

#include "index/multiversioned.h"

namespace driftless {

// Only the choice of the bucket is a branch.
[[DRIFTLESS_MULTIVERSIONED]] PostingList PostingTable::find_list(TermKey key) const {
  const Bucket* bucket = &get_bucket(get_home_bucket(key, home_bucket_count_));
  while (bucket->forms.back() != 0 && hash_key(bucket->keys.back()) < hash_key(key)) {
    ++bucket;
  }
  // Free entries come last and have no size, so their keys do no harm.
  size_t entry = Bucket::kEntryCount;
#pragma GCC unroll 16
  for (size_t index = Bucket::kEntryCount; index-- > 0;) {
    entry = bucket->keys[index] == key ? index : entry;
  }
  std::array<uint32_t, Bucket::kEntryCount + 1> offsets;
  offsets[0] = bucket->first_offset;
#pragma GCC unroll 16
  for (size_t index = 0; index < Bucket::kEntryCount; ++index) {
    offsets[index + 1] = offsets[index] + bucket->forms[index] / 2;
  }
  const uint16_t form = entry < Bucket::kEntryCount ? bucket->forms[entry] : 0;
  return {form == 0 ? nullptr : bytes_ + offsets[entry], form};
}

void PostingTable::visit_postings(const SlotSet& selection,
                                  absl::FunctionRef<void(TermKey, std::span<const Slot>)> visit) const {
  const auto slots = std::make_unique_for_overwrite<Slot[]>(kMaxPartitionSlotCount + 1);
  for (Cursor cursor(*this); cursor.has_term(); cursor.advance()) {
    if (const size_t count = cursor.get_list().select_slots(selection, slots.get()); count > 0) {
      visit(cursor.get_key(), {slots.get(), count});
    }
  }
}

}  // namespace driftless
