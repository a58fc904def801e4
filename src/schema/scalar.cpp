#include "schema/scalar.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/json.h"
#include "common/unicode.h"

namespace driftless {
namespace {

// True for "1.234", whose point may separate thousands.
bool has_possible_group(std::string_view number) {
  consume_any_of(number, "-");
  const std::string_view integer = consume_digits(number);
  return integer.size() <= 3 && integer != "0" && number.size() == std::string_view(".234").size();
}

}  // namespace

std::optional<Decimal> parse_json_number(std::string_view text) {
  std::optional<Decimal> number = parse_decimal(text);
  return number && number->syntax != Decimal::Syntax::kOther ? std::move(number) : std::nullopt;
}

Scalar::Scalar(const boost::json::value& value, bool is_identifier)
    : is_json_number(!is_identifier && driftless::is_json_number(value)),
      text(!value.is_string() ? format_json(value)
           : is_identifier    ? std::string(value.get_string())
                              : normalize_text(value.get_string())),
      folded(fold_text(text)),
      number(is_identifier ? std::nullopt : parse_json_number(text)) {
  is_number_string =
      !is_json_number && number && number->syntax == Decimal::Syntax::kCanonical && !has_possible_group(text);
}

std::optional<int> Scalar::read_year() const {
  const std::string_view digits = get_date_text();
  return digits.size() == 4 && std::ranges::all_of(digits, absl::ascii_isdigit)
             ? std::optional(std::stoi(std::string(digits)))
             : std::nullopt;
}

std::string_view Scalar::get_date_text() const {
  const std::string_view digits = folded;
  if (!is_json_number) {
    return digits;
  }
  // Data frames write the integers of a column with gaps in this way. Any other fraction may have lost zeros.
  return digits.ends_with(".0")                       ? digits.substr(0, digits.size() - 2)
         : digits.find('.') == std::string_view::npos ? digits
                                                      : std::string_view();
}

}  // namespace driftless
