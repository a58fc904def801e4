#include "replication/secondary.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace driftless {

bool Secondary::contains_point(LogPoint point) const {
  return point.position >= log_.get_trimmed_point().position && point.position <= log_.get_last_position() &&
         log_.get_point(point.position) == point;
}

bool Secondary::receive_request(proto::ReplicationMessage& message) {
  auto& request = *message.mutable_append_request();
  const LogPoint previous{Epoch{request.previous_epoch()}, LogPosition{request.previous_position()}};
  if (request.entries().empty()) {
    is_response_due_ = true;
  }
  const bool is_known_match = matched_position_ > LogPosition{} && previous.position <= matched_position_;
  if (!is_known_match && !contains_point(previous)) {
    if (previous.position <= LogPosition{request.trimmed_position()} &&
        previous.position > quorum_.get_committed_position()) {
      return false;
    }
    reject_request(request);
    return true;
  }
  matched_position_ = std::max(matched_position_, previous.position);
  append_entries(request);
  quorum_.raise_published_position(std::min(LogPosition{message.published_position()}, matched_position_));
  trimmable_position_ = LogPosition{request.trimmable_position()};
  return true;
}

void Secondary::reject_request(const proto::AppendRequest& request) {
  const LogPoint candidate = log_.get_point(
      log_.find_match_candidate({Epoch{request.previous_epoch()}, LogPosition{request.previous_position()}}));
  rejection_.emplace();
  rejection_->set_generation(request.generation());
  rejection_->set_epoch(to_underlying(candidate.epoch));
  rejection_->set_position(to_underlying(candidate.position));
  is_response_due_ = true;
}

void Secondary::append_entries(proto::AppendRequest& request) {
  LogPosition position{request.previous_position()};
  for (auto& entry : *request.mutable_entries()) {
    if (++position <= matched_position_) {
      continue;
    }
    if (!contains_point({Epoch{entry.epoch()}, position})) {
      // A conflict with a committed entry shows that the primary is superseded: a snapshot can be newer than
      // the configuration.
      if (position <= quorum_.get_committed_position()) {
        return;
      }
      if (position <= log_.get_last_position()) {
        log_.truncate(position);
      }
      log_.append(std::make_shared<const proto::LogEntry>(std::move(entry)));
    }
    matched_position_ = position;
  }
}

std::optional<proto::AppendResponse> Secondary::take_response(LogPosition synced_position,
                                                              LogPosition applied_position,
                                                              LogPosition visible_position) {
  const LogPosition durable_position = std::min(matched_position_, log_.get_durable_position());
  const bool has_advanced =
      durable_position > reported_durable_position_ || applied_position > reported_applied_position_ ||
      synced_position > reported_synced_position_ || visible_position > reported_visible_position_ ||
      quorum_.get_committed_position() > reported_committed_position_;
  if (!is_response_due_ && !(has_advanced && matched_position_ > LogPosition{})) {
    return std::nullopt;
  }
  is_response_due_ = false;
  reported_durable_position_ = durable_position;
  reported_applied_position_ = applied_position;
  reported_synced_position_ = synced_position;
  reported_visible_position_ = visible_position;
  reported_committed_position_ = quorum_.get_committed_position();

  proto::AppendResponse response;
  response.set_matched_position(to_underlying(matched_position_));
  response.set_durable_position(to_underlying(durable_position));
  response.set_applied_position(to_underlying(applied_position));
  response.set_synced_position(to_underlying(synced_position));
  response.set_visible_position(to_underlying(visible_position));
  response.set_has_apply_queue_advanced(std::exchange(has_apply_queue_advanced_, false));
  if (rejection_) {
    *response.mutable_rejection() = *std::exchange(rejection_, std::nullopt);
  }
  return response;
}

}  // namespace driftless
