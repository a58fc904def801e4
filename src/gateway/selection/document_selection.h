// Finds the stored passages of documents by their IDs. The context must have a topology.
#pragma once

#include <functional>
#include <span>

#include "gateway/gateway_context.h"
#include "proto/selection.pb.h"
#include "proto/write.pb.h"

namespace driftless {

// Each document_index of the page refers to the whole of document_ids.
using DocumentPageVisitor = std::function<Task<Status>(const proto::DocumentResponse& page)>;

// Visits the passages that one shard holds of these documents, whatever their metadata is. If
// needs_all_pages is set, it is asked after each page whether the rest of a document that fills it is needed.
Task<Status> visit_document_passages(const GatewayContext& context, ShardId shard,
                                     std::span<const std::string> document_ids,
                                     const DocumentPageVisitor& visit_page,
                                     const std::vector<bool>* needs_all_pages = nullptr);

// Returns the passages of a page of document_ids that match filter.
std::vector<proto::SelectedPassage> select_matches(const proto::DocumentResponse& page,
                                                   std::span<const std::string> document_ids,
                                                   const Filter& filter);

}  // namespace driftless
