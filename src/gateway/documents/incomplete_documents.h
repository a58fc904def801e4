// Decides which unfinished documents are no whole version. A write marks all documents of a group at once, so
// it may have changed none of a marked document's passages, or all of them.
//
// The results hold for a time at which the documents' passages do not change. The caller either holds their
// lock, or compares listings from before and after. The context must have a topology.
#pragma once

#include "gateway/documents/change_state.h"

namespace driftless {

// Returns the rows of the documents of which a write or a delete by filter has done only a part.
Task<Result<UnfinishedDocuments>> select_incomplete_documents(const GatewayContext& context,
                                                              UnfinishedDocuments documents);
Task<Result<UnfinishedDocuments>> read_incomplete_documents(const GatewayContext& context,
                                                            std::span<const std::string> document_ids);

using StoredIndexes = std::map<std::string, std::vector<uint64_t>, std::less<>>;  // By ID. Each is ascending.

// Has an element for each of document_ids, which are distinct.
Task<Result<StoredIndexes>> read_stored_indexes(const GatewayContext& context,
                                                std::span<const std::string> document_ids);

// Whether some of document.deleted_indexes are in stored_indexes, and others are not.
bool is_partly_deleted(const proto::UnfinishedDocument& document, std::span<const uint64_t> stored_indexes);

}  // namespace driftless
