#include "gateway/api/json_fields.h"

#include <cmath>

#include "common/json.h"

namespace driftless {

Result<uint32_t> parse_integer_field(std::string_view field, const boost::json::value& value,
                                     uint32_t minimum, uint32_t maximum) {
  const double number = value.is_number() ? value.to_number<double>() : -1;
  if (number < minimum || number > maximum || number != std::floor(number)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected an integer from {} to {}", field,
                      abbreviate_json(value), minimum, maximum);
  }
  return static_cast<uint32_t>(number);
}

Result<bool> parse_boolean_field(std::string_view field, const boost::json::value& value) {
  if (!value.is_bool()) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: expected true or false", field,
                      abbreviate_json(value));
  }
  return value.get_bool();
}

}  // namespace driftless
