// Keeps the lines of an export or a list from reviving a passage that was deleted behind a wall.
#pragma once

#include <span>
#include <vector>

#include "gateway/write/bulk_write.h"

namespace driftless {

// is_export applies to all lines of plan, and Mutation.is_listed to one. From cluster version 2 on, the
// shards decide those puts. Before, each becomes conditional on a stored passage, and the result has their
// ascending line numbers.
std::vector<uint64_t> restrict_export_puts(BulkPlan& plan, bool is_export);

// For line_numbers, which are ascending and were made conditional on a stored passage. Replaces the errors
// of those conditions by conflicts.
void describe_creation_refusals(std::span<const uint64_t> line_numbers, std::string_view message,
                                BulkResult& result);

// The same for the result of restrict_export_puts().
void describe_export_refusals(std::span<const uint64_t> line_numbers, BulkResult& result);

}  // namespace driftless
