// Commits the batches of a BulkPlan.
#pragma once

#include "gateway/write/bulk_plan.h"
#include "gateway/write/shard_write.h"

namespace driftless {

struct BulkResult {
  size_t acknowledged_count = 0;
  std::vector<LineError> errors;                       // Ordered by line number.
  std::vector<std::pair<uint64_t, Version>> versions;  // Of the acknowledged lines, with their numbers.
};

// Keeps only the code of error once errors has kMaxInvalidLineCount elements, because the messages for
// millions of short lines would be many times as large as their request.
void append_line_error(std::vector<LineError>& errors, uint64_t line_number, const Error& error);

// Thread-safe. on_result runs on a worker. See write_to_shard for client_connection.
void write_bulk(const GatewayContext& context, BulkPlan plan, ClientConnection client_connection,
                Callback<void(BulkResult)> on_result);

// Fails if result has errors and no acknowledged line. The code is that of the highest HTTP status, so an
// unknown outcome takes precedence over a refusal.
[[nodiscard]] Status check_any_acknowledged(const BulkResult& result);

// Returns `"acknowledged":...,"errors":[...]`.
std::string format_bulk_fields(const BulkResult& result);

}  // namespace driftless
