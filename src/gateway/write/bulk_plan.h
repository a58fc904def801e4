// Splits the body of POST /v1/bulk into batches per shard.
#pragma once

#include <string_view>
#include <vector>

#include "common/passages/line_reader.h"
#include "gateway/write/write_batch.h"

namespace driftless {

struct LineError {
  uint64_t line_number = 0;
  Error error;
};

struct BulkBatch {
  proto::WriteBatch batch;
  std::vector<uint64_t> line_numbers;  // One per mutation.
  size_t payload_bytes = 0;
};

struct AuditedLine {
  uint64_t line_number = 0;
  std::string id;
  bool is_delete = false;
};

struct BulkPlan {
  // Indexed by shard. A shard's batches have to be applied in order.
  std::vector<std::vector<BulkBatch>> batches;
  std::vector<LineError> errors;           // Such a line may also have a placeholder in a batch.
  std::vector<AuditedLine> audited_lines;  // The lines that could be parsed, if the request is audited.
};

// Appends line to the batches of its shard, and returns its mutation.
proto::Mutation& add_bulk_line(BulkPlan& plan, uint64_t line_number, PassageLine line);
// Calls identify_batch for each batch, once all lines are added.
void identify_batches(BulkPlan& plan, const std::string& access_filter);

inline constexpr size_t kMaxInvalidLineCount = 100000;

// Visits each line, and returns the visitor's errors. Fails if there are more than kMaxInvalidLineCount.
[[nodiscard]] Result<std::vector<LineError>> collect_line_errors(std::string_view body, LineVisitor visitor);

// The batches depend on the arguments alone, so a repeated request has the same request IDs on any gateway.
// Fails if more than kMaxInvalidLineCount lines are invalid.
[[nodiscard]] Result<BulkPlan> plan_bulk(std::string_view body, uint32_t shard_count,
                                         const WriteOrigin& origin, bool is_restore = false);

}  // namespace driftless
