#include "gateway/backup/pack_steps.h"

#include <ranges>

#include "backup/catalog.h"
#include "backup/restore_batches.h"
#include "common/json.h"
#include "gateway/backup/missing_passages.h"
#include "gateway/backup/restore_steps.h"
#include "gateway/schema/field_existence.h"
#include "gateway/schema/schema_access.h"
#include "gateway/selection/shard_selection.h"
#include "schema/schema_export.h"
#include "security/backup_keys.h"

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

// A restore of missing passages reads the backup again if it has deferred an attachment, whose e-mails may be
// in any pack. The number that the client gets is (2 * pass_index + has_deferral) * pack_count + pack, so the
// end of a pass with a deferral is the start of the next pass.
struct PackCursor {
  static PackCursor decode_number(size_t number, size_t pack_count) {
    if (pack_count == 0) {
      return {.pack = number};
    }
    const size_t offset = number % (2 * pack_count);
    const bool has_deferral = offset > pack_count;
    return {number / (2 * pack_count), has_deferral, has_deferral ? offset - pack_count : offset};
  }

  size_t pass_index = 0;
  bool has_deferral = false;
  size_t pack = 0;
};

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

  // Returns whether the filter matches a passage. It does not end with the step.
  Task<Result<bool>> find_match() {
    stops_at_match_ = true;
    for (size_t cursor = 0; cursor < positions_.size() && !has_match_;) {
      const Result<json::object> reply = co_await process_packs(cursor);
      if (!reply || has_client_left(connection_)) {
        co_return reply ? make_error(ErrorCode::kUnavailable, "the client has closed its connection")
                        : tl::unexpected(reply.error());
      }
      cursor = reply->at("cursor").to_number<size_t>();
    }
    co_return has_match_;
  }

  Task<Result<json::object>> process_packs(size_t cursor_number) {
    const size_t pack_count = positions_.size();
    const PackCursor start = PackCursor::decode_number(cursor_number, pack_count);
    const size_t max_pass_index =
        step_.purpose == proto::BackupPackRequest::RESTORE_MISSING ? AttachmentRules::kLastPassIndex : 0;
    if (cursor_number > (2 * max_pass_index + 1) * pack_count) {
      co_return make_error(ErrorCode::kInvalidArgument, "cursor is {}, but the backup has {} packs",
                           cursor_number, pack_count);
    }
    const size_t first_pack = start.pack;
    pass_index_ = start.pass_index;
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
    const bool has_deferral = start.has_deferral || counts.deferred != 0;
    const size_t end_number = (2 * pass_index_ + (has_deferral ? 3 : 1)) * pack_count;
    cursor += (2 * pass_index_ + (has_deferral ? 1 : 0)) * pack_count;
    co_return json::object{
        {"backup", backup_id_},      {"finished", cursor == end_number}, {"cursor", cursor},
        {"pack_count", end_number},  {"matched", counts.matched},        {"restored", counts.restored},
        {"changed", counts.changed}, {"withheld", counts.withheld},      {"refused", counts.refused}};
  }

 private:
  Task<Status> process_next_packs() {
    while (!has_failed_ && !(stops_at_match_ && has_match_) && next_pack_ < positions_.size()) {
      const size_t pack = next_pack_++;
      const Result<RestoreCounts> counts = co_await process_pack(pack);
      if (!counts) {
        has_failed_ = true;
        co_return tl::unexpected(counts.error());
      }
      counts_[pack] = *counts;
      has_match_ |= counts->matched != 0;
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
    RestoreCounts counts;
    if (pass_index_ == 0) {
      counts = {.matched = response->matched_count(), .refused = response->oversized_count()};
    }
    const AttachmentRules attachments{step_.wall_guard.get(), pass_index_};
    proto::MissingRestore conditions;
    conditions.set_may_remove_walls(step_.may_remove_walls);
    if (is_own_backup_) {
      conditions.set_backup_version(response->last_version());
    }
    for (proto::RestoreBatch& restore : *response->mutable_batches()) {
      Task<Result<RestoreCounts>> write =
          step_.purpose == proto::BackupPackRequest::RESTORE_ALL
              ? write_whole_batch(restore)
              : restore_missing_passages(access_.context, restore, conditions, attachments, connection_);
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
  bool has_match_ = false;
  bool stops_at_match_ = false;
  size_t pass_index_ = 0;
  std::map<size_t, RestoreCounts> counts_;  // By the position of each finished pack.
};

// The checks of a restore that need no pack. An invalid key has to be left out, so it fails a verification.
Status check_backup_settings(ObjectStore& store, const proto::BackupManifestObject& manifest) {
  const ParsedKeys keys = parse_key_lines(manifest.settings().key_lines());
  if (const Status status = check_backup_keys(keys, /*skips_invalid_keys=*/false); !status) {
    return make_error(ErrorCode::kConflict, "{}. `driftless restore --verify-only` names the causes",
                      status.error().message);
  }
  return read_backup_model(store, manifest).map([](const std::string& /*bytes*/) {});
}

// Returns the declarations that the cluster has during a restore of the backup.
SchemaPointer merge_schemas(const Schema& backup_schema, const Schema& cluster_schema) {
  auto declarations = backup_schema.get_declarations();
  declarations.insert(cluster_schema.get_declarations().begin(), cluster_schema.get_declarations().end());
  const auto values = std::views::values(declarations);
  return std::make_shared<const Schema>(0, std::vector(values.begin(), values.end()));
}

// Fails with kInvalidArgument if an undeclared field of the filter is unknown to the backup, and in a live
// cluster to that too.
Task<Status> check_filter_fields(const RepositoryAccess& access, const ApiRequest& request,
                                 const PackStep& step, const BackupEntry& backup,
                                 const Schema& backup_schema) {
  for (const UndeclaredField& field : step.undeclared_fields) {
    if (backup_schema.find_declaration(field.name) != nullptr) {
      continue;
    }
    if (step.purpose == proto::BackupPackRequest::RESTORE_MISSING) {
      std::vector<UndeclaredField> fields(1, field);
      const Status status = co_await check_fields_exist(access.context, std::move(fields));
      if (status) {
        continue;
      }
      if (status.error().code != ErrorCode::kInvalidArgument) {
        co_return status;
      }
    }
    const PackStep search{.filter = field.format_existence_filter()};
    PackRun run(access, request, search, backup);
    const Result<bool> exists = co_await run.find_match();
    if (!exists) {
      co_return tl::unexpected(exists.error());
    }
    if (!*exists) {
      co_return make_error(
          ErrorCode::kInvalidArgument,
          "no passage of the backup {} has the field \"{}\", and it is not declared: correct the name",
          backup.id, abbreviate_text(field.name, 80));
    }
  }
  co_return Status();
}

}  // namespace

Task<Result<json::object>> run_pack_step(const RepositoryAccess& access, const ApiRequest& request,
                                         PackStep step) {
  Result<SchemaPointer> cluster_schema = nullptr;
  if (!step.unbound_filter.is_null()) {
    cluster_schema = co_await read_schema(access.context);
  }
  if (!cluster_schema) {
    co_return tl::unexpected(cluster_schema.error());
  }
  SchemaPointer backup_schema;
  const auto prepare_step = [&](const proto::BackupManifestObject& manifest) -> Status {
    Result<Schema> schema = parse_schema(manifest.settings().schema());
    DRIFTLESS_RETURN_IF_ERROR(schema);
    backup_schema = std::make_shared<const Schema>(std::move(*schema));
    if (step.unbound_filter.is_null()) {
      const bool is_first_check = step.purpose == proto::BackupPackRequest::VERIFY && !step.cursor;
      return is_first_check ? check_backup_settings(access.store, manifest) : Status();
    }
    FilterBinder binder(merge_schemas(*backup_schema, **cluster_schema));
    return binder.bind_filter(step.unbound_filter).map([&](std::string filter) {
      step.filter = std::move(filter);
      step.undeclared_fields = binder.get_undeclared_fields();
      // A declaration of the cluster alone does not show that the backup has the field.
      for (const json::key_value_pair& declared : binder.get_field_types()) {
        step.undeclared_fields.push_back({std::string(declared.key())});
      }
    });
  };
  const auto find_backup = [&] {
    Result<BackupEntry> found =
        find_complete_backup(access.store, step.backup_id).and_then([&](BackupEntry entry) {
          return prepare_step(entry.manifest).map([&] { return std::move(entry); });
        });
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
  if (step.purpose == proto::BackupPackRequest::RESTORE_MISSING && step.wall_guard &&
      !is_backup_of_this_cluster(access, *backup)) {
    co_return make_error(
        ErrorCode::kConflict,
        "the backup {} is of another cluster, which may have put its passages behind a wall since: "
        "to restore them anyway, add --allow-wall-removal",
        backup->id);
  }
  if (!step.cursor) {
    const Status status = co_await check_filter_fields(access, request, step, *backup, *backup_schema);
    if (!status) {
      co_return tl::unexpected(status.error());
    }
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
