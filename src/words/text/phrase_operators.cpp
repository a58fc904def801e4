#include "words/text/phrase_operators.h"

#include <absl/strings/ascii.h>
#include <utf8proc.h>

#include <algorithm>
#include <string>

#include "common/text.h"

namespace driftless {
namespace {

bool has_lowercase_letter(std::string_view text) {
  while (!text.empty()) {
    if (utf8proc_category(consume_code_point(text)) == UTF8PROC_CATEGORY_LL) {
      return true;
    }
  }
  return false;
}

bool has_wildcard(std::string_view part) {
  for (int32_t previous = ' '; !part.empty();) {
    const int32_t current = consume_code_point(part);
    std::string_view rest = part;
    const int32_t next = rest.empty() ? ' ' : consume_code_point(rest);
    const bool follows_word = is_word_character(previous);
    if ((current == '!' && follows_word) || (current == '*' && (follows_word || is_word_character(next))) ||
        (current == '?' && follows_word && is_word_character(next)) ||
        (current == '~' && (follows_word || previous == '"'))) {
      return true;
    }
    previous = current;
  }
  return false;
}

bool is_proximity_connector(std::string_view part) {
  const std::string connector = absl::AsciiStrToLower(std::string(part));
  if (connector == "+s" || connector == "+p") {
    return true;
  }
  for (const std::string_view prefix : {"/", "w/", "pre/", "near/"}) {
    if (connector.starts_with(prefix) && connector.size() > prefix.size()) {
      const std::string_view distance = std::string_view(connector).substr(prefix.size());
      return distance == "s" || distance == "p" || std::ranges::all_of(distance, absl::ascii_isdigit);
    }
  }
  return false;
}

}  // namespace

bool is_word_character(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO;
}

std::optional<std::string_view> find_phrase_operator(std::string_view phrase) {
  const bool has_lowercase = has_lowercase_letter(phrase);
  while (!phrase.empty()) {
    const std::string_view part = phrase.substr(0, phrase.find_first_of(" \t\r\n"));
    phrase.remove_prefix(std::min(part.size() + 1, phrase.size()));
    if (has_wildcard(part) || is_proximity_connector(part) ||
        (has_lowercase && (part == "AND" || part == "OR" || part == "NOT"))) {
      return part;
    }
  }
  return std::nullopt;
}

size_t find_truncation_mark(std::string_view phrase) {
  std::string_view rest = phrase;
  for (int32_t previous = ' '; !rest.empty();) {
    const size_t offset = phrase.size() - rest.size();
    const int32_t current = consume_code_point(rest);
    if (std::string_view after = rest; (current == '!' || current == '*') && is_word_character(previous) &&
                                       (after.empty() || !is_word_character(consume_code_point(after)))) {
      return offset;
    }
    previous = current;
  }
  return std::string_view::npos;
}

}  // namespace driftless
