#include "simulator/checker.h"

namespace driftless::simulator {

void Checker::check_prefix(const std::string& node, const AppliedState& state) const {
  if (state.point.position == LogPosition{}) {
    return;
  }
  const HistoryEntry& expected = history_.at(to_underlying(state.point.position) - 1);
  require(state.history_hash == expected.history_hash && state.version == expected.version,
          "lost write: {} applied epoch {} at position {}, where another replica applied epoch {}", node,
          state.point.epoch, state.point.position, expected.point.epoch);
}

void Checker::check_applied_entry(const std::string& node, const AppliedState& state,
                                  const std::string& request_id, Version version) {
  if (state.point.position == LogPosition{history_.size() + 1}) {
    history_.push_back({state.point, state.history_hash, state.version, state.live_versions});
  }
  check_prefix(node, state);
  if (!request_id.empty()) {
    const Version first_version = request_versions_.emplace(request_id, version).first->second;
    require(version == first_version, "repeated write: {} applied request {} as version {}, after version {}",
            node, request_id, version, first_version);
  }
}

void Checker::check_read(const std::string& node, const AppliedState& state, LogPosition served_position,
                         LogPosition required_position) const {
  require(served_position >= required_position,
          "stale read: {} served position {}, but position {} was applied before the read began", node,
          served_position, required_position);
  check_prefix(node, state);
}

void Checker::check_unfenced_read(const std::string& node, size_t key, LogPosition served_position,
                                  LogPosition required_position) const {
  const auto get_version = [&](LogPosition position) {
    return position == LogPosition{} ? 0 : history_.at(to_underlying(position) - 1).live_versions.at(key);
  };
  require(get_version(served_position) == get_version(std::max(served_position, required_position)),
          "stale unfenced read: {} served passage {} at position {}, but it had changed by position {}", node,
          key, served_position, required_position);
}

}  // namespace driftless::simulator
