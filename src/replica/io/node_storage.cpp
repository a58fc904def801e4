#include "replica/io/node_storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/files/file.h"
#include "common/random_id.h"
#include "replica/io/damaged_databases.h"
#include "replica/io/replica_owner.h"
#include "replication/configuration.h"
#include "storage/database_files.h"

namespace driftless {
namespace {

constexpr size_t kCopyChunkBytes = size_t{1} << 20;
// A copy for the operator must not take the space that the running replicas need.
constexpr uint64_t kMinQuarantineFreeBytes = uint64_t{512} << 20;

// Empty files in a database's directory.
constexpr std::string_view kSuspectMarker = "suspect";
constexpr std::string_view kUnknownHistoryMarker = "unknown-history";

bool has_marker(const std::filesystem::path& path) {
  std::error_code ignored;
  return exists(path, ignored);
}

bool is_file_missing(const std::filesystem::path& path) {
  std::error_code error;
  return !exists(path, error) && !error;
}

std::filesystem::path get_differing_root(const std::filesystem::path& data_directory) {
  return data_directory / "database.differing";
}

Status remove_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (remove_all(directory, error); error) {
    return make_error(ErrorCode::kIoError, "cannot delete {}: {}", directory.string(), error.message());
  }
  return sync_directory(directory.parent_path());
}

// For a marker whose loss only repeats or delays work.
void update_marker(const std::filesystem::path& path, bool is_set) {
  if (const Status status = is_set ? write_file_atomically(path, "") : remove_directory(path); !status) {
    spdlog::warn("cannot update a marker: {}", status.error().message);
  }
}

// Whether the directory has a table or a write-ahead log, or cannot be listed.
bool may_hold_rows(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    const std::filesystem::path name = entry->path().filename();
    if ((name.extension() == ".sst" || name.extension() == ".log") && is_database_entry(name)) {
      return true;
    }
  }
  return static_cast<bool>(error);
}

Status check_free_space(const std::filesystem::path& data_directory) {
  std::error_code ignored;  // An error gives the maximum.
  if (const uint64_t free_bytes = space(data_directory, ignored).available;
      free_bytes < kMinQuarantineFreeBytes) {
    return make_error(ErrorCode::kIoError, "too little disk space: free_bytes={}, minimum={}", free_bytes,
                      kMinQuarantineFreeBytes);
  }
  return {};
}

// Every release after 0.1.0 creates `synced` when it opens a database.
Status mark_unknown_history(const std::filesystem::path& directory) {
  const bool is_of_first_release =
      !is_file_missing(directory) && is_file_missing(directory / "synced") && may_hold_rows(directory);
  return is_of_first_release ? write_file_atomically(directory / kUnknownHistoryMarker, "") : Status();
}

// Release 0.1.0 did not record when a shard continued from old disks, so a replica that it wrote last may
// hold the only copy of a write. True for its databases until an opening finds that each replica has
// rejoined.
bool has_unknown_history(const std::filesystem::path& database_directory) {
  return has_marker(database_directory / kUnknownHistoryMarker);
}

// A replica that has logged an entry of a current epoch has lost nothing to a recovery.
bool has_rejoined(const Database& database, ShardId shard) {
  return database.read_owner(shard).value_or(std::nullopt).has_value();
}

// check_progress runs before each chunk, and its error ends the copy.
Status copy_shard(
    const ShardStore& store, Database& destination, const std::atomic<bool>& is_stopped,
    Callback<Status()> check_progress = [] { return Status(); }) {
  const std::unique_ptr<SnapshotReader> reader = store.create_snapshot_reader();
  return destination.install_snapshot(store.get_shard(), [&]() -> Result<proto::SnapshotChunk> {
    if (is_stopped) {
      return make_error(ErrorCode::kUnavailable, "the node is stopping");
    }
    return check_progress().and_then([&] { return reader->read_chunk(kCopyChunkBytes); });
  });
}

// Copies the entries that are published but not applied, as after a power loss. They may be acknowledged, and
// the published position is what shows a fork.
Status copy_published_entries(ShardLog& source, ShardLog& destination) {
  const Result<StoredReplicaState> state = source.load_state();
  DRIFTLESS_RETURN_IF_ERROR(state);
  DRIFTLESS_RETURN_IF_ERROR(destination.load_state());
  for (LogPosition position = state->applied_position + 1; position <= state->published_position;
       ++position) {
    const Result<LogSlice> slice =
        source.read_entries({.first_position = position, .last_position = position});
    DRIFTLESS_RETURN_IF_ERROR(slice);
    DRIFTLESS_RETURN_IF_ERROR(destination.write_entries(*slice));
    DRIFTLESS_RETURN_IF_ERROR(
        destination.write_published_position({Epoch{slice->entries.back()->epoch()}, position}));
  }
  return {};
}

}  // namespace

