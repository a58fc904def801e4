// Decompression of request bodies. Private to this module.
#pragma once

#include <optional>

#include "common/concurrency/coroutine.h"
#include "common/concurrency/memory_budget.h"
#include "http/message.h"

namespace driftless {

// Also true for a gzip file that is sent without Content-Encoding.
bool has_encoded_body(const HttpRequest& request);

// Replaces the body by its content, to which max_body_bytes applies, and grows memory by its size. Other
// tasks of the loop run in between. Returns the response that refuses the request, if any.
Task<std::optional<HttpResponse>> decode_body(HttpRequest& request, size_t max_body_bytes,
                                              MemoryReservation& memory);

}  // namespace driftless
