#include "query/filter_cost.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/unicode.h"
#include "query/filter.h"

namespace driftless {
namespace {

std::string repeat_text(std::string_view text, size_t count) {
  std::string repeated;
  for (size_t index = 0; index < count; ++index) {
    repeated += text;
  }
  return repeated;
}

bool is_parsed_inline(std::string_view query, std::string_view values) {
  return estimate_search_bytes(fmt::format(R"({{"query":"{}","filter":{{"a":[{}0]}}}})", query, values)) <=
         kMaxInlineFilterBytes;
}

TEST(FilterCost, counts_commas_in_a_filter_but_not_in_a_query) {
  EXPECT_TRUE(is_parsed_inline(repeat_text("the tenant, ", 100), ""));
  EXPECT_TRUE(is_parsed_inline(repeat_text("the tenant, ", 2000), ""));
  EXPECT_TRUE(is_parsed_inline("lease", repeat_text("1,", 600)));
  EXPECT_FALSE(is_parsed_inline("lease", repeat_text("1,", 1200)));
}

TEST(FilterCost, counts_a_query_with_its_decomposed_length) {
  for (const std::string_view ligature : {"\uFDFA", "\\ufdfa"}) {
    EXPECT_TRUE(is_parsed_inline(repeat_text(ligature, 1700), ""));
    EXPECT_FALSE(is_parsed_inline(repeat_text(ligature, 1900), ""));
  }
}

TEST(FilterCost, counts_a_decomposed_character_at_any_offset) {
  for (size_t offset = 0; offset <= 24; ++offset) {
    EXPECT_EQ(count_decomposed_characters(std::string(24, 'a').insert(offset, "\uFDFA")), 24 + 18);
  }
}

}  // namespace
}  // namespace driftless
