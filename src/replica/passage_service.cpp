#include "replica/passage_service.h"

#include <google/protobuf/io/coded_stream.h>

#include "common/elapsed_time.h"
#include "common/hash.h"
#include "common/metrics.h"
#include "search/scan_codec.h"

namespace driftless {
namespace {

constexpr size_t kMaxQueuedReadCount = 4096;
constexpr size_t kTypicalPassageBytes = 1024;
// A reply ends with the passage that reaches this size, so that scan replies do not queue long behind it.
constexpr size_t kFullReplyBytes = size_t{256} << 10;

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

// Appends one element of FetchResponse.passages in the wire format.
void append_passage(std::string& response, std::string_view row) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint8_t kTag = proto::FetchResponse::kPassagesFieldNumber << 3 | 2;  // 2: length-delimited.
  std::array<uint8_t, 8> header{kTag};
  const uint8_t* header_end = CodedOutputStream::WriteVarint32ToArray(row.size(), &header[1]);
  response.append(reinterpret_cast<const char*>(header.data()), header_end - header.data());
  response.append(row);
}

// Reads passages in the order of their addition. The first one that is not in memory starts the disk reads of
// all others, so that they overlap.
class PassageReader {
 public:
  PassageReader(const ReplicaHost& host, size_t passage_count) : host_(host) {
    passages_.reserve(passage_count);
  }

  void add_passage(ShardId shard, Version version) {
    passages_.emplace_back(host_.find_data(shard), version);
  }

  // row is empty if this node lacks the passage.
  Status read_next_row(std::string& row) {
    const auto& [data, version] = passages_[next_index_++];
    row.clear();
    if (!data || data->store->try_fetch_serialized_passage(version, row)) {
      return {};
    }
    if (!std::exchange(has_prefetched_, true)) {
      for (const auto& [later_data, later_version] : std::span(passages_).subspan(next_index_)) {
        if (later_data) {
          later_data->store->prefetch_passage(later_version);
        }
      }
    }
    return data->store->fetch_serialized_passage(version, row);
  }

 private:
  const ReplicaHost& host_;
  std::vector<std::pair<ReplicaDataPointer, Version>> passages_;
  size_t next_index_ = 0;
  bool has_prefetched_ = false;
};

// Returns a serialized FetchResponse, built from the stored bytes. It needs no fence, because a version names
// the same committed passage on every replica, forever.
Result<std::string> fetch_passages(const ReplicaHost& host, std::string_view payload) {
  thread_local proto::FetchRequest request;  // Parsing into it again allocates nothing.
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse a FetchRequest from {} bytes",
                      payload.size());
  }
  std::string response;
  response.reserve(std::min(request.passages_size() * kTypicalPassageBytes, kFullReplyBytes));
  std::string row;
  PassageReader reader(host, request.passages_size());
  for (const proto::PassageReference& reference : request.passages()) {
    reader.add_passage(ShardId{reference.shard()}, reference.version());
  }
  for (int index = 0; index < request.passages_size(); ++index) {
    DRIFTLESS_RETURN_IF_ERROR(reader.read_next_row(row));
    append_passage(response, row);
    if (response.size() >= kFullReplyBytes) {
      break;
    }
  }
  return response;
}

}  // namespace

// At least two threads, so that one read from a cold disk does not stop all others.
PassageService::PassageService(ReplicaHost& host, size_t thread_count)
    : host_(host), read_pool_("passage-read", std::max<size_t>(thread_count, 2), shorten_time_slice) {}

void PassageService::register_methods(RpcServer& server) {
  server.register_method<proto::GetRequest, proto::GetResponse>(
      [this](proto::GetRequest request, Responder<proto::GetResponse> respond) {
        handle_get(std::move(request), std::move(respond));
      });
  server.register_serialized(
      get_method_id<proto::FetchRequest>(), [this](std::string_view payload, Responder<std::string> respond) {
        submit_read<std::string>(std::move(respond), [this, payload = std::string(payload)] {
          return fetch_passages(host_, payload);
        });
      });
}

void PassageService::read_texts(std::span<SearchHit> hits, uint32_t text_count, uint32_t shard_count) const {
  hits = hits.first(std::min<size_t>(text_count, hits.size()));
  PassageReader reader(host_, hits.size());
  for (const SearchHit& hit : hits) {
    reader.add_passage(compute_shard(hit.id, shard_count), hit.version);
  }
  std::string row;
  proto::StoredPassage passage;
  size_t total_bytes = 0;
  for (SearchHit& hit : hits) {
    if (!reader.read_next_row(row) || !passage.ParseFromString(row)) {
      continue;
    }
    total_bytes += row.size();
    if (total_bytes > get_max_inline_text_bytes(text_count)) {
      return;
    }
    hit.text = std::move(*passage.mutable_text());
    hit.metadata = std::move(*passage.mutable_metadata());
  }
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
    latency.Observe(get_elapsed_seconds(start));
  });
}

void PassageService::handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond) {
  ReplicaDriver* driver = host_.find_replica(ShardId{request.shard()});
  if (driver == nullptr) {
    respond(make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", request.shard()));
    return;
  }
  if (const Status status = host_.check_shard_of_id(request.id(), driver->get_shard()); !status) {
    respond(tl::unexpected(status.error()));
    return;
  }
  driver->fence(
      [this, id = std::move(*request.mutable_id()),
       respond = driver->withhold_until_stable(std::move(respond))](Result<ReplicaDataPointer> data) mutable {
        if (!data) {
          respond(tl::unexpected(data.error()));
          return;
        }
        submit_read<proto::GetResponse>(std::move(respond), [data = std::move(*data), id = std::move(id)] {
          return read_passage(*data, id);
        });
      });
}

}  // namespace driftless
