// What the routes that select passages by a filter share: the request's body, and the checks before a change.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <string>

#include "gateway/api/router.h"
#include "gateway/selection/metadata_change.h"
#include "gateway/selection/write_targets.h"
#include "query/filter_binding.h"

namespace driftless {

struct Selection {
  std::string requested_filter;
  std::string filter;  // Its conjunction with the caller's, and with the text conditions.
  // Of requested_filter. Empty for a caller with a wall, whom their absence must not tell anything.
  std::vector<UndeclaredField> undeclared_fields;
  SchemaPointer schema;
  // From encode_grouping(), or empty.
  std::string group_field;
  std::string distinct_field;
  uint32_t limit = 100;
  std::string after_id;
  bool is_dry_run = false;
  bool is_confirmed = false;
  std::optional<WriteTargets> targets;                            // Set by parse_change.
  std::string change_id;                                          // Likewise. See compute_change_id.
  std::vector<std::pair<std::string, std::string>> audit_fields;  // With their JSON, until they are recorded.
  boost::json::object other_fields;  // Accepted fields that are not among the above, for the route to parse.
};

// Parses a body that may have the given fields under the current schema, and adds the filter to the audit
// record. Fails if the filter names a field that does not exist.
Task<Result<Selection>> parse_selection(const GatewayContext& context, const ApiRequest& request,
                                        std::span<const std::string_view> fields);

// The same for a request that changes the matches. review_change() checks that its fields exist.
Task<Result<Selection>> parse_change(const GatewayContext& context, const ApiRequest& request,
                                     std::span<const std::string_view> fields);

std::string format_list_cursor(std::string_view last_id);

// Call this before changing the matches. It refuses an empty filter, and an unconfirmed likely mistake. For a
// dry run, it returns the whole reply, which has the number of matches under the name count_field.
// metadata_change is null for a delete.
Task<Result<std::optional<std::string>>> review_change(const GatewayContext& context,
                                                       const ApiRequest& request, const Selection& selection,
                                                       const MetadataChange* metadata_change,
                                                       std::string_view count_field);

}  // namespace driftless
