#include "schema/field_type.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <utf8proc.h>

#include <algorithm>
#include <array>

#include "common/json.h"
#include "common/text.h"
#include "common/types.h"
#include "schema/amount.h"
#include "schema/scalar.h"

namespace driftless {
namespace {

// Indexed by FieldKind.
constexpr std::array<std::string_view, 4> kKindNames{"", "keyword", "number", "date"};
constexpr std::string_view kDecimalPoint = "decimal_point";
constexpr std::string_view kDecimalComma = "decimal_comma";
constexpr size_t kMaxFormatBytes = 64;

// Its day can be a month too, so a pattern shows the order of the two.
constexpr absl::CivilSecond kSampleTime(2024, 3, 4, 15, 6, 7);

std::string format_sample(const std::string& pattern) {
  return absl::FormatTime(pattern, absl::FromCivil(kSampleTime, absl::UTCTimeZone()), absl::UTCTimeZone());
}

// Returns the time of a number of units since 1970.
std::optional<Date> read_unix_time(const Scalar& value, int64_t unit_nanoseconds) {
  if (!value.is_plain_number()) {
    return std::nullopt;
  }
  const std::optional<UnixNanoseconds> time = scale_decimal(*value.number, unit_nanoseconds);
  return time && time >= kAllTimes.begin && time < kAllTimes.end ? std::optional(Date{{*time, *time + 1}})
                                                                 : std::nullopt;
}

// Folding turns a superscript or a circled digit, such as a footnote mark, into a plain one.
bool has_digit_symbol(std::string_view text) {
  while (!text.empty()) {
    if (utf8proc_category(consume_code_point(text)) == UTF8PROC_CATEGORY_NO) {
      return true;
    }
  }
  return false;
}

std::string quote_for_shell(std::string_view text) {
  const bool is_plain = std::ranges::all_of(text, [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("_.%/:-").find(byte) != std::string_view::npos;
  });
  return is_plain && !text.empty() ? std::string(text)
                                   : "'" + absl::StrReplaceAll(std::string(text), {{"'", R"('\'')"}}) + "'";
}

}  // namespace

Result<FieldType> FieldType::parse(std::string_view kind, std::string_view format) {
  const auto* name = std::ranges::find(kKindNames, kind);
  if (kind.empty() || name == kKindNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "type is \"{}\", expected keyword, number or date",
                      abbreviate_text(kind, 80));
  }
  if (format.size() > kMaxFormatBytes) {
    return make_error(ErrorCode::kInvalidArgument, "format has {} bytes, the limit is {}", format.size(),
                      kMaxFormatBytes);
  }
  FieldType type;
  type.kind_ = static_cast<FieldKind>(name - kKindNames.begin());
  type.format_ = format;
  if (type.kind_ == FieldKind::kDate) {
    return type.parse_date_format().map([&] { return std::move(type); });
  }
  const bool is_number = type.kind_ == FieldKind::kNumber;
  if (!format.empty() && !(is_number && (format == kDecimalPoint || format == kDecimalComma))) {
    return make_error(ErrorCode::kInvalidArgument, "format is \"{}\", but a {} field takes {}", format, kind,
                      is_number ? "only decimal_point or decimal_comma" : "none");
  }
  return type;
}

Status FieldType::parse_date_format() {
  if (format_ == "unix_seconds" || format_ == "unix_milliseconds") {
    unit_nanoseconds_ = kNanosecondsPerSecond / (format_ == "unix_seconds" ? 1 : 1000);
    return {};
  }
  if (format_.find('%') != std::string::npos) {
    return parse_date_pattern();
  }
  date_order_ = find_date_order(format_);
  reads_years_ = true;
  if (!date_order_ && !format_.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "format is \"{}\", expected dmy, mdy, ymd, unix_seconds, unix_milliseconds or a pattern "
        "such as %Y%m%d",
        format_);
  }
  return {};
}

