// Turns the received parts of a request's body into its content. Private to this module.
#pragma once

#include <optional>
#include <vector>

#include "common/concurrency/memory_budget.h"
#include "http/message.h"

namespace driftless {

// Whether a body that begins with prefix is compressed. Also true for a gzip file that is sent without
// Content-Encoding.
bool is_encoded_body(const HttpHeaders& headers, std::string_view prefix);

// Sets request.body to the joined and decompressed parts, to which max_body_bytes applies, and frees them.
// Grows memory by the decompressed size. Returns the response that refuses the request, if any.
// Precondition: the first part is not empty.
std::optional<HttpResponse> assemble_body(HttpRequest& request, std::vector<std::string> parts,
                                          size_t max_body_bytes, MemoryReservation& memory);

}  // namespace driftless
