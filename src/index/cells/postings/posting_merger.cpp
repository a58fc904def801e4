#include "index/cells/postings/posting_merger.h"

#include "index/multiversioned.h"

namespace driftless {

// Every source lists its terms by ascending hash, so each term is read, moved and written in one pass.
class PostingMerger {
 public:
  explicit PostingMerger(std::span<MergeSource> sources) : sources_(sources), next_hashes_(sources.size()) {
    std::ranges::transform(sources, next_hashes_.begin(), get_next_hash);
  }

  [[DRIFTLESS_MULTIVERSIONED]] void merge_lists(PostingTableWriter& writer) {
    std::vector<uint32_t> matches(sources_.size() + 1);
    for (int64_t hash = find_min_hash(); hash != kEndHash; hash = find_min_hash()) {
      size_t match_count = 0;
      for (size_t index = 0; index < next_hashes_.size(); ++index) {
        matches[match_count] = index;
        match_count += next_hashes_[index] == hash ? 1 : 0;
      }
      const TermKey key = sources_[matches.front()].cursor_.get_key();
      for (const uint32_t index : std::span(matches).first(match_count)) {
        move_slots(sources_[index]);
        next_hashes_[index] = get_next_hash(sources_[index]);
      }
      if (words_ != 0) {
        writer.add_set(key, new_slots_, std::exchange(words_, 0), std::exchange(slot_count_, 0));
      }
    }
  }

 private:
  static constexpr int64_t kEndHash = INT64_MAX;

  static int64_t get_next_hash(const MergeSource& source) {
    return source.cursor_.has_term() ? PostingTable::hash_key(source.cursor_.get_key()) : kEndHash;
  }

  [[gnu::always_inline]] int64_t find_min_hash() const {
    int64_t min_hash = kEndHash;
    for (const int64_t hash : next_hashes_) {
      min_hash = std::min(min_hash, hash);
    }
    return min_hash;
  }

  // Adds the source's current list to new_slots_, and advances its cursor.
  [[gnu::always_inline]] void move_slots(MergeSource& source) {
    constexpr size_t kPrefetchBytes = 512;
    const PostingList list = source.cursor_.get_list();
    __builtin_prefetch(list.bytes + kPrefetchBytes);
    source.cursor_.advance();
    const size_t slot_count = list.select_slots(source.selection_, old_slots_->data());
    unsigned words = words_;
    for (const Slot old_slot : std::span(*old_slots_).first(slot_count)) {
      const Slot slot = (*source.new_slots_)[old_slot];
      new_slots_.insert(slot);
      words |= 1U << slot / (kTileRowCount * kWordTileCount);
    }
    words_ = words;
    slot_count_ += slot_count;
  }

  using SlotBuffer = std::array<Slot, kMaxPartitionSlotCount + 1>;

  const std::span<MergeSource> sources_;
  std::vector<int64_t> next_hashes_;  // By source.
  const std::unique_ptr<SlotBuffer> old_slots_ = std::make_unique_for_overwrite<SlotBuffer>();
  SlotSet new_slots_;      // Of the current term.
  unsigned words_ = 0;     // The elements of new_slots_.tiles that are not zero.
  size_t slot_count_ = 0;  // Of new_slots_.
};

void merge_postings(std::span<MergeSource> sources, PostingTableWriter& writer) {
  PostingMerger(sources).merge_lists(writer);
}

}  // namespace driftless
