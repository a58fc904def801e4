// Derives the request IDs of a put, delete, bulk or document request.
//
// With an idempotency key, they depend only on what the client sent, and on the values that its date order
// changes. They do not depend on which lines are accepted, on the shard map, or on how the lines are batched.
#pragma once

#include "gateway/write/write_batch.h"

namespace driftless {

class RequestIdentity {
 public:
  // subject is all of the request that matters, apart from its lines. origin must outlive the result.
  RequestIdentity(const WriteOrigin& origin, std::string_view subject);

  // Call it for each line, in order. id is empty unless text is the body of a put.
  void add_line(std::string_view text, const PassageSyntax& syntax, std::string_view id = {});

  // Call it once all lines are added. A long request has several parts, which bounds each request record.
  std::string compute_request_id(size_t part_index) const;

 private:
  const WriteOrigin& origin_;
  std::string digest_;
};

}  // namespace driftless