std::filesystem::path get_database_path(const std::filesystem::path& data_directory) {
  return data_directory / "database";
}

bool is_node_redundant(const ClusterView& view, std::string_view node_name) {
  return std::ranges::all_of(
      view.assignments, [&](const auto& entry) { return is_replica_redundant(entry.second, node_name); });
}

bool is_replica_redundant(const proto::ShardAssignment& assignment, std::string_view node_name) {
  return assignment.configuration().forked_node() != node_name &&
         std::ranges::count(list_serving_nodes(assignment.configuration()), node_name) == 0;
}

std::set<ShardId> find_damaged_shards(Database& database, std::span<const ShardId> shards) {
  std::set<ShardId> damaged_shards;
  for (const ShardId shard : shards) {
    const auto state = database.open_shard(shard)
                           .and_then([](const std::shared_ptr<ShardStore>& store) {
                             return store->create_view()
                                 ->visit_records({}, [](PassageRecord& /*record*/) { return true; })
                                 .and_then([&] { return store->check_text_rows(); });
                           })
                           .and_then([&] { return database.open_log(shard)->load_state(); });
    if (!state && state.error().code == ErrorCode::kCorruption) {
      spdlog::error("shard {}: the replica stays closed until the shard has a majority without it: {}",
                    to_underlying(shard), state.error().message);
      damaged_shards.insert(shard);
    }
  }
  return damaged_shards;
}

std::map<ShardId, ClosedLog> read_closed_logs(const std::filesystem::path& data_directory,
                                              const Database& database, const std::set<ShardId>& shards) {
  std::map<ShardId, ClosedLog> logs;
  for (const ShardId shard : shards) {
    Result<StoredReplicaState> state = database.open_log(shard)->load_state();
    const Result<proto::Predecessor> predecessor = inspect_predecessor(data_directory, database, shard);
    if (!state || !predecessor || database.is_shard_disputed(shard).value_or(true)) {
      continue;
    }
    state->predecessor = *predecessor;
    if (const std::optional<ClosedLog> log = summarize_closed_log(*state)) {
      logs[shard] = *log;
    }
  }
  return logs;
}

std::set<ShardId> list_shards_with_packs(const std::filesystem::path& database_directory,
                                         uint32_t shard_count) {
  std::set<ShardId> shards;
  for (uint32_t number = 0; number < shard_count; ++number) {
    if (!PackFiles(database_directory, ShardId{number}).is_empty()) {
      shards.insert(ShardId{number});
    }
  }
  return shards;
}

std::set<ShardId> list_pending_handovers(const std::filesystem::path& data_directory, uint32_t shard_count) {
  const std::filesystem::path directory = get_quarantine_path(data_directory);
  return is_file_missing(directory) || is_quarantine_handed_over(data_directory)
             ? std::set<ShardId>()
             : list_shards_with_packs(directory, shard_count);
}

bool has_suspect_marker(const std::filesystem::path& data_directory) {
  return has_marker(get_database_path(data_directory) / kSuspectMarker);
}

void set_suspect_marker(const std::filesystem::path& data_directory, bool is_set) {
  update_marker(get_database_path(data_directory) / kSuspectMarker, is_set);
}

std::vector<std::pair<PackFiles, HandoverPeers>> plan_pack_handover(
    const std::filesystem::path& database_directory, const ClusterView& view,
    const std::set<ShardId>& shards) {
  std::vector<std::pair<PackFiles, HandoverPeers>> replicas;
  for (const ShardId shard : shards) {
    if (view.shard_map.is_removed(shard)) {
      continue;
    }
    const auto assignment = view.assignments.find(shard);
    const proto::ShardConfiguration& configuration = assignment == view.assignments.end()
                                                         ? proto::ShardConfiguration::default_instance()
                                                         : assignment->second.configuration();
    std::vector<std::string> nodes = list_serving_nodes(configuration);
    // The primary is the source of the snapshot that follows.
    std::ranges::stable_partition(nodes, [&](const auto& node) { return node == configuration.primary(); });
    HandoverPeers peers;
    for (const std::string& node : nodes) {
      if (const proto::Member* peer = view.find_member(node)) {
        peers.addresses.push_back(get_peer_address(*peer));
      }
    }
    replicas.emplace_back(PackFiles(database_directory, shard), std::move(peers));
  }
  return replicas;
}

