// Requests all pages of a count or a list, and prints them.
#pragma once

#include <limits>
#include <optional>

#include "cli/client/client_options.h"

namespace driftless {

struct CountOptions {
  std::optional<std::string> group_field;
  std::optional<std::string> distinct_field;
  std::string format = "text";
};

struct ListOptions {
  uint64_t limit = std::numeric_limits<uint64_t>::max();
  std::optional<std::string> sort_field;
  bool is_descending = false;
  bool has_highlights = false;
  std::string format = "json";
};

// request has the filter and the text conditions.
[[nodiscard]] Status print_count(const CountOptions& options, GatewayClient& client,
                                 boost::json::object request);
[[nodiscard]] Status print_list(const ListOptions& options, GatewayClient& client,
                                boost::json::object request);

}  // namespace driftless
