#include "gateway/json_fields.h"

#include <cmath>

#include "common/json.h"

namespace driftless {

std::string describe_json_value(const boost::json::value& value) {
  constexpr size_t kMaxQuotedBytes = 64;
  std::string text = boost::json::serialize(value);
  return text.size() <= kMaxQuotedBytes ? text : "a long " + std::string(to_string(value.kind()));
}

Result<uint32_t> parse_integer_field(std::string_view field, const boost::json::value& value,
                                     uint32_t minimum, uint32_t maximum) {
  const double number = value.is_number() ? value.to_number<double>() : -1;
  if (number < minimum || number > maximum || number != std::floor(number)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected an integer from {} to {}", field,
                      describe_json_value(value), minimum, maximum);
  }
  return static_cast<uint32_t>(number);
}

Result<bool> parse_boolean_field(std::string_view field, const boost::json::value& value) {
  if (!value.is_bool()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected true or false", field,
                      describe_json_value(value));
  }
  return value.get_bool();
}

}  // namespace driftless
