#include "index/attributes/attribute_index.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <ranges>
#include <set>

#include "index/attributes/filter_evaluation.h"
#include "index/selection.h"
#include "unit/index/attribute_test_peer.h"
#include "unit/index/reference_index.h"

namespace driftless {
namespace {

uint64_t count_matches(const IndexSnapshot& snapshot, const Filter& filter) {
  return count_visible_rows(snapshot, select_rows(snapshot, filter, TimePoint::max()).value());
}

// Sparse and dense values, lists with repeated elements, mixed kinds, and rows without attributes.
RowAttributes generate_attributes(std::mt19937& random) {
  if (random() % 20 == 0) {
    return {};
  }
  std::string tags = "null";
  for (size_t count = random() % 4; count > 0; --count) {
    tags += fmt::format(",\"{}\"", std::array{"7", "7.0", "12", "x", "2020-01-01"}[random() % 5]);
  }
  return extract_attributes(
      fmt::format(R"({{"office":"{}","amount":{},"signed":"20{:02}-0{}-15","tags":[{}],"rare{}":1}})",
                  random() % 3 == 0 ? "" : "paris", static_cast<int>(random() % 6000) - 3000, random() % 30,
                  1 + random() % 9, tags, random() % 8));
}

void merge_tables(AttributeIndexWriter& writer, double min_growth) {
  for (auto tables = writer.get_index()->plan_merge(min_growth); !tables.empty();
       tables = writer.get_index()->plan_merge(min_growth)) {
    writer.replace_tables(tables, AttributeTable::concatenate_tables(tables));
  }
}

void expect_index_equals_rows(const AttributeIndex& index, std::span<const RowAttributes> rows) {
  WorkCost cost{};
  for (uint32_t row = 0; row < rows.size(); ++row) {
    ASSERT_EQ(index.get_attributes(row), rows[row]);
  }
  for (const char* text :
       {"", R"({"office": ""})", R"({"office": {"none_of": ["paris", "rome"]}})", R"({"absent": 1})",
        R"({"absent": {"none_of": 1}})", R"({"office": []})", R"({"amount": {"gte": -500, "lt": 2000}})",
        R"({"amount": {"gt": 9, "lt": 3}})", R"({"amount": ["!", -3000, 77, 78, 2999, "z"]})",
        R"({"amount": [5, 6, 7], "signed": {"gte": "2005-01-01"}, "tags": {"none_of": ["x", 12]}})",
        R"({"signed": {"gt": "2010-03-15", "lte": "2012-09-15"}, "tags": {"lte": 7}})",
        R"({"tags": {"gte": "2020-01-01"}})", R"({"rare3": 1, "amount": {"gt": -2900}})",
        R"({"amount": {"gt": 2900}, "RARE1": {"none_of_folded": 1}, "signed": {"lt": "2025-01-01"}})",
        R"({"tags": ["7.0", "x"], "office": {"none_of": ""}})"}) {
    const Filter filter = parse_filter_text(text).value();
    FilterEvaluation evaluation(filter, index, rows.size());
    while (!evaluation.is_finished()) {
      evaluation.run_step(cost);
    }
    const RowBitmap accepted_rows = evaluation.take_accepted_rows();
    size_t expected_count = 0;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      const bool expected = filter.matches(rows[row]);
      expected_count += expected ? 1 : 0;
      ASSERT_EQ(accepted_rows.contains(row), expected) << text << " row=" << row;
      ASSERT_EQ(index.matches_filter(filter, row, cost), expected) << text << " row=" << row;
    }
    EXPECT_EQ(evaluation.get_accepted_row_count(), expected_count) << text;
    EXPECT_EQ(accepted_rows.count_rows(), expected_count) << text;
  }
}

// The parameter is the mean number of consecutive rows with equal attributes.
class AttributeRunTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(RunLengths, AttributeRunTest, testing::Values(1, 3, 50));

TEST_P(AttributeRunTest, every_version_equals_filter_on_each_row) {
  std::mt19937 random(1);
  std::vector<RowAttributes> rows;
  std::vector<std::pair<AttributeIndex::Pointer, size_t>> versions;
  AttributeIndexWriter writer;
  while (rows.size() < 65536) {
    writer.append_row(std::make_shared<const RowAttributes>(rows.emplace_back(
        rows.empty() || random() % GetParam() == 0 ? generate_attributes(random) : rows.back())));
    if (random() % 300 == 0) {
      writer.flush_buffer();
    }
    if (rows.size() % 4000 == 0) {
      merge_tables(writer, 4);
    }
    if (rows.size() == 5 || rows.size() == 1000 || rows.size() == 9001) {
      versions.emplace_back(writer.get_index(), rows.size());
    }
  }
  writer.flush_buffer();
  merge_tables(writer, 1);
  EXPECT_EQ(writer.get_index()->get_parts().size(), 1);
  versions.emplace_back(writer.get_index(), rows.size());
  for (const auto& [index, row_count] : versions) {
    expect_index_equals_rows(*index, std::span(rows).first(row_count));
  }
}

// Few distinct bytes make long common prefixes, equal sort keys, and attributes that are prefixes of others.
TEST(AttributeIndexTest, dictionary_finds_the_same_attributes_as_a_sorted_array) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const auto generate_attribute = [&] {
      std::string attribute =
          std::string(round % 3, 'a') + std::string(random() % 2 * (round % 5) * 50, '\xFF');
      for (size_t length = random() % 12; length > 0; --length) {
        attribute += std::array{'\0', 'a', '\xFF'}[random() % 3];
      }
      return attribute;
    };
    std::set<std::string> distinct_attributes;
    std::generate_n(std::inserter(distinct_attributes, distinct_attributes.end()), 1 + round * 2,
                    generate_attribute);
    const std::vector<std::string_view> attributes(distinct_attributes.begin(), distinct_attributes.end());
    std::vector<uint32_t> posting_offsets = {0};
    while (posting_offsets.size() <= attributes.size()) {
      posting_offsets.push_back(posting_offsets.back() + 1 + random() % 2 * 300);
    }
    const AttributeDictionary dictionary({{{"field", {0, static_cast<uint32_t>(attributes.size())}}}},
                                         attributes, posting_offsets);
    for (int lookup = 0; lookup < 100; ++lookup) {
      const auto [begin, end] =
          std::ranges::minmax({generate_attribute().substr(0, random() % 300), generate_attribute()});
      const uint32_t first = std::ranges::lower_bound(attributes, begin) - attributes.begin();
      const uint32_t last = std::ranges::lower_bound(attributes, end) - attributes.begin();
      std::vector<AttributeRange> ranges;
      dictionary.find_attributes(0, {{{begin, end}}}, ranges);
      ASSERT_EQ(ranges.size(), first < last ? 1 : 0);
      for (const auto [ordinals, postings] : ranges) {
        ASSERT_EQ(std::tie(ordinals.begin, ordinals.end, postings.begin, postings.end),
                  std::tie(first, last, posting_offsets[first], posting_offsets[last]));
      }
    }
  }
}

