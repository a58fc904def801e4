// The reply of the routes that return a page of stored passages.
#pragma once

#include "gateway/api/router.h"
#include "gateway/selection/passage_fetch.h"

namespace driftless {

// Returns {"passages": [...], other_members_json}, and adds the IDs to the audit record. passage_members is
// empty, or has further members for each passage, each after a comma.
std::string format_passage_page(const PassagePage& page, const Caller& caller, const ShardMap& shard_map,
                                std::string_view other_members_json,
                                std::span<const std::string> passage_members = {});

}  // namespace driftless
