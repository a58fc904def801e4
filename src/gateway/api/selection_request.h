// What the routes that select passages by a filter share: the request's body.
#pragma once

#include <boost/json/value.hpp>
#include <span>
#include <string>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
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
  std::vector<std::pair<std::string, std::string>> audit_fields;  // With their JSON, until they are recorded.
  boost::json::object other_fields;  // Accepted fields that are not among the above, for the route to parse.
};

// Parses a body that may have the given fields under the current schema, and adds the filter to the audit
// record. Fails if the filter names a field that does not exist.
Task<Result<Selection>> parse_selection(const GatewayContext& context, const ApiRequest& request,
                                        std::span<const std::string_view> fields);

// The same without the check that its fields exist.
Task<Result<Selection>> bind_selection(const GatewayContext& context, const ApiRequest& request,
                                       std::span<const std::string_view> fields);

std::string format_list_cursor(std::string_view last_id);

}  // namespace driftless
