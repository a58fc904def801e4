// The safety properties, checked as the events happen. The checker sees only what drivers and clients see.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <stdexcept>
#include <string>
#include <vector>

#include "replication/types.h"
#include "simulator/disk.h"

namespace driftless::simulator {

class Violation : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) {
    throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

class Checker {
 public:
  // The highest position that any replica has applied. Every acknowledged write lies within it.
  LogPosition get_applied_position() const { return LogPosition{history_.size()}; }
  LogPoint get_applied_point() const { return history_.empty() ? LogPoint{} : history_.back().point; }
  LogPosition get_acknowledged_position() const { return acknowledged_position_; }
  void record_acknowledgement(LogPosition position) {
    acknowledged_position_ = std::max(acknowledged_position_, position);
  }
  // The highest position that an acknowledgement or a read has revealed to a client.
  LogPosition get_revealed_position() const { return std::max(acknowledged_position_, read_position_); }
  void record_read(LogPosition position) { read_position_ = std::max(read_position_, position); }

  // The highest position whose records a replica has listed as published, as the primary of the floor shard
  // does. A recovery begins another history, in which they may be lost.
  using PublishedPositions = std::map<Epoch, LogPosition>;
  const PublishedPositions& get_published_positions() const { return published_positions_; }
  static LogPosition get_position(const PublishedPositions& positions, Epoch history) {
    return positions.contains(history) ? positions.at(history) : LogPosition{};
  }
  void record_publication(Epoch history, LogPosition position) {
    published_positions_[history] = std::max(published_positions_[history], position);
  }

  // Every replica applies the same entries in the same order, and each request once.
  void check_applied_entry(const std::string& node, const AppliedState& state, const std::string& request_id,
                           Version version);
  // A read sees a prefix of the history that reaches required_position.
  void check_read(const std::string& node, const AppliedState& state, LogPosition served_position,
                  LogPosition required_position) const;
  // The passage is the same at served_position as at required_position, unless that is earlier.
  void check_unfenced_read(const std::string& node, size_t key, LogPosition served_position,
                           LogPosition required_position) const;

 private:
  struct HistoryEntry {
    LogPoint point;
    uint64_t history_hash = 0;
    Version version = 0;
    LiveVersions live_versions{};
  };

  void check_prefix(const std::string& node, const AppliedState& state) const;

  std::vector<HistoryEntry> history_;
  LogPosition acknowledged_position_{};
  LogPosition read_position_{};
  PublishedPositions published_positions_;
  std::map<std::string, Version> request_versions_;
};

}  // namespace driftless::simulator
