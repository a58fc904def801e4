#include "replica/io/replica_owner.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <set>

#include "common/files/file.h"
#include "common/process_identity.h"
#include "common/random_id.h"
#include "storage/database_files.h"

namespace driftless {
namespace {

namespace fs = std::filesystem;

// The content of a process's "state" file. Truncating the first to the second needs no free disk space.
constexpr std::string_view kRunningContent = "end pending";
constexpr std::string_view kEndedContent = kRunningContent.substr(0, 3);

uint64_t get_process_id() {
  static const uint64_t process_id = generate_random_id();
  return process_id;
}

fs::path get_process_path(const fs::path& data_directory, uint64_t process_id, std::string_view state) {
  return data_directory / "database" / "processes" / fmt::format("{:016x}.{}", process_id, state);
}

// outcome is "stopped" for the process's own shutdown, and "superseded" for that of a successor in its
// directory.
void record_end(const fs::path& data_directory, uint64_t process_id, std::string_view outcome) {
  std::error_code error;
  // If this fails, only a copy with a surplus "running" file misses the record.
  resize_file(get_process_path(data_directory, process_id, "state"), kEndedContent.size(), error);
  rename(get_process_path(data_directory, process_id, "running"),
         get_process_path(data_directory, process_id, outcome), error);
  // A process that has never opened the database owns no replica.
  if (error && error != std::errc::no_such_file_or_directory) {
    spdlog::warn("cannot record the shutdown, so a copy of {} counts as that of a crashed node: {}",
                 data_directory.string(), error.message());
  }
}

// Both names exist if versions of the directory from before and after the end were copied over each other.
// The "state" file is then that of the version that was copied last, like the logs.
bool has_end_record(const fs::path& data_directory, uint64_t process_id, std::string_view outcome) {
  std::error_code error;
  return exists(get_process_path(data_directory, process_id, outcome), error) &&
         ((!exists(get_process_path(data_directory, process_id, "running"), error) && !error) ||
          read_file(get_process_path(data_directory, process_id, "state")).value_or("") == kEndedContent);
}

proto::Predecessor inspect_owner(const fs::path& data_directory, const proto::ReplicaOwner& owner,
                                 int64_t birth_time_ns) {
  proto::Predecessor predecessor;
  predecessor.set_incarnation(owner.incarnation());
  predecessor.set_is_copy(owner.birth_time_ns() != 0 && birth_time_ns != 0 &&
                          owner.birth_time_ns() != birth_time_ns &&
                          !has_end_record(data_directory, owner.process_id(), "superseded"));
  const ProcessIdentity process{owner.pid(), owner.start_token()};
  if (has_end_record(data_directory, owner.process_id(), "stopped")) {
    predecessor.set_state(proto::Predecessor::STATE_SHUT_DOWN);
  } else if (owner.pid_namespace().empty() || owner.pid_namespace() != identify_pid_namespace()) {
    predecessor.set_state(proto::Predecessor::STATE_UNKNOWN);
  } else if (process.pid == getpid() || has_exited(process)) {
    predecessor.set_state(proto::Predecessor::STATE_EXITED);
  } else if (is_running(process)) {
    predecessor.set_is_copy(true);  // It would hold the lock of its own directory.
  }
  return predecessor;
}

proto::ReplicaOwner describe_process(const Database& database) {
  proto::ReplicaOwner owner;
  owner.set_pid_namespace(identify_pid_namespace());
  owner.set_process_id(get_process_id());
  owner.set_pid(getpid());
  owner.set_start_token(identify_process(getpid()).start_token);
  owner.set_birth_time_ns(database.get_birth_time_ns());
  return owner;
}

// A crashed process owns its replicas until a successor has logged a new epoch. If it ran in this very
// directory, a copy from now on has all that a restart here would find.
void supersede_crashed_process(const fs::path& data_directory, const fs::path& running_path) {
  proto::ReplicaOwner process;
  if (!process.ParseFromString(read_file(running_path).value_or("")) ||
      !Database::has_birth_time(running_path.parent_path().parent_path(), process.birth_time_ns())) {
    return;
  }
  // record_end would validate a surplus "stopped" file too.
  if (std::error_code error;
      !exists(get_process_path(data_directory, process.process_id(), "stopped"), error) && !error &&
      !inspect_owner(data_directory, process, process.birth_time_ns()).is_copy()) {
    record_end(data_directory, process.process_id(), "superseded");
  }
}

}  // namespace

Status record_owner(Database& database, ShardId shard, const proto::ReplicaReport& report) {
  proto::ReplicaOwner owner = describe_process(database);
  owner.set_incarnation(report.incarnation());
  *owner.mutable_predecessor() = report.predecessor();
  return database.write_owner(shard, owner);
}

Status prepare_shutdown_record(const fs::path& data_directory, const Database& database,
                               std::span<const ShardId> shards) {
  const fs::path path = get_process_path(data_directory, get_process_id(), "running");
  std::set<fs::path> retained_stems{path.stem()};
  for (const ShardId shard : shards) {
    const auto owner = database.read_owner(shard);
    DRIFTLESS_RETURN_IF_ERROR(owner);
    if (*owner) {
      retained_stems.insert(get_process_path(data_directory, (*owner)->process_id(), "running").stem());
    }
  }
  std::error_code ignored;  // The write reports a missing directory, and a surplus file is harmless.
  create_directory(path.parent_path(), ignored);
  for (fs::directory_iterator entry(path.parent_path(), ignored); entry != end(entry);
       entry.increment(ignored)) {
    if (!retained_stems.contains(entry->path().stem())) {
      std::ignore = remove_database_entry(path.parent_path().parent_path(), entry->path());
    }
  }
  DRIFTLESS_RETURN_IF_ERROR(
      write_file_atomically(get_process_path(data_directory, get_process_id(), "state"), kRunningContent));
  return write_file_atomically(path, describe_process(database).SerializeAsString());
}

void record_shutdown(const fs::path& data_directory) {
  const fs::path own_path = get_process_path(data_directory, get_process_id(), "running");
  std::error_code ignored;
  for (fs::directory_iterator entry(own_path.parent_path(), ignored); entry != end(entry);
       entry.increment(ignored)) {
    if (entry->path().extension() == own_path.extension() && entry->path() != own_path) {
      supersede_crashed_process(data_directory, entry->path());
    }
  }
  record_end(data_directory, get_process_id(), "stopped");
}

Result<proto::Predecessor> inspect_predecessor(const fs::path& data_directory, const Database& database,
                                               ShardId shard) {
  return database.read_owner(shard).map([&](const std::optional<proto::ReplicaOwner>& owner) {
    return owner ? inspect_owner(data_directory, *owner, database.get_birth_time_ns()) : proto::Predecessor();
  });
}

}  // namespace driftless
