#include <gtest/gtest.h>

#include "index/scan/search.h"
#include "index/scan_engine.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

constexpr size_t kSweptRowCount = 30000;

// Two frequent groups. The others, and the rows without the field, are rare.
std::string generate_rare_metadata(std::mt19937_64& random) {
  const std::array rare_values{"null", "[0,1]", R"("a")", R"("b")", R"(["a","b"])"};
  const std::string value =
      random() % 1000 == 0 ? rare_values[random() % rare_values.size()] : std::to_string(random() % 2);
  return fmt::format(R"({{"group":{},"part":{}}})", value, random() % 4);
}

// Offers the rows within the collector's bound, as a scan does, and returns their number.
size_t offer_near_rows(Search& search) {
  size_t offer_count = 0;
  WorkCost cost{};
  for (uint32_t segment = 0; segment < search.segments.size(); ++segment) {
    const SegmentView& view = *search.segments[segment];
    for (uint32_t row = 0; row < view.row_count; ++row) {
      const int32_t distance = search.compute_distances(segment, {&row, 1}, cost).front();
      if (distance <= search.collector.get_max_distance() && is_row_visible(view, row) &&
          view.attributes->matches_filter(*search.query.filter, row, cost)) {
        search.collector.offer_row(distance, view, row, cost);
        ++offer_count;
      }
    }
  }
  return offer_count;
}

TEST(RareGroupSweepTest, bounds_a_search_with_few_groups_and_finds_the_rare_ones) {
  std::mt19937_64 random(1);
  MirroredIndex mirrored({.segment_capacity = 4096});
  for (size_t count = 0; count < kSweptRowCount; ++count) {
    mirrored.put(std::to_string(random() % (4 * kSweptRowCount)), generate_uniform_vector(random, 1),
                 generate_rare_metadata(random));
  }
  mirrored.finish_maintenance();
  const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
  ScanEngine engine({.thread_count = 3});
  for (const char* filter : {"", R"({"part":{"none_of":0}})", R"({"group":[0,"a"]})"}) {
    for (const uint32_t hit_count : {3, 7, 10, 40}) {
      const IndexQuery query{.vector = generate_uniform_vector(random, 1),
                             .k = hit_count,
                             .filter = make_filter(filter),
                             .group_field = encode_field("group")};
      const IndexHits expected_hits = search_reference(mirrored.reference, query);
      EXPECT_EQ(engine.search({snapshot}, {query}).value().front(), expected_hits);
      const SearchScope scope({snapshot});
      const std::unique_ptr<Search> search = Search::create(query, scope);
      EXPECT_LT(offer_near_rows(*search), kSweptRowCount / 4);
      EXPECT_EQ(search->collector.make_hits().value(), expected_hits);
    }
  }
}

TEST(RareGroupSweepTest, needs_no_sweep_once_the_groups_are_known_and_finds_a_new_group) {
  std::mt19937_64 random(1);
  MirroredIndex mirrored({.segment_capacity = 4096});
  for (size_t row = 0; row < kSweptRowCount; ++row) {
    mirrored.put(std::to_string(row), generate_uniform_vector(random, 5),
                 fmt::format(R"({{"group":{}}})", row % 3));
  }
  mirrored.finish_maintenance();
  const auto count_offers = [&] {
    const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
    const IndexQuery query{.vector = generate_uniform_vector(random, 5),
                           .filter = make_filter(""),
                           .group_field = encode_field("group")};
    const SearchScope scope({snapshot});
    const std::unique_ptr<Search> search = Search::create(query, scope);
    const size_t offer_count = offer_near_rows(*search);
    EXPECT_EQ(search->collector.make_hits().value(), search_reference(mirrored.reference, query));
    return offer_count;
  };
  EXPECT_GT(count_offers(), 4000);
  EXPECT_LT(count_offers(), 200);
  // Each of these rows is far from the queries. It is first buffered, and then in a table.
  for (const char* metadata : {R"({"group":"new"})", R"({"other":1})"}) {
    mirrored.put("far", generate_uniform_vector(random), metadata);
    mirrored.index.publish();
    count_offers();
    for (size_t row = 0; row < 4096; ++row) {
      mirrored.put(fmt::format("later-{}", row), generate_uniform_vector(random, 5), R"({"group":0})");
    }
    mirrored.finish_maintenance();
    count_offers();
    count_offers();
  }
}

}  // namespace
}  // namespace driftless
