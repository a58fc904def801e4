// Detects protobuf content that only a later release can interpret.
#pragma once

#include "common/result.h"

namespace google::protobuf {
class Message;
}

namespace driftless {

// Fails with kInternal if message, at any depth, has a field or an enum value that its schema does not
// define. It accepts a reserved field number, which an earlier release may have stored.
[[nodiscard]] Status check_fields_known(const google::protobuf::Message& message);

}  // namespace driftless
