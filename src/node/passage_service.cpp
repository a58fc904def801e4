#include "node/passage_service.h"

#include "common/metrics.h"
#include "rpc/frame.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedReadCount = 4096;

Result<proto::GetResponse> read_passage(const ReplicaData& data, const std::string& id) {
  Result<std::optional<proto::StoredPassage>> passage = data.store->find_passage(id);
  DRIFTLESS_RETURN_IF_ERROR(passage);
  if (data.is_discarded) {
    return make_error(ErrorCode::kUnavailable, "the replica of shard {} was discarded during the read",
                      to_underlying(data.store->get_shard()));
  }
  proto::GetResponse response;
  if (*passage) {
    *response.mutable_passage() = std::move(**passage);
  }
  return response;
}

// Needs no fence, because a version names the same committed passage on every replica, forever.
Result<proto::FetchResponse> fetch_passages(const proto::FetchRequest& request,
                                            std::span<const ReplicaDataPointer> replicas) {
  proto::FetchResponse response;
  size_t size_bytes = 0;
  for (int index = 0; index < request.passages_size(); ++index) {
    proto::StoredPassage& output = *response.add_passages();
    if (!replicas[index]) {
      continue;
    }
    auto passage = replicas[index]->store->fetch_passage(request.passages(index).version());
    DRIFTLESS_RETURN_IF_ERROR(passage);
    if (*passage && (*passage)->id() == request.passages(index).id()) {
      output = std::move(**passage);
      size_bytes += output.text().size() + output.metadata().size();
    }
    if (size_bytes > kMaxFramePayloadBytes) {
      return make_error(ErrorCode::kTooLarge,
                        "the first {} of {} passages exceed the reply limit of {} bytes", index + 1,
                        request.passages_size(), kMaxFramePayloadBytes);
    }
  }
  return response;
}

}  // namespace

// At least two threads, so that one read from a cold disk does not stop all others.
PassageService::PassageService(ReplicaHost& host, size_t thread_count)
    : host_(host), read_pool_("passage-read", std::max<size_t>(thread_count, 2)) {}

void PassageService::register_methods(RpcServer& server) {
  server.register_method<proto::GetRequest, proto::GetResponse>(
      [this](proto::GetRequest request, Responder<proto::GetResponse> respond) {
        handle_get(std::move(request), std::move(respond));
      });
  server.register_method<proto::FetchRequest, proto::FetchResponse>(
      [this](proto::FetchRequest request, Responder<proto::FetchResponse> respond) {
        handle_fetch(std::move(request), std::move(respond));
      });
}

template <typename Response>
void PassageService::submit_read(Responder<Response> respond, Callback<Result<Response>()> read) {
  static prometheus::Histogram& latency =
      get_latency_histogram("node_text_read_seconds", "Time to queue and read the texts of one request");
  if (read_pool_.get_queue_length() >= kMaxQueuedReadCount) {
    respond(make_error(ErrorCode::kOverloaded, "{} text reads are waiting", kMaxQueuedReadCount));
    return;
  }
  read_pool_.submit([start = Clock::now(), respond = std::move(respond), read = std::move(read)]() mutable {
    respond(read());
    latency.Observe(std::chrono::duration<double>(Clock::now() - start).count());
  });
}

void PassageService::handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  if (driver == nullptr) {
    respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard()));
    return;
  }
  driver->fence([this, id = std::move(*request.mutable_id()),
                 respond = std::move(respond)](Result<ReplicaDataPointer> data) mutable {
    if (!data) {
      respond(tl::unexpected(data.error()));
      return;
    }
    submit_read<proto::GetResponse>(std::move(respond), [data = std::move(*data), id = std::move(id)] {
      return read_passage(*data, id);
    });
  });
}

void PassageService::handle_fetch(proto::FetchRequest request, Responder<proto::FetchResponse> respond) {
  std::vector<ReplicaDataPointer> replicas;
  replicas.reserve(request.passages_size());
  for (const proto::PassageReference& reference : request.passages()) {
    const ReplicaDriver* driver = host_.find_replica(ShardId{reference.shard()});
    replicas.push_back(driver == nullptr ? nullptr : driver->get_data());
  }
  submit_read<proto::FetchResponse>(std::move(respond),
                                    [request = std::move(request), replicas = std::move(replicas)] {
                                      return fetch_passages(request, replicas);
                                    });
}

}  // namespace driftless
