#include "common/filter.h"

#include <gmock/gmock.h>

namespace driftless {
namespace {

using testing::HasSubstr;

bool matches(std::string_view filter, std::string_view metadata) {
  return parse_filter_text(filter).value().matches(extract_terms(metadata));
}

TEST(FilterTest, requires_every_equality) {
  EXPECT_TRUE(matches("", ""));
  EXPECT_TRUE(matches(R"({"a":"x","b":["y","z"]})", R"({"a":"x","b":"z"})"));
  EXPECT_FALSE(matches(R"({"a":"x","b":"y"})", R"({"a":"x"})"));
  EXPECT_FALSE(matches(R"({"a":[]})", R"({"a":"x"})"));
  EXPECT_FALSE(matches(R"([{"a":"x"},{"a":"y"}])", R"({"a":"x"})"));
}

TEST(FilterTest, compares_values_as_text) {
  EXPECT_TRUE(matches(R"({"a":"7","b":true,"c":2})", R"({"a":7,"b":"true","c":2.0})"));
}

TEST(FilterTest, none_of_rejects_any_listed_element_and_accepts_a_missing_field) {
  const std::string_view filter = R"({"a":{"none_of":["x"]}})";
  EXPECT_FALSE(matches(filter, R"({"a":["y","x"]})"));
  EXPECT_TRUE(matches(filter, R"({"a":["y"]})"));
  EXPECT_TRUE(matches(filter, R"({"a":null})"));
}

TEST(FilterTest, applies_number_ranges) {
  const std::string_view filter = R"({"a":{"gt":5,"lte":10}})";
  EXPECT_FALSE(matches(filter, R"({"a":5})"));
  EXPECT_TRUE(matches(filter, R"({"a":5.5})"));
  EXPECT_TRUE(matches(filter, R"({"a":"10"})"));
  EXPECT_FALSE(matches(filter, R"({"a":"7 days"})"));
  EXPECT_FALSE(matches(filter, R"({"a":[1,11]})"));
}

TEST(FilterTest, treats_a_date_bound_as_its_whole_day) {
  const std::string_view filter = R"({"a":{"gt":"2024-01-31","lte":"2024-02-29"}})";
  EXPECT_FALSE(matches(filter, R"({"a":"2024-01-31T23:00:00Z"})"));
  EXPECT_TRUE(matches(filter, R"({"a":"2024-01-31T23:00:00-05:00"})"));
  EXPECT_TRUE(matches(filter, R"({"a":"2024-02-29T23:59:59.5"})"));
  EXPECT_FALSE(matches(filter, R"({"a":"2024-03-01"})"));
  EXPECT_FALSE(matches(filter, R"({"a":"2024-02-30"})"));
}

TEST(FilterTest, names_the_field_in_errors) {
  for (const char* filter :
       {R"({"a":null})", R"({"a":{}})", R"({"a":{"like":1}})", R"({"a":{"gt":"01/02/2024"}})",
        R"({"a":{"gt":1,"lt":"2024-01-01"}})", R"({"a":[[1]]})"}) {
    EXPECT_THAT(parse_filter_text(filter).error().message, HasSubstr("filter.a")) << filter;
  }
}

}  // namespace
}  // namespace driftless
