// Evaluates a filter exactly as a release with value rules 1, 2 or 3 did.
#pragma once

#include <boost/json/fwd.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "migration/value_rules/value_rules.h"

namespace driftless::legacy {

// Metadata satisfies it when "a matching field has a matching value" differs from is_negated.
struct EarlyCondition {
  std::function<bool(std::string_view name)> matches_field;
  std::function<bool(const boost::json::value& scalar, std::string_view field)> matches_value;
  bool is_negated = false;

  bool matches(const boost::json::object& metadata) const;
};

// A conjunction. Without conditions, it accepts every passage.
struct EarlyFilter {
  std::vector<EarlyCondition> conditions;

  // metadata is a validated JSON object, or empty.
  bool matches(std::string_view metadata) const;
};

// text is empty, or a filter that the release with these rules accepted.
[[nodiscard]] Result<EarlyFilter> parse_early_filter(std::string_view text, ValueRules rules);

// Adds the conditions for which an element of WriteBatch.wall_fields stands under version 3.
void add_early_wall_field(EarlyFilter& filter, std::string_view field);

}  // namespace driftless::legacy
