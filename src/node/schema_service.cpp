#include "node/schema_service.h"

#include "placement/floor_shard.h"
#include "schema/schema_state.h"

namespace driftless {
namespace {

// A longer check is divided, so that it holds no view for long, and resumes on another replica after a fault.
constexpr Duration kMaxCheckDuration = std::chrono::milliseconds(500);
constexpr Version kVersionsPerClockRead = 4096;

Result<proto::SchemaCheckResponse> check_passages(const ShardView& view,
                                                  const proto::SchemaCheckRequest& request) {
  const FieldDeclaration declaration = decode_declaration(request.declaration());
  proto::SchemaCheckResponse response;
  if (!declaration.is_required && declaration.type.get_kind() <= FieldKind::kKeyword) {
    return response;
  }
  const Schema schema(0, {declaration});
  const TimePoint end_time = Clock::now() + kMaxCheckDuration;
  const Version end = request.has_versions() ? request.versions().end() : view.get_state().last_version() + 1;
  Status status;
  std::optional<std::string> checked_metadata;  // The passages of a document have the same.
  const auto check_record = [&](PassageRecord& record) {
    if (record.metadata != checked_metadata) {
      status = schema.check_metadata(record.metadata).map_error([&](const Error& error) {
        return Error{error.code,
                     fmt::format("the schema is unchanged, because in the stored passage \"{}\", {}",
                                 record.id, error.message)};
      });
      checked_metadata = std::move(record.metadata);
    }
    return status.has_value();
  };
  Version begin = request.versions().begin();
  do {
    const Version step_end = std::min(end, begin + kVersionsPerClockRead);
    DRIFTLESS_RETURN_IF_ERROR(view.visit_records({begin, step_end}, check_record));
    DRIFTLESS_RETURN_IF_ERROR(status);
    begin = step_end;
  } while (begin < end && Clock::now() < end_time);
  if (begin < end) {
    response.mutable_remaining_versions()->set_begin(begin);
    response.mutable_remaining_versions()->set_end(end);
  }
  return response;
}

Result<proto::SchemaState> read_state(const ShardView& view) {
  return view.read_schema();
}

}  // namespace

SchemaService::SchemaService(ReplicaHost& host, size_t thread_count)
    : host_(host),
      read_pool_("schema-read", 1),
      check_pool_("schema-check", thread_count, lower_thread_priority) {}

void SchemaService::register_methods(RpcServer& server) {
  server.register_method<proto::SchemaChangeRequest, proto::SchemaState>(
      std::bind_front(&SchemaService::handle_change, this));
  server.register_method<proto::SchemaRequest, proto::SchemaState>(
      [this](const proto::SchemaRequest& request, Responder<proto::SchemaState> respond) {
        read_fenced<proto::SchemaState>(request.shard(), read_pool_, read_state, std::move(respond));
      });
  server.register_method<proto::SchemaCheckRequest, proto::SchemaCheckResponse>(
      [this](const proto::SchemaCheckRequest& request, Responder<proto::SchemaCheckResponse> respond) {
        read_fenced<proto::SchemaCheckResponse>(
            request.shard(), check_pool_,
            [request](const ShardView& view) { return check_passages(view, request); }, std::move(respond));
      });
}

void SchemaService::handle_change(const proto::SchemaChangeRequest& request,
                                  Responder<proto::SchemaState> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  if (driver == nullptr || !driver->is_primary() || !driver->get_data()) {
    respond(make_error(ErrorCode::kNotPrimary, "this node is not the primary of shard {}", request.shard()));
    return;
  }
  proto::LogRecord record;
  *record.mutable_schema_change() = request.change();
  driver->propose(
      record.SerializeAsString(), Clock::now() + std::chrono::milliseconds(request.timeout_ms()),
      [this, shard = request.shard(), respond = std::move(respond)](const WriteOutcome& outcome) mutable {
        if (outcome) {
          read_fenced<proto::SchemaState>(shard, read_pool_, read_state, std::move(respond));
        } else {
          respond(tl::unexpected(outcome.error()));
        }
      });
}

template <typename Response>
void SchemaService::read_fenced(uint32_t shard, ThreadPool& pool,
                                Callback<Result<Response>(const ShardView&)> read,
                                Responder<Response> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{shard});
  if (driver == nullptr) {
    respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", shard));
    return;
  }
  // The authoritative schema stays in its shard after a split.
  const ReadScope scope = std::is_same_v<Response, proto::SchemaState> && ShardId{shard} == kSchemaShard
                              ? ReadScope::kAnyShard
                              : ReadScope::kPassages;
  driver->fence(
      [&pool, read = std::move(read), respond = driver->withhold_until_stable(std::move(respond), scope)](
          Result<ReplicaDataPointer> fenced) mutable {
        pool.submit([fenced = std::move(fenced), read = std::move(read),
                     respond = std::move(respond)]() mutable {
          respond(fenced
                      .and_then([](const ReplicaDataPointer& data) {
                        return data->access_store([](const ShardStore& store) {
                          return Result<std::shared_ptr<const ShardView>>(store.create_view());
                        });
                      })
                      .and_then([&](const std::shared_ptr<const ShardView>& view) { return read(*view); }));
        });
      },
      scope);
}

}  // namespace driftless
