#include "cli/passages/bulk_sender.h"

#include "common/hash.h"
#include "common/json.h"
#include "gateway/write/bulk_plan.h"

namespace driftless {
namespace {

// A request becomes one log entry per shard, so it grows with the shard count. All requests in flight stay
// within half of a gateway's budget for bodies.
constexpr size_t kBodyBytesPerShard = size_t{128} << 10;
constexpr size_t kMinBodyBytes = size_t{2} << 20;
constexpr size_t kMaxBodyBytes = size_t{32} << 20;
constexpr size_t kMaxBytesInFlight = size_t{128} << 20;

}  // namespace

BulkSender::BulkSender(GatewayClient& client, std::string target, HttpHeaders headers, size_t concurrency,
                       RejectionHandler on_rejected)
    : client_(client),
      target_(std::move(target)),
      headers_(std::move(headers)),
      body_bytes_(std::clamp(fetch_shard_count(client).value_or(1) * kBodyBytesPerShard, kMinBodyBytes,
                             kMaxBodyBytes)),
      concurrency_(std::min(concurrency, kMaxBytesInFlight / body_bytes_)),
      on_rejected_(std::move(on_rejected)) {}

Status BulkSender::add_line(std::span<const std::string> ids, std::string_view line,
                            const LineLocation& location) {
  // The gateway refuses a whole request that has more than kMaxInvalidLineCount invalid lines.
  if (open_body_.size() + line.size() > body_bytes_ ||
      open_request_.locations.size() == kMaxInvalidLineCount) {
    send_open_request();
  }
  for (const std::string& id : ids) {
    const uint64_t id_hash = hash_bytes(id);
    await_writes(id_hash);
    last_request_by_id_hash_[id_hash] = completed_count_ + requests_in_flight_.size();
    open_request_.id_hashes.push_back(id_hash);
  }
  open_request_.locations.push_back(location);
  open_body_.append(line) += '\n';
  return status_;
}

void BulkSender::await_writes(uint64_t id_hash) {
  const auto entry = last_request_by_id_hash_.find(id_hash);
  if (entry == last_request_by_id_hash_.end() ||
      entry->second == completed_count_ + requests_in_flight_.size()) {
    return;
  }
  for (const uint64_t request_number = entry->second; completed_count_ <= request_number;) {
    await_oldest_request();
  }
}

Status BulkSender::finish() {
  send_open_request();
  while (!requests_in_flight_.empty()) {
    await_oldest_request();
  }
  return status_;
}

Status BulkSender::send_lines(std::string_view body, Outcome& outcome) {
  const auto [response, has_unknown_outcome] =
      send_write(client_, {"POST", target_, std::string(body), headers_});
  if (!response && response.error().code == ErrorCode::kTooLarge) {
    // The halves would have other idempotency keys, and could apply a line again over a later write.
    if (has_unknown_outcome) {
      return make_error(
          ErrorCode::kUnavailable,
          "a request of {} bytes may have been applied, but its retry exceeds the body limit of the "
          "gateway or its proxy (413)",
          body.size());
    }
    const size_t half_bytes = std::max(body.find('\n') + 1, body.rfind('\n', body.size() / 2) + 1);
    if (half_bytes == body.size()) {
      outcome.rejections.emplace_back(
          outcome.line_count++,
          fmt::format("a request of {} bytes exceeds the body limit of the gateway or its proxy (413)",
                      body.size()));
      return {};
    }
    body_bytes_ = std::min(body_bytes_.load(), body.size() / 2);
    DRIFTLESS_RETURN_IF_ERROR(send_lines(body.substr(0, half_bytes), outcome));
    return send_lines(body.substr(half_bytes), outcome);
  }
  DRIFTLESS_RETURN_IF_ERROR(response);
  const boost::json::array& errors = response->at("errors").as_array();
  for (const auto& error : errors) {
    std::string message(error.at("message").as_string());
    // Only an invalid line is rejected by every attempt.
    if (has_unknown_outcome && error.at("status").as_int64() != 400) {
      message += "; an earlier attempt may have applied this line, or a part of it";
    }
    outcome.rejections.emplace_back(outcome.line_count + error.at("line").as_int64() - 1, std::move(message));
  }
  outcome.line_count += response->at("acknowledged").as_int64() + errors.size();
  outcome.passage_count +=
      response->at(response->contains("passage_count") ? "passage_count" : "acknowledged").as_int64();
  return {};
}

void BulkSender::send_open_request() {
  while (requests_in_flight_.size() >= concurrency_) {
    await_oldest_request();
  }
  if (!status_ || open_body_.empty()) {
    return;
  }
  open_request_.outcome = std::async(std::launch::async, [this, body = std::exchange(open_body_, {})] {
    Outcome outcome;
    return send_lines(body, outcome).map([&] { return std::move(outcome); });
  });
  requests_in_flight_.push_back(std::exchange(open_request_, {}));
  open_body_.reserve(body_bytes_ + 1);
}

void BulkSender::await_oldest_request() {
  Request& request = requests_in_flight_.front();
  if (const auto outcome = request.outcome.get()) {
    acknowledged_count_ += outcome->line_count - outcome->rejections.size();
    passage_count_ += outcome->passage_count;
    for (const auto& [line_index, message] : outcome->rejections) {
      on_rejected_(request.locations.at(line_index), message);
    }
  } else if (status_) {
    status_ = make_error(outcome.error().code, "{}: lines from here on may not be applied: {}",
                         request.locations[0].format_location(), outcome.error().message);
  }
  for (const uint64_t id_hash : request.id_hashes) {
    const auto entry = last_request_by_id_hash_.find(id_hash);
    if (entry != last_request_by_id_hash_.end() && entry->second == completed_count_) {
      last_request_by_id_hash_.erase(entry);
    }
  }
  requests_in_flight_.pop_front();
  ++completed_count_;
}

}  // namespace driftless
