#include "replica/passage_service.h"

#include <google/protobuf/io/coded_stream.h>

#include "common/elapsed_time.h"
#include "common/metrics.h"
#include "common/unknown_fields.h"
#include "query/filter.h"
#include "replica/passage_reader.h"
#include "replica/scan/reply_text_reader.h"
#include "replication/update_history.h"

namespace driftless {
namespace {

constexpr size_t kMinReadThreadCount = 16;
constexpr size_t kReadThreadsPerCore = 8;
constexpr size_t kMaxQueuedReadCount = 4096;
// Bounds what a fetch reads beyond the end of its reply.
constexpr int kFetchBatchPassageCount = 64;
// The event loop reads this many in about the time of two hops between threads.
constexpr int kMaxLoopPassageCount = 32;
// Reading this many texts takes about a millisecond.
constexpr size_t kMaxCallerTextCount = 192;
// A reply ends with the passage that reaches this size, so that scan replies do not queue long behind it.
constexpr size_t kFullReplyBytes = size_t{256} << 10;

Result<proto::GetResponse> read_passage(const ShardStore& store, const std::string& id) {
  Result<std::optional<proto::StoredPassage>> passage = store.find_passage(id);
  DRIFTLESS_RETURN_IF_ERROR(passage);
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

// Returns a serialized FetchResponse, built from the stored bytes. Without may_block, it fails unless the
// passages are few and in the page cache.
Result<std::string> fetch_passages(const ReplicaHost& host, std::string_view payload, bool may_block = true) {
  thread_local proto::FetchRequest request;  // Parsing into it again allocates nothing.
  if (!request.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "cannot parse a FetchRequest from {} bytes",
                      payload.size());
  }
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(request));
  if (!may_block && request.passages_size() > kMaxLoopPassageCount) {
    return make_error(ErrorCode::kTooLarge, "{} passages are too many for the event loop",
                      request.passages_size());
  }
  std::string response;
  response.reserve(std::min(request.passages_size() * kTypicalPassageBytes, kFullReplyBytes));
  std::array<std::string, kFetchBatchPassageCount> rows;
  const auto store_row = [&](size_t index, std::string_view row) { rows[index] = row; };
  for (int first = 0; first < request.passages_size() && response.size() < kFullReplyBytes;
       first += kFetchBatchPassageCount) {
    const int count = std::min(kFetchBatchPassageCount, request.passages_size() - first);
    PassageReader reader(host);
    for (int index = first; index < first + count; ++index) {
      reader.add_passage(ShardId{request.passages(index).shard()}, request.passages(index).version());
    }
    if (!reader.visit_cached_passages(store_row)) {
      if (!may_block) {
        return make_error(ErrorCode::kUnavailable, "a passage is not in the page cache");
      }
      DRIFTLESS_RETURN_IF_ERROR(reader.visit_remaining_passages(store_row));
    }
    for (int index = 0; index < count && response.size() < kFullReplyBytes; ++index) {
      append_passage(response, rows[index]);
      rows[index].clear();
    }
  }
  return response;
}

Result<proto::DocumentStateResponse> read_document_states(const ShardStore& store,
                                                          const proto::DocumentStateRequest& request) {
  if (!request.reports_updates()) {
    return store.find_document_states(request);
  }
  proto::UpdateReport report = make_update_report(store.get_state(), request.update_field_mask());
  return store.find_document_states(request).map([&](proto::DocumentStateResponse response) {
    *response.mutable_updates() = std::move(report);
    return response;
  });
}

}  // namespace

// Threads that wait for the disk use no core, so there are more of them than cores.
PassageService::PassageService(ReplicaHost& host, EventLoop& loop, size_t thread_count)
    : host_(host),
      loop_(loop),
      read_pool_("passage-read", std::max(kReadThreadsPerCore * thread_count, kMinReadThreadCount),
                 shorten_time_slice) {}

void PassageService::register_methods(RpcServer& server) {
  server.register_method<proto::GetRequest, proto::GetResponse>(
      [this](proto::GetRequest request, Responder<proto::GetResponse> respond) {
        handle_get(std::move(request), std::move(respond));
      });
  server.register_method<proto::DocumentStateRequest, proto::DocumentStateResponse>(
      [this](proto::DocumentStateRequest request, Responder<proto::DocumentStateResponse> respond) {
        const ShardId shard{request.shard()};
        const ReadScope scope =
            request.request_id().empty() ? ReadScope::kPassages : ReadScope::kWriteOutcomes;
        submit_fenced_read<proto::DocumentStateResponse>(
            shard, std::move(respond),
            [request = std::move(request)](const ShardStore& store) {
              return read_document_states(store, request);
            },
            scope);
      });
  register_store_read<proto::PassageMetadataRequest>(server, std::mem_fn(&ShardStore::find_passage_metadata));
  register_store_read<proto::DocumentPageRequest>(
      server, [this](const ShardStore& store, const proto::DocumentPageRequest& request) {
        return parse_filter_text(request.access_filter(), host_.get_restrictions())
            .and_then([&](const Filter& filter) { return store.find_document_page(request, filter); });
      });
  server.register_serialized(get_method_id<proto::FencedFetchRequest>(),
                             std::bind_front(&PassageService::handle_fenced_fetch, this));
  server.register_serialized(
      get_method_id<proto::FetchRequest>(), [this](std::string_view payload, Responder<std::string> respond) {
        if (Result<std::string> response = fetch_passages(host_, payload, /*may_block=*/false)) {
          respond(std::move(response));
          return;
        }
        submit_read<std::string>(std::move(respond), [this, payload = std::string(payload)] {
          return fetch_passages(host_, payload);
        });
      });
}

