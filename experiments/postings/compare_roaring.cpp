// Compares the cell index's posting lists with CRoaring bitmaps of the same slots. journal/cell-postings.md
// has the results and the command.
//
// Usage: compare_roaring MODEL VECTOR_CACHE, where search_benchmark has written the cache for that model.
#include <fmt/format.h>
#include <roaring/roaring.h>

#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "common/elapsed_time.h"
#include "embedding/model/model_builder.h"
#include "index/cells/layout/cell_layout.h"
#include "index/shard_index.h"

namespace driftless {
namespace {

constexpr size_t kPartitionStride = 5;
constexpr size_t kSampleCount = 200'000;
// A search reads a term's rows in about this many tiles of a partition.
constexpr size_t kReadTileCount = 8;

struct ComparedList {
  PostingList list;
  roaring_bitmap_t* bitmap;
  std::array<uint16_t, kReadTileCount> tiles;
};

void load_index(const std::string& path, ShardIndex& index) {
  std::ifstream vectors(path);
  std::ifstream offsets(path + ".offsets");
  size_t row = 0;
  for (size_t begin = 0, end = 0; offsets.read(reinterpret_cast<char*>(&end), sizeof(end)); begin = end) {
    if (std::string vector(end - begin, 0); end > 0 && vectors.read(vector.data(), std::ssize(vector))) {
      index.put({std::to_string(++row), {}, vector});
    }
  }
  index.publish();
  while (index.run_maintenance_step()) {
  }
}

// Both return a checksum of the tiles that have the term, and of its lanes in the chosen tiles.
uint64_t read_own_list(const ComparedList& compared) {
  const PostingList list = compared.list;
  uint64_t sum = 0;
  if (!list.is_tile_map()) {
    std::array<uint64_t, kMaxPartitionWordCount> words{};
    for (size_t index = 0; index < list.get_slot_count(); ++index) {
      const size_t tile = list.get_slot(index) / kTileRowCount;
      words[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
      sum += std::ranges::count(compared.tiles, tile) * (LaneMask{1} << list.get_slot(index) % kTileRowCount);
    }
    return std::accumulate(words.begin(), words.end(), sum);
  }
  const size_t word_count = std::popcount(list.get_words());
  for (size_t rank = 0; rank < word_count; ++rank) {
    sum += list.get_tiles(rank);
  }
  for (const size_t tile : compared.tiles) {
    const size_t rank = count_bits_below(list.get_words(), tile / kWordTileCount);
    sum += PostingWord(list.get_tiles(rank), list.get_body(rank).data()).get_lanes(tile % kWordTileCount);
  }
  return sum;
}

uint64_t read_roaring_bitmap(const ComparedList& compared) {
  static std::vector<uint32_t> slots(kMaxPartitionTileCount * kTileRowCount);
  static std::array<LaneMask, kMaxPartitionTileCount> lanes;
  std::array<uint64_t, kMaxPartitionWordCount> words{};
  for (const size_t tile : compared.tiles) {
    lanes[tile] = 0;
  }
  roaring_bitmap_to_uint32_array(compared.bitmap, slots.data());
  for (const uint32_t slot : std::span(slots).first(roaring_bitmap_get_cardinality(compared.bitmap))) {
    const size_t tile = slot / kTileRowCount;
    words[tile / kWordTileCount] |= uint64_t{1} << tile % kWordTileCount;
    lanes[tile] |= LaneMask{1} << slot % kTileRowCount;
  }
  uint64_t sum = std::accumulate(words.begin(), words.end(), uint64_t{0});
  for (const size_t tile : compared.tiles) {
    sum += lanes[tile];
  }
  return sum;
}

void compare_lists(const CellLayout& layout) {
  SlotSet all_slots;
  all_slots.lanes.fill(~LaneMask{0});
  all_slots.tiles.fill(~uint64_t{0});
  std::mt19937 random(1);
  std::map<size_t, std::vector<ComparedList>> lists_by_length;  // By the power of 16 that the length exceeds.
  double slot_count = 0;
  double own_bytes = 0;
  double roaring_bytes = 0;
  double list_count = 0;
  for (size_t index = 0; index < layout.partitions.size(); index += kPartitionStride) {
    const Partition& partition = layout.partitions[index];
    slot_count += partition.tile_count * kTileRowCount;
    own_bytes +=
        static_cast<double>(reinterpret_cast<const std::byte*>(partition.groups) - partition.bytes.data());
    partition.postings.visit_postings(all_slots, [&](TermKey key, std::span<const Slot> slots) {
      const std::vector<uint32_t> values(slots.begin(), slots.end());
      ComparedList compared{partition.postings.find_list(key),
                            roaring_bitmap_of_ptr(values.size(), values.data())};
      roaring_bitmap_run_optimize(compared.bitmap);
      roaring_bitmap_shrink_to_fit(compared.bitmap);
      std::ranges::generate(compared.tiles, [&] { return slots[random() % slots.size()] / kTileRowCount; });
      roaring_bytes += static_cast<double>(roaring_bitmap_portable_size_in_bytes(compared.bitmap));
      ++list_count;
      lists_by_length[size_t{1} << (std::bit_width(slots.size()) - 1) / 4 * 4].push_back(compared);
    });
  }
  const double table_bytes = list_count * sizeof(PostingTable::Bucket) / 6;
  fmt::print("bytes a row: hash table {:.1f}, own lists {:.1f}, serialized bitmaps {:.1f}\n",
             table_bytes / slot_count, (own_bytes - table_bytes) / slot_count, roaring_bytes / slot_count);
  for (auto& [min_length, lists] : lists_by_length) {
    std::ranges::shuffle(lists, random);
    lists.resize(std::min(kSampleCount, lists.size()));
    const auto measure = [&lists = lists](const auto& read) {
      const TimePoint start = Clock::now();
      uint64_t checksum = 0;
      for (const ComparedList& compared : lists) {
        checksum += read(compared);
      }
      return std::pair(1e9 * get_elapsed_seconds(start) / static_cast<double>(lists.size()), checksum);
    };
    const auto [own_ns, own_checksum] = measure(read_own_list);
    const auto [roaring_ns, roaring_checksum] = measure(read_roaring_bitmap);
    DRIFTLESS_CHECK(own_checksum == roaring_checksum);
    fmt::print("from {} postings: own {:.0f} ns, CRoaring {:.0f} ns\n", min_length, own_ns, roaring_ns);
  }
}

}  // namespace
}  // namespace driftless

int main(int /*argc*/, char** argv) {
  using namespace driftless;
  ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
  index.set_scorer(load_model_or_default(argv[1]).value()->get_scorer());
  load_index(argv[2], index);
  compare_lists(get_cell_layout(index.get_snapshot()->get_layouts().front().layout));
}
