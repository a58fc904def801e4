#include "migration/value_rules/early_timestamp.h"

#include <absl/time/time.h>

#include <boost/regex.hpp>
#include <cmath>

#include "migration/value_rules/month_names.h"
#include "migration/value_rules/unicode.h"

namespace driftless::legacy {

std::optional<double> parse_version_1_seconds(std::string_view text) {
  if (text.size() < std::string_view("2024-03-01").size() || text[4] != '-' || text[7] != '-') {
    return std::nullopt;
  }
  for (const char* format : {"%Y-%m-%d", "%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d%ET%H:%M:%E*S"}) {
    if (absl::Time time; absl::ParseTime(format, {text.data(), text.size()}, &time, nullptr)) {
      return absl::ToDoubleSeconds(time - absl::UnixEpoch());
    }
  }
  return std::nullopt;
}

std::optional<Timestamp> parse_version_1_timestamp(std::string_view text) {
  const std::optional<double> seconds = parse_version_1_seconds(text);
  return seconds ? std::optional(Timestamp{static_cast<int64_t>(std::floor(*seconds))}) : std::nullopt;
}

// Version 2 reads those of the spellings of version 3 that match the pattern, with the same result.
std::optional<Timestamp> parse_version_2_timestamp(std::string_view folded) {
  static const boost::regex kPattern(
      R"((?:\d{4}[-/.\dw]{1,6}|\d{4}年\d\d?月\d\d?日|)"
      R"((?:\d\d?,?[ -]([a-z]+)[.,]?|([a-z]+)[.,]?[ -]\d\d?,?)[ -]\d{4}))"
      R"((?:[t ]\d[\d:.,]*+)?)"
      R"((?: ?(?:utc|gmt|(?:utc|gmt)?(?:z|(?:\+|-|−)[\d:]++))(?:\[.*\]| [^ ]{1,5})?)?)");
  boost::cmatch match;
  if (!boost::regex_match(folded.begin(), folded.end(), match, kPattern)) {
    return std::nullopt;
  }
  const std::string month_name = match.str(1) + match.str(2);
  return month_name.empty() || is_english_month_prefix(month_name)
             ? parse_timestamp(fold_text(folded), ValueRules::kVersion3)
             : std::nullopt;
}

}  // namespace driftless::legacy
