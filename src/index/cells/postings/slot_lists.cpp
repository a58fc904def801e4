#include "index/cells/postings/slot_lists.h"

#include "index/cells/postings/radix_sort.h"

namespace driftless {
namespace {

constexpr size_t kChunkSlotCount = 32;

}  // namespace

void SlotLists::reserve_chunks(size_t chunk_count) {
  if (const size_t slot_count = chunk_count * kChunkSlotCount; slots_.size() < slot_count) {
    slots_.resize(std::max(slot_count, 2 * slots_.size()));
    DRIFTLESS_CHECK(slots_.size() <= UINT32_MAX);
  }
}

void SlotLists::append_slot(Slot slot, std::span<const uint32_t> list_indexes) {
  constexpr size_t kPrefetchedChunkCount = 8;
  reserve_chunks(chunks_.size() + list_indexes.size() + kPrefetchedChunkCount);
  uint32_t* const ends = ends_.data();
  Slot* const slots = slots_.data();
  // Separate loops overlap the cache misses, which a mispredicted branch would expose.
  offsets_.resize(std::max(offsets_.size(), 2 * list_indexes.size()));
  uint32_t* const offsets = offsets_.data();
  uint32_t* const full_positions = offsets + list_indexes.size();
  size_t full_count = 0;
  for (size_t position = 0; position < list_indexes.size(); ++position) {
    const uint32_t offset = offsets[position] = ends[list_indexes[position]]++;
    __builtin_prefetch(slots + offset);
    full_positions[full_count] = position;
    full_count += offset % kChunkSlotCount == 0 ? 1 : 0;
  }
  for (const uint32_t position : std::span(full_positions, full_count)) {
    const uint32_t offset = offsets[position] = chunks_.size() * kChunkSlotCount;
    ends[list_indexes[position]] = offset + 1;
    chunks_.push_back({list_indexes[position], offset});
    __builtin_prefetch(slots + offset + kPrefetchedChunkCount * kChunkSlotCount);
  }
#pragma GCC unroll 4
  for (const uint32_t offset : std::span(offsets, list_indexes.size())) {
    slots[offset] = slot;
  }
}

void SlotLists::sort_chunks() {
  sort_by_rank(chunks_, spare_chunks_, [](const Chunk& chunk) { return chunk.rank; });
}

std::span<const Slot> SlotLists::take_list(size_t& position) {
  constexpr size_t kPrefetchDistance = 24;
  taken_slots_.resize(kMaxPartitionSlotCount);
  const size_t end = std::exchange(ends_[chunks_[position].list_index], 0);
  for (Slot* output = taken_slots_.data();; output += kChunkSlotCount) {
    const Chunk& later = chunks_[std::min(position + kPrefetchDistance, chunks_.size() - 1)];
    __builtin_prefetch(&slots_[later.offset]);
    __builtin_prefetch(&ends_[later.list_index]);
    const size_t offset = chunks_[position++].offset;
    std::memcpy(output, &slots_[offset], kChunkSlotCount * sizeof(Slot));
    if (end - offset <= kChunkSlotCount) {
      return {taken_slots_.data(), output + (end - offset)};
    }
  }
}

}  // namespace driftless
