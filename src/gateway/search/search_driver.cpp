#include "gateway/search/search_driver.h"

#include <array>

#include "common/hash.h"
#include "common/metrics.h"
#include "common/random_id.h"
#include "common/unknown_fields.h"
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
  DRIFTLESS_RETURN_IF_ERROR(check_fields_known(response));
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

// Unset, the search had no floors.
void count_floor_check(std::optional<FloorVerdict> verdict) {
  const auto find_counter = [](const char* outcome) {
    return &get_counter("gateway_floor_checks_total", "Searches, by what a read of the epoch floors showed",
                        {{"outcome", outcome}});
  };
  static const std::array kCounters{find_counter("valid"), find_counter("changed"),
                                    find_counter("unconfirmed"), find_counter("skipped")};
  (verdict ? kCounters.at(to_underlying(*verdict)) : kCounters.back())->Increment();
}

}  // namespace

SearchDriver::SearchDriver(EventLoop& loop, const RpcCredentials& credentials, const SearchOptions& options)
    : loop_(loop),
      connections_(loop, credentials, options.fan_out_thread_count),
      objective_(options.objective),
      first_scan_id_(generate_random_id()),
      coordinator_(options),
      floor_check_(options.objective) {}

void SearchDriver::submit(SearchJob job, SearchCallback on_finished) {
  const TimePoint now = Clock::now();
  job.epoch_floors = floor_check_.select_floors(now, job);
  Search search{std::move(on_finished), job.epoch_floors ? std::optional(job) : std::nullopt};
  const SearchId id =
      coordinator_.submit(now, std::move(job), search.job ? FloorState::kUnconfirmed : FloorState::kFinal);
  if (search.job) {
    floor_check_.add_search(now, id, *search.job);
  } else {
    count_floor_check(std::nullopt);
  }
  searches_.emplace(id, std::move(search));
  schedule_poll();
}

void SearchDriver::schedule_poll() {
  if (!std::exchange(is_poll_scheduled_, true)) {
    loop_.post([this] { poll_coordinator(); });
  }
}

void SearchDriver::poll_coordinator() {
  is_poll_scheduled_ = false;
  const TimePoint now = Clock::now();
  std::vector<SearchAction> actions = coordinator_.poll(now);
  const FloorActions floor_actions = floor_check_.poll(
      now, std::ranges::any_of(actions,
                               [](const auto& action) { return std::holds_alternative<SendScan>(action); }));
  if (floor_actions.read) {
    execute_action(*floor_actions.read);
  }
  for (SearchAction& action : actions) {
    std::visit([this](auto& alternative) { execute_action(std::move(alternative)); }, action);
  }
  for (const auto& [id, verdict] : floor_actions.verdicts) {
    apply_verdict(id, verdict, floor_actions.confirmed_floors);
  }
  if (const TimePoint time = std::min(coordinator_.get_wakeup_time(), floor_check_.get_wakeup_time());
      time < timer_time_) {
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
  const auto entry = searches_.find(action.search);
  if (entry == searches_.end()) {
    return;  // apply_verdict has replaced it.
  }
  // A refusal or a cancellation does not depend on what the scans have seen.
  const bool is_refused = !action.result && (action.result.error().code == ErrorCode::kOverloaded ||
                                             action.result.error().code == ErrorCode::kTimeout);
  if (entry->second.job && !is_refused) {
    entry->second.result = std::move(action.result);
  } else {
    searches_.extract(entry).mapped().on_finished(std::move(action.result));
  }
}

void SearchDriver::execute_action(const SendFloorRead& action) {
  const auto on_response = [this, read = action.read](Result<proto::ReadFloorsResponse> response) {
    loop_.dispatch([this, read, response = std::move(response)]() mutable {
      floor_check_.receive_floors(Clock::now(), read, std::move(response));
      schedule_poll();
    });
  };
  for (const std::string& address : action.addresses) {
    select_client(address).call<proto::ReadFloorsResponse>(address, action.request, action.timeout,
                                                           on_response);
  }
}

void SearchDriver::apply_verdict(SearchId id, FloorVerdict verdict,
                                 const EpochFloorsPointer& confirmed_floors) {
  count_floor_check(verdict);
  const auto entry = searches_.find(id);
  if (entry == searches_.end()) {
    return;
  }
  schedule_poll();
  const TimePoint now = Clock::now();
  EpochFloorsPointer& floors = entry->second.job->epoch_floors;
  if (verdict != FloorVerdict::kValid) {
    floors = verdict == FloorVerdict::kChanged ? confirmed_floors : nullptr;
  }
  if (coordinator_.confirm_floors(now, id, floors) ||
      (verdict == FloorVerdict::kValid && !entry->second.result)) {
    entry->second.job.reset();
    return;
  }
  Search search = std::move(searches_.extract(entry).mapped());
  if (verdict == FloorVerdict::kValid) {
    search.on_finished(std::move(*search.result));
    return;
  }
  coordinator_.cancel(id);
  searches_.emplace(coordinator_.submit(now, std::move(*search.job)), Search{std::move(search.on_finished)});
}

}  // namespace driftless
