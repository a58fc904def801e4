#include "migration/moves/damaged_passage_service.h"

#include "migration/moves/migration_batches.h"
#include "migration/moves/protocol.h"
#include "migration/moves/stored_state.h"
#include "replica/replica_host.h"

namespace driftless {
namespace {

using Request = proto::MigrationDeleteRequest;
using Response = proto::MigrationDeleteResponse;

constexpr std::chrono::seconds kProposalTimeout{10};

Result<ReplicaDriver*> find_primary(const ReplicaHost& host, uint32_t shard) {
  ReplicaDriver* driver = host.find_replica(ShardId{shard});
  if (driver == nullptr || !driver->is_primary() || !driver->get_data()) {
    return make_error(ErrorCode::kNotPrimary, "this node is not the primary of shard {}", shard);
  }
  return driver;
}

// Returns the payload of the entry.
Result<std::string> encode_deletion(const ShardStore& store, std::string_view id) {
  const std::shared_ptr<const ShardView> view = store.create_view();
  const Result<std::optional<PassageRecord>> record = view->find_record(id);
  DRIFTLESS_RETURN_IF_ERROR(record);
  const proto::MigrationState state = parse_migration_state(view->get_state());
  if (!*record || !may_delete_passage(state, (*record)->version) || view->read_texts({&**record, 1})) {
    return make_error(ErrorCode::kInvalidArgument, "the passage does not block the migration");
  }
  if (!accepts_delete_step(state)) {
    return encode_migration_deletes({&**record, 1});
  }
  proto::MigrationStep step;
  step.mutable_delete_damaged()->set_version((*record)->version);
  proto::LogRecord entry;
  entry.set_migration_step(step.SerializeAsString());
  return entry.SerializeAsString();
}

// The step has no effect if the copy has passed the passage meanwhile. Once the shard is sealed, the sweep
// may have deleted it instead.
Result<Response> confirm_deletion(const ShardStore& store, std::string_view id) {
  const std::shared_ptr<const ShardView> view = store.create_view();
  const Result<std::optional<PassageRecord>> record = view->find_record(id);
  DRIFTLESS_RETURN_IF_ERROR(record);
  const proto::MigrationState state = parse_migration_state(view->get_state());
  if (*record || state.stage() >= proto::MIGRATION_SWEEPING) {
    return make_error(ErrorCode::kInvalidArgument, "the passage no longer blocks the migration");
  }
  Response response;
  response.set_version(state.frozen_version());
  return response;
}

}  // namespace

void DamagedPassageService::register_methods(RpcServer& server) {
  server.register_method<Request, Response>([this](const Request& request, Responder<Response> respond) {
    const Result<ReplicaDriver*> driver = find_primary(host_, request.shard());
    if (!driver) {
      respond(tl::unexpected(driver.error()));
      return;
    }
    pool_.submit([this, request, data = (*driver)->get_data(), respond = std::move(respond)]() mutable {
      Result<std::string> payload =
          data->access_store([&](const ShardStore& store) { return encode_deletion(store, request.id()); });
      loop_.post([this, request, data, payload = std::move(payload), respond = std::move(respond)]() mutable {
        if (!payload) {
          respond(tl::unexpected(payload.error()));
          return;
        }
        auto on_applied = [this, request, data, respond = std::move(respond)](const Status& outcome) mutable {
          if (!outcome) {
            respond(tl::unexpected(outcome.error()));
            return;
          }
          pool_.submit([request, data, respond = std::move(respond)]() mutable {
            respond(data->access_store(
                [&](const ShardStore& store) { return confirm_deletion(store, request.id()); }));
          });
        };
        propose_unless_closed(host_, ShardId{request.shard()}, std::move(*payload), kProposalTimeout,
                              std::move(on_applied));
      });
    });
  });
}

}  // namespace driftless
