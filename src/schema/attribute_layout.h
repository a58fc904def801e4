// The bytes of attributes. Everything that a comparison may treat as equal is adjacent:
//
//   text key  the folded text without punctuation, 0xFF, the NFC text or its edits unless it is the former
//   field     text key
//   text      AttributeType, text key
//   number    AttributeType, sort key, and for an amount its syntax unless that is JSON
//   date      AttributeType, 5 bytes of seconds, and 4 of nanoseconds unless the spelling is YYYY-MM-DD
#pragma once

#include "schema/attribute.h"
#include "schema/date.h"
#include "schema/scalar.h"

namespace driftless {

// The first byte of an attribute. Types that a filter must refuse are apart from those that it accepts, so
// that AttributeTypeSummary shows at once that a field has none.
enum class AttributeType : char {
  // The amounts in strings that are no plain numbers. An ambiguous one has the last two. See Amount.
  kAmount = 'a',
  kPointAmount = 'b',
  kCommaAmount = 'c',
  // The results of parse_date(), and otherwise of parse_ordered_date(), by their first instant.
  kDay = 'd',
  kDayFirstDay = 'e',
  kMonthFirstDay = 'f',
  kYearFirstDay = 'g',
  kMonth = 'h',
  kMonthFirstMonth = 'i',
  kYearFirstMonth = 'j',
  kShortYearDate = 'k',  // Only this byte. See has_short_year().
  kNumberText = 'l',     // Beside a kAmount whose text is a JSON number, such as "12.50".
  // A value has one of the others, apart from kFourDigitString. YYYY-MM-DD has only its kDay.
  kFourDigitNumber = 'm',  // A JSON number that is an integer from 1000 to 9999.
  kNumber = 'n',           // Any other JSON number.
  kNumberString = 'o',     // See Scalar::is_plain_number().
  kFourDigitString = 'p',  // Beside a kNumberString of four digits that is no usual year.
  kDateText = 's',         // Beside a kDay or a kMonth.
  kText = 't',
  kTextWithDigit = 'u',
};

// These end an amount whose text is a JSON number only after folding, or not at all.
inline constexpr char kFoldedSyntax = 1;
inline constexpr char kOtherSyntax = 2;

// Returns the type of the days or the months of an order, or of those with one meaning.
AttributeType get_date_type(std::optional<DateOrder> order, bool is_month);
// Returns kText or kTextWithDigit.
AttributeType classify_text(std::string_view folded);
// Returns kNumber or kFourDigitNumber.
AttributeType classify_json_number(const Decimal& number);

// Returns the one attribute that identifies the spelling of value. date is parse_date() of it, or nothing for
// an identifier.
std::string make_spelling_attribute(const Scalar& value, const std::optional<Date>& date);

std::string append_text_key(std::string prefix, std::string_view folded, std::string_view text);
// Both return the least attribute of the number or time.
std::string make_number_attribute(AttributeType type, const Decimal& number);
std::string make_date_attribute(AttributeType type, UnixNanoseconds time);
// For the spellings other than YYYY-MM-DD.
std::string make_long_date_attribute(AttributeType type, UnixNanoseconds time);

// Returns a value that has the attribute, for messages. A time of day is left out.
boost::json::value decode_attribute(std::string_view attribute);
// Returns the NFC text of an attribute that has one of the text types.
std::string get_attribute_text(std::string_view attribute);
// Requires an attribute of a date type.
UnixNanoseconds get_attribute_time(std::string_view attribute);

AttributeInterval find_all_attributes(AttributeType type);
AttributeInterval make_point_interval(const std::string& attribute);
// Requires that no attribute continues prefix with 0xFF.
AttributeInterval make_prefix_interval(const std::string& prefix);
AttributeInterval make_text_interval(std::string prefix, std::string_view folded, std::string_view text,
                                     TextMatch match);

}  // namespace driftless
