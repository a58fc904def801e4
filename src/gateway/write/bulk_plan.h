// Splits the body of POST /v1/bulk into batches per shard.
#pragma once

#include <string_view>
#include <vector>

#include "gateway/write/write_batch.h"
#include "placement/shard_map.h"
#include "schema/line_reader.h"

namespace driftless {

struct LineError {
  uint64_t line_number = 0;
  Error error;
};

struct BulkBatch {
  proto::WriteBatch batch;
  std::vector<uint64_t> line_numbers;  // One per mutation or document.
  size_t part_index = 0;               // See RequestIdentity::compute_request_id.
  size_t passage_count = 0;
  size_t payload_bytes = 0;
};

struct AuditedLine {
  uint64_t line_number = 0;
  std::string id;
  bool is_delete = false;
};

struct BulkPlan {
  BulkPlan() = default;
  explicit BulkPlan(ShardMap map) : shard_map(std::move(map)), batches(shard_map.get_shard_id_limit()) {}

  ShardMap shard_map;
  // Indexed by shard. A shard's batches have to be applied in order.
  std::vector<std::vector<BulkBatch>> batches;
  std::vector<LineError> errors;
  std::vector<AuditedLine> audited_lines;  // The lines that could be parsed, if the request is audited.
};

// Appends document, whole, to the batches of its shard. Returns its batch.
proto::WriteBatch& add_bulk_document(BulkPlan& plan, uint64_t line_number, proto::DocumentMutation document);

inline constexpr size_t kMaxInvalidLineCount = 100000;

// Visits each line, and returns the visitor's errors. Fails if there are more than kMaxInvalidLineCount.
[[nodiscard]] Result<std::vector<LineError>> collect_line_errors(std::string_view body, LineVisitor visitor);

// Fails if more than kMaxInvalidLineCount lines are invalid.
[[nodiscard]] Result<BulkPlan> plan_bulk(std::string_view body, const ShardMap& shard_map,
                                         const WriteOrigin& origin, bool is_restore = false);

}  // namespace driftless
