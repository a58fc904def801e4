#include "common/decimal.h"

#include <charconv>
#include <cstdint>

#include "common/text.h"

namespace driftless {
namespace {

constexpr int64_t kMaxExponent = 400;
constexpr int64_t kExponentBias = 0xC000;
constexpr size_t kExponentBytes = 2;
constexpr char kZeroKey = '\x80';

// Encodes 0.digits * 10^exponent: the exponent, two digits per byte, and a terminator. digits neither starts
// nor ends with 0.
std::string encode_sort_key(bool is_negative, std::string_view digits, int64_t exponent) {
  std::string key{static_cast<char>((exponent + kExponentBias) >> 8),
                  static_cast<char>(exponent + kExponentBias)};
  for (size_t index = 0; index < digits.size(); index += 2) {
    const int low_digit = index + 1 < digits.size() ? digits[index + 1] - '0' : 0;
    key += static_cast<char>(1 + 10 * (digits[index] - '0') + low_digit);
  }
  key += '\0';
  if (is_negative) {
    for (char& byte : key) {
      byte = static_cast<char>(~byte);
    }
  }
  return key;
}

bool is_negative_key(std::string_view sort_key) {
  return static_cast<uint8_t>(sort_key.front()) < static_cast<uint8_t>(kZeroKey);
}

std::optional<int32_t> consume_exponent(std::string_view& text) {
  const bool is_negative = consume_any_of(text, "+-") == '-';
  const std::string_view digits = consume_digits(text);
  int32_t exponent = 0;
  if (std::from_chars(digits.begin(), digits.end(), exponent).ec != std::errc{}) {
    return std::nullopt;
  }
  return is_negative ? -exponent : exponent;
}

}  // namespace

std::optional<Decimal> parse_decimal(std::string_view text) {
  const bool is_negative = consume_any_of(text, "-").has_value();
  const std::string_view integer = consume_digits(text);
  const bool has_point = consume_any_of(text, ".").has_value();
  const std::string_view fraction = consume_digits(text);
  const bool has_exponent = consume_any_of(text, "eE").has_value();
  const std::optional<int32_t> written_exponent = has_exponent ? consume_exponent(text) : 0;
  if (!text.empty() || !written_exponent || (integer.empty() && fraction.empty())) {
    return std::nullopt;
  }

  const std::string digits = std::string(integer).append(fraction);
  const size_t first_digit = digits.find_first_not_of('0');
  const bool is_zero = first_digit == std::string::npos;
  Decimal decimal{.sort_key = {kZeroKey}};
  if (integer.empty() || (integer.size() > 1 && integer[0] == '0') || (has_point && fraction.empty())) {
    decimal.syntax = Decimal::Syntax::kOther;
  } else if (has_exponent || fraction.ends_with('0') || (is_negative && is_zero)) {
    decimal.syntax = Decimal::Syntax::kJson;
  }
  if (is_zero) {
    return decimal;
  }
  const int64_t exponent = std::ssize(integer) - static_cast<int64_t>(first_digit) + *written_exponent;
  if (std::abs(exponent) > kMaxExponent) {
    return std::nullopt;
  }
  const size_t digit_count = digits.find_last_not_of('0') + 1 - first_digit;
  decimal.sort_key =
      encode_sort_key(is_negative, std::string_view(digits).substr(first_digit, digit_count), exponent);
  return decimal;
}

Decimal read_sort_key(std::string_view bytes) {
  if (bytes.front() == kZeroKey) {
    return {{kZeroKey}};
  }
  const char terminator = is_negative_key(bytes) ? '\xFF' : '\0';
  return {std::string(bytes.substr(0, bytes.find(terminator, kExponentBytes) + 1))};
}

std::string format_decimal(const Decimal& number) {
  const std::string_view key = number.sort_key;
  if (key.front() == kZeroKey) {
    return "0";
  }
  const auto read_byte = [&](size_t index) {
    return static_cast<uint8_t>(is_negative_key(key) ? ~key[index] : key[index]);
  };
  std::string digits;
  for (size_t index = kExponentBytes; index + 1 < key.size(); ++index) {
    digits += {static_cast<char>('0' + (read_byte(index) - 1) / 10),
               static_cast<char>('0' + (read_byte(index) - 1) % 10)};
  }
  digits.resize(digits.find_last_not_of('0') + 1);
  const int64_t exponent = (read_byte(0) << 8 | read_byte(1)) - kExponentBias;
  if (exponent <= 0) {
    digits.insert(0, "0." + std::string(-exponent, '0'));
  } else if (exponent < std::ssize(digits)) {
    digits.insert(exponent, 1, '.');
  } else {
    digits.resize(exponent, '0');
  }
  return is_negative_key(key) ? '-' + digits : digits;
}

__extension__ std::optional<__int128> scale_decimal(const Decimal& number, int64_t factor) {
  constexpr size_t kMaxIntegerDigitCount = 24;
  const std::string spelling = format_decimal(number);
  std::string_view text = spelling;
  const bool is_negative = consume_any_of(text, "-").has_value();
  const std::string_view integer = consume_digits(text);
  if (integer.size() > kMaxIntegerDigitCount) {
    return std::nullopt;
  }
  consume_any_of(text, ".");
  __extension__ __int128 result = 0;
  for (const char digit : integer) {
    result = 10 * result + (digit - '0');
  }
  for (; factor > 1; factor /= 10) {
    result = 10 * result + (consume_any_of(text, "0123456789").value_or('0') - '0');
  }
  return is_negative ? -result - (text.empty() ? 0 : 1) : result;
}

}  // namespace driftless
