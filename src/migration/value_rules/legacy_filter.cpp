#include "migration/value_rules/legacy_filter.h"

#include "common/json.h"
#include "migration/value_rules/document_attributes.h"

namespace driftless::legacy {

namespace json = boost::json;

Result<LegacyFilter> LegacyFilter::parse_logged_filter(std::string_view text, ValueRules rules) {
  const auto wrap_filter = [](auto parsed) {
    LegacyFilter filter;
    filter.filter_ = std::move(parsed);
    return filter;
  };
  return is_earlier_version(rules) ? parse_early_filter(text, rules).map(wrap_filter)
                                   : parse_filter_text(text).map(wrap_filter);
}

Result<Filter> parse_stored_wall(std::string_view allow_filter, std::string_view deny_filter,
                                 uint32_t value_rules) {
  const Result<json::value> allow = parse_json(allow_filter.empty() ? "{}" : allow_filter);
  DRIFTLESS_RETURN_IF_ERROR(allow);
  Result<json::value> deny = parse_json(deny_filter.empty() ? "{}" : deny_filter);
  DRIFTLESS_RETURN_IF_ERROR(deny);
  if (!is_json_object(*deny) || !std::ranges::all_of(view_elements(*allow), is_json_object)) {
    return make_error(ErrorCode::kInvalidArgument, "a wall must consist of objects, got allow={} and deny={}",
                      abbreviate_json(*allow), abbreviate_json(*deny));
  }
  for (json::key_value_pair& member : deny->get_object()) {
    member.value() = json::object{{kDenyOperator, member.value()}};
  }
  // A deny hides under version 4 whatever it hid under earlier ones.
  json::array wall;
  wall.push_back(mark_wall_conditions(*deny, ValueRules::kVersion4));
  const json::value marked_allow =
      mark_wall_conditions(*allow, std::max(ValueRules{value_rules}, ValueRules::kVersion1));
  std::ranges::copy(view_elements(marked_allow), std::back_inserter(wall));
  return parse_filter_text(format_json(wall));
}

bool LegacyFilter::matches(std::string_view passage_id, std::string_view metadata) const {
  const auto* filter = std::get_if<Filter>(&filter_);
  return filter != nullptr ? filter->matches(extract_passage_attributes(passage_id, metadata))
                           : std::get<EarlyFilter>(filter_).matches(metadata);
}

}  // namespace driftless::legacy
