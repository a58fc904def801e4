#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "index/cells/postings/posting_merger.h"
#include "index/cells/postings/term_inverter.h"
#include "index/cells/postings/tile_decoder.h"

namespace driftless {
namespace {

using Rows = std::vector<std::set<TermKey>>;  // By slot.

// Owns the bytes of a table.
class StoredTable {
 public:
  explicit StoredTable(const EncodedTable& encoded)
      : buckets_(encoded.buckets.size() + encoded.lists.size() / sizeof(PostingTable::Bucket) + 2),
        table_(buckets_.data(), encoded.buckets.size(), encoded.home_bucket_count) {
    std::ranges::copy(encoded.buckets, buckets_.begin());
    std::ranges::copy(encoded.lists, reinterpret_cast<uint8_t*>(&buckets_[encoded.buckets.size()]));
  }

  const PostingTable& get_table() const { return table_; }

 private:
  std::vector<PostingTable::Bucket> buckets_;
  PostingTable table_;
};

StoredTable invert_rows(const Rows& rows) {
  TermInverter inverter;
  for (size_t first_slot = 0; first_slot < rows.size(); first_slot += kTileRowCount) {
    std::vector<std::string> tile;
    for (size_t slot = first_slot; slot < std::min(rows.size(), first_slot + kTileRowCount); ++slot) {
      tile.push_back(encode_passage_terms(std::vector(rows[slot].begin(), rows[slot].end()), 0).substr(1));
    }
    inverter.add_tile(std::vector<std::string_view>(tile.begin(), tile.end()));
  }
  PostingTableWriter writer;
  inverter.write_lists(writer);
  return StoredTable(writer.finish_table());
}

void expect_rows(const PostingTable& table, const Rows& expected_rows) {
  SlotSet all_slots;
  for (size_t slot = 0; slot < kMaxPartitionSlotCount; ++slot) {
    all_slots.insert(slot);
  }
  Rows rows(expected_rows.size());
  table.visit_postings(all_slots, [&](TermKey key, std::span<const Slot> slots) {
    EXPECT_TRUE(table.find_list(key).contains(slots.back()));
    for (const Slot slot : slots) {
      rows.at(slot).insert(key);
    }
  });
  EXPECT_EQ(rows, expected_rows);
}

// The keys are log-uniform up to 2^32, so they give every form of list. Some rows are empty.
Rows generate_rows(size_t row_count, std::mt19937& random) {
  Rows rows(row_count);
  for (std::set<TermKey>& keys : rows) {
    for (size_t key_count = random() % 40; key_count > 0; --key_count) {
      keys.insert(random() >> random() % 32);
    }
  }
  return rows;
}

TEST(TermInverterTest, keeps_the_large_keys_beyond_its_limit_of_lists) {
  std::mt19937 random(1);
  Rows rows(4000);
  for (size_t slot = 0; slot < rows.size(); ++slot) {
    // A small key, a large one with a list, and a large one that recurs after the limit.
    rows[slot] = {static_cast<TermKey>(slot % 7), 1 << 20, static_cast<TermKey>((1 << 21) + slot / 100)};
    while (rows[slot].size() < 150) {
      rows[slot].insert((1 << 22) + random() % (1 << 28));
    }
  }
  expect_rows(invert_rows(rows).get_table(), rows);
}

TEST(Postings, inverted_table_has_exactly_the_terms_of_its_rows) {
  std::mt19937 random(1);
  for (const size_t row_count : {1, 2, 65, 9000}) {
    const Rows rows = generate_rows(row_count, random);
    expect_rows(invert_rows(rows).get_table(), rows);
  }
}

// Term n has n rows in each tile, so its words have up to 64 tiles of one form. The last term mixes all
// forms.
TEST(Postings, tile_maps_keep_every_lane_count_in_full_and_partial_words) {
  std::mt19937 random(3);
  Rows rows((2 * kWordTileCount + 61) * kTileRowCount);
  std::array<size_t, kTileRowCount> lanes{};
  std::iota(lanes.begin(), lanes.end(), 0);
  for (size_t first_slot = 0; first_slot < rows.size(); first_slot += kTileRowCount) {
    for (TermKey key = 1; key <= kTileRowCount + 1; ++key) {
      std::ranges::shuffle(lanes, random);
      for (const size_t lane : std::span(lanes).first(key <= kTileRowCount ? key : random() % 7)) {
        rows[first_slot + lane].insert(key);
      }
    }
  }
  expect_rows(invert_rows(rows).get_table(), rows);
}

// A vector lane stops at a long code and at a large key, so the rows differ in density and in range.
TEST(TileDecoder, every_instruction_set_returns_the_encoded_keys) {
  std::mt19937 random(4);
  for (const InstructionSet instruction_set : get_supported_instruction_sets()) {
    TileDecoder decoder(instruction_set);
    for (size_t tile = 0; tile < 200; ++tile) {
      std::vector<std::vector<TermKey>> expected_keys(kTileRowCount);
      std::vector<std::string> rows;
      for (std::vector<TermKey>& keys : expected_keys) {
        const size_t max_count = random() % 400;
        const size_t gap_shift = random() % 8;
        for (uint64_t key = random() % (1 << tile % 14); key <= UINT32_MAX && keys.size() < max_count;
             key += 1 + random() % (2 + (key >> gap_shift))) {
          keys.push_back(key);
        }
        rows.push_back(encode_passage_terms(keys, 0).substr(1));
      }
      decoder.decode_rows(std::vector<std::string_view>(rows.begin(), rows.end()));
      for (size_t lane = 0; lane < kTileRowCount; ++lane) {
        ASSERT_TRUE(std::ranges::equal(decoder.get_keys(lane), expected_keys[lane])) << tile << ' ' << lane;
      }
    }
  }
}

// A vector may be damaged in memory, and the inverter uses its keys as indexes.
TEST(TileDecoder, keys_of_malformed_rows_ascend_and_are_equal_for_every_instruction_set) {
  std::mt19937 random(5);
  TileDecoder portable_decoder(InstructionSet::kPortable);
  TileDecoder decoder;
  for (size_t tile = 0; tile < 200; ++tile) {
    std::vector<std::string> rows(kTileRowCount);
    for (std::string& row : rows) {
      row.resize(random() % 500);
      std::ranges::generate(row, [&] { return static_cast<char>(random() % 8 < tile % 8 ? 0 : random()); });
    }
    const std::vector<std::string_view> views(rows.begin(), rows.end());
    portable_decoder.decode_rows(views);
    decoder.decode_rows(views);
    for (size_t lane = 0; lane < kTileRowCount; ++lane) {
      const std::span<TermKey> keys = decoder.get_keys(lane);
      ASSERT_EQ(std::ranges::adjacent_find(keys, std::greater_equal()), keys.end()) << tile << ' ' << lane;
      ASSERT_TRUE(std::ranges::equal(keys, portable_decoder.get_keys(lane))) << tile << ' ' << lane;
    }
  }
}

TEST(Postings, keeps_terms_that_every_slot_of_a_partition_has) {
  const Rows rows(kMaxPartitionSlotCount, {0, 7, UINT32_MAX});
  expect_rows(invert_rows(rows).get_table(), rows);
}

TEST(Postings, finds_no_absent_key) {
  Rows rows(1);
  for (TermKey key = 1; key < 4000; key += 2) {
    rows[0].insert(key);
  }
  const StoredTable stored = invert_rows(rows);
  for (TermKey key = 0; key < 4000; ++key) {
    EXPECT_EQ(stored.get_table().find_list(key).contains(0), key % 2 == 1) << key;
  }
}

TEST(Postings, merged_table_has_exactly_the_terms_of_the_mapped_slots) {
  std::mt19937 random(2);
  const std::array old_rows = {generate_rows(9000, random), generate_rows(70, random), Rows(1)};
  const std::array tables = {invert_rows(old_rows[0]), invert_rows(old_rows[1]), invert_rows(old_rows[2])};
  std::vector<MergeSource> sources;
  std::vector<std::pair<size_t, Slot>> origins;
  for (size_t source = 0; source < tables.size(); ++source) {
    sources.emplace_back(tables[source].get_table());
    for (size_t slot = 0; slot < old_rows[source].size(); slot += 1 + random() % 2) {
      origins.emplace_back(source, slot);
    }
  }
  std::ranges::shuffle(origins, random);
  Rows rows;
  for (const auto& [source, slot] : origins) {
    sources[source].map_slot(slot, rows.size());
    rows.push_back(old_rows[source][slot]);
  }
  PostingTableWriter writer;
  merge_postings(sources, writer);
  expect_rows(StoredTable(writer.finish_table()).get_table(), rows);
}

TEST(Postings, finds_keys_that_overflow_the_last_home_bucket) {
  constexpr uint32_t kMinHash = UINT32_MAX - (1 << 20);
  Rows rows(1);
  TermKey key = 0;
  for (; rows[0].size() < 4 * PostingTable::Bucket::kEntryCount; ++key) {
    if (PostingTable::hash_key(key) >= kMinHash) {
      rows[0].insert(key);
    }
  }
  const StoredTable stored = invert_rows(rows);
  expect_rows(stored.get_table(), rows);
  while (PostingTable::hash_key(key) < kMinHash) {
    ++key;
  }
  EXPECT_EQ(stored.get_table().find_list(key).bytes, nullptr);
}

}  // namespace
}  // namespace driftless
