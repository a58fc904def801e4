// Reads amounts as people type them: "$1,500.25", "EUR 1.500,25", "1 500", "(200)", "2.5 million" or "4%".
#pragma once

#include <optional>
#include <string_view>

#include "common/decimal.h"

namespace driftless {

// The two differ only for texts such as "1,500" and "1.500", whose one separator has three digits after it.
struct Amount {
  Decimal with_decimal_point;
  Decimal with_decimal_comma;

  bool is_ambiguous() const { return with_decimal_point.sort_key != with_decimal_comma.sort_key; }
};

// folded is a result of fold_text(). A currency and a percent sign are ignored.
std::optional<Amount> parse_amount(std::string_view folded);

}  // namespace driftless
