#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>

#include "backup/catalog.h"
#include "backup/packs/pack_reader.h"
#include "backup/restore_batches.h"
#include "cli/backup/repository_client.h"
#include "cli/backup/restore_source.h"
#include "cli/standard_streams.h"
#include "common/concurrency/parallel.h"
#include "common/hash.h"
#include "common/json.h"
#include "query/filter.h"
#include "schema/schema_export.h"
#include "security/backup_keys.h"
#include "security/key_export.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct OpenedBackup {
  proto::RepositoryLocation location;
  std::shared_ptr<ObjectStore> store;
  BackupEntry entry;
};

Result<OpenedBackup> open_backup(const RepositorySourceOptions& options) {
  Result<proto::RepositoryLocation> location = resolve_repository(options.repository, /*may_create=*/false);
  DRIFTLESS_RETURN_IF_ERROR(location);
  Result<std::unique_ptr<ObjectStore>> store = open_repository(*location);
  DRIFTLESS_RETURN_IF_ERROR(store);
  return find_complete_backup(**store, options.backup_id).map([&](BackupEntry entry) {
    return OpenedBackup{std::move(*location), std::move(*store), std::move(entry)};
  });
}

std::string describe_backup(const BackupEntry& entry) {
  return fmt::format("the backup {} of {:%FT%TZ}", entry.id, fmt::gmtime(entry.manifest.start_time_s()));
}

// The latest backup has the present walls, and all revocations.
Status check_later_backups(const OpenedBackup& backup, const std::vector<BackupEntry>& entries) {
  const Result<std::vector<std::string>> unstarted_ids = list_unstarted_ids(*backup.store, {kManifestPrefix});
  DRIFTLESS_RETURN_IF_ERROR(unstarted_ids);
  std::string_view latest_id = backup.entry.id;
  for (auto entry = entries.rbegin(); entry != entries.rend() && entry->id > backup.entry.id; ++entry) {
    if (entry->stage == BackupStage::kDamaged ||
        parse_key_lines(entry->manifest.settings().key_lines()).has_invalid_wall) {
      return make_error(ErrorCode::kConflict, "the later backup {} is damaged", entry->id);
    }
    if (entry->stage == BackupStage::kComplete) {
      latest_id = entry->id;
      break;
    }
  }
  // A prune removes a complete backup only if it keeps a later one.
  for (auto id = unstarted_ids->rbegin(); id != unstarted_ids->rend() && *id > latest_id; ++id) {
    const Result<BackupEntry> entry = read_backup_entry(*backup.store, *id);
    DRIFTLESS_RETURN_IF_ERROR(entry);
    if (entry->stage == BackupStage::kComplete || entry->stage == BackupStage::kDamaged) {
      return make_error(ErrorCode::kConflict, "the later backup {0} lacks {1}{0}", *id, kStartPrefix);
    }
  }
  return {};
}

