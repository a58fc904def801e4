#include "gateway/write/bulk_plan.h"

#include "common/hash.h"
#include "common/passages/line_reader.h"
#include "gateway/write/request_identity.h"

namespace driftless {
namespace {

// Returns the batch to which the line's mutation has to be appended.
proto::WriteBatch& reserve_mutation(BulkPlan& plan, uint64_t line_number, std::string_view id,
                                    size_t payload_bytes) {
  std::vector<BulkBatch>& batches = plan.batches[to_underlying(compute_shard(id, plan.batches.size()))];
  if (batches.empty() || is_batch_full(batches.back().line_numbers.size(), batches.back().payload_bytes)) {
    batches.emplace_back();
  }
  batches.back().line_numbers.push_back(line_number);
  batches.back().payload_bytes += payload_bytes;
  return batches.back().batch;
}

size_t get_payload_bytes(const Passage& passage) {
  return passage.id.size() + passage.text.size() + passage.metadata.size();
}

Status plan_line(BulkPlan& plan, const InputLine& input, const WriteOrigin& origin, bool is_restore,
                 const Filter& mandatory_filter, const std::optional<IdentifiedLine>& identified) {
  Result<PassageLine> line =
      parse_passage_line(input.text, {.date_order = origin.date_order, .is_restore = is_restore});
  if (line && origin.caller.audit) {
    plan.audited_lines.push_back({input.number, line->passage.id, line->is_delete});
  }
  Status status = line.and_then([&](const PassageLine& valid) {
    return valid.is_delete ? Status() : check_metadata_visible(valid.passage.metadata, mandatory_filter);
  });
  if (status) {
    proto::WriteBatch& batch =
        reserve_mutation(plan, input.number, line->passage.id,
                         identified ? identified->payload_bytes : get_payload_bytes(line->passage));
    add_mutation(batch, std::move(*line));
  } else if (identified) {
    add_placeholder(reserve_mutation(plan, input.number, identified->id, identified->payload_bytes),
                    identified->id);
  }
  return status;
}

}  // namespace

proto::Mutation& add_bulk_line(BulkPlan& plan, uint64_t line_number, PassageLine line) {
  proto::WriteBatch& batch =
      reserve_mutation(plan, line_number, line.passage.id, get_payload_bytes(line.passage));
  return add_mutation(batch, std::move(line));
}

void identify_batches(BulkPlan& plan, const std::string& access_filter) {
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (BulkBatch& batch : batches) {
      identify_batch(batch.batch, access_filter);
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

Result<BulkPlan> plan_bulk(std::string_view body, uint32_t shard_count, const WriteOrigin& origin,
                           bool is_restore) {
  const Result<Filter> mandatory_filter = parse_filter_text(origin.caller.mandatory_filter);
  DRIFTLESS_RETURN_IF_ERROR(mandatory_filter);
  BulkPlan plan;
  plan.batches.resize(shard_count);
  Result<RequestIdentity> identity = RequestIdentity::create(origin, shard_count);
  DRIFTLESS_RETURN_IF_ERROR(identity);
  const bool has_key = !origin.idempotency_key.empty();
  auto errors = collect_line_errors(body, [&](const InputLine& input) {
    return plan_line(plan, input, origin, is_restore, *mandatory_filter,
                     has_key ? identity->add_bulk_line(input) : std::nullopt);
  });
  DRIFTLESS_RETURN_IF_ERROR(errors);
  plan.errors = std::move(*errors);
  identify_batches(plan, origin.caller.mandatory_filter);
  for (std::vector<BulkBatch>& batches : plan.batches) {
    for (size_t index = 0; has_key && index < batches.size(); ++index) {
      identity->set_request_ids(batches[index].batch, index, batches[index].line_numbers);
    }
    std::erase_if(batches, [](const BulkBatch& batch) { return !needs_shard(batch.batch); });
    for (BulkBatch& batch : batches) {
      protect_walls(batch.batch, origin);
    }
  }
  return plan;
}

}  // namespace driftless
