#include "query/filter.h"

#include <gmock/gmock.h>

#include <random>

#include "common/json.h"
#include "schema/attribute_layout.h"

namespace driftless {
namespace {

using testing::HasSubstr;

bool matches(std::string_view filter, std::string_view metadata) {
  return parse_filter_text(filter).value().matches(extract_attributes(metadata));
}

bool matches_value(std::string_view name, std::string_view operand, std::string_view value) {
  return matches(fmt::format(R"({{"a":{{"{}":{}}}}})", name, operand), fmt::format(R"({{"a":{}}})", value));
}

bool is_denied(std::string_view operand, std::string_view value) {
  const auto deny = parse_json(fmt::format(R"({{"a":{{"{}":{}}}}})", kDenyOperator, operand));
  return !matches(format_json(mark_wall_conditions(deny.value())), fmt::format(R"({{"a":{}}})", value));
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
  EXPECT_TRUE(matches(filter, R"({"a":10})"));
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

// The rows ascend, and the values of one row are equal.
void expect_order(const std::vector<std::vector<std::string>>& rows, std::string_view quote) {
  std::vector<std::pair<size_t, std::string>> values;
  for (size_t rank = 0; rank < rows.size(); ++rank) {
    for (const std::string& value : rows[rank]) {
      values.emplace_back(rank, fmt::format("{0}{1}{0}", quote, value));
    }
  }
  for (const auto& [rank, value] : values) {
    for (const auto& [operand_rank, operand] : values) {
      SCOPED_TRACE(fmt::format("value={}, operand={}", value, operand));
      EXPECT_EQ(matches_value("any_of", operand, value), rank == operand_rank);
      EXPECT_EQ(matches_value(kDenyOperator, operand, value), rank != operand_rank);
      EXPECT_EQ(matches_value("gt", operand, value), rank > operand_rank);
      EXPECT_EQ(matches_value("gte", operand, value), rank >= operand_rank);
      EXPECT_EQ(matches_value("lt", operand, value), rank < operand_rank);
      EXPECT_EQ(matches_value("lte", operand, value), rank <= operand_rank);
    }
  }
}

TEST(FilterTest, orders_numbers_exactly) {
  expect_order({{"-1e300"},
                {"-9007199254740993"},
                {"-9007199254740992"},
                {"-1.01"},
                {"-1"},
                {"-5e-324"},
                {"0", "-0", "-0.0", "0e5"},
                {"5e-324"},
                {"0.1", "1E-1"},
                {"0.10000000000000000001"},
                {"7", "7.0", "7e0", "70e-1"},
                {"7.001"},
                {"9007199254740992"},
                {"9007199254740993", "9007199254740993.0"},
                {"100000000000000000000", "1e+20"},
                {"100000000000000000001"}},
               "");
}

TEST(FilterTest, orders_times_in_every_spelling) {
  expect_order({{"0001-01-01T00:00Z"},
                {"1969-12-31T23:59:59.5Z"},
                {"2016-12-31T23:59:59.999Z"},
                {"2016-12-31T23:59:60Z"},
                {"2017-01-01T00:00:00Z", "2016-12-31T24:00"},
                {"2024-03-01T10:00Z", "2024-03-01 10:00:00", "2024-03-01t10z", "2024-03-01 12:00:00+02",
                 "2024-03-01T15:30+0530", "2024-03-01T05:00\u221205:00", "2024-02-29T23:00:00.000-11:00",
                 "20240301T100000Z", "2024-W09-5T10:00", "2024-03-01 10:00:00 UTC",
                 "2024-03-01 11:00:00.0000000 +01:00", "2024-03-01 11:00:00 +0100 CET",
                 "2024-03-01T11:00+01:00[Europe/Paris]"},
                {"2024-03-01T10:00:00.000000001Z"},
                {"2024-03-01T10:00:00.5", "2024-03-01 10:00:00,500"},
                {"9999-12-31 23:59:59"}},
               "\"");
}

TEST(FilterTest, reads_a_date_as_its_period_and_an_invalid_one_as_text) {
  const std::string_view filter = R"({"a":{"gte":"2024-03","lte":"2024-03-01"}})";
  for (const char* date : {"2024-03-01", "2024W095", "2024-03-01Z", "2024-03-01+01:00"}) {
    EXPECT_TRUE(matches(filter, fmt::format(R"({{"a":"{}"}})", date))) << date;
  }
  for (const char* text : {"20240301", "2024-061", "2024-02-30", "2024-03-01T25:00", "2024-03-01 10:00 EST",
                           "2024-03-01 draft"}) {
    EXPECT_FALSE(matches(filter, fmt::format(R"({{"a":"{}"}})", text))) << text;
  }
  EXPECT_TRUE(matches_value("any_of", R"("2024-03-01")", R"("2024-03-01 10:00")"));
}

TEST(FilterTest, reads_every_date_whose_day_and_month_are_certain) {
  for (const char* date :
       {R"("2024/03/01")", R"("2024/3/1")", R"("2024.03.01")", R"("2024-3-1")", R"("2024-03-1")",
        R"("2024/03/01 10:30")", R"("2024年3月1日")", R"("1 March 2024")", R"("01-MAR-2024")",
        R"("March 1, 2024")", R"("Mar. 1 2024 10:30 UTC")"}) {
    SCOPED_TRACE(date);
    EXPECT_TRUE(matches_value("gt", R"("2024-02-29")", date));
    EXPECT_TRUE(matches_value("lt", R"("2024/03/02")", date));
    EXPECT_FALSE(matches_value("gt", R"("1 Mar 2024")", date));
    EXPECT_TRUE(matches_value("any_of", date, date));
    EXPECT_TRUE(matches_value("any_of", R"("2024-03-01")", date));
    EXPECT_TRUE(is_denied(R"("2024-03-01")", date));
  }
  for (const char* text :
       {R"("01/03/2024")", R"("2024/02/30")", R"("2024/03.01")", R"("2024/03")", R"("1 Ma 2024")",
        R"("1 Marching 2024")", R"("March 1, 2024 13:00 PM")", R"("May")"}) {
    EXPECT_FALSE(matches_value("gt", R"("0001-01-01")", text)) << text;
  }
}

TEST(FilterTest, keeps_identifiers_apart_that_resemble_equal_numbers_or_dates) {
  for (const auto& [operand, value] : {std::pair{R"("1.1")", R"("1.10")"},
                                       {"7", R"("007")"},
                                       {R"("007")", "7"},
                                       {R"("1e3")", R"("1000")"},
                                       {R"("2024.3.1")", R"("2024.03.01")"},
                                       {R"("2024-061")", R"("2024-03")"}}) {
    EXPECT_FALSE(matches_value("any_of", operand, value)) << operand;
    EXPECT_TRUE(matches_value(kDenyOperator, operand, value)) << operand;
    EXPECT_TRUE(matches_value("any_of", operand, operand)) << operand;
  }
}

TEST(FilterTest, equates_nfc_and_nfd_in_values_and_fields) {
  EXPECT_TRUE(matches(R"({"soci\u00e9t\u00e9":"Zu\u0308rich"})", R"({"socie\u0301te\u0301":"Z\u00fcrich"})"));
  EXPECT_TRUE(matches_value("any_of", R"("\ud55c q\u0323\u0307")", R"("\u1112\u1161\u11ab q\u0307\u0323")"));
  EXPECT_TRUE(matches(R"([{"\u00e9":1},{"\u00e9":2}])", R"({"\u00e9":1,"e\u0301":2})"));
}

TEST(FilterTest, keeps_a_hangul_vowel_that_composes_with_nothing) {
  EXPECT_FALSE(matches_value("any_of", R"("\uac00")", R"("\uac00\u11a7")"));
  EXPECT_FALSE(matches(R"({"\uac00":1})", R"({"\uac00\u11a7":1})"));
  EXPECT_TRUE(matches_value("any_of", R"("\u1100\u1161\u11a7e\u0301")", R"("\uac00\u11a7\u00e9")"));
}

TEST(FilterTest, accepts_the_mark_of_a_wall_from_no_client) {
  const auto wall = mark_wall_conditions(parse_json(R"({"a":1})").value());
  EXPECT_THAT(parse_filter(wall).error().message, HasSubstr("unknown operator"));
}

TEST(FilterTest, deny_hides_variants_that_equality_keeps_apart) {
  for (const auto& [left, right] : {std::pair{R"("acme")", R"(" ACME\t")"},
                                    {R"("acme")", R"("\u00a0\uff21c\u200bme")"},
                                    {R"("Stra\u00dfe")", R"("STRASSE")"},
                                    {R"("\u0130\u015e I")", R"("i\u015f \u0131")"},
                                    {R"("O'Brien & Sons")", R"("O\u2019Brien  &\n Sons")"},
                                    {R"("O'Brien")", R"("O\u02bcBrien")"},
                                    {R"("O`Brien")", R"("O\u00b4Brien")"},
                                    {R"("O'Brien")", R"("OBrien")"},
                                    {R"("Acme, Inc.")", R"("Acme Inc")"},
                                    {R"("\"A\" S.A.")", R"("\u00ab\u202fA\u202f\u00bb SA")"},
                                    {R"("Smith-Jones")", R"("Smith \u2013 Jones")"},
                                    {R"("M-12-3")", R"("m 12\u20113")"},
                                    {R"("2024-061")", R"("2024\u2013061")"},
                                    {R"("\u4e09\u83f1\u30fbUFJ")", R"("\u4e09\u83f1\u3000UFJ")"},
                                    {"7", R"(" 7.0 ")"},
                                    {R"("7")", R"("\uff17")"},
                                    {R"("007")", R"("007 ")"},
                                    {R"("6081")", R"("-6081")"},
                                    {R"("12 1999")", R"("12.1999")"},
                                    {"true", R"("True")"},
                                    {R"("2024-03")", R"("2024-03 ")"}}) {
    EXPECT_FALSE(matches_value("any_of", left, right)) << right;
    EXPECT_FALSE(matches_value(kDenyOperator, left, right)) << right;
    EXPECT_FALSE(matches_value(kDenyOperator, right, left)) << right;
    EXPECT_TRUE(matches_value(kAnySpellingOperator, left, right)) << right;
  }
  const std::string_view wall = R"({"client":{"none_of_folded":"acme"}})";
  EXPECT_FALSE(matches(wall, R"({"client":"other","Client ":"acme"})"));
  EXPECT_TRUE(matches(wall, R"({"client":["acme ltd","acm"],"clients":"acme"})"));
  EXPECT_FALSE(matches(R"({"client_id":{"none_of_folded":"acme"}})", R"({"Client ID":"acme"})"));
  EXPECT_TRUE(matches_value(kDenyOperator, R"("m-12-3")", R"(["m-1-23","m-123"])"));
}

TEST(FilterTest, an_attribute_keeps_the_spelling_of_its_text_in_few_bytes) {
  const auto make_attribute = [](const std::string& text) {
    return extract_attributes(format_json(boost::json::object{{"a", text}})).at(0).attributes.back();
  };
  EXPECT_LE(make_attribute("client-11910").size(), std::string_view("client-11910").size() + 4);
  constexpr std::array kParts{"x", "yyyy", "Z",    "7",      "-",      " ",
                              ".", "`",    "\x7f", "\u00e9", "\u00c9", "\u2019"};
  std::mt19937 random(1);
  for (int round = 0; round < 20000; ++round) {
    std::string text = round % 100 == 0 ? std::string(250, 'x') : "";
    for (size_t part_count = random() % 12; part_count > 0; --part_count) {
      text += kParts[random() % kParts.size()];
    }
    text.insert(random() % 2 == 0 ? 0 : text.size(), "q");
    ASSERT_EQ(get_attribute_text(make_attribute(text)), text);
  }
}

TEST(FilterTest, exists_tests_for_a_value_of_any_type) {
  for (const char* value : {"0", R"("")", R"("\uffff")", R"("2024-03-01")", "[null,false]"}) {
    EXPECT_TRUE(matches_value("exists", "true", value)) << value;
    EXPECT_FALSE(matches_value("exists", "false", value)) << value;
  }
  for (const char* metadata : {"", R"({"a":null})", R"({"a":[]})", R"({"A":1})"}) {
    EXPECT_FALSE(matches(R"({"a":{"exists":true}})", metadata)) << metadata;
    EXPECT_TRUE(matches(R"({"a":{"exists":false}})", metadata)) << metadata;
  }
}

TEST(FilterTest, merges_the_conditions_of_a_field_and_limits_the_rest) {
  const auto parse_repeated = [](int count, std::string_view format) {
    boost::json::array conditions;
    for (int index = 0; index < count; ++index) {
      conditions.push_back(parse_json(fmt::format(fmt::runtime(format), index)).value());
    }
    return parse_filter(conditions);
  };
  EXPECT_EQ(parse_repeated(10000, R"({{"a":{{"gte":{}.5}}}})").value(),
            parse_filter_text(R"({"a":{"gte":9999.5}})").value());
  EXPECT_EQ(parse_repeated(10000, R"({{"a":{{"none_of":{}}}}})")->conditions.size(), 1);
  EXPECT_EQ(parse_repeated(64, R"({{"a":{}}})")->conditions.size(), 64);
  EXPECT_THAT(parse_repeated(65, R"({{"a":{}}})").error().message, HasSubstr("limit of 64"));
  EXPECT_TRUE(matches(R"([{"a":{"gt":10}},{"a":{"lt":2}}])", R"({"a":[1,11]})"));
}

TEST(FilterTest, names_the_field_in_errors) {
  for (const char* filter :
       {R"({"a":null})", R"({"a":{}})", R"({"a":{"like":1}})", R"({"a":{"gt":"01/02/2024"}})",
        R"({"a":{"gt":1,"lt":"2024-01-01"}})", R"({"a":[[1]]})", R"({"a":{"exists":1}})"}) {
    EXPECT_THAT(parse_filter_text(filter).error().message, HasSubstr("filter.a")) << filter;
  }
}

}  // namespace
}  // namespace driftless
