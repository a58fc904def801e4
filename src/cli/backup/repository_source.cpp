#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>

#include "backup/catalog.h"
#include "backup/restore_batches.h"
#include "cli/backup/repository_client.h"
#include "cli/backup/restore_source.h"
#include "cli/standard_streams.h"
#include "common/concurrency/parallel.h"
#include "common/hash.h"
#include "common/json.h"
#include "security/backup_keys.h"
#include "security/key_export.h"

namespace driftless {
namespace {

namespace json = boost::json;

struct OpenedBackup {
  proto::RepositoryLocation location;
  std::unique_ptr<ObjectStore> store;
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

Result<proto::KeyList> read_keys(const OpenedBackup& backup) {
  ParsedKeys keys = parse_key_lines(backup.entry.manifest.settings().key_lines());
  if (!keys.errors.empty()) {
    return tl::unexpected(keys.errors.front());
  }
  const Result<std::vector<BackupEntry>> entries = list_backups(*backup.store);
  DRIFTLESS_RETURN_IF_ERROR(entries);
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

}  // namespace

Result<RestoreSource> open_repository_source(const RepositorySourceOptions& options) {
  const Result<OpenedBackup> backup = open_backup(options);
  DRIFTLESS_RETURN_IF_ERROR(backup);
  const proto::BackupManifestObject& manifest = backup->entry.manifest;
  Result<proto::KeyList> keys = read_keys(*backup);
  DRIFTLESS_RETURN_IF_ERROR(keys);
  Result<std::string> model_bytes = read_backup_model(*backup->store, manifest);
  DRIFTLESS_RETURN_IF_ERROR(model_bytes);
  fmt::print("found {}: {} passages in space {}\n", describe_backup(backup->entry),
             manifest.totals().passage_count(), format_space_id(SpaceId{manifest.space()}));
  const json::object request{{"backup", backup->entry.id}, {"filter", options.filter}};
  return RestoreSource{
      // A restore with another filter is another restore.
      .id = hash_bytes(format_json(request)) | 1U,
      .space = format_space_id(SpaceId{manifest.space()}),
      .has_passages = options.filter.empty() && manifest.totals().passage_count() != 0,
      .model_bytes = std::move(*model_bytes),
      .schema_text = manifest.settings().schema(),
      .keys = std::move(*keys),
      .restore_passages = [request, location = backup->location](GatewayClient& client, uint64_t attempt_id) {
        json::object step = request;
        step["attempt"] = std::to_string(attempt_id);
        return run_pack_steps(client, "restore", location, step).map([](const json::object& reply) {
          fmt::print("{} passages restored\n", get_count(reply, "restored"));
        });
      }};
}

Status verify_repository_backup(const RepositorySourceOptions& options) {
  const Result<OpenedBackup> backup = open_backup(options);
  DRIFTLESS_RETURN_IF_ERROR(backup);
  const proto::BackupManifestObject& manifest = backup->entry.manifest;
  DRIFTLESS_RETURN_IF_ERROR(read_backup_model(*backup->store, manifest));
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
                    "backup has, and may "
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
