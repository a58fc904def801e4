// Keeps a caller from writing single passages of a document that its wall hides, wholly or in part. A shard
// cannot check that, because the document's other passages are on other shards. The context must have a
// topology.
#pragma once

#include "gateway/write/bulk_plan.h"

namespace driftless {

// Replaces each such mutation by a placeholder that its shard skips as hidden. The shard records that
// outcome, so a repetition gets the result of the first attempt.
Task<Status> refuse_hidden_documents(const GatewayContext& context, const Caller& caller,
                                     std::span<proto::Mutation* const> mutations);

// The same for the mutations of plan.
Task<Status> refuse_hidden_documents(const GatewayContext& context, const Caller& caller, BulkPlan& plan);

}  // namespace driftless