Result<std::unique_ptr<Database>> open_node_database(const ReplicaHostOptions& options,
                                                     const std::string& cluster_id, bool should_quarantine,
                                                     DatabaseHooks hooks) {
  const std::filesystem::path directory = get_database_path(options.data_directory);
  if (should_quarantine) {
    DRIFTLESS_RETURN_IF_ERROR(quarantine_directory(directory));
  }
  DRIFTLESS_RETURN_IF_ERROR(mark_unknown_history(directory));
  hooks.migration = options.migration;
  Result<std::unique_ptr<Database>> database = Database::open(directory, std::move(hooks));
  DRIFTLESS_RETURN_IF_ERROR(database);
  DRIFTLESS_RETURN_IF_ERROR((*database)->claim_identity(cluster_id, options.name));
  if (has_unknown_history(directory)) {
    const Result<std::vector<ShardId>> shards = (*database)->list_shards();
    if (shards && std::ranges::all_of(*shards, std::bind_front(has_rejoined, std::cref(**database)))) {
      update_marker(directory / kUnknownHistoryMarker, false);
    }
  }
  return database;
}

void copy_intact_shards(const ReplicaHostOptions& options, const std::string& cluster_id, Database& database,
                        const std::atomic<bool>& is_stopped) {
  const auto source = Database::open(get_quarantine_path(options.data_directory),
                                     {.may_skip_damaged_tables = true, .migration = options.migration});
  if (!source || !(*source)->claim_identity(cluster_id, options.name)) {
    return;
  }
  for (const ShardId shard : (*source)->list_shards().value_or(std::vector<ShardId>())) {
    if ((*source)->is_shard_disputed(shard).value_or(false)) {
      continue;
    }
    bool has_all_texts = false;
    // The mark outlasts the snapshot, whose sync makes it durable.
    const Status status =
        database.set_unconfirmed_copy(shard, (*source)->is_unconfirmed_copy(shard).value_or(true))
            .and_then([&] { return (*source)->open_shard(shard); })
            .and_then([&](const std::shared_ptr<ShardStore>& store) {
              return copy_shard(*store, database, is_stopped).map([&] {
                has_all_texts = store->list_damaged_texts(0).empty();
              });
            });
    if (!status) {
      spdlog::error("shard {}: the replica is rebuilt from other nodes: {}", to_underlying(shard),
                    status.error().message);
      continue;
    }
    if (const Status copied =
            copy_published_entries(*(*source)->open_log(shard), *database.open_log(shard)).and_then([&] {
              return database.sync_logs();
            });
        !copied) {
      spdlog::error("shard {}: the copy lacks the unapplied entries of the log: {}", to_underlying(shard),
                    copied.error().message);
    }
    if (has_all_texts) {
      (*source)->share_shard_files(shard, database);
    }
  }
}

void quarantine_shard(const std::filesystem::path& data_directory, const ShardStore& store,
                      const std::atomic<bool>& is_stopped) {
  const uint32_t shard = to_underlying(store.get_shard());
  const std::filesystem::path directory =
      get_differing_root(data_directory) / fmt::format("{}-{:016x}", shard, generate_random_id());
  spdlog::error("shard {}: moving the differing replica to {}, and rebuilding it", shard, directory.string());
  const Status status =
      check_free_space(data_directory)
          .and_then([&] { return Database::open(directory); })
          .and_then([&](const std::unique_ptr<Database>& copy) {
            return copy_shard(store, *copy, is_stopped, std::bind_front(check_free_space, data_directory));
          });
  if (!status) {
    spdlog::error("shard {}: cannot keep a copy of the differing replica: {}", shard, status.error().message);
    std::ignore = remove_directory(directory);
  }
}

Status retain_unproven_replica(const std::filesystem::path& data_directory, const Database& database,
                               const ShardStore& store, const std::atomic<bool>& is_stopped) {
  const ShardId shard = store.get_shard();
  if (!has_unknown_history(get_database_path(data_directory)) || has_rejoined(database, shard) ||
      store.get_state().applied_position() == 0) {
    return {};
  }
  const std::filesystem::path directory = make_retained_path(data_directory);
  Status status =
      check_free_space(data_directory)
          .and_then([&] { return Database::open(directory); })
          .and_then([&](const std::unique_ptr<Database>& copy) {
            return copy_shard(store, *copy, is_stopped, std::bind_front(check_free_space, data_directory))
                .and_then(
                    [&] { return copy_published_entries(*database.open_log(shard), *copy->open_log(shard)); })
                .and_then([&] { return copy->sync(); });
          });
  if (!status) {
    std::ignore = remove_directory(directory);
    return status;
  }
  spdlog::error(
      "shard {}: the replica of release 0.1.0 may hold acknowledged writes that no other node has, so it is "
      "kept in {}",
      to_underlying(shard), directory.string());
  return {};
}

Status remove_differing_replicas(const std::filesystem::path& data_directory) {
  return remove_directory(get_differing_root(data_directory));
}

}  // namespace driftless