// The index holds a value's reading in each order, so a pattern stands for the order that reads its output.
Status FieldType::parse_date_pattern() {
  if (format_.find("%y") != std::string::npos || format_.find("%D") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "format \"{}\" has a year without its century; store four-digit years, as "
                      "`load --date-order FIELD=dmy:1950` does for the years from 1950 to 2049",
                      format_);
  }
  // absl::FormatTime leaves these to the C library, which has no fractions.
  const Scalar sample(boost::json::value(format_sample(absl::StrReplaceAll(format_, {{"%f", "000000"}}))));
  const Date day = parse_date("2024-03-04").value_or(Date());
  const auto is_sample = [&](const std::optional<Date>& date) {
    return date && (date->is_partial ? date == find_month(day.begin)
                                     : date->begin >= day.begin && date->end <= day.end);
  };
  reads_years_ = format_ == "%Y";
  if (reads_years_ || is_sample(parse_date(sample.folded))) {
    return {};
  }
  for (const DateOrder order : kDateOrders) {
    if (const std::optional<Date> date = parse_ordered_date(sample.folded, order); date && is_sample(date)) {
      date_order_ = order;
      reads_ordered_months_ = date->is_partial;
      return {};
    }
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "format \"{}\" writes 4 March 2024 as \"{}\", which cannot be read back; expected %Y, %m and "
      "%d in the order dmy, mdy or ymd, with or without separators, and optionally a time",
      format_, sample.text);
}

std::string_view FieldType::get_kind_name() const {
  return kKindNames.at(to_underlying(kind_));
}

bool FieldType::has_decimal_comma() const {
  return format_ == kDecimalComma;
}

std::optional<Decimal> FieldType::read_number(const Scalar& value) const {
  if (value.is_plain_number()) {
    return value.number;
  }
  const std::optional<Amount> amount = parse_amount(value.folded);
  // "1,500" is 1500 to most writers, but "1.500" is as often 1500 as 1.5.
  if (!amount || (amount->is_ambiguous() && format_.empty() && value.folded.find(',') == std::string::npos)) {
    return std::nullopt;
  }
  return has_decimal_comma() ? amount->with_decimal_comma : amount->with_decimal_point;
}

std::optional<Date> FieldType::read_date(const Scalar& value) const {
  if (const std::optional<int> year = value.read_year(); year && reads_years_ && value.is_plain_number()) {
    return is_usual_year(*year) ? std::optional(make_year(*year)) : std::nullopt;
  }
  if (unit_nanoseconds_ != 0 && value.number) {
    return read_unix_time(value, unit_nanoseconds_);
  }
  const std::optional<Date> certain_date = parse_date(value.folded);
  if (!date_order_) {
    return certain_date;
  }
  const std::optional<Date> date = parse_ordered_date(value.get_date_text(), *date_order_);
  if (!certain_date) {
    return date && date->is_partial == reads_ordered_months_ ? date : std::nullopt;
  }
  // 03/31/2024 has one meaning, but shows that the field's other values are not in the order dmy either.
  const bool has_other_order = !date && !certain_date->is_partial &&
                               (parse_ordered_date(value.folded, DateOrder::kDayMonthYear) ||
                                parse_ordered_date(value.folded, DateOrder::kMonthDayYear));
  return has_other_order ? std::nullopt : certain_date;
}

bool FieldType::accepts_value(const Scalar& value) const {
  if (kind_ != FieldKind::kNumber && kind_ != FieldKind::kDate) {
    return true;
  }
  return !has_digit_symbol(value.text) &&
         (kind_ == FieldKind::kNumber ? read_number(value).has_value() : read_date(value).has_value());
}

std::string FieldType::describe_values() const {
  if (kind_ == FieldKind::kNumber) {
    return has_decimal_comma() ? "a number or an amount, such as 1500.25 or \"1.500,25 EUR\""
           : format_.empty() ? "a number or an amount, such as 1500.25 or \"$1,500.25\" (\"1.500\" needs the "
                               "format decimal_point or decimal_comma)"
                             : "a number or an amount, such as 1500.25 or \"$1,500.25\"";
  }
  if (kind_ != FieldKind::kDate) {
    return "a string, number or boolean";
  }
  if (format_.empty()) {
    return "a date with one meaning and a four-digit year, such as 2024-03-31";
  }
  return fmt::format("a date in the format {}{}, or as YYYY-MM-DD", format_,
                     unit_nanoseconds_ == 0 ? " with a four-digit year" : "");
}

std::string format_declaration_command(std::string_view field, const FieldType& type) {
  const std::string name = quote_for_shell(make_printable(field));
  const std::string options =
      fmt::format("--type {}{}", type.get_kind_name(),
                  type.get_format().empty() ? "" : " --format " + quote_for_shell(type.get_format()));
  return name.starts_with('-') || name.starts_with("'-")
             ? fmt::format("driftless schema set {} -- {}", options, name)
             : fmt::format("driftless schema set {} {}", name, options);
}

}  // namespace driftless
