#include "gateway/write/put_wall_check.h"

#include <absl/container/flat_hash_map.h>

#include "access/wall_guard.h"
#include "common/hash.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"
#include "proto/document.pb.h"

namespace driftless {
namespace {

// A reply then has at most 4 MiB of metadata.
constexpr size_t kMaxIdsPerRequest = 256;

// Checks the puts of one shard, in their order.
class PutCheck {
 public:
  explicit PutCheck(WallGuard& guard) : guard_(guard) {}

  // stored has the metadata that each of puts would replace if the request had no other. puts includes the
  // deletes, which leave no metadata.
  void check_puts(std::span<proto::Mutation* const> puts, const proto::PassageMetadataResponse& stored) {
    for (int index = 0; index < stored.metadata_size(); ++index) {
      proto::Mutation& put = *puts[index];
      const std::optional<std::string_view> metadata = find_metadata(put.id(), stored.metadata(index));
      if (!put.is_delete() && metadata &&
          find_wall_field_change(guard_.get_wall_fields(), guard_.get_removal(), *metadata, put.metadata())) {
        if (!guard_.check_replacement(*metadata, put.metadata())) {
          continue;
        }
        put.set_checked_metadata_digest(compute_sha256(*metadata));
      }
      earlier_puts_[put.id()] = &put;
    }
  }

 private:
  // Returns the Passage::metadata that a put of id would replace.
  std::optional<std::string_view> find_metadata(const std::string& id, std::string_view stored) const {
    const auto earlier = earlier_puts_.find(id);
    if (earlier == earlier_puts_.end() ? stored.empty() : earlier->second->is_delete()) {
      return std::nullopt;
    }
    if (earlier != earlier_puts_.end()) {
      return earlier->second->metadata();
    }
    return stored == "{}" ? "" : stored;
  }

  WallGuard& guard_;
  absl::flat_hash_map<std::string, const proto::Mutation*> earlier_puts_;  // The last that passes, by ID.
};

}  // namespace

Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, ShardId shard,
                            std::span<proto::WriteBatch* const> batches) {
  std::vector<proto::Mutation*> puts;
  for (proto::WriteBatch* batch : batches) {
    // A shard refuses reads during a restore.
    if (!batch->wall_protection().folded_field_names().empty() && batch->restore_attempt_id() == 0) {
      auto& mutations = *batch->mutable_mutations();
      puts.insert(puts.end(), mutations.pointer_begin(), mutations.pointer_end());
    }
  }
  if (std::ranges::all_of(puts, &proto::Mutation::is_delete)) {
    co_return;
  }
  PutCheck check(*caller.wall_guard);
  for (std::span<proto::Mutation* const> rest = puts; !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kMaxIdsPerRequest));
    rest = rest.subspan(page.size());
    proto::PassageMetadataRequest request;
    request.set_shard(to_underlying(shard));
    for (const proto::Mutation* put : page) {
      request.add_passage_ids(put->id());
    }
    const auto stored = co_await call_any_replica<proto::PassageMetadataResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    if (!stored) {
      co_return;
    }
    co_await run_work(&context.workers, [&] {
      check.check_puts(page, *stored);
      return true;
    });
  }
}

Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, BulkPlan& plan) {
  if (!caller.check_walls) {
    co_return;
  }
  const ShardVisitor check_shard = [&](ShardId shard) -> Task<Status> {
    std::vector<proto::WriteBatch*> batches;
    for (BulkBatch& batch : plan.batches[to_underlying(shard)]) {
      batches.push_back(&batch.batch);
    }
    co_await exempt_harmless_puts(context, caller, shard, batches);
    co_return Status();
  };
  std::ignore = co_await visit_shards(context, kMaxConcurrentReadCount, check_shard);
}

}  // namespace driftless
