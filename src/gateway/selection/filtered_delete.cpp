#include "gateway/selection/filtered_delete.h"

#include "common/json.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

// A search waits until the batches before it are applied on every shard, so few deletes are in flight at a
// time.
constexpr uint32_t kDeletesPerBatch = 256;
constexpr size_t kShardsPerConcurrentBatch = 4;
constexpr size_t kMaxAuditLineBytes = size_t{1} << 20;

}  // namespace

Task<Status> FilteredDelete::delete_matches(const std::string& filter, const Predicate& is_deletable) {
  const size_t shard_count = context_.topology_source.get_shard_count();
  const PageVisitor delete_page = [&](ShardId shard, const proto::SelectResponse& page) {
    std::vector<std::string_view> ids;
    for (const proto::SelectedPassage& match : page.passages()) {
      if (!is_deletable || is_deletable(match.id(), match.version())) {
        ids.emplace_back(match.id());
      }
    }
    return delete_ids(shard, filter, std::move(ids));
  };
  const ShardVisitor visit_shard = [&](ShardId shard) {
    return visit_shard_matches(context_, shard, filter, kDeletesPerBatch, delete_page);
  };
  co_return co_await visit_shards(context_, std::max<size_t>(2, shard_count / kShardsPerConcurrentBatch),
                                  visit_shard);
}

void FilteredDelete::finish_audit() const {
  if (request_.caller.audit) {
    request_.caller.audit->add_json("deleted_ids", fmt::format("[{}]", audited_ids_));
  }
}

// The log applies each delete only if the passage still exists and still matches.
Task<Status> FilteredDelete::delete_ids(ShardId shard, const std::string& filter,
                                        std::vector<std::string_view> ids) {
  if (ids.empty()) {
    co_return Status();
  }
  proto::WriteBatch batch;
  for (const std::string_view id : ids) {
    proto::Mutation& mutation = *batch.add_mutations();
    mutation.set_id(id.data(), id.size());
    mutation.set_is_delete(true);
    mutation.mutable_condition()->mutable_if_match()->set_matches_any(true);
  }
  identify_batch(batch, {.caller = {.mandatory_filter = filter}}, 0, 0);
  const auto reply = co_await await_callback<Result<proto::WriteResponse>>([&](auto on_done) {
    write_to_shard(context_, shard, std::move(batch), request_.http.connection, OverloadPolicy::kWait,
                   std::move(on_done));
  });
  co_return reply.and_then([&](const proto::WriteResponse& response) -> Status {
    for (int index = 0; index < response.versions_size(); ++index) {
      if (check_mutation_applied(response.versions(index))) {
        DRIFTLESS_RETURN_IF_ERROR(record_deletion(ids[index]));
      }
    }
    return {};
  });
}

Status FilteredDelete::record_deletion(std::string_view id) {
  ++deleted_count_;
  if (!request_.caller.audit) {
    return {};
  }
  audited_ids_ += audited_ids_.empty() ? "" : ",";
  append_json_string(audited_ids_, id);
  if (audited_ids_.size() < kMaxAuditLineBytes) {
    return {};
  }
  AuditRecord record = *request_.caller.audit;
  record.add_json("deleted_ids", fmt::format("[{}]", std::exchange(audited_ids_, {})));
  constexpr int kHttpProcessing = 102;
  Status outcome;
  record.finish(kHttpProcessing, AuditDurability::kWritten,
                [&](Status status) { outcome = std::move(status); });
  return outcome;
}

}  // namespace driftless
