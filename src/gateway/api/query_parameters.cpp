#include "gateway/api/query_parameters.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/url/parse_query.hpp>
#include <charconv>

#include "common/text.h"

namespace driftless {
namespace {

constexpr size_t kMaxQuotedBytes = 80;

}  // namespace

Result<QueryParameters> parse_query_parameters(const std::string& query_string,
                                               std::initializer_list<std::string_view> known_names) {
  const auto encoded_parameters = boost::urls::parse_query(query_string);
  if (!encoded_parameters) {
    return make_error(ErrorCode::kInvalidArgument, "the query string \"{}\" is not percent-encoded",
                      abbreviate_text(query_string, kMaxQuotedBytes));
  }
  QueryParameters parameters;
  for (const auto& parameter : *encoded_parameters) {
    const std::string name = parameter.key.decode();
    if (name.empty() && !parameter.has_value) {
      continue;
    }
    if (std::ranges::count(known_names, name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown parameter \"{}\": expected {}",
                        abbreviate_text(name, kMaxQuotedBytes), fmt::join(known_names, " or "));
    }
    if (!parameters.emplace(name, parameter.value.decode({/*space_as_plus_=*/true})).second) {
      return make_error(ErrorCode::kInvalidArgument, "the parameter {} is repeated", name);
    }
  }
  return parameters;
}

Result<uint64_t> parse_integer_parameter(std::string_view name, std::string_view text, uint64_t minimum,
                                         uint64_t maximum) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < minimum || value > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "{} is \"{}\": expected an integer from {} to {}", name,
                      abbreviate_text(text, kMaxQuotedBytes), minimum, maximum);
  }
  return value;
}

}  // namespace driftless
