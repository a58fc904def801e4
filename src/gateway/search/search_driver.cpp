#include "gateway/search/search_driver.h"

#include "common/hash.h"
#include "common/random_id.h"
#include "gateway/search/search_metrics.h"
#include "search/scan_codec.h"

namespace driftless {
namespace {

Result<std::vector<PassageText>> decode_texts(std::span<const TextReference> references,
                                              std::string_view payload) {
  thread_local proto::FetchResponse response;  // Parsing into it again reuses its allocations.
  if (!response.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return make_error(ErrorCode::kCorruption, "cannot parse a FetchResponse from {} bytes", payload.size());
  }
  std::vector<PassageText> texts(std::min<size_t>(references.size(), response.passages_size()));
  for (size_t index = 0; index < texts.size(); ++index) {
    proto::StoredPassage& passage = *response.mutable_passages(static_cast<int>(index));
    if (passage.version() == references[index].version &&
        hash_bytes(passage.id()) == references[index].id_hash) {
      texts[index] = {std::move(*passage.mutable_text()), std::move(*passage.mutable_metadata())};
    }
  }
  count_received_texts(TextSource::kFetch, texts.size());
  return texts;
}

size_t count_texts(const ScanReplies& message) {
  size_t count = 0;
  for (const QueryReply& reply : message.replies) {
    count += std::ranges::count(reply.hits, false, [](const SearchHit& hit) { return hit.text.empty(); });
  }
  return count;
}

}  // namespace

SearchDriver::SearchDriver(EventLoop& loop, std::vector<RpcClient*> clients, const SearchOptions& options)
    : loop_(loop),
      clients_(std::move(clients)),
      objective_(options.objective),
      first_scan_id_(generate_random_id()),
      coordinator_(options) {}

void SearchDriver::submit(SearchJob job, SearchCallback on_finished) {
  callbacks_.emplace(coordinator_.submit(Clock::now(), std::move(job)), std::move(on_finished));
  schedule_poll();
}

RpcClient& SearchDriver::select_client(const std::string& address) const {
  return *clients_[hash_bytes(address) % clients_.size()];
}

void SearchDriver::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    loop_.post([this] { poll_coordinator(); });
  }
}

void SearchDriver::poll_coordinator() {
  is_poll_scheduled_ = false;
  for (SearchAction& action : coordinator_.poll(Clock::now())) {
    std::visit([this](auto& alternative) { execute_action(std::move(alternative)); }, action);
  }
  if (const TimePoint time = coordinator_.get_wakeup_time(); time < timer_time_) {
    timer_time_ = time;
    loop_.post_after(time - Clock::now(), [this, time] {
      if (timer_time_ == time) {
        timer_time_ = TimePoint::max();
        schedule_poll();
      }
    });
  }
}

void SearchDriver::execute_action(SendScan action) {
  const TimePoint send_time = Clock::now();
  if (serialized_plans_.lock() != action.plans) {
    serialized_plans_ = action.plans;
    serialized_queries_ = encode_scan_plans(send_time, *action.plans);
  }
  count_node_request(NodeRequestKind::kSent);
  if (action.purpose == CallPurpose::kRetry) {
    count_node_request(NodeRequestKind::kHedged);
  }
  const auto receive_response = [this, call = action.call, plans = action.plans](std::string_view payload) {
    return decode_scan_response(payload, *plans).map([&](ScanReplies replies) {
      const Duration elapsed = replies.elapsed;
      count_received_texts(TextSource::kScan, count_texts(replies));
      loop_.dispatch([this, call, replies = std::move(replies)]() mutable {
        coordinator_.receive_scan_replies(Clock::now(), call, std::move(replies));
        schedule_poll();
      });
      return elapsed;
    });
  };
  const auto on_reply = [this, call = action.call, send_time,
                         receive_response](Result<std::string_view> payload) {
    const Result<Duration> peer_time = payload.and_then(receive_response);
    if (peer_time) {
      observe_stage(SearchStage::kNetwork, Clock::now() - send_time - *peer_time);
    } else {
      count_node_request(NodeRequestKind::kFailed);
    }
    loop_.dispatch([this, call, status = peer_time.map([](Duration) {})] {
      coordinator_.end_scan(Clock::now(), call, status);
      schedule_poll();
    });
  };
  // The queries of an invalid part stay open until the call ends, and are then retried.
  select_client(action.address)
      .call_serialized(action.address, get_method_id<proto::ScanRequest>(),
                       serialized_queries_ +
                           encode_scan_call(action, first_scan_id_ + to_underlying(action.call), objective_),
                       action.timeout, on_reply, [receive_response](std::string_view payload) {
                         std::ignore = receive_response(payload);
                       });
}

void SearchDriver::execute_action(const UpdateScan& action) {
  proto::ScanUpdate message;
  message.set_scan_id(first_scan_id_ + to_underlying(action.call));
  message.mutable_cancelled_indexes()->Add(action.cancelled_indexes.begin(), action.cancelled_indexes.end());
  for (const auto& [query_index, max_distance] : action.thresholds) {
    proto::LateThreshold& threshold = *message.add_thresholds();
    threshold.set_query_index(query_index);
    threshold.set_max_distance(max_distance);
  }
  select_client(action.address).send(action.address, message);
}

void SearchDriver::execute_action(SendFetch action) {
  proto::FetchRequest request;
  for (const auto& [shard, version, id_hash] : action.references) {
    proto::PassageReference& reference = *request.add_passages();
    reference.set_shard(to_underlying(shard));
    reference.set_version(version);
  }
  count_node_request(NodeRequestKind::kSent);
  select_client(action.address)
      .call_serialized(
          action.address, get_method_id<proto::FetchRequest>(), request.SerializeAsString(), action.timeout,
          [this, call = action.call,
           references = std::move(action.references)](Result<std::string_view> payload) {
            if (!payload) {
              count_node_request(NodeRequestKind::kFailed);
            }
            loop_.dispatch(
                [this, call,
                 texts = payload.and_then(std::bind_front(decode_texts, std::span(references)))]() mutable {
                  coordinator_.receive_texts(Clock::now(), call, std::move(texts));
                  schedule_poll();
                });
          });
}

void SearchDriver::execute_action(FinishSearch action) {
  callbacks_.extract(action.search).mapped()(std::move(action.result));
}

}  // namespace driftless
