#include "index/selection.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "index/scan_engine.h"
#include "index/store/segment.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

TEST(SelectionTest, pages_through_full_and_open_segments_in_id_order) {
  ShardIndex index(SpaceId{1}, {.segment_capacity = 1024});
  std::set<std::string> expected_ids;
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    if (step == 4900) {  // Sorts a part of the open segment.
      index.publish();
      const IndexSnapshotPointer snapshot = index.get_snapshot();
      ASSERT_EQ(
          list_visible_rows(*snapshot, select_rows(*snapshot, {}, TimePoint::max()).value(), "0", 1).size(),
          1);
    }
    const std::string id = std::to_string(random() % 4000);
    const bool is_match = random() % 3 != 0;
    index.put({.id = id, .vector = kZeroVector, .metadata = is_match ? R"({"a":1})" : ""});
    expected_ids.erase(id);
    if (is_match) {
      expected_ids.insert(id);
    }
  }
  index.publish();
  const IndexSnapshotPointer snapshot = index.get_snapshot();
  const Filter filter = parse_filter_text(R"({"a":1})").value();
  const SegmentRows rows = select_rows(*snapshot, filter, TimePoint::max()).value();
  EXPECT_EQ(count_visible_rows(*snapshot, rows), expected_ids.size());

  std::vector<std::string> ids;
  while (ids.size() < expected_ids.size()) {
    const auto page = list_visible_rows(*snapshot, rows, ids.empty() ? "" : ids.back(), 100);
    ASSERT_EQ(page.size(), std::min<size_t>(100, expected_ids.size() - ids.size()));
    for (const SelectedRow& row : page) {
      ids.emplace_back(row.id);
    }
  }
  EXPECT_EQ(ids, std::vector(expected_ids.begin(), expected_ids.end()));
  EXPECT_EQ(select_rows(*snapshot, filter, TimePoint::min()).error().code, ErrorCode::kTimeout);
}

TEST(SelectionTest, pages_skip_segments_without_losing_rows_that_are_written_meanwhile) {
  MirroredIndex mirrored({.segment_capacity = 1024});
  std::mt19937_64 random(1);
  const auto put_row = [&](uint64_t number) {
    mirrored.put(fmt::format("{}#{}", number / 50, number % 50), generate_uniform_vector(random),
                 fmt::format(R"({{"a":{}}})", random() % 3));
  };
  for (uint64_t number = 0; number < 10000; ++number) {
    put_row(number);
  }
  const Filter filter = parse_filter_text(R"({"a":[0,1]})").value();
  for (std::string after_id; after_id < "99"; put_row(random() % 10000)) {
    mirrored.finish_maintenance();
    const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
    const auto page = list_matching_rows(*snapshot, filter, after_id, 20, TimePoint::max()).value();
    ASSERT_EQ(page.size(), 20);
    auto expected = mirrored.reference.upper_bound(after_id);
    for (const SelectedRow& row : page) {
      while (!filter.matches(expected->second.attributes)) {
        ++expected;
      }
      ASSERT_EQ(row.id, expected++->first);
    }
    after_id = page.back().id;
  }
}

TEST(SelectionTest, search_of_selected_rows_equals_the_filtered_search) {
  MirroredIndex mirrored({.segment_capacity = 4096});
  std::mt19937_64 random(1);
  for (int step = 0; step < 30000; ++step) {
    mirrored.put(std::to_string(random() % 25000), generate_uniform_vector(random),
                 fmt::format(R"({{"a":{},"b":{}}})", random() % 100, random() % 1000 == 0 ? step : 0));
  }
  mirrored.finish_maintenance();
  const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
  ScanEngine engine({});
  for (const char* filter : {R"({"a":100})", R"({"a":1})", R"({"a":{"gt":20}})"}) {
    for (const std::string& group_field : {std::string(), encode_field("b")}) {
      IndexQuery query{generate_uniform_vector(random), 50, make_filter(filter)};
      query.group_field = group_field;
      const IndexHits expected = search_reference(mirrored.reference, query);
      query.accepted_rows = std::make_shared<SegmentRows>(
          select_rows(*snapshot, *std::exchange(query.filter, nullptr), TimePoint::max()).value());
      const IndexHits hits = engine.search({snapshot}, {query}).value()[0];
      EXPECT_EQ(hits, expected) << filter;
      for (const IndexHit& hit : hits) {
        EXPECT_EQ(hit.location.segment->get_id(hit.location.row), hit.id);
      }
    }
  }
}

}  // namespace
}  // namespace driftless
