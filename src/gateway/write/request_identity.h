// Derives the request IDs of a put, delete or bulk request that has an idempotency key.
//
// The IDs, and the position of each line in a batch, depend only on what the client sent, and on the values
// that its date order changes. They do not otherwise depend on which lines this release accepts, or on what
// it stores for them. Each batch also names the batches in which earlier releases would have sent its lines,
// so that a shard recognizes those too.
#pragma once

#include "common/passages/line_reader.h"
#include "common/passages/released_filter.h"
#include "gateway/write/released_lines.h"
#include "gateway/write/write_batch.h"

namespace driftless {

// A batch is one log entry, and a read waits until the entries before it are applied. The limits decide the
// request IDs: gateways with different values would apply a repeated request twice.
inline bool is_batch_full(size_t mutation_count, size_t payload_bytes) {
  return mutation_count == 1024 || payload_bytes >= size_t{512} << 10;
}

// A line that has a position in a batch, whether or not it is refused.
struct IdentifiedLine {
  std::string id;
  size_t payload_bytes = 0;
};

// Appends a mutation for a refused line. It changes nothing, and succeeds only if an earlier attempt applied
// the line.
void add_placeholder(proto::WriteBatch& batch, std::string id);
void replace_by_placeholder(proto::Mutation& mutation);
// False for a batch of placeholders whose lines every release refuses.
bool needs_shard(const proto::WriteBatch& batch);

class RequestIdentity {
 public:
  // origin must outlive the result.
  [[nodiscard]] static Result<RequestIdentity> create(const WriteOrigin& origin, uint32_t shard_count);

  // Call it for each line of a bulk request, in order.
  std::optional<IdentifiedLine> add_bulk_line(const InputLine& input);
  // Adds a PUT or DELETE as line 0. condition is empty if the request has none.
  void add_passage_request(const ApiRequest& request, const proto::WriteCondition& condition);

  // Call it once all lines are added. line_numbers has one element per mutation. For a cancellation, it
  // also disables the mutations.
  void set_request_ids(proto::WriteBatch& batch, size_t batch_index,
                       std::span<const uint64_t> line_numbers) const;

 private:
  struct ReleasedBatch {
    uint32_t mutation_count = 0;
    size_t payload_bytes = 0;
    uint64_t content_hash = 0;
  };
  struct ReleasedPlan {
    ReleasedFilter mandatory_filter;
    std::vector<std::vector<ReleasedBatch>> batches;  // By shard.
    uint64_t request_hash = 0;
  };
  struct BatchPosition {
    uint32_t batch_index = 0;
    uint32_t mutation_index = 0;
  };
  struct LinePositions {
    uint64_t line_number = 0;
    ShardId shard{};
    std::array<std::optional<BatchPosition>, kReleaseCount> positions;
  };

  explicit RequestIdentity(const WriteOrigin& origin) : origin_(origin) {}

  void add_line(const InputLine& input, const std::optional<ReleasedLine>& line, std::string_view condition);
  std::string compute_request_id(size_t batch_index, std::string_view content) const;

  const WriteOrigin& origin_;
  DateOrderRules released_date_order_;
  uint32_t shard_count_ = 0;
  std::string request_digest_;
  std::array<ReleasedPlan, kReleaseCount> plans_;
  std::vector<LinePositions> lines_;  // Ascending.
};

}  // namespace driftless