Result<proto::KeyList> read_keys(const OpenedBackup& backup, const RepositorySourceOptions& options) {
  ParsedKeys keys = parse_key_lines(backup.entry.manifest.settings().key_lines());
  for (const Error& error : keys.errors) {
    print_diagnostic("{}\n", make_printable(error.message));
  }
  DRIFTLESS_RETURN_IF_ERROR(check_backup_keys(keys, options.skips_invalid_keys));
  const Result<std::vector<BackupEntry>> entries = list_backups(*backup.store);
  DRIFTLESS_RETURN_IF_ERROR(entries);
  if (const Status status = check_later_backups(backup, *entries); !status) {
    if (status.error().code != ErrorCode::kConflict) {
      return tl::unexpected(status.error());
    }
    const std::string cause = status.error().message + ", so its walls and revocations are unknown";
    if (!options.ignores_damaged_backups) {
      return make_error(ErrorCode::kConflict, "{}: to restore without them, add --ignore-damaged-backups",
                        cause);
    }
    print_diagnostic("{}\n", cause);
  }
  std::set<std::string> revoked_hashes;
  for (const BackupEntry& entry : *entries) {
    const ParsedKeys other =
        parse_key_lines(entry.id > backup.entry.id ? entry.manifest.settings().key_lines() : "");
    for (const proto::ApiKey& key : other.list.keys()) {
      if (key.is_revoked()) {
        revoked_hashes.insert(key.secret_sha256());
      }
    }
  }
  for (proto::ApiKey& key : *keys.list.mutable_keys()) {
    key.set_is_revoked(key.is_revoked() || revoked_hashes.contains(key.secret_sha256()));
  }
  // The walls of the latest backup hold too, like its revocations.
  const auto found =
      std::ranges::find(entries->rbegin(), entries->rend(), BackupStage::kComplete, &BackupEntry::stage);
  const BackupEntry& latest = found == entries->rend() ? backup.entry : *found;
  ParsedKeys latest_keys = parse_key_lines(latest.manifest.settings().key_lines());
  for (const std::string& warning : add_lacking_walls(latest_keys.list, keys.list)) {
    print_diagnostic("{}\n", warning);
  }
  keys.list.mutable_walls()->Swap(latest_keys.list.mutable_walls());
  return std::move(keys.list);
}

uint64_t get_count(const json::object& reply, const char* name) {
  return reply.at(name).to_number<uint64_t>();
}

Status visit_backup_metadata(const OpenedBackup& backup, const std::function<void(std::string_view)>& visit) {
  const std::vector<PackPosition> positions = list_pack_positions(backup.entry.manifest);
  const auto visit_block = [&](const proto::BackupBlock& block, SpaceId /*space*/) {
    std::ranges::for_each(block.metadata(), std::cref(visit));
    return Status();
  };
  return backup.store->run_tasks(positions.size(), [&](size_t position) -> Status {
    const auto [shard, pack_index] = positions[position];
    const Result<proto::BackupShardIndex> index = read_shard_index(*backup.store, shard->index_name());
    DRIFTLESS_RETURN_IF_ERROR(index);
    // The restore names an index that lacks a pack.
    return std::cmp_less(pack_index, index->packs_size())
               ? visit_pack_blocks(*backup.store, index->packs(static_cast<int>(pack_index)), visit_block)
               : Status();
  });
}

// A restore with another filter is another restore.
uint64_t compute_restore_source_id(const json::object& request) {
  return hash_bytes(format_json(request)) | 1U;
}

Result<RestoreSource> create_source(const OpenedBackup& backup, const RepositorySourceOptions& options) {
  const proto::BackupManifestObject& manifest = backup.entry.manifest;
  Result<proto::KeyList> keys = read_keys(backup, options);
  DRIFTLESS_RETURN_IF_ERROR(keys);
  Result<Schema> schema = parse_schema(manifest.settings().schema());
  DRIFTLESS_RETURN_IF_ERROR(schema);
  Result<std::string> model_bytes = read_backup_model(*backup.store, manifest);
  DRIFTLESS_RETURN_IF_ERROR(model_bytes);
  const json::object request{{"backup", backup.entry.id}, {"filter", options.filter}};
  // Without kSkipOperator, the filter has the same matches, but may have stopped its restore.
  json::object strict_request = request;
  for (auto& [field, operators] : strict_request.at("filter").as_object()) {
    operators.as_object().erase(kSkipOperator);
  }
  RestoreSource source{
      .id = compute_restore_source_id(request),
      .resumable_id = strict_request == request ? 0 : compute_restore_source_id(strict_request),
      .space = format_space_id(SpaceId{manifest.space()}),
      .has_passages = options.filter.empty() && manifest.totals().passage_count() != 0,
      .model_bytes = std::move(*model_bytes),
      .schema = std::move(*schema),
      .keys = std::move(*keys),
      .visit_metadata = std::bind_front(visit_backup_metadata, backup)};
  if (!options.filter.empty()) {
    source.check_filter = [request, location = backup.location](GatewayClient& client) {
      return run_pack_steps(client, "verify", location, request).map([](const json::object& /*reply*/) {});
    };
  }
  source.restore_passages = [request, location = backup.location](GatewayClient& client,
                                                                  uint64_t attempt_id) {
    json::object step = request;
    step["attempt"] = std::to_string(attempt_id);
    return run_pack_steps(client, "restore", location, step).map([](const json::object& reply) {
      fmt::print("{} passages restored\n", get_count(reply, "restored"));
    });
  };
  return source;
}

}  // namespace

