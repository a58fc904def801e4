// Many lists of slots that grow at once, in chunks of one cache line.
#pragma once

#include <span>

#include "index/cells/postings/posting_list.h"
#include "index/store/scratch_vector.h"

namespace driftless {

// Appending writes only a list's last chunk, and new chunks are consecutive in memory. So the written lines
// stay in the cache, unlike those of a counting sort. It keeps its memory when it is emptied. Not
// thread-safe.
class SlotLists {
 public:
  void reserve_chunks(size_t chunk_count);
  // Adds empty lists until there are list_count.
  void grow_to(size_t list_count) { ends_.resize(std::max(ends_.size(), list_count), 0); }
  // Appends slot to each of the lists, which must differ.
  void append_slot(Slot slot, std::span<const uint32_t> list_indexes);

  // Calls visit(list_index, slots) for the lists that are not empty, by ascending get_rank(list_index), and
  // empties them. The ranks must differ.
  template <typename GetRank, typename Visitor>
  void take_lists(const GetRank& get_rank, const Visitor& visit) {
    for (Chunk& chunk : chunks_) {
      chunk.rank = get_rank(chunk.list_index);
    }
    sort_chunks();
    for (size_t position = 0; position < chunks_.size();) {
      const uint32_t list_index = chunks_[position].list_index;
      visit(list_index, take_list(position));
    }
    chunks_.clear();
  }

 private:
  struct Chunk {
    uint32_t list_index;
    uint32_t offset;  // In slots_.
    uint32_t rank;
  };

  // Keeps the order within each list.
  void sort_chunks();
  // position is that of the list's first chunk, and advances past its last.
  std::span<const Slot> take_list(size_t& position);

  std::vector<uint32_t> ends_;  // By list: the offset after its last slot, or zero.
  ScratchVector<Slot> slots_;
  std::vector<uint32_t> offsets_;  // For append_slot().
  std::vector<Chunk> chunks_;
  std::vector<Chunk> spare_chunks_;
  ScratchVector<Slot> taken_slots_;
};

}  // namespace driftless
