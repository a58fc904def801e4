// Property: the compressed IDs of an index behave as a map of whole IDs does.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/limits.h"
#include "index/exhaustive/code_column.h"
#include "index/store/row_store.h"

namespace driftless {
namespace {

TEST(RowIdTest, is_ordered_and_formatted_as_the_whole_id) {
  std::vector<std::string> ids;
  for (const char* stem : {"", "a", "a#", "a#1", "a#10", "a!", "a$", "a1", "\xff", "a\xff"}) {
    for (const char* suffix :
         {"", "#", "#0", "#1", "#01", "#2", "#10", "#100", "#131071", "#131072", "#1#1"}) {
      ids.push_back(std::string(stem) + suffix);
    }
  }
  for (const std::string& left : ids) {
    ASSERT_EQ(RowId::parse(left).format(), left);
    for (const std::string& right : ids) {
      ASSERT_TRUE((RowId::parse(left) <=> RowId::parse(right)) == (left <=> right)) << left << ", " << right;
      ASSERT_EQ(RowId::parse(left) == RowId::parse(right), left == right);
    }
  }
}

class IdTableTest : public testing::TestWithParam<size_t> {
 protected:
  void put_row(const std::string& id) {
    rows_.put_row(RowId::parse(id), {++last_version_}, std::string(sizeof(Code), 0),
                  std::make_shared<const RowAttributes>());
    versions_[id] = last_version_;
  }

  void check_id(const std::string& id) {
    const std::optional<RowStore::StoredRow> stored = rows_.find_row(id);
    ASSERT_EQ(stored.has_value(), versions_.contains(id)) << id;
    if (stored) {
      ASSERT_EQ(stored->segment->get_verified_id(stored->row).format(), id);
      ASSERT_EQ(stored->segment->get_version(stored->row), versions_[id]);
    }
  }

  RowStore rows_{GetParam(), [](PageSize page_size) {
                   return std::make_shared<CodeColumn>(Segment::kMaxCapacity, page_size);
                 }};
  std::map<std::string, Version> versions_;
  Version last_version_ = UINT32_MAX - 1000;
};

TEST_P(IdTableTest, finds_exactly_the_live_rows_across_edits_and_compaction) {
  const std::array<std::string, 4> stems = {"a", "a#1", "b", std::string(kMaxIdBytes - 4, 'c')};
  constexpr uint64_t kIndexCount = 100;
  std::mt19937_64 random(GetParam());
  for (int round = 0; round < 1500 && !HasFailure(); ++round) {
    const std::string& stem = stems[random() % stems.size()];
    const uint64_t first_index = random() % kIndexCount;
    const uint64_t end_index = std::min(kIndexCount, first_index + 1 + random() % (1 << random() % 8));
    const uint64_t action = random() % 6;
    last_version_ += random() % 3 == 0 ? 5 : 0;
    for (uint64_t index = first_index; index < end_index; ++index) {
      const std::string id =
          action == 0 ? stem : format_passage_id({stem, action == 1 ? end_index - index : index});
      if (action != 2) {
        put_row(id);
      }
      // Action 3 also deletes rows of the run that is being appended.
      if (action == 2 || (action == 3 && random() % 4 != 0)) {
        ASSERT_EQ(rows_.erase(id), versions_.erase(id) == 1);
      }
    }
    while (random() % 2 == 0 && rows_.run_compaction_step()) {
    }
    ASSERT_EQ(rows_.get_row_count(), versions_.size());
    check_id(stem);
    // Descending, so that each is looked up in the table.
    for (uint64_t index = kIndexCount + 1; index-- > 0;) {
      check_id(format_passage_id({stem, index}));
    }
  }
  for (const auto& [id, version] : versions_) {
    ASSERT_TRUE(rows_.erase(id));
  }
  EXPECT_EQ(rows_.get_id_entry_count(), 0);
}

TEST_P(IdTableTest, has_few_entries_for_whole_documents) {
  for (int round = 0; round < 2; ++round) {
    for (uint64_t row = 0; row < 5000; ++row) {
      put_row(format_passage_id({std::to_string(row / 50), row % 50}));
    }
    EXPECT_LT(rows_.get_id_entry_count(), 5000 / 8);
  }
}

TEST_P(IdTableTest, holds_ids_of_the_greatest_size) {
  for (char letter = 'A'; letter < 'z'; ++letter) {
    for (const char* suffix : {"#0", "#7", "#9"}) {
      put_row(std::string(kMaxIdBytes - 2, letter) + suffix);
    }
  }
  put_row("a#131070");
  put_row("a#131071");
  put_row("a#131072");
  for (const auto& [id, version] : versions_) {
    check_id(id);
  }
}

INSTANTIATE_TEST_SUITE_P(SegmentCapacities, IdTableTest, testing::Values(100, 256, Segment::kMaxCapacity));

}  // namespace
}  // namespace driftless
