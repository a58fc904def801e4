// Decides which unfinished documents are no whole version. A write marks all documents of a group at once, so
// it may have changed none of a marked document's passages, or all of them.
//
// The results hold for a time at which the documents' passages do not change. The caller either holds their
// lock, or compares listings from before and after. The context must have a topology.
#pragma once

#include "gateway/documents/change_state.h"

namespace driftless {

// Returns the rows of the documents of which a write, an update or a delete by filter has done only a part.
Task<Result<UnfinishedDocuments>> select_incomplete_documents(const GatewayContext& context,
                                                              UnfinishedDocuments documents);
Task<Result<UnfinishedDocuments>> read_incomplete_documents(const GatewayContext& context,
                                                            std::span<const std::string> document_ids);

}  // namespace driftless
