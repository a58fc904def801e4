// What a stored filter or wall of a release before 0.3.0 means.
#pragma once

#include <string_view>
#include <variant>

#include "migration/value_rules/early_filter.h"
#include "migration/value_rules/filter.h"

namespace driftless::legacy {

class LegacyFilter {
 public:
  // text is the filter of a log entry, or empty. It is evaluated as the release with these rules did.
  [[nodiscard]] static Result<LegacyFilter> parse_logged_filter(std::string_view text, ValueRules rules);

  // metadata is a validated JSON object, or empty. passage_id matters only for the field `document`.
  bool matches(std::string_view passage_id, std::string_view metadata) const;

 private:
  std::variant<Filter, EarlyFilter> filter_;
};

// The arguments are the fields of a proto::ApiKey, whose value_rules may be zero. The wall is evaluated as
// release 0.2.0 did, which shows only what the key's own release showed too.
[[nodiscard]] Result<Filter> parse_stored_wall(std::string_view allow_filter, std::string_view deny_filter,
                                               uint32_t value_rules);

}  // namespace driftless::legacy
