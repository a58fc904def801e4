#include "embedding/text/key_literal.h"

#include <fmt/format.h>

#include <charconv>

namespace driftless {
namespace {

constexpr std::string_view kMarkerBytes = "\xEF\xB7\x90";
constexpr size_t kDigitCount = 8;
static_assert(kMarkerBytes.size() + kDigitCount == kKeyLiteralBytes);

}  // namespace

std::string format_key_literal(uint64_t key) {
  return fmt::format("{}{:08x}", kMarkerBytes, key >> 32);
}

std::optional<uint64_t> parse_key_literal(std::string_view word) {
  uint64_t bits = 0;
  if (word.size() != kKeyLiteralBytes || !word.starts_with(kMarkerBytes) ||
      std::from_chars(word.end() - kDigitCount, word.end(), bits, 16).ptr != word.end()) {
    return std::nullopt;
  }
  return bits << 32;
}

}  // namespace driftless
