// What the routes that select passages by a filter share: the request's body.
#pragma once

#include <boost/json/value.hpp>
#include <span>
#include <string>

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "proto/selection.pb.h"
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
  std::optional<proto::ListOrder> order;
  bool has_highlights = false;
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

// Returns the field `limit`, or default_limit if it is absent.
[[nodiscard]] Result<uint32_t> parse_page_limit(const Selection& selection, uint32_t default_limit,
                                                uint32_t max_limit);

// Returns the position in the field `cursor`, or empty text if that is absent.
[[nodiscard]] Result<std::string> parse_page_cursor(const Selection& selection);
// Returns the JSON of a next_cursor, which is null for an empty position. It is valid only for the
// selection's group_by and sort.
std::string format_next_cursor(const Selection& selection, std::string_view position);

}  // namespace driftless
