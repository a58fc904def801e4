#include <gmock/gmock.h>

#include "common/json.h"
#include "query/filter_binding.h"
#include "query/undecided_values.h"
#include "schema/type_suggestion.h"
#include "schema/value_key.h"

namespace driftless {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The field `a` with one type. Values and operators are JSON.
class DeclaredField {
 public:
  explicit DeclaredField(std::string_view kind, std::string_view format = {})
      : type_(FieldType::parse(kind, format).value()),
        schema_(std::make_shared<const Schema>(1, std::vector<FieldDeclaration>{{"a", type_}})) {}

  bool accepts_value(std::string_view value) const {
    return schema_->check_metadata(make_metadata(value)).has_value();
  }

  // Returns "match", "no match", "undecided" or "invalid".
  std::string_view evaluate_condition(std::string_view operators, std::string_view value) const {
    EXPECT_TRUE(accepts_value(value)) << value;
    const Result<Filter> filter =
        FilterBinder(schema_)
            .bind_filter(parse_json(make_metadata(fmt::format("{{{}}}", operators))).value())
            .and_then([](const std::string& text) { return parse_filter_text(text); });
    const std::vector<FieldAttributes> fields = extract_attributes(make_metadata(value));
    return !filter                                                               ? "invalid"
           : !check_condition_is_decided(filter->conditions.at(0), "id", fields) ? "undecided"
           : filter->matches(fields)                                             ? "match"
                                                                                 : "no match";
  }

  std::vector<std::string> list_value_keys(std::string_view value) const {
    const std::string grouping = encode_grouping("a", type_);
    const std::vector<FieldAttributes> fields = extract_attributes(make_metadata(value));
    std::vector<std::string> keys;
    for (const std::string& attribute : fields.at(0).attributes) {
      if (std::optional<std::string> key = Grouping(grouping).make_value_key(attribute)) {
        keys.push_back(std::move(*key));
      }
    }
    return keys;
  }

  // The rows ascend, and the values of one row are equal.
  void expect_order(const std::vector<std::vector<std::string>>& rows) const {
    for (size_t rank = 0; rank < rows.size(); ++rank) {
      for (size_t operand_rank = 0; operand_rank < rows.size(); ++operand_rank) {
        for (const std::string& value : rows[rank]) {
          for (const std::string& operand : rows[operand_rank]) {
            expect_comparison(value, operand, rank <=> operand_rank);
          }
        }
      }
    }
  }

 private:
  static std::string make_metadata(std::string_view value) { return fmt::format(R"({{"a":{}}})", value); }

  void expect_comparison(const std::string& value, const std::string& operand,
                         std::strong_ordering order) const {
    for (const auto& [name, is_match] : {std::pair{"any_of", std::is_eq(order)},
                                         {"none_of", std::is_neq(order)},
                                         {"gt", std::is_gt(order)},
                                         {"gte", std::is_gteq(order)},
                                         {"lt", std::is_lt(order)},
                                         {"lte", std::is_lteq(order)}}) {
      EXPECT_EQ(evaluate_condition(fmt::format(R"("{}":{})", name, operand), value),
                is_match ? "match" : "no match")
          << value << ' ' << name << ' ' << operand;
    }
    EXPECT_EQ(list_value_keys(value).size(), 1) << value;
    EXPECT_EQ(list_value_keys(value) == list_value_keys(operand), std::is_eq(order))
        << value << ' ' << operand;
  }

