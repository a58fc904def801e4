#include "index/selection.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "index/shard_index.h"

namespace driftless {
namespace {

TEST(SelectionTest, pages_through_full_and_open_segments_in_id_order) {
  ShardIndex index(SpaceId{1}, {.segment_capacity = 1024});
  std::set<std::string> expected_ids;
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    if (step == 4900) {  // Sorts a part of the open segment.
      index.publish();
      ASSERT_TRUE(list_matching_rows(*index.get_snapshot(), {}, "0", 1, TimePoint::max()));
    }
    const std::string id = std::to_string(random() % 4000);
    const bool is_match = random() % 3 != 0;
    index.put({.id = id, .metadata = is_match ? R"({"a":1})" : ""});
    expected_ids.erase(id);
    if (is_match) {
      expected_ids.insert(id);
    }
  }
  index.publish();
  const IndexSnapshotPointer snapshot = index.get_snapshot();
  const Filter filter = parse_filter_text(R"({"a":1})").value();
  EXPECT_EQ(count_matching_rows(*snapshot, filter, TimePoint::max()).value(), expected_ids.size());

  std::vector<std::string> ids;
  while (ids.size() < expected_ids.size()) {
    const auto page =
        list_matching_rows(*snapshot, filter, ids.empty() ? "" : ids.back(), 100, TimePoint::max());
    ASSERT_EQ(page->size(), std::min<size_t>(100, expected_ids.size() - ids.size()));
    for (const SelectedRow& row : *page) {
      ids.emplace_back(row.id);
    }
  }
  EXPECT_EQ(ids, std::vector(expected_ids.begin(), expected_ids.end()));
  EXPECT_EQ(count_matching_rows(*snapshot, filter, TimePoint::min()).error().code, ErrorCode::kTimeout);
}

}  // namespace
}  // namespace driftless
