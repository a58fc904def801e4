#include "gateway/documents/metadata_update.h"

#include "common/passages/document_attributes.h"
#include "common/passages/filter_cost.h"
#include "gateway/documents/change_state.h"
#include "gateway/documents/target_traversal.h"
#include "gateway/routing/replica_call.h"
#include "gateway/selection/passage_fetch.h"
#include "gateway/selection/shard_selection.h"
#include "gateway/write/shard_write.h"

namespace driftless {
namespace {

using Passages = std::vector<proto::StoredPassage>;

// The ID that updates lock to exclude each other. It is invalid UTF-8, so no document has it.
constexpr std::string_view kUpdateLockId = "\xff";

struct UpdateBatch {
  proto::WriteBatch batch;
  std::vector<std::string> written_ids;  // One per mutation.
  std::vector<std::string> unchanged_ids;
  bool has_left_match = false;
};

class MetadataUpdate {
 public:
  MetadataUpdate(const GatewayContext& context, const ApiRequest& request, const std::string& change_id,
                 const WriteTargets& targets, const MetadataChange& change, ChangeAudit& updates)
      : context_(context),
        change_id_(change_id),
        targets_(targets),
        change_(change),
        updates_(updates),
        attempt_(context, request, change_id, &change, updates) {}

  Task<Result<uint64_t>> update_all_targets() {
    if (const Status status = co_await check_all_targets(); !status) {
      co_return tl::unexpected(status.error());
    }
    std::vector<std::string> lock_ids;
    if (targets_.get_document_ids().empty()) {
      lock_ids.emplace_back(kUpdateLockId);
    }
    const TargetVisitor write_batch =
        std::bind_front(&MetadataUpdate::visit_stored_targets, this, &MetadataUpdate::write_passages);
    const std::function<Task<Status>()> work = [&] {
      return visit_targets_for_write(context_, attempt_, targets_, write_batch);
    };
    co_return co_await attempt_.apply_once(std::move(lock_ids), work);
  }

 private:
  using Pass = Task<Status> (MetadataUpdate::*)(const TargetBatch&, Passages);

  // Finds a passage whose metadata would exceed the limit, before any has changed.
  Task<Status> check_all_targets() {
    if (!change_.can_grow_metadata()) {
      co_return Status();
    }
    const Result<bool> is_repeated = co_await has_earlier_attempt(context_, change_id_);
    if (!is_repeated || *is_repeated) {
      co_return is_repeated ? Status() : tl::unexpected(is_repeated.error());
    }
    const TargetVisitor check_batch =
        std::bind_front(&MetadataUpdate::visit_stored_targets, this, &MetadataUpdate::check_passages);
    co_return co_await visit_targets_for_read(context_, targets_, check_batch);
  }

  Task<Status> visit_stored_targets(Pass pass, const TargetBatch& batch) {
    std::vector<Version> versions(batch.passages.size());
    std::ranges::transform(batch.passages, versions.begin(), &proto::SelectedPassage::version);
    Status status;
    for (std::span<const Version> rest = versions; status && !rest.empty();) {
      Result<Passages> passages = co_await fetch_leading_passages(context_, batch.shard, rest);
      if (!passages) {
        co_return tl::unexpected(passages.error());
      }
      rest = rest.subspan(passages->size());
      status = co_await (this->*pass)(batch, std::move(*passages));
    }
    co_return status;
  }

  Task<Status> check_passages(const TargetBatch& /*batch*/, Passages passages) {
    co_return co_await run_work(&context_.workers, [&]() -> Status {
      for (const proto::StoredPassage& passage : passages) {
        DRIFTLESS_RETURN_IF_ERROR(change_.apply_to(passage));
      }
      return {};
    });
  }

  Task<Status> write_passages(const TargetBatch& batch, Passages passages) {
    for (const TimePoint deadline = Clock::now() + kWriteTimeout; !passages.empty();) {
      if (Clock::now() > deadline) {
        co_return make_error(ErrorCode::kUnavailable,
                             "other requests kept writing the passage \"{}\" for {} s", passages.front().id(),
                             kWriteTimeout.count());
      }
      const auto edited_ids = co_await commit_passages(batch, passages);
      if (!edited_ids) {
        co_return tl::unexpected(edited_ids.error());
      }
      Result<Passages> matches =
          co_await read_current_matches(batch.shard, *edited_ids, batch.condition_filter);
      if (!matches) {
        co_return tl::unexpected(matches.error());
      }
      if (batch.lock != nullptr && !edited_ids->empty()) {
        batch.lock->record_read();
      }
      passages = std::move(*matches);
    }
    co_return Status();
  }