Result<RestoreSource> open_repository_source(const RepositorySourceOptions& options) {
  const Result<OpenedBackup> backup = open_backup(options);
  DRIFTLESS_RETURN_IF_ERROR(backup);
  const proto::BackupManifestObject& manifest = backup->entry.manifest;
  fmt::print("found {}: {} passages in space {}\n", describe_backup(backup->entry),
             manifest.totals().passage_count(), format_space_id(SpaceId{manifest.space()}));
  return create_source(*backup, options);
}

Status verify_repository_backup(RepositorySourceOptions options) {
  const Result<OpenedBackup> backup = open_backup(options);
  DRIFTLESS_RETURN_IF_ERROR(backup);
  const proto::BackupManifestObject& manifest = backup->entry.manifest;
  // The damage of another backup says nothing about this one.
  options.ignores_damaged_backups = true;
  DRIFTLESS_RETURN_IF_ERROR(create_source(*backup, options));
  const std::vector<PackPosition> positions = list_pack_positions(manifest);
  std::vector<Result<proto::BackupPackResponse>> results(positions.size());
  run_in_parallel(positions.size(), 1, [&](size_t index, size_t /*count*/) {
    proto::BackupPackRequest request;
    request.set_index_name(positions[index].shard->index_name());
    request.set_pack_index(positions[index].pack_index);
    results[index] = read_restore_batches(*backup->store, request);
  });
  uint64_t passage_count = 0;
  for (const Result<proto::BackupPackResponse>& result : results) {
    DRIFTLESS_RETURN_IF_ERROR(result);
    passage_count += result->passage_count();
  }
  fmt::print("verified {}: {} passages\n", describe_backup(backup->entry), passage_count);
  return {};
}

Status restore_missing(GatewayClient& client, const RepositorySourceOptions& options) {
  const Result<OpenedBackup> backup = open_backup(options);
  DRIFTLESS_RETURN_IF_ERROR(backup);
  DRIFTLESS_RETURN_IF_ERROR(client.send({.target = "/healthz"}));
  const Result<json::object> reply = run_pack_steps(client, "restore", backup->location,
                                                    {{"backup", backup->entry.id},
                                                     {"filter", options.filter},
                                                     {"only_missing", true},
                                                     {"allow_wall_removal", options.may_remove_walls}});
  DRIFTLESS_RETURN_IF_ERROR(reply);
  fmt::print("{} passages restored, of {} that match in {}\n", get_count(*reply, "restored"),
             get_count(*reply, "matched"), describe_backup(backup->entry));
  if (const uint64_t count = get_count(*reply, "changed"); count != 0) {
    fmt::print("{} passages stay deleted, because their documents have changed since\n", count);
  }
  std::vector<std::string> failures;
  if (const uint64_t count = get_count(*reply, "withheld"); count != 0) {
    failures.push_back(
        fmt::format("{} passages are not restored, because they were deleted with other metadata than the "
                    "backup has, or are attachments of an e-mail that is missing or has other walls, and may "
                    "have been behind a wall: use a later backup, or add --allow-wall-removal",
                    count));
  }
  if (const uint64_t count = get_count(*reply, "refused"); count != 0) {
    failures.push_back(
        fmt::format("{} passages are not restored, because their documents do not fit the schema, or are too "
                    "large for one write",
                    count));
  }
  return failures.empty() ? Status() : make_error(ErrorCode::kConflict, "{}", fmt::join(failures, ". "));
}

}  // namespace driftless
