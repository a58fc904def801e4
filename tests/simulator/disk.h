// A replica's storage: a write-ahead log of atomic changes, of which a power loss keeps any unsynced prefix.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "replication/deduplication.h"
#include "replication/types.h"
#include "simulator/scheduler.h"

namespace driftless::simulator {

// The version of each passage, by key. Zero means deleted.
using LiveVersions = std::array<Version, 8>;

// Returns the passage that a write puts or deletes.
size_t compute_passage_key(std::string_view request_id);

// The simulated application. The payload of a write is its request ID, whose hash selects a passage to put or
// delete. Its result is its version.
struct AppliedState : RequestStore {
  LogPoint point;
  Version version = 0;
  LiveVersions live_versions{};
  // Covers every applied entry, in order.
  uint64_t history_hash = 0;
  std::map<std::string, proto::RequestRecord, std::less<>> requests;

  Result<std::optional<proto::RequestRecord>> find_request(std::string_view request_id) override;
  void put_request(std::string_view request_id, const proto::RequestRecord& record) override;

  // Returns the version of the write, or 0 for a no-op.
  Version apply_entry(const proto::LogEntry& entry);
};

struct DiskImage {
  LogPoint trimmed;
  std::deque<LogEntryPointer> entries;
  AppliedState applied;
  LogPoint published;
  // What the next incarnation finds out about the last one that logged its current epoch.
  proto::Predecessor owner;
  proto::Predecessor inherited_predecessor;
  bool has_damaged_store = false;

  LogPosition get_last_position() const { return trimmed.position + entries.size(); }
  const LogEntryPointer& get_entry(LogPosition position) const;
  // Whether the entry is in the log, or trimmed from it.
  bool contains_point(LogPoint point) const;
  StoredReplicaState describe_state() const;

  // Returns the disk as a process finds it after the files were copied, or the block device was cloned.
  DiskImage create_copy(bool is_file_copy, proto::Predecessor::State owner_state) const;

  void write_log(const LogSlice& slice, bool is_truncated);
  void trim_log(LogPoint point);
};

class Disk {
 public:
  using Change = std::function<void(DiskImage&)>;

  // What a running process reads.
  const DiskImage& get_current_image() const { return current_; }
  const DiskImage& get_durable_image() const { return durable_; }

  void write_change(Change change);
  void sync_changes();
  void lose_unsynced_changes(Random& random);
  void replace_image(const DiskImage& image);

 private:
  DiskImage current_;
  DiskImage durable_;
  std::vector<Change> unsynced_changes_;
};

}  // namespace driftless::simulator
