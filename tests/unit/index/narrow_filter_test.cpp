#include "index/scan/narrow_filter.h"

#include <gtest/gtest.h>

#include "unit/index/reference_index.h"

namespace driftless {
namespace {

// Tables with and without runs, list values, frequent and rare attributes, and buffered rows.
IndexSnapshotPointer build_snapshot(MirroredIndex& mirrored) {
  std::mt19937_64 random(1);
  std::string metadata;
  for (int row = 0; row < 60'050; ++row) {
    if (row < 40'000 || row % 7 == 0) {
      metadata = fmt::format(R"({{"amount":{},"{}":"long client name {}","office":{},"tags":[{},"{}"]}})",
                             random() % 20'000, random() % 9 == 0 ? "Client" : "client",
                             random() % (1 + random() % 3000), random() % 2, random() % 500, random() % 500);
    }
    mirrored.put(std::to_string(row), kZeroVector, random() % 50 == 0 ? "" : metadata);
  }
  mirrored.index.publish();
  return mirrored.index.get_snapshot();
}

TEST(NarrowFilterTest, lists_each_accepted_row_once_or_declines_a_wide_filter) {
  MirroredIndex mirrored({.segment_capacity = 2048});
  const IndexSnapshotPointer unmerged_snapshot = build_snapshot(mirrored);
  mirrored.finish_maintenance();
  for (const IndexSnapshotPointer& snapshot : {unmerged_snapshot, mirrored.index.get_snapshot()}) {
    std::vector<const SegmentView*> segments;
    for (const SegmentView& view : snapshot->get_segments()) {
      segments.push_back(&view);
    }
    WorkCost cost{};
    for (
        const char* text :
        {R"({"amount":{"gte":100,"lt":140}})", R"({"amount":{"gt":19990}})", R"({"amount":{"lt":-1}})",
         R"({"absent":1})", R"({"amount":[0,7,"19999",20000]})",
         R"({"client":["a","long client name 0","long client name 77","z"]})",
         R"({"client":{"any_of_folded":["LONG client name 5"]}})", R"({"tags":{"gte":3,"lte":40}})",
         R"({"tags":[1,2,3]})", R"({"office":1})", R"({"office":0,"amount":{"lt":900},"tags":{"gt":400}})",
         R"({"amount":{"lt":300},"client":{"none_of_folded":["long client name 0","long client name 1"]},"absent":{"none_of":1}})",
         R"({"client":{"exists":true},"amount":{"gte":5000,"lt":5100}})"}) {
      const Filter filter = parse_filter_text(text).value();
      std::vector<std::string> expected_ids;
      for (const auto& [id, row] : mirrored.reference) {
        if (filter.matches(row.attributes)) {
          expected_ids.push_back(id);
        }
      }
      const std::optional<std::vector<SearchRow>> rows =
          list_accepted_rows(filter, segments, 1'000'000, cost);
      ASSERT_TRUE(rows) << text;
      std::vector<std::string> ids;
      for (const auto [segment, row] : rows.value_or(std::vector<SearchRow>())) {
        ids.emplace_back(segments[segment]->segment->get_id(row));
      }
      // The IDs count up in the order of the rows.
      std::ranges::sort(expected_ids, {}, [](const std::string& id) { return std::stoi(id); });
      EXPECT_EQ(ids, expected_ids) << text;
    }
    for (const char* text : {R"({"office":1})", R"({"amount":{"none_of":1}})"}) {
      EXPECT_FALSE(list_accepted_rows(parse_filter_text(text).value(), segments, 1000, cost)) << text;
    }
  }
}

}  // namespace
}  // namespace driftless
