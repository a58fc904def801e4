// Compares a file's text with that of a stored document, however a release has split it.
#pragma once

#include "gateway/documents/document_change.h"
#include "gateway/gateway_context.h"

namespace driftless {

// Returns the SHA-256 digest of texts in their order, without their white space.
std::string compute_text_digest(std::span<const std::string> texts);

// Sets the text_digest of each document for which needs_text_digest holds, unless it is far longer than its
// line, and the passage_digests of each document that a file amends. The arguments are as for
// apply_document_line. The context must have a topology.
Task<Status> read_text_digests(const GatewayContext& context, std::span<const DocumentLine> lines,
                               std::span<const std::string> ids, std::span<DocumentChange> changes,
                               const DocumentRules& rules);

}  // namespace driftless
