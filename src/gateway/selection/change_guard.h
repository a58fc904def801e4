// Protects the requests that change all matches of a filter from a mistyped filter.
#pragma once

#include <optional>
#include <string>

#include "gateway/gateway_context.h"

namespace driftless {

// Returns all reasons why requested_filter, a result of bind_filter(), is probably not what its sender
// meant, because one confirmation accepts them all:
//   - It has only negative conditions, so it matches nearly everything.
//   - It names an undeclared field that no passage within the caller's wall has. Without a wall, that is an
//     error of its own.
//   - Another spelling of one of its values would escape a requirement or an exclusion.
//   - It names an e-mail by its ID, and leaves out an attachment.
// It reads only passages that match mandatory_filter, so the answer reveals nothing behind a wall. The
// context must have a topology.
Task<Result<std::optional<std::string>>> find_likely_mistake(const GatewayContext& context,
                                                             const std::string& requested_filter,
                                                             const std::string& mandatory_filter);

// Whether the file of this document had several documents when it was loaded. Asks only the document's shard.
Task<Result<bool>> may_have_attachments(const GatewayContext& context, const std::string& document_id);

}  // namespace driftless
