// Finds the documents that a caller's wall forbids it to change.
#pragma once

#include <set>
#include <span>

#include "gateway/documents/document_plan.h"

namespace driftless {

// The result includes the ID of each of documents that has a stored passage outside mandatory_filter. The log
// protects such a passage in any case, but would accept the document's other passages.
Task<Result<std::set<std::string>>> find_hidden_documents(const GatewayContext& context,
                                                          std::span<const SplitDocument> documents,
                                                          const std::string& mandatory_filter);

}  // namespace driftless
