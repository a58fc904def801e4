#include "words/text_conditions.h"

#include <gtest/gtest.h>

#include "common/json.h"
#include "unit/words/text_matching.h"

namespace driftless {
namespace {

bool contains_phrase(std::string_view text, std::string_view phrase) {
  TextConditions conditions;
  EXPECT_TRUE(parse_text_condition("contains", boost::json::value(phrase), conditions));
  return satisfies_expression({std::string(text)}, conditions.expression());
}

TEST(TextConditionsTest, ignores_case_accents_and_separators) {
  for (const auto& [text, phrase] :
       {std::pair{"sold \u201cAS\u00a0IS\u201d.", "as is"},
        {"as-\r\n  is", "As, is."},
        {"Soci\u00e9t\u00e9 Ge\u0301ne\u0301rale\u2019s", "SOCIETE GENERALE"},
        {"Hauptstra\u00dfe 1", "hauptstrasse"},
        {"con\ufb01dential infor\u00admation\u00b9", "confidential information"},
        {"Section 10.2(b)", "10.2"},
        {"\u672c\u5408\u540c\u7ec8\u6b62\u540e", "\u5408\u540c\u7ec8\u6b62"},
        {"a a a b", "a a b"},
        {"x Donaudampfschifffahrtsgesellschaftsvertrag y", "donaudampfschifffahrtsgesellschaftsvertrag y"}}) {
    EXPECT_TRUE(contains_phrase(text, phrase)) << text;
  }
}

TEST(TextConditionsTest, requires_whole_unstemmed_words_in_order) {
  for (const auto& [text, phrase] : {std::pair{"has issued", "as is"},
                                     {"as it is", "as is"},
                                     {"is as", "as is"},
                                     {"terminated", "terminate"},
                                     {"indemnification", "indemnificator"},
                                     {"Section 10.25", "10.2"},
                                     {"\u5408\u540c\u7684\u7ec8\u6b62", "\u5408\u540c\u7ec8\u6b62"},
                                     {"...", "a"}}) {
    EXPECT_FALSE(contains_phrase(text, phrase)) << text;
  }
}

TEST(TextConditionsTest, travel_in_front_of_a_filter) {
  TextConditions conditions;
  ASSERT_TRUE(parse_text_condition("contains", boost::json::array{"a\n-b", "+c"}, conditions));
  ASSERT_TRUE(parse_text_condition("excludes", "{d}", conditions));
  for (const std::string filter : {"", R"({"a":"\n"})"}) {
    EXPECT_EQ(attach_text_conditions({}, filter, filter), filter);
    const std::string encoded = attach_text_conditions(conditions, filter, "wall");
    std::string_view rest = encoded;
    const TextConditions decoded = detach_text_conditions(rest).value();
    EXPECT_EQ(rest, filter);
    EXPECT_EQ(decoded.wall(), "wall");
    EXPECT_TRUE(satisfies_expression({"c a b"}, decoded.expression()));
    EXPECT_FALSE(satisfies_expression({"c a b d"}, decoded.expression()));
    EXPECT_FALSE(satisfies_expression({"a b"}, decoded.expression()));
  }
}

TEST(TextConditionsTest, refuses_a_malformed_prefix) {
  for (std::string_view filter : {"+", "+5:ab", "+x:", "+0:{}", "+2:\x0a\x05"}) {
    EXPECT_FALSE(detach_text_conditions(filter)) << filter;
  }
}

}  // namespace
}  // namespace driftless