  // Returns the IDs of the passages that another write has changed since they were read.
  Task<Result<std::vector<std::string>>> commit_passages(const TargetBatch& batch, const Passages& passages) {
    Result<UpdateBatch> update =
        co_await run_work(&context_.workers, [&] { return build_batch(batch.shard, passages); });
    if (!update) {
      co_return tl::unexpected(update.error());
    }
    if (update->has_left_match) {
      attempt_.record_left_match();
    }
    Result<proto::WriteResponse> reply;
    if (!update->written_ids.empty()) {
      reply = co_await attempt_.commit_batch(batch.shard, std::move(update->batch), batch.lock);
    }
    co_return reply.and_then(
        [&](const proto::WriteResponse& response) { return record_outcomes(*update, response); });
  }

  Result<UpdateBatch> build_batch(ShardId shard, const Passages& passages) const {
    UpdateBatch update;
    for (const proto::StoredPassage& passage : passages) {
      Result<std::string> metadata = change_.apply_to(passage);
      // This includes the passages that the earlier attempts have changed and counted.
      if (attempt_.is_later_write(shard, passage.version())) {
        update.has_left_match |= !metadata || *metadata != passage.metadata();
        continue;
      }
      DRIFTLESS_RETURN_IF_ERROR(metadata);
      if (*metadata == passage.metadata()) {
        update.unchanged_ids.push_back(passage.id());
        continue;
      }
      update.written_ids.push_back(passage.id());
      proto::Mutation& mutation = *update.batch.add_mutations();
      mutation.set_id(passage.id());
      mutation.set_text(passage.text());
      mutation.set_metadata(std::move(*metadata));
      mutation.mutable_condition()->mutable_if_match()->add_versions(passage.version());
    }
    identify_batch(update.batch, /*access_filter=*/"");
    prepare_batch(context_, update.batch);
    return update;
  }

  Result<std::vector<std::string>> record_outcomes(const UpdateBatch& update,
                                                   const proto::WriteResponse& response) {
    std::vector<std::string> edited_ids;
    for (int index = 0; index < response.versions_size(); ++index) {
      if (check_mutation_applied(response.versions(index))) {
        DRIFTLESS_RETURN_IF_ERROR(updates_.record_id(update.written_ids[index]));
      } else {
        edited_ids.push_back(update.written_ids[index]);
      }
    }
    for (const std::string& id : update.unchanged_ids) {
      DRIFTLESS_RETURN_IF_ERROR(updates_.record_id(id));
    }
    return edited_ids;
  }

  Task<Result<Passages>> read_current_matches(ShardId shard, std::span<const std::string> ids,
                                              const std::string& condition_filter) {
    Passages passages;
    for (const std::string& id : ids) {
      proto::GetRequest request;
      request.set_shard(to_underlying(shard));
      request.set_id(id);
      auto reply = co_await call_any_replica<proto::GetResponse>(
          context_, shard, request, Clock::now() + kShardReadTimeout, kShardReadHedgeDelay);
      if (!reply) {
        co_return tl::unexpected(reply.error());
      }
      if (reply->has_passage()) {
        passages.push_back(std::move(*reply->mutable_passage()));
      }
    }
    if (passages.empty()) {
      co_return passages;
    }
    const Result<Filter> filter =
        co_await run_request_parser(context_, estimate_filter_bytes(condition_filter),
                                    [&] { return parse_filter_text(condition_filter); });
    co_return filter.map([&](const Filter& condition) {
      std::erase_if(passages, [&](const proto::StoredPassage& passage) {
        return !condition.matches(extract_passage_attributes(passage.id(), passage.metadata()));
      });
      return std::move(passages);
    });
  }

  const GatewayContext& context_;
  const std::string& change_id_;
  const WriteTargets& targets_;
  const MetadataChange& change_;
  ChangeAudit& updates_;
  FilterChange attempt_;
};

}  // namespace

Task<Result<uint64_t>> update_targets(const GatewayContext& context, const ApiRequest& request,
                                      const std::string& change_id, const WriteTargets& targets,
                                      const MetadataChange& change, ChangeAudit& updates) {
  MetadataUpdate update(context, request, change_id, targets, change, updates);
  co_return co_await update.update_all_targets();
}

}  // namespace driftless
