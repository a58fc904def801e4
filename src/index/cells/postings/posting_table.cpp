#include "index/cells/postings/posting_table.h"

#include <memory>

namespace driftless {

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
