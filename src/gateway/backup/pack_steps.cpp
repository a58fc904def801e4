#include "gateway/backup/pack_steps.h"

#include "backup/catalog.h"
#include "backup/restore_batches.h"
#include "common/json.h"
#include "gateway/backup/missing_passages.h"
#include "gateway/backup/restore_steps.h"
#include "gateway/selection/shard_selection.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds kPackTimeout{30};
constexpr size_t kMaxPackAttemptCount = 3;
// A pack takes the gateway about 4 MB, or 12 MB in a restore of missing passages.
constexpr size_t kPackCountPerNode = 4;
constexpr size_t kMaxConcurrentPackCount = 128;
constexpr size_t kMaxConcurrentLivePackCount = 8;

std::vector<std::string> list_reader_addresses(const ClusterView& view) {
  std::vector<std::string> addresses;
  std::vector<std::string> other_addresses;
  for (const auto& [name, member] : view.members) {
    if (member.role() == proto::ROLE_NODE) {
      (member.is_alive() ? addresses : other_addresses).push_back(get_peer_address(member));
    }
  }
  return addresses.empty() ? other_addresses : addresses;
}

bool is_backup_of_this_cluster(const RepositoryAccess& access, const BackupEntry& backup) {
  return backup.manifest.cluster_id() ==
         access.context.topology_source.get_topology().value()->view->settings.cluster_id();
}

class PackRun {
 public:
  PackRun(const RepositoryAccess& access, const ApiRequest& request, const PackStep& step,
          const BackupEntry& backup)
      : access_(access),
        step_(step),
        backup_id_(backup.id),
        is_own_backup_(is_backup_of_this_cluster(access, backup)),
        positions_(list_pack_positions(backup.manifest)),
        addresses_(list_reader_addresses(*access.context.topology_source.get_topology().value()->view)),
        connection_(make_client_connection(request)) {
    // The request's own line names the backup, and a full restore changes no passage that anyone has seen.
    if (step.purpose == proto::BackupPackRequest::RESTORE_ALL) {
      connection_.audit = nullptr;
    }
  }

  Task<Result<json::object>> process_packs(size_t first_pack) {
    if (first_pack > positions_.size()) {
      co_return make_error(ErrorCode::kInvalidArgument, "cursor is {}, but the backup has {} packs",
                           first_pack, positions_.size());
    }
    next_pack_ = first_pack;
    const size_t concurrency = std::clamp<size_t>(kPackCountPerNode * addresses_.size(), 1,
                                                  step_.purpose == proto::BackupPackRequest::RESTORE_MISSING
                                                      ? kMaxConcurrentLivePackCount
                                                      : kMaxConcurrentPackCount);
    const ShardVisitor run_worker = [&](ShardId /*unused*/) { return process_next_packs(); };
    std::vector<ShardId> workers(concurrency);
    const Status status = co_await visit_shards(std::move(workers), concurrency, run_worker);

    // The next step repeats the packs from the first one that has failed.
    RestoreCounts counts;
    size_t cursor = first_pack;
    for (; counts_.contains(cursor); ++cursor) {
      counts += counts_.at(cursor);
    }
    if (cursor != first_pack && step_.purpose == proto::BackupPackRequest::RESTORE_ALL) {
      const Status recorded = co_await record_restore_progress(access_.context, step_.attempt_id, cursor);
      if (!recorded) {
        co_return tl::unexpected(recorded.error());
      }
    }
    if (cursor == first_pack && !status) {
      co_return tl::unexpected(status.error());
    }
    co_return json::object{{"backup", backup_id_},      {"finished", cursor == positions_.size()},
                           {"cursor", cursor},          {"pack_count", positions_.size()},
                           {"matched", counts.matched}, {"restored", counts.restored},
                           {"changed", counts.changed}, {"withheld", counts.withheld},
                           {"refused", counts.refused}};
  }

 private:
  Task<Status> process_next_packs() {
    while (!has_failed_ && next_pack_ < positions_.size()) {
      const size_t pack = next_pack_++;
      const Result<RestoreCounts> counts = co_await process_pack(pack);
      if (!counts) {
        has_failed_ = true;
        co_return tl::unexpected(counts.error());
      }
      counts_[pack] = *counts;
      if (Clock::now() > access_.step_end_time || has_client_left(connection_)) {
        break;
      }
    }
    co_return Status();
  }

