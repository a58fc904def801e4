#include "replica/selection_service.h"

#include "index/selection.h"

namespace driftless {
namespace {

constexpr size_t kScanThreadsPerThread = 4;
constexpr size_t kMaxPendingBytes = size_t{64} << 20;
constexpr size_t kRequestOverheadBytes = 4096;

Result<proto::SelectResponse> select_passages(const ReplicaData& data, const proto::SelectRequest& request,
                                              TimePoint deadline) {
  if (Clock::now() > deadline) {
    return make_error(ErrorCode::kTimeout, "the selection was queued for timeout_ms={}",
                      request.timeout_ms());
  }
  const Result<Filter> filter = parse_filter_text(request.filter());
  DRIFTLESS_RETURN_IF_ERROR(filter);
  const auto make_unverified_error = [&] {
    return make_error(ErrorCode::kUnavailable, "the index of shard {} is not verified", request.shard());
  };
  const auto snapshot = data.vectors->acquire_snapshot(SpaceId{request.space()});
  if (!snapshot) {
    return make_unverified_error();
  }
  proto::SelectResponse response;
  if (request.limit() == 0) {
    const Result<uint64_t> match_count = count_matching_rows(*snapshot->index, *filter, deadline);
    DRIFTLESS_RETURN_IF_ERROR(match_count);
    response.set_match_count(*match_count);
  } else {
    const auto rows =
        list_matching_rows(*snapshot->index, *filter, request.after_id(), request.limit(), deadline);
    DRIFTLESS_RETURN_IF_ERROR(rows);
    for (const SelectedRow& row : *rows) {
      proto::SelectedPassage& passage = *response.add_passages();
      passage.set_id(row.id.data(), row.id.size());
      passage.set_version(row.version);
    }
  }
  if (!snapshot->is_still_verified() || data.is_discarded) {
    return make_unverified_error();
  }
  return response;
}

}  // namespace

SelectionService::SelectionService(ReplicaHost& host, size_t scan_thread_count)
    : host_(host),
      request_budget_(std::make_shared<MemoryBudget>("pending selections", kMaxPendingBytes)),
      pool_("selection", std::max<size_t>(1, scan_thread_count / kScanThreadsPerThread)) {}

void SelectionService::register_methods(RpcServer& server) {
  server.register_method<proto::SelectRequest, proto::SelectResponse>(
      std::bind_front(&SelectionService::handle_request, this));
}

void SelectionService::handle_request(proto::SelectRequest request,
                                      Responder<proto::SelectResponse> respond) {
  const TimePoint deadline = Clock::now() + std::chrono::milliseconds(request.timeout_ms());
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  auto memory = std::make_unique<MemoryReservation>(request_budget_);
  const Status admission =
      driver == nullptr
          ? make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard())
          : memory->try_grow(kRequestOverheadBytes + request.filter().size());
  if (!admission) {
    respond(tl::unexpected(admission.error()));
    return;
  }
  driver->fence(
      [this, deadline, request = std::move(request), memory = std::move(memory),
       respond = driver->withhold_until_stable(std::move(respond))](Result<ReplicaDataPointer> data) mutable {
        pool_.submit([deadline, data = std::move(data), request = std::move(request),
                      memory = std::move(memory), respond = std::move(respond)]() mutable {
          respond(data ? select_passages(**data, request, deadline) : tl::unexpected(data.error()));
        });
      });
}

}  // namespace driftless
