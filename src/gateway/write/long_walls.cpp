#include "gateway/write/long_walls.h"

#include <absl/container/flat_hash_map.h>

#include "common/hash.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

// A reply then has at most 4 MiB of metadata.
constexpr size_t kMaxIdsPerRequest = 256;

bool omits_wall_field(const BatchFilters& filters, std::string_view stored_metadata,
                      std::string_view metadata) {
  proto::Mutation put;
  put.set_metadata(std::string(metadata));
  return find_skip_reason(put, filters, CurrentPassage{.metadata = stored_metadata}).has_value();
}

Result<BatchFilters> parse_whole_walls(const WallExclusions& exclusions) {
  BatchFilters filters;
  for (const auto& [field, conditions] : exclusions) {
    for (const std::string& text : conditions) {
      Result<Filter> wall = parse_filter_text(text);
      DRIFTLESS_RETURN_IF_ERROR(wall);
      std::ranges::move(wall->conditions, std::back_inserter(filters.wall_filter.conditions));
    }
  }
  return filters;
}

// Checks the puts of one shard, in their order.
class PutCheck {
 public:
  PutCheck(const std::shared_ptr<const WallExclusions>& exclusions, const proto::WriteBatch& batch)
      : whole_walls_(exclusions), batch_(batch) {}

  // stored has the metadata that each of puts would replace if the request had no other. puts includes the
  // deletes, which leave no metadata.
  Status check_puts(std::span<proto::Mutation* const> puts, const proto::DocumentResponse& stored) {
    const Result<BatchFilters> batch_walls = parse_batch_filters(batch_);
    DRIFTLESS_RETURN_IF_ERROR(batch_walls);
    for (int index = 0; index < stored.passage_metadata_size(); ++index) {
      proto::Mutation& put = *puts[index];
      const auto earlier = earlier_puts_.find(put.id());
      const std::string& metadata =
          earlier == earlier_puts_.end() ? stored.passage_metadata(index) : earlier->second->metadata();
      if (!put.is_delete() && omits_wall_field(*batch_walls, metadata, put.metadata())) {
        if (whole_walls_.is_exposed(metadata, put.metadata())) {
          continue;
        }
        put.set_checked_metadata_digest(compute_sha256(metadata));
      }
      earlier_puts_[put.id()] = &put;
    }
    return {};
  }

 private:
  WholeWalls whole_walls_;
  const proto::WriteBatch& batch_;
  absl::flat_hash_map<std::string, const proto::Mutation*> earlier_puts_;  // The last that passes, by ID.
};

}  // namespace

bool WholeWalls::is_exposed(std::string_view stored_metadata, std::string_view metadata) {
  if (!exclusions_) {
    return false;
  }
  const Result<BatchFilters>& filters =
      filters_ ? *filters_ : filters_.emplace(parse_whole_walls(*exclusions_));
  return !filters || omits_wall_field(*filters, stored_metadata, metadata);
}

Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, ShardId shard,
                            std::span<proto::WriteBatch* const> batches) {
  const proto::WriteBatch* walled_batch = nullptr;  // The batches of a request have the same walls.
  std::vector<proto::Mutation*> puts;
  for (proto::WriteBatch* batch : batches) {
    // A shard refuses reads during a restore.
    if (!batch->wall_fields().empty() && batch->restore_attempt_id() == 0) {
      walled_batch = batch;
      auto& mutations = *batch->mutable_mutations();
      puts.insert(puts.end(), mutations.pointer_begin(), mutations.pointer_end());
    }
  }
  if (std::ranges::all_of(puts, &proto::Mutation::is_delete)) {
    co_return;
  }
  PutCheck check(caller.wall_exclusions, *walled_batch);
  Status status;
  for (std::span<proto::Mutation* const> rest = puts; status && !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kMaxIdsPerRequest));
    rest = rest.subspan(page.size());
    proto::DocumentRequest request;
    request.set_shard(to_underlying(shard));
    for (const proto::Mutation* put : page) {
      request.add_passage_ids(put->id());
    }
    const auto stored = co_await call_any_replica<proto::DocumentResponse>(
        context, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
    if (!stored) {
      co_return;
    }
    status = co_await run_work(&context.workers, [&] { return check.check_puts(page, *stored); });
  }
}

Task<> exempt_harmless_puts(const GatewayContext& context, const Caller& caller, BulkPlan& plan) {
  if (!caller.wall_exclusions) {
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