struct PassageService::TextRead {
  ReplyTextReader reader;
  Callback<void(QueryReply)> on_done;
};

void PassageService::add_texts(QueryReply reply, uint32_t text_count, const ShardMap& shard_map,
                               Callback<void(QueryReply)> on_done) {
  if (text_count == 0 || reply.hits.empty()) {
    on_done(std::move(reply));
    return;
  }
  auto read = std::make_unique<TextRead>(
      TextRead{ReplyTextReader(host_, std::move(reply), text_count, shard_map), std::move(on_done)});
  if (read->reader.get_text_count() > kMaxCallerTextCount) {
    read_pool_.submit([this, read = std::move(read)]() mutable { read_texts(std::move(read)); });
    return;
  }
  // A read thread would wait for a core, and then preempt a scan thread in the middle of a task.
  if (!loop_.is_current_thread()) {
    read_texts(std::move(read));
    return;
  }
  // The end of a fence releases many replies at once, which share the wake-up of one thread.
  if (!loop_reads_) {
    loop_reads_ = std::make_shared<std::vector<std::unique_ptr<TextRead>>>();
    loop_.post([this] {
      read_pool_.submit([this, reads = std::exchange(loop_reads_, nullptr)] {
        for (std::unique_ptr<TextRead>& queued_read : *reads) {
          read_texts(std::move(queued_read));
        }
      });
    });
  }
  loop_reads_->push_back(std::move(read));
}

void PassageService::read_texts(std::unique_ptr<TextRead> read) {
  static prometheus::Histogram& latency = get_latency_histogram(
      "node_uncached_text_seconds", "Time to read those texts of a scan's reply that were not in memory");
  if (read->reader.read_cached_texts()) {
    read->on_done(read->reader.take_reply());
    return;
  }
  read_pool_.submit([start = Clock::now(), read = std::move(read)] {
    read->reader.read_remaining_texts();
    latency.Observe(get_elapsed_seconds(start));
    read->on_done(read->reader.take_reply());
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
    latency.Observe(get_elapsed_seconds(start));
  });
}

template <typename Response>
void PassageService::submit_fenced_read(ShardId shard, Responder<Response> respond,
                                        Callback<Result<Response>(const ShardStore&)> read, ReadScope scope) {
  ReplicaDriver* driver = host_.find_replica(shard);
  if (driver == nullptr) {
    respond(
        make_error(ErrorCode::kUnavailable, "this node has no replica of shard {}", to_underlying(shard)));
    return;
  }
  driver->fence([this, read = std::move(read),
                 respond = driver->withhold_until_stable(std::move(respond), scope)](
                    Result<ReplicaDataPointer> data) mutable {
    if (!data) {
      respond(tl::unexpected(data.error()));
      return;
    }
    submit_read<Response>(std::move(respond), [data = std::move(*data), read = std::move(read)]() mutable {
      return data->check_restore_finished().and_then([&] { return data->access_store(read); });
    });
  });
}

template <typename Request, typename Reader>
void PassageService::register_store_read(RpcServer& server, Reader read) {
  using Response = typename std::invoke_result_t<Reader, const ShardStore&, const Request&>::value_type;
  server.register_method<Request, Response>([this, read](Request request, Responder<Response> respond) {
    const ShardId shard{request.shard()};
    submit_fenced_read<Response>(
        shard, std::move(respond),
        [read, request = std::move(request)](const ShardStore& store) { return read(store, request); });
  });
}

void PassageService::handle_get(proto::GetRequest request, Responder<proto::GetResponse> respond) {
  const ShardId shard{request.shard()};
  if (const Status status =
          host_.find_replica(shard) == nullptr ? Status() : host_.check_shard_of_id(request.id(), shard);
      !status) {
    respond(tl::unexpected(status.error()));
    return;
  }
  submit_fenced_read<proto::GetResponse>(
      shard, std::move(respond),
      [id = std::move(*request.mutable_id())](const ShardStore& store) { return read_passage(store, id); });
}

void PassageService::handle_fenced_fetch(std::string_view payload, Responder<std::string> respond) {
  const auto request = parse_message<proto::FencedFetchRequest>(payload);
  if (!request) {
    respond(tl::unexpected(request.error()));
    return;
  }
  proto::FetchRequest fetch;
  for (const Version version : request->versions()) {
    proto::PassageReference& reference = *fetch.add_passages();
    reference.set_shard(request->shard());
    reference.set_version(version);
  }
  submit_fenced_read<std::string>(ShardId{request->shard()}, std::move(respond),
                                  [this, references = fetch.SerializeAsString()](const ShardStore&) {
                                    return fetch_passages(host_, references);
                                  });
}

}  // namespace driftless
