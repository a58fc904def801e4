#include "gateway/write/bulk_plan.h"

#include "common/hash.h"
#include "common/passages/line_reader.h"

namespace driftless {
namespace {

// A batch is one log entry, and a read waits until the entries before it are applied. The limits decide the
// request IDs: gateways with different values would apply a repeated request twice.
constexpr size_t kMaxBatchPayloadBytes = size_t{512} << 10;
constexpr size_t kMaxBatchMutationCount = 1024;

}  // namespace

Result<proto::Mutation*> add_bulk_line(BulkPlan& plan, uint64_t line_number, PassageLine line,
                                       const Filter& mandatory_filter) {
  const Passage& passage = line.passage;
  const size_t payload_bytes = passage.id.size() + passage.text.size() + passage.metadata.size();
  std::vector<BulkBatch>& batches =
      plan.batches[to_underlying(compute_shard(passage.id, plan.batches.size()))];
  if (batches.empty() || batches.back().payload_bytes >= kMaxBatchPayloadBytes ||
      batches.back().line_numbers.size() == kMaxBatchMutationCount) {
    batches.emplace_back();
  }
  BulkBatch& batch = batches.back();
  DRIFTLESS_RETURN_IF_ERROR(add_mutation(batch.batch, std::move(line), mandatory_filter));
  batch.line_numbers.push_back(line_number);
  batch.payload_bytes += payload_bytes;
  return &*batch.batch.mutable_mutations()->rbegin();
}

void identify_batches(BulkPlan& plan, const WriteOrigin& origin, uint64_t request_hash) {
  for (std::vector<BulkBatch>& batches : plan.batches) {
    std::erase_if(batches, [](const BulkBatch& batch) { return batch.line_numbers.empty(); });
    for (size_t index = 0; index < batches.size(); ++index) {
      identify_batch(batches[index].batch, origin, request_hash, index);
    }
  }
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

Result<BulkPlan> plan_bulk(std::string_view body, uint32_t shard_count, const WriteOrigin& origin) {
  const Result<Filter> mandatory_filter = parse_filter_text(origin.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  BulkPlan plan;
  plan.batches.resize(shard_count);
  uint64_t request_hash = 0;
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    const auto mutation =
        parse_passage_line(input.text, {.date_order = origin.date_order}).and_then([&](PassageLine line) {
          if (origin.caller.audit) {
            plan.audited_lines.push_back({input.number, line.passage.id, line.is_delete});
          }
          return add_bulk_line(plan, input.number, std::move(line), *mandatory_filter);
        });
    request_hash = mutation ? hash_mutation(**mutation, request_hash) : hash_bytes(input.text, request_hash);
    return mutation ? Status() : tl::unexpected(mutation.error());
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  plan.errors = std::move(*errors);
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& batch : batches) {
      protect_walls(batch.batch, origin);
    }
  }
  identify_batches(plan, origin, request_hash);
  return plan;
}

}  // namespace driftless
