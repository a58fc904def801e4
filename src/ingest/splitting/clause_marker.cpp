#include "ingest/splitting/clause_marker.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/text.h"
#include "ingest/splitting/punctuation.h"

namespace driftless {
namespace {

// Markdown headings are above articles, and those above numbered sections.
constexpr int kArticleDepth = 7;
constexpr int kDepthPerLevel = 8;
constexpr size_t kMaxLevelCount = 6;
constexpr size_t kMaxTitleBytes = 120;
// A number follows another if it skips fewer than this many.
constexpr int kMaxNumberStep = 3;

std::string_view skip_emphasis(std::string_view text) {
  return trim_white_space(text.substr(std::min(text.find_first_not_of("*_ "), text.size())));
}

// Removes "12", "12.3" or "1.01". The three digits of "1.500" and the year of a date make it no clause
// number.
ClauseNumber consume_number(std::string_view& text) {
  ClauseNumber number;
  do {
    const std::string_view digits = consume_digits(text);
    if (digits.empty() || digits.size() > (number.empty() ? 4 : 2) || number.size() == kMaxLevelCount) {
      return {};
    }
    number.push_back(std::stoi(std::string(digits)));
  } while (text.size() >= 2 && absl::ascii_isdigit(text[1]) && consume_any_of(text, "."));
  return number;
}

// Markdown escapes the point in "12\.".
bool consume_number_suffix(std::string_view& text) {
  consume_any_of(text, "\\");
  return consume_any_of(text, ".)").has_value();
}

bool starts_with_unit(std::string_view text) {
  const Words units{"USD",       "EUR",     "GBP",      "CHF",     "JPY",     "CNY",       "RMB",
                    "Euro",      "Euros",   "Dollar",   "Dollars", "Million", "Millionen", "Mio",
                    "Billion",   "Percent", "Prozent",  "AM",      "PM",      "Uhr",       "Januar",
                    "Februar",   "März",    "April",    "Mai",     "Juni",    "Juli",      "August",
                    "September", "Oktober", "November", "Dezember"};
  return starts_with_any(text, {"%", "$", "€", "£", "¥"}) ||
         std::ranges::count(units, text.substr(0, text.find_first_of(" .,;)"))) != 0;
}

std::optional<ClauseMarker> parse_numbered_clause(std::string_view text) {
  const std::string_view start = text;
  ClauseMarker marker{consume_number(text)};
  const size_t number_length = start.size() - text.size();
  const bool has_suffix = consume_number_suffix(text);
  const bool resembles_price = marker.number.size() == 2 && !has_suffix && start[number_length - 3] == '.';
  const std::string_view title = skip_emphasis(text);
  // "1.1Definitions" is what some converters make of a tab.
  const bool is_separated = title.size() < text.size() || title.empty();
  if (marker.number.empty() || marker.number.front() >= 1000 || starts_with_lowercase(title) ||
      starts_with_unit(title) || starts_with_any(title, {",", ";", ")", "/"})) {
    return std::nullopt;
  }
  if (marker.number.size() == 1 && !has_suffix) {
    return std::nullopt;
  }
  marker.depth = get_clause_depth(marker.number.size());
  marker.label = start.substr(0, number_length);
  const bool has_title = !title.empty() && is_separated && !absl::ascii_isdigit(title.front());
  marker.is_doubtful = resembles_price || !has_title;
  marker.only_resembles_price = resembles_price && has_title;
  // A particle follows a reference, as in "3.2.2的期限" (the term of 3.2.2). Chinese may set a space before
  // it. Japanese does not, and many titles start with "の".
  const bool is_reference =
      !has_suffix && (starts_with_any(title, {"的", "中的", "所述", "项下", "項下", "条的", "條的", "款的",
                                              "条规定", "條規定", "条约定", "條約定", "に定め", "に規定"}) ||
                      text.starts_with("の"));
  return is_reference ? std::nullopt : std::optional(marker);
}

// True for "Limitation of Liability. The ..." and for a line that is no sentence.
bool starts_with_title(std::string_view text) {
  constexpr size_t kMaxMinorWordBytes = 4;
  const size_t title_end = text.find('.');
  if (title_end == std::string_view::npos && text.size() < kMaxTitleBytes / 2) {
    return true;
  }
  const std::vector<absl::string_view> words =
      absl::StrSplit(absl::string_view(text.data(), std::min(title_end, text.size())), ' ');
  return classify_ending(text.substr(0, title_end + 1)) == Ending::kSentence &&
         std::ranges::none_of(words, [](absl::string_view word) {
           return word.size() > kMaxMinorWordBytes && starts_with_lowercase({word.data(), word.size()});
         });
}

// Returns an empty number unless numeral is Roman.
ClauseNumber parse_roman_number(std::string_view numeral) {
  constexpr std::string_view kLetters = "IVXL";
  constexpr std::array kValues{1, 5, 10, 50};
  if (numeral.empty() || numeral.find_first_not_of(kLetters) != std::string_view::npos) {
    return {};
  }
  int number = 0;
  for (size_t index = 0; index < numeral.size(); ++index) {
    const size_t rank = kLetters.find(numeral[index]);
    number += index + 1 < numeral.size() && kLetters.find(numeral[index + 1]) > rank ? -kValues[rank]
                                                                                     : kValues[rank];
  }
  return {number};
}

// Parses "Section 4.2 Notices" and "ARTICLE IV", but not "Section 4.2 applies".
std::optional<ClauseMarker> parse_named_clause(std::string_view text) {
  constexpr size_t kArticleKeywordCount = 3;  // The other parts are attachments.
  const Words parts{"Article ", "Artikel ", "Art. ",     "Schedule ",
                    "Exhibit ", "Annex ",   "Appendix ", "Anlage "};
  const Words sections{"Section ", "Clause ", "§"};
  const auto is_prefix = [&](std::string_view word) {
    return absl::StartsWithIgnoreCase({text.data(), text.size()}, {word.data(), word.size()});
  };
  const auto* keyword = std::ranges::find_if(parts, is_prefix);
  const bool is_part = keyword != parts.end();
  keyword = is_part ? keyword : std::ranges::find_if(sections, is_prefix);
  if ((!is_part && keyword == sections.end()) || starts_with_lowercase(text)) {
    return std::nullopt;
  }
  text = trim_white_space(text.substr(keyword->size()));
  const char* label_begin = text.data();
  const size_t label_length = std::min(text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ"), text.size());
  ClauseMarker marker{label_length == 0 ? consume_number(text) : ClauseNumber()};
  if (label_length == 0 && marker.number.empty()) {
    return std::nullopt;
  }
  // "SCHEDULE OF FEES" has a word where the label would be.
  const ClauseNumber roman_number = parse_roman_number(text.substr(0, label_length));
  if (label_length > 1 && roman_number.empty() && text[0] != text[1]) {
    return is_part && starts_with_title(text) ? std::optional(ClauseMarker{.depth = kArticleDepth})
                                              : std::nullopt;
  }
  text.remove_prefix(label_length);
  if (!marker.number.empty() && text.size() >= 2 && absl::ascii_islower(text[0]) && text[1] == ' ') {
    text.remove_prefix(1);  // "§ 312a"
  }
  if (marker.number.empty() && text.size() >= 2 && text[0] == '-' && absl::ascii_isdigit(text[1])) {
    text.remove_prefix(1);  // "Exhibit A-1"
    consume_digits(text);
  }
  const bool is_attachment = is_part && keyword >= parts.begin() + kArticleKeywordCount;
  marker.number = is_attachment || roman_number.empty() ? marker.number : roman_number;
  marker.label = std::string(is_attachment ? *keyword : "").append(label_begin, text.data());
  const bool has_suffix = consume_number_suffix(text) || consume_any_of(text, ":");
  const std::string_view title = skip_emphasis(text);
  if (starts_with_lowercase(title) || starts_with_any(title, {",", ";", "("})) {
    return std::nullopt;
  }
  marker.depth =
      is_part ? kArticleDepth : kDepthPerLevel * std::max<int>(1, static_cast<int>(marker.number.size()));
  marker.is_doubtful = !has_suffix && !starts_with_title(title);
  return marker;
}

// Parses "第十二条", but neither "第三方" (third party) nor "第十二条的规定" (the provisions of article 12).
std::optional<ClauseMarker> parse_chinese_clause(std::string_view text) {
  constexpr std::u32string_view kNumerals = U"0123456789０１２３４５６７８９〇零一二三四五六七八九十百千";
  const char* label_begin = text.data();
  consume_code_point(text);
  size_t numeral_count = 0;
  auto unit = U'0';
  for (; !text.empty() && kNumerals.find(unit) != std::u32string_view::npos; ++numeral_count) {
    unit = static_cast<char32_t>(consume_code_point(text));
  }
  const size_t level = std::u32string_view(U"编編章节節条條").find(unit);
  if (numeral_count < 2 || level == std::u32string_view::npos ||
      starts_with_any(text, {"的", "规定", "規定", "所", "第", "に", "の規定", "、", "，"})) {
    return std::nullopt;
  }
  return ClauseMarker{.depth = static_cast<int>(level) + 1, .label = {label_begin, text.data()}};
}

bool follows_number(const ClauseNumber& previous, const ClauseNumber& number) {
  const auto [old_level, new_level] = std::ranges::mismatch(previous, number);
  if (previous.empty() || new_level == number.end()) {
    return false;
  }
  const int step = *new_level - (old_level == previous.end() ? 0 : *old_level);
  return step >= 1 && step <= kMaxNumberStep &&
         std::all_of(new_level + 1, number.end(), [](int level) { return level <= kMaxNumberStep; });
}

}  // namespace

std::optional<ClauseMarker> parse_clause_marker(std::string_view text) {
  text = text.substr(0, kMaxTitleBytes);
  const size_t hash_count = std::min(text.find_first_not_of('#'), text.size());
  if (hash_count != 0 && hash_count <= kMaxLevelCount && text.substr(hash_count).starts_with(' ')) {
    text = skip_emphasis(text.substr(hash_count));
    ClauseMarker marker = parse_clause_marker(text).value_or(ClauseMarker());
    return ClauseMarker{consume_number(text), static_cast<int>(hash_count), false, std::move(marker.label)};
  }
  text = skip_emphasis(text);
  if (text.starts_with("第")) {
    return parse_chinese_clause(text);
  }
  return !text.empty() && absl::ascii_isdigit(text.front()) ? parse_numbered_clause(text)
                                                            : parse_named_clause(text);
}

int get_clause_depth(size_t level) {
  return kDepthPerLevel * static_cast<int>(level) + 1;
}

bool ends_with_reference_word(std::string_view text) {
  const Words words{"article",  "articles",   "clause",  "clauses", "paragraph", "section", "sections",
                    "schedule", "subsection", "artikel", "absatz",  "ziffer",    "§",       "§§",
                    "in",       "of",         "see",     "to",      "under"};
  const std::string_view word = text.substr(text.find_last_of(" (") + 1).substr(0, kMaxTitleBytes);
  // A point at the end of an unfinished sentence belongs to an abbreviation, such as "para."
  return std::ranges::count(words, absl::AsciiStrToLower(std::string(word))) != 0 ||
         (word.ends_with('.') && starts_with_lowercase(word));
}

bool ClauseSequence::is_next_number(const ClauseMarker& marker) const {
  return std::ranges::any_of(
      last_accepted_, [&](const ClauseNumber& previous) { return follows_number(previous, marker.number); });
}

bool ClauseSequence::accept_marker(const ClauseMarker& marker, bool is_position_doubtful) {
  const ClauseNumber& number = marker.number;
  if (number.empty()) {
    return !marker.is_doubtful && !is_position_doubtful;
  }
  const size_t kind_index = number.size() == 1 ? 0 : 1;
  const bool is_first = std::ranges::all_of(last_accepted_, &ClauseNumber::empty) &&
                        (!marker.is_doubtful || std::ranges::count(number, 1) == std::ssize(number));
  const bool is_accepted = (!marker.is_doubtful && !is_position_doubtful) || is_first ||
                           is_next_number(marker) || follows_number(last_rejected_[kind_index], number);
  last_rejected_[kind_index] = is_accepted ? ClauseNumber() : number;
  if (is_accepted) {
    last_accepted_[kind_index] = number;
  }
  return is_accepted;
}

}  // namespace driftless
