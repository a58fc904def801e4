#include "schema/type_suggestion.h"

#include <algorithm>
#include <set>

#include "common/hash.h"
#include "common/json.h"
#include "schema/attribute_layout.h"

namespace driftless {
namespace {

// Returns the bytes of what type reads in value.
std::optional<std::string> read_value(const FieldType& type, const Scalar& value) {
  if (type.get_kind() == FieldKind::kNumber) {
    const std::optional<Decimal> number = type.read_number(value);
    // Digits with a leading zero are a code.
    const bool is_code =
        value.folded.size() > 1 && value.folded[0] == '0' && value.folded.find_first_of(".,") != 1;
    return number && !is_code ? std::optional(number->sort_key) : std::nullopt;
  }
  const std::optional<Date> date = type.read_date(value);
  // Every small number is a Unix time in the early 1970s.
  const bool is_unlikely = date && type.get_unit_nanoseconds() != 0 && value.number &&
                           ((date->begin > make_year(1966).end && date->begin < make_year(1973).begin) ||
                            date->begin < make_year(1900).begin || date->begin > make_year(2199).end);
  return date && !is_unlikely ? std::optional(make_date_attribute(AttributeType::kDay, date->begin))
                              : std::nullopt;
}

}  // namespace

TypeSuggestion::TypeSuggestion() {
  for (const char* format : {"", "dmy", "mdy", "ymd", "%Y%m", "%m%Y", "unix_seconds", "unix_milliseconds"}) {
    candidates_.push_back({FieldType::parse("date", format).value()});
  }
  for (const char* format : {"", "decimal_point", "decimal_comma"}) {
    candidates_.push_back({FieldType::parse("number", format).value()});
  }
}

void TypeSuggestion::add_value(const boost::json::value& value) {
  if (candidates_.empty()) {
    return;
  }
  const Scalar scalar(value);
  std::vector<Candidate> remaining;
  for (Candidate& candidate : candidates_) {
    if (const std::optional<std::string> reading = read_value(candidate.type, scalar)) {
      remaining.push_back({std::move(candidate.type), hash_bytes(*reading, candidate.reading_hash)});
    }
  }
  candidates_ = std::move(remaining);
}

std::vector<FieldType> TypeSuggestion::list_types() const {
  std::vector<FieldType> types;
  std::set<uint64_t> reading_hashes;
  for (const Candidate& candidate : candidates_) {
    // A number field without a format already refuses the values that leave a doubt.
    const bool is_refinement = !types.empty() && types.back() == FieldType::parse("number");
    if (!is_refinement && reading_hashes.insert(candidate.reading_hash).second) {
      types.push_back(candidate.type);
    }
  }
  return types.empty() ? std::vector{FieldType::parse("keyword").value()} : types;
}

std::string format_suggested_commands(std::string_view field, std::span<const FieldType> types) {
  std::string commands;
  for (const FieldType& type : types) {
    commands +=
        fmt::format("{}`{}`", commands.empty() ? "" : " or ", format_declaration_command(field, type));
  }
  return commands;
}

}  // namespace driftless
