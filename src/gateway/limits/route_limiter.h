// Bounds the memory and the processor time of one route's requests. See journal/request-limits.md.
#pragma once

#include "gateway/api/router.h"
#include "gateway/gateway_context.h"
#include "gateway/limits/admission_queue.h"

namespace driftless {

// Each route has a budget of its own, so that a flood of one kind of request keeps out no other kind.
class RouteLimiter {
 public:
  RouteLimiter(const GatewayContext& context, const Route& route);

  // Returns the executor on which run_handler must be awaited. Thread-safe.
  TaskExecutor make_executor(const ApiRequest& request) const;
  // Waits for the request's working memory, and then runs the handler, which must outlive the result.
  Task<HttpResponse> run_handler(const ApiHandler& handler, ApiRequest request);

 private:
  Status convert_body(ApiRequest& request) const;
  size_t count_filter_bytes(const ApiRequest& request) const;
  size_t estimate_working_bytes(const ApiRequest& request) const;

  const GatewayContext& context_;
  const bool has_line_bodies_;  // Otherwise a body is one JSON value.
  const bool accepts_json_array_;
  const bool splits_documents_;
  const uint64_t route_hash_;
  AdmissionQueue admission_;
};

}  // namespace driftless