  Task<Result<RestoreCounts>> process_pack(size_t pack) {
    Result<proto::BackupPackResponse> response = co_await read_pack(pack);
    if (!response) {
      co_return tl::unexpected(response.error());
    }
    RestoreCounts counts{.matched = response->matched_count(), .refused = response->oversized_count()};
    proto::MissingRestore conditions;
    conditions.set_may_remove_walls(step_.may_remove_walls);
    if (is_own_backup_) {
      conditions.set_backup_version(response->last_version());
    }
    for (proto::RestoreBatch& restore : *response->mutable_batches()) {
      Task<Result<RestoreCounts>> write =
          step_.purpose == proto::BackupPackRequest::RESTORE_ALL
              ? write_whole_batch(restore)
              : restore_missing_passages(access_.context, restore, conditions, connection_);
      const Result<RestoreCounts> written = co_await std::move(write);
      if (!written) {
        co_return written;
      }
      counts += *written;
    }
    co_return counts;
  }

  Task<Result<proto::BackupPackResponse>> read_pack(size_t pack) {
    proto::BackupPackRequest request;
    *request.mutable_repository() = access_.location;
    request.set_index_name(positions_[pack].shard->index_name());
    request.set_pack_index(positions_[pack].pack_index);
    request.set_purpose(step_.purpose);
    request.set_filter(step_.filter);
    *request.mutable_shard_map() = access_.context.topology_source.get_shard_map().encode();
    Result<proto::BackupPackResponse> response = make_error(ErrorCode::kUnavailable, "no node is known");
    for (size_t index = 0; !response && index < std::min(addresses_.size(), kMaxPackAttemptCount); ++index) {
      response = co_await await_callback<Result<proto::BackupPackResponse>>([&](auto on_reply) {
        access_.context.write_client.call<proto::BackupPackResponse>(
            addresses_[(pack + index) % addresses_.size()], request, kPackTimeout, std::move(on_reply));
      });
    }
    // A retry does not repair a backup.
    if (!response && response.error().code == ErrorCode::kCorruption) {
      co_return make_error(ErrorCode::kConflict, "the backup {} is damaged, or a prune has removed it: {}",
                           backup_id_, response.error().message);
    }
    co_return response;
  }

  // The batch needs no request ID, because a second put of a passage changes only its version.
  Task<Result<RestoreCounts>> write_whole_batch(proto::RestoreBatch& restore) {
    restore.mutable_batch()->set_restore_attempt_id(step_.attempt_id);
    const auto reply = co_await commit_to_shard(access_.context, ShardId{restore.shard()},
                                                std::move(*restore.mutable_batch()), connection_);
    co_return reply.and_then([](const proto::WriteResponse& response) -> Result<RestoreCounts> {
      for (int index = 0; index < response.versions_size(); ++index) {
        DRIFTLESS_RETURN_IF_ERROR(check_mutation_applied(response, index));
      }
      return RestoreCounts{.restored = static_cast<uint64_t>(response.versions_size())};
    });
  }

  const RepositoryAccess& access_;
  const PackStep& step_;
  const std::string backup_id_;
  const bool is_own_backup_;
  const std::vector<PackPosition> positions_;
  const std::vector<std::string> addresses_;
  ClientConnection connection_;
  size_t next_pack_ = 0;
  bool has_failed_ = false;
  std::map<size_t, RestoreCounts> counts_;  // By the position of each finished pack.
};

}  // namespace

Task<Result<json::object>> run_pack_step(const RepositoryAccess& access, const ApiRequest& request,
                                         const PackStep& step) {
  const auto find_backup = [&] {
    Result<BackupEntry> found = find_complete_backup(access.store, step.backup_id);
    if (found && step.purpose == proto::BackupPackRequest::VERIFY && !step.cursor) {
      found = read_backup_model(access.store, found->manifest).map([&](const std::string&) {
        return std::move(*found);
      });
    }
    return found.map_error([](Error error) {
      return Error{error.code == ErrorCode::kCorruption ? ErrorCode::kConflict : error.code,
                   std::move(error.message)};
    });
  };
  const Result<BackupEntry> backup = co_await access.threads.run_blocking_work(find_backup);
  if (!backup) {
    co_return tl::unexpected(backup.error());
  }
  if (request.caller.audit) {
    request.caller.audit->add_string("backup", backup->id);
  }
  // Only the cluster that has deleted a passage knows its last metadata.
  if (step.purpose == proto::BackupPackRequest::RESTORE_MISSING && step.has_walls && !step.may_remove_walls &&
      !is_backup_of_this_cluster(access, *backup)) {
    co_return make_error(
        ErrorCode::kConflict,
        "the backup {} is of another cluster, which may have put its passages behind a wall since: "
        "to restore them anyway, add --allow-wall-removal",
        backup->id);
  }
  Result<uint64_t> first_pack = step.cursor.value_or(0);
  if (!step.cursor && step.purpose == proto::BackupPackRequest::RESTORE_ALL) {
    first_pack = co_await read_restore_progress(access.context);
  }
  if (!first_pack) {
    co_return tl::unexpected(first_pack.error());
  }
  PackRun run(access, request, step, *backup);
  co_return co_await run.process_packs(*first_pack);
}

}  // namespace driftless
