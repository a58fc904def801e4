// Decimal numbers of any precision, for exact comparison.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace driftless {

struct Decimal {
  enum class Syntax {
    kCanonical,  // JSON without an exponent or redundant zeros. A value has one such spelling.
    kJson,       // Such as 7.0 and 7e0.
    kOther,      // Such as 007 and .5.
  };

  // Compares, by unsigned bytes, as the values do. No key is a prefix of another.
  std::string sort_key;
  Syntax syntax = Syntax::kCanonical;
};

// Parses an optional minus sign, digits with an optional point, and an optional exponent. Returns nothing for
// other text, and for magnitudes far outside the range of a double.
std::optional<Decimal> parse_decimal(std::string_view text);

// Returns the number whose sort key starts bytes.
Decimal read_sort_key(std::string_view bytes);

// Returns the spelling with the canonical syntax.
std::string format_decimal(const Decimal& number);

// Returns number * factor, rounded down, for a factor that is a power of ten up to 10^9. Returns nothing for
// a number of more than 24 digits before the point.
__extension__ std::optional<__int128> scale_decimal(const Decimal& number, int64_t factor);

}  // namespace driftless
