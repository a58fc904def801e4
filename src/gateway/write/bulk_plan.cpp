#include "gateway/write/bulk_plan.h"

#include <algorithm>

#include "access/wall_guard.h"
#include "gateway/write/request_identity.h"
#include "replication/batch_compression.h"
#include "schema/line_reader.h"

namespace driftless {
namespace {

// It decides the request IDs: gateways with different values would apply a retry twice.
constexpr size_t kPartLineCount = 32768;
// A batch is one log entry, and a read waits until the entries before it are applied.
constexpr size_t kFullBatchPassageCount = 1024;
constexpr size_t kFullBatchBytes = size_t{512} << 10;

// What a mutation or a document adds to a batch.
struct BatchElement {
  uint64_t line_number = 0;
  size_t part_index = 0;
  size_t passage_count = 0;
  size_t payload_bytes = 0;
};

// Returns the batch to which the element has to be appended.
proto::WriteBatch& reserve_element(BulkPlan& plan, ShardId shard, const BatchElement& element) {
  std::vector<BulkBatch>& batches = plan.batches[to_underlying(shard)];
  if (batches.empty() || batches.back().part_index != element.part_index ||
      batches.back().passage_count >= kFullBatchPassageCount ||
      batches.back().payload_bytes >= kFullBatchBytes) {
    batches.push_back({.part_index = element.part_index});
  }
  BulkBatch& batch = batches.back();
  batch.line_numbers.push_back(element.line_number);
  batch.passage_count += element.passage_count;
  batch.payload_bytes += element.payload_bytes;
  return batch.batch;
}

// Returns the work of the shard in puts. It visits each stored passage.
size_t count_changed_passages(const proto::DocumentMutation& document) {
  constexpr size_t kMinRemovalPassageCount = 16;
  constexpr size_t kDeletesPerPut = 4;
  size_t deleted_count = 0;
  const auto& bounds = document.deleted_index_bounds();
  for (int bound = 0; bound + 1 < bounds.size(); bound += 2) {
    deleted_count += bounds[bound + 1] - bounds[bound];
  }
  return std::max(document.replacement().passages_size() + deleted_count / kDeletesPerPut,
                  document.has_replacement() ? 0 : kMinRemovalPassageCount);
}

Status plan_line(BulkPlan& plan, const InputLine& input, size_t line_index, const PassageSyntax& syntax,
                 const WriteOrigin& origin) {
  Result<PassageLine> line = parse_passage_line(input.text, syntax);
  DRIFTLESS_RETURN_IF_ERROR(line);
  const Passage& passage = line->passage;
  if (origin.caller.audit) {
    plan.audited_lines.push_back({input.number, passage.id, line->is_delete});
  }
  const Result<bool> is_hidden = check_line_walls(origin, *line);
  DRIFTLESS_RETURN_IF_ERROR(is_hidden);
  proto::WriteBatch& batch =
      reserve_element(plan, plan.shard_map.find_passage_shard(passage.id),
                      {input.number, line_index / kPartLineCount, 1,
                       passage.id.size() + passage.text.size() + passage.metadata.size()});
  batch.add_line_indexes(line_index % kPartLineCount);
  const WallGuard* guard = origin.caller.wall_guard.get();
  const bool is_listed = line->is_reply && guard != nullptr && guard->get_removal() == WallRemoval::kStrict;
  proto::Mutation& mutation = add_mutation(batch, std::move(*line));
  mutation.set_is_metadata_hidden(*is_hidden);
  mutation.set_is_listed(is_listed);
  return {};
}

}  // namespace

proto::WriteBatch& add_bulk_document(BulkPlan& plan, uint64_t line_number, proto::DocumentMutation document) {
  proto::WriteBatch& batch =
      reserve_element(plan, plan.shard_map.find_document_shard(document.id()),
                      {.line_number = line_number,
                       .passage_count = count_changed_passages(document),
                       .payload_bytes = document.ByteSizeLong() + compute_repeated_size(document)});
  *batch.add_documents() = std::move(document);
  return batch;
}

Result<std::vector<LineError>> collect_line_errors(std::string_view body, LineVisitor visitor) {
  std::vector<LineError> errors;
  DRIFTLESS_RETURN_IF_ERROR(visit_buffer_lines(body, [&](const InputLine& input) -> Status {
    if (Status status = visitor(input); !status) {
      errors.push_back({input.number, std::move(status.error())});
    }
    if (errors.size() > kMaxInvalidLineCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "more than {} lines are invalid, so none was applied; line {}: {}",
                        kMaxInvalidLineCount, errors.front().line_number, errors.front().error.message);
    }
    return {};
  }));
  return errors;
}

Result<BulkPlan> plan_bulk(std::string_view body, const ShardMap& shard_map, const WriteOrigin& origin,
                           bool is_restore) {
  BulkPlan plan(shard_map);
  const PassageSyntax syntax{.date_order = origin.date_order, .is_restore = is_restore};
  RequestIdentity identity(origin, "bulk");
  size_t line_count = 0;
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    identity.add_line(input.text, syntax);
    return plan_line(plan, input, line_count++, syntax, origin);
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  plan.errors = std::move(*errors);
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& planned : batches) {
      complete_batch(planned.batch, identity.compute_request_id(planned.part_index), origin);
    }
  }
  return plan;
}

}  // namespace driftless
