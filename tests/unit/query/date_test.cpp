#include <gmock/gmock.h>

#include "common/json.h"
#include "query/undecided_values.h"
#include "schema/date_order.h"

namespace driftless {
namespace {

// Returns "match", "no match" or "error" for a range on a field with this JSON value.
std::string_view evaluate_range(std::string_view bounds, std::string_view value) {
  const Filter filter = parse_filter_text(fmt::format(R"({{"a":{{{}}}}})", bounds)).value();
  const std::vector<FieldAttributes> fields = extract_attributes(fmt::format(R"({{"a":{}}})", value));
  if (!check_condition_is_decided(filter.conditions.at(0), "id", fields)) {
    return "error";
  }
  return filter.matches(fields) ? "match" : "no match";
}

std::string quote_text(std::string_view text) {
  return fmt::format("\"{}\"", text);
}

// Returns the value to store, or the error message.
std::string rewrite_text(std::string_view text, std::string_view order) {
  const boost::json::value value(text);
  const auto rewritten = convert_dates("a", value, find_conversion(parse_date_order(order).value(), "a"));
  return rewritten ? std::string(rewritten->value_or(value).as_string()) : rewritten.error().message;
}

TEST(DateTest, reads_every_spelling_with_one_meaning) {
  for (const char* date : {"31.03.2024",
                           "31/3/2024",
                           "03/31/2024",
                           "31-03-2024",
                           "31. 3. 2024",
                           "3/31/2024 1:05 PM",
                           "31st March 2024",
                           "March 31st, 2024",
                           "the 31st day of March, 2024",
                           "31st of March 2024",
                           "Sunday, March 31, 2024",
                           "Sun, 31 Mar 2024 10:00:00 GMT",
                           "31MAR2024",
                           "31/Mar/2024",
                           "2024-Mar-31",
                           "2024 March 31",
                           "31. März 2024",
                           "31 mars 2024",
                           "31 de marzo de 2024",
                           "31 maart 2024",
                           "March 31, 2024 at 11:59 p.m.",
                           "3/31/2024, 12:00:00 AM",
                           "2024. 3. 31.",
                           "2024년 3월 31일"}) {
    EXPECT_EQ(evaluate_range(R"("gt":"2024-03-30","lt":"2024-04-01")", quote_text(date)), "match") << date;
    EXPECT_EQ(rewrite_text(date, ""), date);
  }
  for (const char* month : {"May 2024", "05/2024", "2024年5月", "2024-May", "5/5/2024", "1er mai 2024"}) {
    EXPECT_EQ(evaluate_range(R"("gt":"April 2024","lte":"2024-05")", quote_text(month)), "match") << month;
  }
  EXPECT_EQ(evaluate_range(R"("gte":"2024-03-01T15:00","lt":"2024-03-01T15:01")", R"("1 Mar 2024 3 PM")"),
            "match");
}

TEST(DateTest, reads_a_year_bound_as_its_whole_year_and_as_a_number) {
  for (const char* value : {R"("2024-01-01")", R"("2024-12-31T23:59:59Z")", R"("2024-06")", "2024"}) {
    EXPECT_EQ(evaluate_range(R"("gte":2024,"lte":"2024")", value), "match") << value;
    EXPECT_EQ(evaluate_range(R"("gte":"2024-01","lt":2025)", value), "match") << value;
    EXPECT_EQ(evaluate_range(R"("gt":2024)", value), "no match") << value;
    EXPECT_EQ(evaluate_range(R"("lt":"2024-01-01")", value), "no match") << value;
  }
  EXPECT_EQ(evaluate_range(R"("lt":5000)", "20240301"), "no match");
}

TEST(DateTest, refuses_a_year_as_the_bound_of_numbers_that_are_no_years) {
  for (const char* number :
       {"20240301", "991231", "1433116800000", "50699", "2024.03", "12.5", "0", "-2024"}) {
    for (const char* bounds : {R"("gte":2000)", R"("lt":"2024")", R"("gte":2020,"lte":9999)"}) {
      EXPECT_EQ(evaluate_range(bounds, number), "error") << bounds << number;
    }
  }
}

TEST(DateTest, refuses_a_range_over_a_string_of_digits) {
  for (const char* text : {"2024", "7", "991231", "03.2025", "-5", "1e3"}) {
    for (const char* bounds : {R"("gte":5)", R"("lt":2024)", R"("lt":202406)", R"("gte":"2020-01-01")"}) {
      EXPECT_EQ(evaluate_range(bounds, quote_text(text)), "error") << bounds << text;
    }
  }
}

TEST(DateTest, reads_a_month_or_a_year_as_an_interval) {
  for (const char* value : {R"("2024-06")", "2024"}) {
    EXPECT_EQ(evaluate_range(R"("gte":"2024-06-15")", value), "error") << value;
    EXPECT_EQ(evaluate_range(R"("lt":"2024-06-15")", value), "error") << value;
    EXPECT_EQ(evaluate_range(R"("lte":"2024-12-31")", value), "match") << value;
    EXPECT_EQ(evaluate_range(R"("gt":"2024-12-31")", value), "no match") << value;
  }
}

TEST(DateTest, one_matching_element_decides_a_list) {
  EXPECT_EQ(evaluate_range(R"("gte":2020)", R"(["Q1 2024","2024-03-01"])"), "match");
  EXPECT_EQ(evaluate_range(R"("gte":2025)", R"(["Q1 2024","2024-03-01"])"), "error");
}

TEST(DateTest, refuses_an_equality_that_would_need_a_guess) {
  for (const char* value : {R"("01/03/2024")", "20240301", "1709251200", "1709290000000"}) {
    EXPECT_EQ(evaluate_range(R"("any_of":"2024-03-01")", value), "error") << value;
    EXPECT_EQ(evaluate_range(R"("none_of":"2024-03-01")", value), "error") << value;
    EXPECT_EQ(evaluate_range(R"("none_of":"2024-03-01","skip_unreadable":true)", value), "no match") << value;
    EXPECT_EQ(evaluate_range(R"("any_of":"2024-03-02")", value), "no match") << value;
  }
  for (const char* operand : {"2024", R"("2024-03")", R"("2024/3/1")", R"("01/03/2024")"}) {
    EXPECT_EQ(evaluate_range(fmt::format(R"("any_of":{})", operand), R"("2024-03-01")"), "error") << operand;
    EXPECT_EQ(evaluate_range(fmt::format(R"("any_of":{})", operand), operand), "match") << operand;
  }
}

TEST(DateTest, fails_instead_of_skipping_what_may_be_a_date) {
  for (const char* bounds : {R"("gte":2020)", R"("lt":"2030-01-01")", R"("gt":5)"}) {
    for (const char* text : {"01/03/2024", "1.3.2024", "3/1/24", "31.03.24", "1-Mar-24", "Q1 2024",
                             "2024-02-30", "2024-03-01 10:00 EST", "٢٠٢٤/٣/١"}) {
      EXPECT_EQ(evaluate_range(bounds, quote_text(text)), "error") << bounds << text;
    }
    EXPECT_EQ(evaluate_range(bounds, R"(["n/a","",true,null])"), "no match") << bounds;
  }
  EXPECT_EQ(evaluate_range(R"("gte":1700000000)", R"("2024-03-01")"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":"2020-01")", "1700000000"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":"2020-01")", R"("Mar-24")"), "error");
  EXPECT_EQ(evaluate_range(R"("lt":2025)", R"("20240301")"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":2025)", R"("20240301")"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":2020)", R"("Mar-24")"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":5)", R"("7 days")"), "error");
  EXPECT_EQ(evaluate_range(R"("gte":2020,"skip_unreadable":true)", R"("01/03/2024")"), "no match");
}

TEST(DateTest, compares_json_numbers_with_bounds_that_are_no_years) {
  for (const char* bounds : {R"("lte":2000.0)", R"("gte":"2000.0")", R"("gte":1000,"lt":5000)"}) {
    for (const char* amount : {"12.5", "2030.03", "2024", "150125", "20000000"}) {
      EXPECT_NE(evaluate_range(bounds, amount), "error") << bounds << amount;
    }
  }
}

TEST(DateTest, compares_a_document_id_as_text) {
  const Filter filter = parse_filter_text(R"({"document":"2024-03-01"})").value();
  EXPECT_TRUE(filter.matches(extract_attributes(R"({"document":"2024-03-01"})")));
  EXPECT_FALSE(
      filter.matches(extract_attributes(R"({"document":["2024-03-01T10:00","1 March 2024",20240301]})")));
  EXPECT_FALSE(find_conversion(parse_date_order("dmy").value(), "document").order);
}

TEST(DateTest, rewrites_a_date_in_the_given_order) {
  EXPECT_EQ(rewrite_text("01/03/2024", "dmy"), "2024-03-01");
  EXPECT_EQ(rewrite_text(" 1.3.2024 3:00 PM", "mdy"), "2024-01-03 3:00 PM");
  EXPECT_EQ(rewrite_text("24/03/01", "a=ymd:1950"), "2024-03-01");
  EXPECT_EQ(rewrite_text("1-Mar-99", "a=mdy:1950"), "1999-03-01");
  EXPECT_EQ(rewrite_text("31.03.75", "a=dmy:2000"), "2075-03-31");
  EXPECT_THAT(rewrite_text("01/03/75", "a=dmy"), testing::HasSubstr("no century"));
  EXPECT_THAT(rewrite_text("03/31/2024", "dmy"), testing::HasSubstr("no date in the order dmy"));
  for (const char* date : {"01/03/2024", "1.3.2024 10:00", "3/1/24", "1-Mar-24"}) {
    EXPECT_EQ(rewrite_text(date, ""), date);
    EXPECT_EQ(rewrite_text(date, "keep"), date);
  }
  EXPECT_EQ(rewrite_text("10.11.12", ""), "10.11.12");
  for (const char* text : {"1.2.24", "10.0.0.1", "40-47-84", "99/99/2024", "01/03/2024-A", "2024-03-01"}) {
    EXPECT_EQ(rewrite_text(text, "dmy"), text);
  }
}

TEST(DateTest, rewrites_a_possible_identifier_only_in_a_named_field) {
  for (const char* order : {"dmy", "mdy", "ymd", "b=dmy", "dmy,a=keep"}) {
    EXPECT_EQ(rewrite_text("10.11.12", order), "10.11.12") << order;
    EXPECT_EQ(rewrite_text("20-11-24", order), "20-11-24") << order;
  }
  EXPECT_EQ(rewrite_text("10.11.12", "mdy, a = dmy:1950"), "2012-11-10");
  EXPECT_EQ(rewrite_text("10/11/12", "dmy,a=keep"), "10/11/12");
  EXPECT_EQ(rewrite_text("SUN 01/03/2024", "dmy"), "SUN 01/03/2024");
  EXPECT_THAT(rewrite_text("10/11/12", "dmy"), testing::HasSubstr("a=keep"));
  EXPECT_THAT(rewrite_text("31.03.24", "a=mdy:1950"), testing::HasSubstr("no date in the order mdy"));
  for (const char* order :
       {"a=", "=dmy", "a=uk", "dmy:1950", "a=dmy:50", "dmy,mdy", "a=dmy,a=keep", "a\nb=dmy"}) {
    EXPECT_FALSE(parse_date_order(order)) << order;
  }
}

}  // namespace
}  // namespace driftless
