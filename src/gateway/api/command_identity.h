// Recognizes the retries and the cancellation of a request that changes walls or a declaration.
#pragma once

#include "gateway/api/router.h"

namespace driftless {

struct CommandIdentity {
  std::string request_id;  // Empty without an idempotency key, and below cluster version 2.
  bool is_cancellation = false;
};

// The body of a POST is JSON Lines. It takes as long as parsing the body.
[[nodiscard]] Result<CommandIdentity> identify_command(const ApiRequest& request);

}  // namespace driftless
