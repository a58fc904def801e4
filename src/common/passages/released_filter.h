// Evaluates a filter exactly as a release with earlier value rules did, so that the log entries of that
// release keep their outcome.
#pragma once

#include <boost/json/fwd.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "common/passages/value_rules.h"
#include "common/result.h"

namespace driftless {

// Metadata satisfies it when "a matching field has a matching value" differs from is_negated.
struct ReleasedCondition {
  std::function<bool(std::string_view name)> matches_field;
  std::function<bool(const boost::json::value& scalar, std::string_view field)> matches_value;
  bool is_negated = false;

  bool matches(const boost::json::object& metadata) const;
};

// A conjunction. Without conditions, it accepts every passage.
struct ReleasedFilter {
  std::vector<ReleasedCondition> conditions;

  // metadata is a validated JSON object, or empty.
  bool matches(std::string_view metadata) const;
};

// text is empty, or a filter that the release with these rules accepted.
[[nodiscard]] Result<ReleasedFilter> parse_released_filter(std::string_view text, ValueRules rules);

// Adds the conditions for which an element of WriteBatch.wall_fields stands under version 3.
void add_released_wall_field(ReleasedFilter& filter, std::string_view field);

}  // namespace driftless
