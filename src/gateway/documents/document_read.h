// Reads the passages of one document in their order.
#pragma once

#include "gateway/api/router.h"
#include "gateway/selection/passage_fetch.h"

namespace driftless {

struct DocumentRange {
  std::string document_id;
  uint64_t start_index = 0;
  uint32_t limit = 0;
};

struct DocumentPage : PassagePage {
  // Identifies the IDs, texts and metadata of all visible passages of the document, also outside this page.
  std::string digest;
};

// Returns up to range.limit passages from ID#start_index on that match mandatory_filter. Fails with kNotFound
// if no passage of the whole document does. memory grows by the texts. The context must have a topology.
//
// Waits for a write that has changed a part of the document, and fails with kUnavailable if it ends there.
Task<Result<DocumentPage>> read_document(const GatewayContext& context, const ApiRequest& request,
                                         const DocumentRange& range, const Filter& mandatory_filter,
                                         MemoryReservation& memory);

}  // namespace driftless
