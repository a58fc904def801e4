// The type of a metadata field: which values fit it, and how they are read.
#pragma once

#include <boost/json/fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "common/decimal.h"
#include "common/result.h"
#include "schema/date.h"

namespace driftless {

struct Scalar;

enum class FieldKind : uint8_t { kUndeclared, kKeyword, kNumber, kDate };

class FieldType {
 public:
  // The type of an undeclared field.
  FieldType() = default;

  // kind is keyword, number or date. format may be empty.
  [[nodiscard]] static Result<FieldType> parse(std::string_view kind, std::string_view format = {});

  FieldKind get_kind() const { return kind_; }
  // Empty for an undeclared field.
  std::string_view get_kind_name() const;
  const std::string& get_format() const { return format_; }

  // What a date field reads besides the spellings with one meaning.
  std::optional<DateOrder> get_date_order() const { return date_order_; }
  bool reads_years() const { return reads_years_; }
  // Zero unless numbers count the time since 1970.
  int64_t get_unit_nanoseconds() const { return unit_nanoseconds_; }

  bool has_decimal_comma() const;

  // Both return nothing for a value that does not fit. They require a number field, or a date field.
  std::optional<Decimal> read_number(const Scalar& value) const;
  std::optional<Date> read_date(const Scalar& value) const;

  bool accepts_value(const Scalar& value) const;
  // Returns what is expected of a value, such as "a date in the format dmy, such as 31/03/2024".
  std::string describe_values() const;

  bool operator==(const FieldType& other) const { return kind_ == other.kind_ && format_ == other.format_; }

 private:
  [[nodiscard]] Status parse_date_format();
  [[nodiscard]] Status parse_date_pattern();

  FieldKind kind_ = FieldKind::kUndeclared;
  std::string format_;
  std::optional<DateOrder> date_order_;
  bool reads_ordered_months_ = false;  // Instead of ordered days. 201203 may be a day without its century.
  bool reads_years_ = false;
  int64_t unit_nanoseconds_ = 0;
};

// Returns the `schema set` command that declares this type, quoted for a shell.
std::string format_declaration_command(std::string_view field, const FieldType& type);

}  // namespace driftless
