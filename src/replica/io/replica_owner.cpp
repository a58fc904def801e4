#include "replica/io/replica_owner.h"

#include <unistd.h>

#include "common/process_identity.h"

namespace driftless {
namespace {

proto::Predecessor inspect_owner(const proto::ReplicaOwner& owner, int64_t birth_time_ns) {
  proto::Predecessor predecessor;
  predecessor.set_incarnation(owner.incarnation());
  predecessor.set_is_copy(owner.birth_time_ns() != 0 && birth_time_ns != 0 &&
                          owner.birth_time_ns() != birth_time_ns);
  const ProcessIdentity process{owner.pid(), owner.start_token()};
  if (owner.has_shut_down()) {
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

}  // namespace

Status record_owner(Database& database, ShardId shard, Incarnation incarnation) {
  proto::ReplicaOwner owner;
  owner.set_incarnation(incarnation);
  owner.set_pid_namespace(identify_pid_namespace());
  owner.set_pid(getpid());
  owner.set_start_token(identify_process(getpid()).start_token);
  owner.set_birth_time_ns(database.get_birth_time_ns());
  return database.write_owner(shard, owner);
}

Status record_shutdown(Database& database, ShardId shard, Incarnation incarnation) {
  return database.read_owner(shard).and_then([&](std::optional<proto::ReplicaOwner> owner) {
    if (!owner || owner->incarnation() != incarnation) {
      return Status();
    }
    owner->set_has_shut_down(true);
    return database.write_owner(shard, *owner);
  });
}

Result<proto::Predecessor> inspect_predecessor(const Database& database, ShardId shard) {
  return database.read_owner(shard).map([&](const std::optional<proto::ReplicaOwner>& owner) {
    return owner ? inspect_owner(*owner, database.get_birth_time_ns()) : proto::Predecessor();
  });
}

}  // namespace driftless
