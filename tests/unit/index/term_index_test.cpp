#include "index/store/term_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace driftless {
namespace {

constexpr size_t kRowCount = 65536;

// Unique, sparse and dense values, lists with repeated elements, mixed kinds, and rows without terms.
std::vector<Term> draw_terms(std::mt19937& random) {
  if (random() % 20 == 0) {
    return {};
  }
  std::vector<Term> terms{{"office", random() % 3 == 0 ? "" : "paris"},
                          {"amount", std::to_string(static_cast<int>(random() % 2000000) - 1000000)},
                          {"signed", fmt::format("20{:02}-0{}-15", random() % 30, 1 + random() % 9)}};
  for (size_t count = random() % 4; count > 0; --count) {
    terms.push_back({"tags", std::array{"7", "7.0", "12", "x", "2020-01-01"}[random() % 5]});
  }
  return terms;
}

TEST(TermIndexTest, equals_filter_on_each_row_before_and_after_sealing) {
  std::mt19937 random(1);
  std::vector<std::vector<Term>> rows(kRowCount);
  TermIndex open_index;
  TermIndex sealed_index;
  for (size_t row = 0; row < kRowCount; ++row) {
    rows[row] = draw_terms(random);
    open_index.add_row(row, rows[row]);
    sealed_index.add_row(row, rows[row]);
  }
  sealed_index.seal();
  for (size_t row = 0; row < kRowCount; ++row) {
    const std::vector<Term> terms = sealed_index.get_terms(row);
    ASSERT_EQ(std::set(terms.begin(), terms.end()), std::set(rows[row].begin(), rows[row].end()));
  }

  const std::string amount = std::ranges::find(rows, 4, &std::vector<Term>::size)->at(1).value;
  for (const std::string& text : std::vector<std::string>{
           R"({"office": ""})", R"({"office": {"none_of": ["paris", "rome"]}})", R"({"absent": 1})",
           R"({"amount": {"gte": -5000, "lt": 300000}})", R"({"amount": {"gt": 9, "lt": 3}})",
           fmt::format(R"({{"amount": {{"gte": {0}, "lte": {0}}}}})", amount),
           fmt::format(R"({{"amount": ["!", {}, "z"]}})", amount),
           R"({"signed": {"gt": "2010-03-15", "lte": "2012-09-15"}, "tags": {"lte": 7}})",
           R"({"tags": {"gte": "2020-01-01"}})", R"({"tags": ["7.0", "x"]})"}) {
    const Filter filter = parse_filter_text(text).value();
    // A search that began before the segment was full sees fewer rows.
    for (const size_t row_count : {size_t{1000}, kRowCount}) {
      const auto open_selection = open_index.evaluate_filter(filter, row_count);
      const auto sealed_selection = sealed_index.evaluate_filter(filter, row_count);
      for (size_t row = 0; row < row_count; ++row) {
        const bool expected = filter.matches(rows[row]);
        ASSERT_EQ(open_selection->bitmap.contains(row), expected) << text << " at row " << row;
        ASSERT_EQ(sealed_selection->bitmap.contains(row), expected) << text << " at row " << row;
      }
    }
  }
}

}  // namespace
}  // namespace driftless
