#include "index/store/term_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace driftless {
namespace {

constexpr size_t kRowCount = 65536;

// Unique, sparse and dense values, lists with repeated elements, mixed kinds, and rows without terms.
std::vector<FieldTerms> draw_terms(std::mt19937& random) {
  if (random() % 20 == 0) {
    return {};
  }
  std::string tags = "null";
  for (size_t count = random() % 4; count > 0; --count) {
    tags += fmt::format(",\"{}\"", std::array{"7", "7.0", "12", "x", "2020-01-01"}[random() % 5]);
  }
  return extract_terms(fmt::format(R"({{"office":"{}","amount":{},"signed":"20{:02}-0{}-15","tags":[{}]}})",
                                   random() % 3 == 0 ? "" : "paris",
                                   static_cast<int>(random() % 20000) - 10000, random() % 30,
                                   1 + random() % 9, tags));
}

std::set<std::string> flatten_terms(const std::vector<FieldTerms>& fields) {
  std::set<std::string> flattened;
  for (const FieldTerms& field : fields) {
    for (const std::string& term : field.terms) {
      flattened.insert(field.field + term);
    }
  }
  return flattened;
}

TEST(TermIndexTest, equals_filter_on_each_row_before_and_after_sealing) {
  std::mt19937 random(1);
  std::vector<std::vector<FieldTerms>> rows(kRowCount);
  TermIndex open_index;
  TermIndex sealed_index;
  for (size_t row = 0; row < kRowCount; ++row) {
    rows[row] = draw_terms(random);
    open_index.add_row(row, rows[row]);
    sealed_index.add_row(row, rows[row]);
  }
  sealed_index.seal();
  for (size_t row = 0; row < kRowCount; ++row) {
    ASSERT_EQ(flatten_terms(sealed_index.get_terms(row)), flatten_terms(rows[row]));
  }

  const std::string amount = "77";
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
