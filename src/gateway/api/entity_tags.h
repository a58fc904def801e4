// The ETag, If-Match and If-None-Match headers of passages (RFC 9110, sections 8.8.3 and 13.1).
#pragma once

#include <string>

#include "gateway/api/router.h"
#include "proto/write.pb.h"

namespace driftless {

std::string compute_content_tag(std::string_view text, std::string_view metadata);

// Returns the quoted version, or the quoted content tag if the caller may not see versions.
std::string format_entity_tag(const Caller& caller, Version version, std::string_view content_tag);

// A tag that the caller cannot have received matches no passage.
[[nodiscard]] Result<proto::WriteCondition> parse_write_condition(const HttpRequest& request,
                                                                  const Caller& caller);

// Fails if the request has If-Match or If-None-Match. For routes that write several passages.
[[nodiscard]] Status refuse_write_condition(const ApiRequest& request);

}  // namespace driftless
