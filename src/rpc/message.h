// An RPC method is identified by the protobuf type of its request.
#pragma once

#include <cstdint>
#include <string_view>

#include "common/hash.h"
#include "common/result.h"
#include "common/unknown_fields.h"

namespace driftless {

enum class MethodId : uint32_t {};

template <typename Request>
MethodId get_method_id() {
  static const MethodId method{static_cast<uint32_t>(hash_bytes(Request::default_instance().GetTypeName()))};
  return method;
}

// Refuses a message with an unknown field or enum value.
template <typename Message>
[[nodiscard]] Result<Message> parse_message(std::string_view payload) {
  Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorruption, "cannot parse {} from {} bytes", message.GetTypeName(),
                      payload.size());
  }
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(message));
  return message;
}

}  // namespace driftless
