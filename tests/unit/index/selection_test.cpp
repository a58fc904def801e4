#include "index/selection.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "index/scan_engine.h"
#include "index/store/segment.h"
#include "unit/index/attribute_test_peer.h"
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
      ids.push_back(row.id.format());
    }
  }
  EXPECT_EQ(ids, std::vector(expected_ids.begin(), expected_ids.end()));
  EXPECT_EQ(select_rows(*snapshot, filter, TimePoint::min()).error().code, ErrorCode::kTimeout);
}

// Has 300 rows in two segments, of which "1000" is deleted, and whose last attributes are buffered.
class DamagedSelectionTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int row = 0; row < 300; ++row) {
      put_row(std::to_string(1000 + row));
    }
    index.erase("1000");
    ASSERT_TRUE(verify_selection(*publish_snapshot(), true));
  }

  void put_row(const std::string& id) {
    index.put({.id = id, .vector = kZeroVector, .metadata = R"({"a":"b"})"});
  }

  IndexSnapshotPointer publish_snapshot() {
    index.publish();
    return index.get_snapshot();
  }

  ShardIndex index{SpaceId{1}, {.segment_capacity = 280}};
};

TEST_F(DamagedSelectionTest, refuses_a_sorted_page_that_reads_a_changed_id) {
  const IndexSnapshotPointer snapshot = publish_snapshot();
  const auto list_page = [&] {
    return list_matching_rows(*snapshot, {}, "1100", 5, TimePoint::max()).value();
  };
  ASSERT_EQ(list_page().front().id.format(), "1101");
  const_cast<char&>(snapshot->get_segments()[0].segment->get_id(101).stem.back()) ^= 1;
  list_page();
  EXPECT_FALSE(verify_selection(*snapshot, false));
}

TEST_F(DamagedSelectionTest, sorts_the_rows_again_after_their_order_has_changed) {
  const IndexSnapshotPointer snapshot = publish_snapshot();
  const_cast<uint16_t&>(snapshot->get_segments()[0].segment->get_rows_by_id(280)->at(101)) ^= 128;
  EXPECT_EQ(list_matching_rows(*snapshot, {}, "1100", 5, TimePoint::max()).value().front().id.format(),
            "1101");
}

TEST_F(DamagedSelectionTest, refuses_a_view_whose_deletion_marks_differ_from_its_count) {
  const SegmentView view = publish_snapshot()->get_segments()[0];
  EXPECT_FALSE(view.segment->verify_deletions(view.deletion_count + 1));
  EXPECT_FALSE(verify_selection(*publish_snapshot(), false));
}

TEST_F(DamagedSelectionTest, refuses_a_changed_table_until_its_rows_are_replaced) {
  const IndexSnapshotPointer snapshot = publish_snapshot();
  AttributeTestPeer::flip_posting_bit(*snapshot->get_segments()[0].attributes->get_parts()[0].table);
  EXPECT_TRUE(verify_selection(*snapshot, false));
  EXPECT_FALSE(verify_selection(*snapshot, true));
  for (int row = 1; row < 128; ++row) {
    put_row(std::to_string(1000 + row));
  }
  EXPECT_TRUE(verify_selection(*publish_snapshot(), true));
}

TEST_F(DamagedSelectionTest, refuses_a_changed_buffered_attribute_also_after_its_flush) {
  AttributeTestPeer::flip_buffered_attribute_bit(*publish_snapshot()->get_segments()[1].attributes);
  EXPECT_FALSE(verify_selection(*publish_snapshot(), true));
  for (int row = 0; row < 128; ++row) {
    put_row(std::to_string(row));
  }
  EXPECT_FALSE(verify_selection(*publish_snapshot(), true));
  EXPECT_EQ(index.find_damaged_rows().size(), 128);
}

TEST(FilteredVerificationTest, finds_the_damage_that_a_filter_can_read_and_skips_other_fields) {
  MirroredIndex mirrored({.segment_capacity = 16384});
  for (int row = 0; row < 16384; ++row) {
    mirrored.put(std::to_string(row), kZeroVector,
                 fmt::format(R"({{"a":"matter {}","z":"user {}"}})", row / 4 % 7, row));
  }
  mirrored.finish_maintenance();
  const IndexSnapshotPointer snapshot = mirrored.index.get_snapshot();
  const AttributeTable& table = *snapshot->get_segments().at(0).attributes->get_parts().front().table;
  const auto is_verified = [&](const char* filter) {
    return verify_filtered_selection(*snapshot, *make_filter(filter)).has_value();
  };
  const auto select_all = [&](const char* filter) {
    const RowBitmap rows = select_rows(*snapshot, *make_filter(filter), TimePoint::max()).value().at(0);
    return std::vector(rows.get_words().begin(), rows.get_words().end());
  };
  const std::array filters = {R"({"a":"matter 3"})", R"({"z":["user 5","user 77","user 9000"]})",
                              R"({"a":"matter 3","z":"user 12"})", R"({"a":{"none_of":"matter 3"}})"};
  std::vector<uint16_t>& postings = AttributeTestPeer::get_postings(table);
  for (const char* filter : filters) {
    ASSERT_TRUE(is_verified(filter));
    const std::vector<uint64_t> expected = select_all(filter);
    size_t changed_count = 0;
    for (size_t begin = 0; begin < postings.size(); begin += 256) {
      const std::span range =
          std::span(postings).subspan(begin, std::min<size_t>(256, postings.size() - begin));
      const auto flip_bits = [&] { std::ranges::for_each(range, [](uint16_t& posting) { posting ^= 1; }); };
      flip_bits();
      if (select_all(filter) != expected) {
        ++changed_count;
        EXPECT_FALSE(is_verified(filter)) << filter << ", begin=" << begin;
      }
      flip_bits();
    }
    EXPECT_GT(changed_count, 0) << filter;
  }

  std::string& entries = AttributeTestPeer::get_entries(table);
  postings.back() ^= 1;
  entries[entries.size() - 100] ^= 1;
  EXPECT_TRUE(is_verified(filters[0]));
  // A grouped count reads the other fields of its matches.
  const auto is_grouped_count_verified = [&](const char* text) {
    const auto filter = make_filter(text);
    return verify_filtered_selection(*snapshot, *filter,
                                     select_rows(*snapshot, *filter, TimePoint::max()).value())
        .has_value();
  };
  EXPECT_FALSE(is_grouped_count_verified(filters[0]));
  EXPECT_TRUE(is_grouped_count_verified(R"({"a":"nothing"})"));
  EXPECT_FALSE(is_verified(R"({"z":"nobody"})"));
  entries.front() ^= 1;
  EXPECT_FALSE(is_verified(R"({"a":"nothing"})"));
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
      ASSERT_EQ(row.id.format(), expected++->first);
    }
    after_id = page.back().id.format();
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
        EXPECT_EQ(hit.location.segment->get_id(hit.location.row).format(), hit.id);
      }
    }
  }
}

}  // namespace
}  // namespace driftless