  FieldType type_;
  SchemaPointer schema_;
};

std::vector<std::string> suggest_types(std::string_view values) {
  TypeSuggestion suggestion;
  const boost::json::value list = parse_json(values).value();
  for (const boost::json::value& value : list.as_array()) {
    suggestion.add_value(value);
  }
  std::vector<std::string> names;
  for (const FieldType& type : suggestion.list_types()) {
    names.push_back(fmt::format("{}:{}", type.get_kind_name(), type.get_format()));
  }
  return names;
}

TEST(DeclaredTypeTest, a_number_field_reads_amounts_as_people_type_them) {
  DeclaredField("number").expect_order({
      {"-1500", R"x("(1,500)")x", R"("-$1,500")", R"("$-1500")", R"("\u22121 500")", R"x("($1,500.00)")x"},
      {"0", R"("$0.00")", R"("0")"},
      {"0.5", R"(".5")", R"("0,5")", R"("0.500")", R"("0.5%")"},
      {"7", "7.0", R"("7")", R"("007")", R"("+7")", R"(" 7 ")", R"("7e0")", R"("\uff17")"},
      {"1500", R"("1500")", R"("1,500")", R"("US$ 1,500")", R"("1.5k")", R"("CHF 1'500.-")",
       R"("1500 euros")"},
      {"1500.25", R"("$1,500.25")", R"("1.500,25 \u20ac")", R"("EUR 1\u00a0500,25")", R"("1500.250")"},
      {"150000", R"("1,50,000")", R"("Rs. 1,50,000")"},
      {"1500000", R"("1.500.000")", R"("$1.5M")", R"("1.5 million")", R"("1,5 Mio. EUR")",
       R"("\u00a31,500,000")"},
      {"20240301", R"("20240301")"},
      {"2e9", R"("$2bn")"},
  });
}

TEST(DeclaredTypeTest, a_number_field_refuses_what_is_no_amount_or_has_two_readings) {
  for (const char* value : {R"("n/a")", R"("")", "true", R"("1.500")", R"("\u20ac15.000")", R"("1,5,00")",
                            R"("12m")", R"("7 days")", R"("2024-03-01")", R"("1-2")", R"("$")", R"("1.2.3")",
                            R"("USD-100")", R"([1,"x"])", R"("$5 EUR")", R"("100-200")"}) {
    EXPECT_FALSE(DeclaredField("number").accepts_value(value)) << value;
  }
  EXPECT_TRUE(DeclaredField("number").accepts_value("[null,1]"));
}

TEST(DeclaredTypeTest, a_number_field_drops_no_scale_before_a_currency_symbol) {
  for (const char* value : {R"("T\u20ac 500")", R"("500 T\u20ac")", R"("k\u20ac 500")", R"("K$500")",
                            R"("M\u20ac 5")", R"("2 Md\u20ac")", R"("2 Mrd\u20ac")", R"("5 mln\u20ac")",
                            R"("5 mil$")", R"("Mio\u20ac 5")", R"("max$5")", R"("50\u00a2")"}) {
    EXPECT_FALSE(DeclaredField("number").accepts_value(value)) << value;
  }
  DeclaredField("number").expect_order({
      {"-200", R"x("$(200.00)")x", R"x(" $ (200.00)")x"},
      {"5", R"("HK$5")", R"("R$ 5")", R"("USD$5")", R"("5 C$")"},
      {"5000", R"("5 k\u20ac")"},
  });
}

TEST(DeclaredTypeTest, an_amount_with_a_dash_for_its_cents_has_no_fraction) {
  for (const char* format : {"", "decimal_point", "decimal_comma"}) {
    DeclaredField("number", format)
        .expect_order({{"2"}, {"1500", R"("1.500,-")", R"("EUR 1.500,-")", R"("1,500.-")", R"("1.500.-")"}});
  }
}

TEST(DeclaredTypeTest, the_format_of_a_number_decides_a_separator_before_three_digits) {
  DeclaredField("number", "decimal_comma")
      .expect_order({{"1.234", R"("1,234")"}, {"1234", R"("1.234")", R"("1.234,00")"}});
  DeclaredField("number", "decimal_point")
      .expect_order({{"1.234", R"("1.234")"}, {"1234", R"("1,234")", R"("1.234,00")"}});
}

TEST(DeclaredTypeTest, a_date_field_reads_the_order_of_its_format) {
  for (const char* format : {"dmy", "%d/%m/%Y", "%d%m%Y", "%d.%m.%Y %H:%M"}) {
    DeclaredField("date", format)
        .expect_order({{R"("31.12.1999")", "31121999"},
                       {R"("03/01/2024")", "3012024", "3012024.0", R"("2024-01-03")"},
                       {R"("01/03/2024")", R"("1.3.2024")", R"("01032024")", R"("1 March 2024")"},
                       {R"("02/03/2024 10:00")", R"("2024-03-02T11:00+01:00")"}});
  }
  DeclaredField("date", "mdy")
      .expect_order({{R"("01/03/2024")", R"("2024-01-03")"}, {R"("03/01/2024")"}, {R"("3/31/2024")"}});
  for (const char* format : {"ymd", "%Y%m%d", "%Y%m%d%H%M%S"}) {
    DeclaredField("date", format)
        .expect_order(
            {{"19991231", R"("19991231")"}, {"20240301", R"("2024/3/1")"}, {"20240302103000"}, {"99991231"}});
  }
  DeclaredField("date", "%m%Y")
      .expect_order({{"112024", R"("11.2024")"}, {"32025", R"("032025")"}, {"102025"}});
  DeclaredField("date", "%Y%m").expect_order({{"202406", R"("2024.06")", R"("2024-06")"}, {R"("2024.11")"}});
}

TEST(DeclaredTypeTest, a_date_field_refuses_other_orders_and_guesses_no_century) {
  for (const char* value : {R"("03/31/2024")", R"("01/03/75")", "991231", "20240301", "122024",
                            R"("Q1 2024")", R"("")", "45352", "2403", "true", R"("31/02/2024")"}) {
    EXPECT_FALSE(DeclaredField("date", "dmy").accepts_value(value)) << value;
  }
  for (const char* value : {R"("01/03/2024")", "20240301", "1709251200"}) {
    EXPECT_FALSE(DeclaredField("date").accepts_value(value)) << value;
  }
  EXPECT_FALSE(DeclaredField("date", "ymd").accepts_value("201203"));
  EXPECT_FALSE(DeclaredField("date", "%Y.%m").accepts_value("2024.10"));
  EXPECT_FALSE(DeclaredField("date", "unix_seconds").accepts_value("1709251200000"));
  EXPECT_THAT(FieldType::parse("date", "%d/%m/%y").error().message, HasSubstr("century"));
  for (const char* format : {"%Y-%d-%m", "%s", "%d/%m", "FY%Y", "%", "DMY"}) {
    EXPECT_FALSE(FieldType::parse("date", format)) << format;
  }
}

TEST(DeclaredTypeTest, a_date_field_compares_unix_times_with_dates) {
  const DeclaredField milliseconds("date", "unix_milliseconds");
  for (const char* value : {"1704067200000", R"("1735689599999")", "1717200000000.5", R"("2024-06-01")"}) {
    EXPECT_EQ(milliseconds.evaluate_condition(R"("gte":2024,"lte":"2024")", value), "match") << value;
    EXPECT_EQ(milliseconds.evaluate_condition(R"("any_of":2024)", value), "match") << value;
    EXPECT_EQ(milliseconds.evaluate_condition(R"("gte":1735689600000)", value), "no match") << value;
  }
  for (const char* value : {"1704067199999", "0", "2024", "-86400000"}) {
    EXPECT_EQ(milliseconds.evaluate_condition(R"("lt":2024)", value), "match") << value;
  }
  EXPECT_EQ(DeclaredField("date", "unix_seconds").evaluate_condition(R"("any_of":"1969-12-31")", "-0.5"),
            "match");
}

TEST(DeclaredTypeTest, a_partial_date_is_an_interval) {
  const DeclaredField field("date");
  for (const char* value : {"2024", R"("2024")", R"("June 2024")"}) {
    EXPECT_EQ(field.evaluate_condition(R"("gte":"2024-01-01","lt":"2025-01-01")", value), "match") << value;
    EXPECT_EQ(field.evaluate_condition(R"("any_of":2024)", value), "match") << value;
    EXPECT_EQ(field.evaluate_condition(R"("lt":"2024-01-01")", value), "no match") << value;
    for (const char* name : {"lt", "gte", "any_of", "none_of"}) {
      const std::string condition = fmt::format(R"("{}":"2024-06-15")", name);
      EXPECT_EQ(field.evaluate_condition(condition, value), "undecided") << value << name;
      EXPECT_EQ(field.evaluate_condition(condition + R"(,"skip_unreadable":true)", value), "no match")
          << value;
    }
  }
}

TEST(DeclaredTypeTest, a_keyword_equals_only_its_spelling) {
  const DeclaredField field("keyword");
  const std::vector<std::string> values{R"("7")",
                                        R"("7.0")",
                                        R"("007")",
                                        R"("2024-03-01")",
                                        R"("1 March 2024")",
                                        R"("2024-03")",
                                        R"("03/2024")",
                                        R"("2024-03-01T00:00Z")",
                                        R"("2024")",
                                        R"("20240301")",
                                        R"("true")"};
  for (const std::string& value : values) {
    for (const std::string& operand : values) {
      EXPECT_EQ(field.evaluate_condition(R"("any_of":)" + operand, value),
                value == operand ? "match" : "no match");
      EXPECT_EQ(field.list_value_keys(value) == field.list_value_keys(operand), value == operand);
    }
    EXPECT_EQ(field.list_value_keys(value).size(), 1) << value;
  }
  EXPECT_EQ(field.evaluate_condition(R"("any_of":"7")", "7"), "match");
  EXPECT_EQ(field.evaluate_condition(R"("gte":1)", "7"), "invalid");
}

TEST(DeclaredTypeTest, an_operand_must_fit_the_type) {
  EXPECT_EQ(DeclaredField("number").evaluate_condition(R"("gte":"2024-03-01")", "7"), "invalid");
  EXPECT_EQ(DeclaredField("number").evaluate_condition(R"("none_of":"n/a")", "7"), "invalid");
  EXPECT_EQ(DeclaredField("date").evaluate_condition(R"("lt":"01/03/2024")", "2024"), "invalid");
  EXPECT_EQ(DeclaredField("date").evaluate_condition(R"("gte":1,"type":"number")", "2024"), "invalid");
}

TEST(DeclaredTypeTest, suggests_every_type_that_reads_the_values_differently) {
  EXPECT_THAT(suggest_types(R"(["2024-03-01","1 May 2023"])"), ElementsAre("date:"));
  EXPECT_THAT(suggest_types(R"(["01/03/2024","31/03/2024"])"), ElementsAre("date:dmy"));
  EXPECT_THAT(suggest_types(R"(["01/03/2024"])"), ElementsAre("date:dmy", "date:mdy"));
  EXPECT_THAT(suggest_types("[1433116800000]"), ElementsAre("date:unix_milliseconds", "number:"));
  EXPECT_THAT(suggest_types(R"([12,"$2,500.00"])"), ElementsAre("number:"));
  EXPECT_THAT(suggest_types(R"(["007","12"])"), ElementsAre("keyword:"));
  EXPECT_THAT(suggest_types(R"(["acme",7])"), ElementsAre("keyword:"));
}

TEST(DeclaredTypeTest, a_suggested_command_quotes_the_field_for_a_shell) {
  const FieldType type = FieldType::parse("date", "%d %b %Y").value();
  EXPECT_EQ(format_declaration_command("it's $x", type),
            R"(driftless schema set 'it'\''s $x' --type date --format '%d %b %Y')");
  EXPECT_THAT(format_declaration_command("--url", type), testing::EndsWith(" -- --url"));
}

}  // namespace
}  // namespace driftless
