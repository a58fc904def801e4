#include "ingest/email/media_queries.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <vector>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Returns nothing if the feature or its value is unknown.
std::optional<bool> evaluate_media_feature(std::string_view name, std::string_view value) {
  constexpr double kScreenWidthPixels = 1280;
  constexpr double kPixelsPerEm = 16;
  double width = 0;
  const auto [end, error] = std::from_chars(value.data(), value.data() + value.size(), width);
  const Words names{"min-width", "max-width", "min-device-width", "max-device-width"};
  if (error != std::errc() || std::ranges::count(names, name) == 0) {
    return std::nullopt;
  }
  width *= value.ends_with("em") ? kPixelsPerEm : 1;
  return name.starts_with("min") ? width <= kScreenWidthPixels : width >= kScreenWidthPixels;
}

bool matches_media_query(absl::string_view query) {
  const std::vector<std::string> words =
      absl::StrSplit(query, absl::ByAnyChar(" \t\r\n():"), absl::SkipEmpty());
  bool is_match = !words.empty();
  bool is_negated = false;
  for (size_t index = 0; index < words.size(); ++index) {
    const std::string& word = words[index];
    if (word == "not" || word == "print") {
      is_negated |= word == "not";
      is_match &= word == "not";
    } else if (std::ranges::count(Words{"only", "all", "screen", "and"}, word) == 0) {
      ++index;
      const std::optional<bool> result =
          index < words.size() ? evaluate_media_feature(word, words[index]) : std::nullopt;
      if (!result) {
        return false;
      }
      is_match &= *result;
    }
  }
  return is_match != is_negated;
}

}  // namespace

bool matches_desktop_screen(std::string_view query_list) {
  const std::string queries = absl::AsciiStrToLower(std::string(query_list));
  const std::vector<absl::string_view> pieces = absl::StrSplit(queries, ',');
  return is_blank(queries) || std::ranges::any_of(pieces, matches_media_query);
}

}  // namespace driftless
