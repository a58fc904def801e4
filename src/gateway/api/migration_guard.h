// What a gateway does with a request while the cluster migrates. See migration/moves/protocol.h.
#pragma once

#include <atomic>

#include "gateway/api/router.h"

namespace driftless {

// Thread-safe.
class MigrationGuard {
 public:
  explicit MigrationGuard(const GatewayContext& context) : context_(context) {}

  // False once the gateway has learned that the cluster is not migrating.
  bool is_active() const;
  // Returns the handler to use while is_active(). It refuses writes and the reads that need whole documents,
  // and repeats any other read that may have seen shards on both sides of the switch.
  ApiHandler wrap_handler(const Route& route) const;

 private:
  const GatewayContext& context_;
  mutable std::atomic<bool> is_active_ = true;
};

// Fails with kUnavailable if filter's text conditions depend on several passages, while a document's
// passages are still on different shards. filter is a result of attach_text_conditions().
[[nodiscard]] Status check_phrases_are_decidable(const GatewayContext& context, std::string_view filter);

}  // namespace driftless
