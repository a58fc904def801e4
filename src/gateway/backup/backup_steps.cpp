#include "gateway/backup/backup_steps.h"

#include "backup/repository_json.h"
#include "common/cluster_version.h"
#include "common/json.h"
#include "gateway/access/key_cache.h"
#include "gateway/backup/shard_states.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/shard_selection.h"
#include "schema/schema_export.h"
#include "security/backup_keys.h"

namespace driftless {
namespace {

namespace json = boost::json;

constexpr std::chrono::seconds kUploadPollTimeout{5};

Task<Result<proto::BackupSettings>> read_settings(const GatewayContext& context, KeyCache& keys) {
  const Result<SchemaPointer> schema = co_await read_schema(context);
  if (!schema) {
    co_return tl::unexpected(schema.error());
  }
  co_return keys.read_table(format_key_table).and_then([&](const Result<std::string>& lines) {
    return lines.map([&](const std::string& text) {
      proto::BackupSettings settings;
      settings.set_key_lines(text);
      settings.set_schema(format_schema(**schema));
      return settings;
    });
  });
}

// Returns for each shard the addresses of its replicas, in the order in which to try them. The first ones are
// spread evenly over the nodes, and depend only on the view, so all requests of a backup ask the same nodes.
std::map<ShardId, std::vector<std::string>> assign_uploads(const ClusterView& view) {
  std::map<ShardId, std::vector<std::string>> addresses;
  std::map<std::string_view, size_t> upload_counts;
  for (const ShardId shard : view.shard_map.get_shards()) {
    std::vector<const proto::ReplicaRoute*> replicas;
    for (const proto::ReplicaRoute& replica : view.routes[to_underlying(shard)].replicas()) {
      if (view.find_member(replica.node()) != nullptr) {
        replicas.push_back(&replica);
      }
    }
    std::ranges::sort(replicas, {}, [&](const proto::ReplicaRoute* replica) {
      return std::pair(upload_counts[replica->node()], std::string_view(replica->node()));
    });
    // The count ignores failures, so that one does not move the running uploads of other shards.
    if (!replicas.empty()) {
      ++upload_counts[replicas.front()->node()];
    }
    std::ranges::stable_partition(replicas, &proto::ReplicaRoute::is_serving);
    std::ranges::transform(replicas, std::back_inserter(addresses[shard]),
                           [&](const proto::ReplicaRoute* replica) {
                             return get_peer_address(*view.find_member(replica->node()));
                           });
  }
  return addresses;
}

// Returns the last reply before the upload or the step has ended.
Task<Result<proto::BackupShardResponse>> wait_for_upload(const RepositoryAccess& access,
                                                         const proto::BackupShardRequest& request,
                                                         const std::vector<std::string>& addresses) {
  Error error{ErrorCode::kUnavailable, "none is known"};
  for (auto address = addresses.begin(); address != addresses.end();) {
    auto reply = co_await await_callback<Result<proto::BackupShardResponse>>([&](auto on_reply) {
      access.context.write_client.call<proto::BackupShardResponse>(*address, request, kUploadPollTimeout,
                                                                   std::move(on_reply));
    });
    if (!reply) {
      error = std::move(reply.error());
      ++address;
    } else if (!reply->index_name().empty() || Clock::now() > access.step_end_time) {
      co_return reply;
    }
  }
  co_return make_error(error.code == ErrorCode::kInvalidArgument ? error.code : ErrorCode::kUnavailable,
                       "no replica uploaded shard {}: {}", request.shard(), error.message);
}

// Leaves in progress.index_names the finished shards of view, and no other.
Task<Status> upload_shards(const RepositoryAccess& access, const ClusterView& view,
                           const std::string& backup_id, BackupProgress& progress) {
  const std::map<ShardId, std::vector<std::string>> addresses = assign_uploads(view);
  std::erase_if(progress.index_names, [&](const auto& entry) { return !addresses.contains(entry.first); });
  std::vector<ShardId> shards;
  std::ranges::copy_if(view.shard_map.get_shards(), std::back_inserter(shards),
                       [&](ShardId shard) { return !progress.index_names.contains(shard); });
  const ShardVisitor upload_shard = [&](ShardId shard) -> Task<Status> {
    proto::BackupShardRequest request;
    *request.mutable_repository() = access.location;
    request.set_backup_id(backup_id);
    request.set_key_name(has_cluster_version(ClusterVersion::kRelease040) ? access.key_name : "");
    request.set_shard(to_underlying(shard));
    const auto& base_shards = progress.base.shards();
    if (const auto base =
            std::ranges::find(base_shards, request.shard(), &proto::BackupManifestObject::Shard::shard);
        base != base_shards.end()) {
      request.set_base_index_name(base->index_name());
    }
    const auto reply = co_await wait_for_upload(access, request, addresses.at(shard));
    co_return reply.map([&](const proto::BackupShardResponse& response) {
      if (!response.index_name().empty()) {
        progress.index_names[shard] = response.index_name();
      }
    });
  };
  co_return co_await visit_shards(std::move(shards), addresses.size(), upload_shard);
}

json::object format_unfinished_backup(const std::string& backup_id, size_t saved_shard_count,
                                      size_t shard_count) {
  return {{"backup", backup_id},
          {"state", "unfinished"},
          {"finished", false},
          {"saved_shard_count", saved_shard_count},
          {"shard_count", shard_count}};
}

json::object format_finished_backup(const std::string& backup_id, proto::BackupManifestObject manifest) {
  json::array warnings(manifest.warnings().begin(), manifest.warnings().end());
  json::object reply = format_backup_entry({backup_id, BackupStage::kComplete, std::move(manifest)});
  reply["finished"] = true;
  reply["warnings"] = std::move(warnings);
  return reply;
}

Result<proto::BackupManifestObject> select_settings(const proto::BackupSettings& start,
                                                    const proto::BackupSettings& end) {
  const Result<BackupSchema> schema = select_backup_schema(start.schema(), end.schema());
  DRIFTLESS_RETURN_IF_ERROR(schema);
  const Result<BackupKeys> keys = select_backup_keys(start.key_lines(), end.key_lines());
  DRIFTLESS_RETURN_IF_ERROR(keys);
  proto::BackupManifestObject manifest;
  manifest.mutable_settings()->set_schema(schema->text);
  manifest.mutable_settings()->set_key_lines(keys->lines);
  manifest.mutable_warnings()->Add(schema->warnings.begin(), schema->warnings.end());
  manifest.mutable_warnings()->Add(keys->warnings.begin(), keys->warnings.end());
  return manifest;
}

Task<Result<json::object>> finish_backup(const RepositoryAccess& access, KeyCache& keys,
                                         const std::string& backup_id, const BackupProgress& progress) {
  const Result<proto::BackupSettings> settings = co_await read_settings(access.context, keys);
  const Result<proto::ModelReference> model = co_await find_active_model(access.context);
  const auto commit = [&]() -> Result<json::object> {
    DRIFTLESS_RETURN_IF_ERROR(settings);
    DRIFTLESS_RETURN_IF_ERROR(model);
    Result<proto::BackupManifestObject> manifest = select_settings(progress.start.settings(), *settings);
    DRIFTLESS_RETURN_IF_ERROR(manifest);
    manifest->set_space(model->space());
    const Result<ModelBundlePointer> bundle = access.context.drift.load_model(*model);
    DRIFTLESS_RETURN_IF_ERROR(bundle);
    return commit_backup(access.store, backup_id, progress, std::move(*manifest), (*bundle)->get_bytes())
        .map(std::bind_front(format_finished_backup, backup_id));
  };
  co_return co_await access.threads.run_blocking_work(commit);
}

}  // namespace

Task<Result<json::object>> start_repository_backup(const RepositoryAccess& access, KeyCache& keys,
                                                   bool is_full) {
  proto::BackupStart start;
  start.set_start_time_s(std::time(nullptr));
  start.set_cluster_id(access.context.topology_source.get_topology().value()->view->settings.cluster_id());
  start.set_is_full(is_full);
  const auto shards = co_await read_shard_states(access.context);
  if (const Status status = shards.and_then(check_no_unfinished_restore); !status) {
    co_return tl::unexpected(status.error());
  }
  Result<proto::BackupSettings> settings = co_await read_settings(access.context, keys);
  if (!settings) {
    co_return tl::unexpected(settings.error());
  }
  *start.mutable_settings() = std::move(*settings);
  const auto begin = [&]() -> Result<std::string> {
    if (has_cluster_version(ClusterVersion::kRelease040)) {
      const Result<BackupEntry> base =
          is_full ? BackupEntry() : find_base_backup(access.store, start.cluster_id());
      DRIFTLESS_RETURN_IF_ERROR(base);
      start.set_base_id(base->id);
    }
    return begin_backup(access.store, start);
  };
  const Result<std::string> backup_id = co_await access.threads.run_blocking_work(begin);
  co_return backup_id.map([&](const std::string& id) {
    return format_unfinished_backup(id, 0,
                                    access.context.topology_source.get_shard_map().get_shards().size());
  });
}

Task<Result<json::object>> continue_repository_backup(const RepositoryAccess& access, KeyCache& keys,
                                                      const std::string& backup_id) {
  const auto read_progress = [&] { return read_backup_progress(access.store, backup_id); };
  Result<BackupProgress> progress = co_await access.threads.run_blocking_work(read_progress);
  if (!progress) {
    co_return tl::unexpected(progress.error());
  }
  const ClusterViewPointer view = access.context.topology_source.get_topology().value()->view;
  if (progress->start.cluster_id() != view->settings.cluster_id()) {
    co_return make_error(ErrorCode::kConflict,
                         "the backup {} is of another cluster: expected cluster ID {}, got {}", backup_id,
                         make_printable(progress->start.cluster_id()), view->settings.cluster_id());
  }
  if (progress->manifest) {
    co_return format_finished_backup(backup_id, std::move(*progress->manifest));
  }
  const Status status = co_await upload_shards(access, *view, backup_id, *progress);
  // A split shard refuses its upload, and the next step uploads its children.
  if (const ShardMap shard_map = access.context.topology_source.get_shard_map();
      !status && shard_map.get_shards().size() != view->shard_map.get_shards().size()) {
    co_return format_unfinished_backup(backup_id, progress->index_names.size(),
                                       shard_map.get_shards().size());
  }
  if (const size_t shard_count = view->shard_map.get_shards().size();
      !status || progress->index_names.size() < shard_count) {
    co_return status.map(
        [&] { return format_unfinished_backup(backup_id, progress->index_names.size(), shard_count); });
  }
  co_return co_await finish_backup(access, keys, backup_id, *progress);
}

}  // namespace driftless