TEST(AttributeIndexTest, many_intervals_need_few_lookups_where_the_field_has_no_attributes) {
  const auto format_number = [](size_t number) { return fmt::format("{:06}", number); };
  std::mt19937 random(1);
  std::vector<std::string> stored;
  for (size_t number = 500'000; stored.size() < 1000; number += 1 + random() % 9) {
    stored.push_back(format_number(number));
  }
  const std::vector<std::string_view> attributes(stored.begin(), stored.end());
  std::vector<uint32_t> posting_offsets(attributes.size() + 1);
  std::iota(posting_offsets.begin(), posting_offsets.end(), 0);
  const AttributeDictionary dictionary({{{"field", {0, static_cast<uint32_t>(attributes.size())}}}},
                                       attributes, posting_offsets);
  for (const size_t max_step : {2, 20, 200, 2000, 200'000}) {
    Condition condition;
    for (size_t end = max_step < 200 ? 490'000 : 0;
         end < (max_step < 200 ? 510'000 : 500'000 + 1000 * 100);) {
      const size_t begin = end + 1 + random() % max_step;
      end = std::min<size_t>(999'999, begin + 1 + random() % max_step);
      condition.intervals.push_back({format_number(begin), format_number(end)});
    }
    std::vector<AttributeRange> ranges;
    const size_t lookup_count = dictionary.find_attributes(0, condition.intervals, ranges);
    std::vector<uint32_t> found_ordinals;
    for (const auto [ordinals, postings] : ranges) {
      EXPECT_EQ(std::tie(postings.begin, postings.end), std::tie(ordinals.begin, ordinals.end));
      std::ranges::copy(std::views::iota(ordinals.begin, ordinals.end), std::back_inserter(found_ordinals));
    }
    std::vector<uint32_t> expected_ordinals;
    std::ranges::copy_if(std::views::iota(size_t{0}, attributes.size()),
                         std::back_inserter(expected_ordinals),
                         [&](size_t ordinal) { return condition.matches_attribute(attributes[ordinal]); });
    EXPECT_EQ(found_ordinals, expected_ordinals) << max_step;
    EXPECT_LE(lookup_count, std::max<size_t>(20, condition.intervals.size() / 2)) << max_step;
  }
}

TEST(AttributeIndexTest, only_filters_make_a_few_new_rows_join_the_large_table) {
  ShardIndex index(SpaceId{1}, {.defers_layouts_during_load = false});
  const auto put_rows = [&](size_t row_count) {
    while (index.get_row_count() < row_count) {
      index.put({std::to_string(index.get_row_count()),
                 {},
                 kZeroVector,
                 fmt::format(R"({{"matter":{}}})", index.get_row_count() % 50)});
    }
    index.publish();
  };
  const auto run_maintenance = [&] {
    while (index.run_maintenance_step()) {
    }
    return index.get_snapshot()->get_segments().at(0).attributes;
  };
  const auto run_filters = [&](int filter_count) {
    for (const auto filter = make_filter(R"({"matter":1})"); filter_count > 0; --filter_count) {
      ASSERT_EQ(count_matches(*index.get_snapshot(), *filter), 21);
    }
  };
  put_rows(1000);
  EXPECT_EQ(run_maintenance()->get_parts().size(), 1);
  put_rows(1003);
  EXPECT_EQ(run_maintenance()->get_first_buffered_row(), 1000);
  run_filters(20);
  EXPECT_EQ(run_maintenance()->get_first_buffered_row(), 1003);
  EXPECT_EQ(run_maintenance()->get_parts().size(), 2);
  run_filters(1000);
  EXPECT_EQ(run_maintenance()->get_parts().size(), 1);
}

TEST(AttributeIndexTest, memory_is_proportional_to_metadata_with_long_names_and_lists) {
  std::string values = "0";
  for (int value = 1; value < 1800; ++value) {
    values += fmt::format(",{}", value);
  }
  AttributeIndexWriter writer;
  size_t input_bytes = 0;
  for (int row = 0; row < 40; ++row) {
    const std::string metadata = fmt::format(R"({{"{:08000}":[{}]}})", row, values);
    input_bytes += metadata.size();
    writer.append_row(std::make_shared<const RowAttributes>(extract_attributes(metadata)));
  }
  size_t table_bytes = 0;
  for (const AttributeIndex::Part& part : writer.get_index()->get_parts()) {
    table_bytes += part.table->get_size_bytes();
  }
  EXPECT_GT(writer.get_index()->get_first_buffered_row(), 35);
  EXPECT_LT(table_bytes, 5 * input_bytes);
}

TEST(AttributeIndexTest, rows_with_many_fields_share_their_tables) {
  constexpr size_t kRowCount = 256;
  std::string fields;
  for (int field = 0; field < 2200; ++field) {
    fields += fmt::format(R"("f{}":1,)", field);
  }
  const auto count_tables = [&](size_t rows_per_value) {
    AttributeIndexWriter writer;
    std::vector<RowAttributes> rows;
    for (size_t row = 0; row < kRowCount; ++row) {
      rows.push_back(extract_attributes(fmt::format(R"({{{}"page":{}}})", fields, row / rows_per_value)));
      writer.append_row(std::make_shared<const RowAttributes>(rows.back()));
    }
    for (uint32_t row = 0; row < kRowCount; ++row) {
      EXPECT_TRUE(writer.get_index()->get_attributes(row) == rows[row]) << row;
    }
    return writer.get_index()->get_parts().size();
  };
  EXPECT_EQ(count_tables(/*rows_per_value=*/100), 2);
  EXPECT_LE(count_tables(/*rows_per_value=*/1), kRowCount / 8);
}

TEST(AttributeIndexTest, damaged_table_passes_no_wall_and_names_its_rows) {
  MirroredIndex mirrored({.segment_capacity = 100});
  for (int row = 0; row < 150; ++row) {
    mirrored.put(std::to_string(row), kZeroVector, fmt::format(R"({{"matter":{}}})", row % 50));
  }
  mirrored.erase("3");
  mirrored.index.publish();
  const auto count_visible_rows = [&] {
    return count_matches(*mirrored.index.get_snapshot(), *make_filter(R"({"matter":{"none_of":0}})"));
  };
  EXPECT_EQ(count_visible_rows(), 146);
  for (int segment = 0; segment < 2; ++segment) {
    EXPECT_TRUE(mirrored.index.find_damaged_rows().empty());
  }
  AttributeTestPeer::flip_posting_bit(
      *mirrored.index.get_snapshot()->get_segments()[0].attributes->get_parts()[0].table);
  EXPECT_EQ(mirrored.index.find_damaged_rows().size(), 99);
  EXPECT_EQ(count_visible_rows(), 49);
}

}  // namespace
}  // namespace driftless
