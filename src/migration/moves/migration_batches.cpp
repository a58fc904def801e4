#include "migration/moves/migration_batches.h"

#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "replication/batch_compression.h"

namespace driftless {

std::string encode_migration_deletes(std::span<const PassageRecord> records) {
  proto::WriteBatch write;
  write.set_migration_version_floor(0);
  for (const PassageRecord& record : records) {
    proto::Mutation& mutation = *write.add_mutations();
    mutation.set_id(record.id);
    mutation.set_is_delete(true);
    mutation.mutable_condition()->mutable_if_match()->add_versions(record.version);
  }
  return encode_write_payload(std::move(write));
}

void propose_unless_closed(ReplicaHost& host, ShardId shard, std::string payload, Duration timeout,
                           Callback<void(Status)> on_applied) {
  ReplicaDriver* driver = host.find_replica(shard);
  if (driver == nullptr || !driver->is_primary()) {
    on_applied(
        make_error(ErrorCode::kNotPrimary, "this node is not the primary of shard {}", to_underlying(shard)));
    return;
  }
  // The fence applies what earlier primaries have logged. This one's steps cannot get between the check and
  // the proposal.
  driver->fence([driver, shard, deadline = Clock::now() + timeout, payload = std::move(payload),
                 on_applied = std::move(on_applied)](const Result<ReplicaDataPointer>& data) mutable {
    if (!data) {
      on_applied(tl::unexpected(data.error()));
    } else if (is_closed(parse_migration_state(*(*data)->store->share_state()))) {
      on_applied(make_error(ErrorCode::kUnavailable, "shard {} has not begun the next attempt of the copy",
                            to_underlying(shard)));
    } else {
      driver->propose(std::move(payload), deadline,
                      [on_applied = std::move(on_applied)](const Result<AppliedWrite>& outcome) mutable {
                        on_applied(outcome.map([](const AppliedWrite& /*write*/) {}));
                      });
    }
  });
}

}  // namespace driftless
