// Builds the postings of a new partition from those of older ones.
#pragma once

#include <memory>

#include "index/cells/postings/posting_table_writer.h"

namespace driftless {

// The slots that a new partition takes from an old one.
class MergeSource {
 public:
  explicit MergeSource(const PostingTable& table) : cursor_(table) {}

  void map_slot(Slot old_slot, Slot new_slot) {
    selection_.insert(old_slot);
    (*new_slots_)[old_slot] = new_slot;
  }

 private:
  friend class PostingMerger;
  using SlotMap = std::array<Slot, kMaxPartitionSlotCount>;

  PostingTable::Cursor cursor_;
  SlotSet selection_;
  std::unique_ptr<SlotMap> new_slots_ = std::make_unique_for_overwrite<SlotMap>();
};

// Adds the lists of one table to writer, and consumes the sources.
void merge_postings(std::span<MergeSource> sources, PostingTableWriter& writer);

}  // namespace driftless
