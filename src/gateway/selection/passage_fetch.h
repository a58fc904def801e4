// Reads the texts and metadata of selected passages by their IDs, versions or document. The context must
// have a topology.
#pragma once

#include <span>
#include <vector>

#include "common/concurrency/memory_budget.h"
#include "gateway/gateway_context.h"
#include "proto/document.pb.h"
#include "proto/write.pb.h"

namespace driftless {

struct PassagePage {
  std::vector<proto::StoredPassage> passages;  // Empty only if is_last.
  bool is_last = true;
  // Of a list: where it continues after each of the passages. There may be further ones.
  std::vector<std::string> positions;
};

// Returns the passages of a non-empty prefix of versions, about 256 KiB at most.
Task<Result<std::vector<proto::StoredPassage>>> fetch_leading_passages(const GatewayContext& context,
                                                                       ShardId shard,
                                                                       std::span<const Version> versions);

// A linearizable read of one passage. It applies no wall.
Task<Result<proto::GetResponse>> fetch_passage(const GatewayContext& context, std::string id,
                                               TimePoint deadline);

// Sends request, which needs no shard, to that of its document.
Task<Result<proto::DocumentPageResponse>> read_document_page(const GatewayContext& context,
                                                             proto::DocumentPageRequest request);

// Completes a page whose passages have only IDs and versions. A page of large passages ends early. memory
// grows by the texts.
Task<Status> fetch_page_texts(const GatewayContext& context, PassagePage& page, MemoryReservation& memory);

}  // namespace driftless
