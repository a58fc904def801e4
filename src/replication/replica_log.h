// A replica's view of its log: the epoch and size of every entry, the payloads of the recent ones, and how
// much of it is durable.
#pragma once

#include <deque>
#include <optional>

#include "replication/replica_actions.h"
#include "replication/replica_options.h"
#include "replication/types.h"

namespace driftless {

class ReplicaLog {
 public:
  ReplicaLog(const StoredReplicaState& stored_state, const ReplicaOptions& options);

  LogPoint get_trimmed_point() const { return trimmed_; }
  LogPosition get_last_position() const { return trimmed_.position + slots_.size(); }
  LogPoint get_last_point() const { return get_point(get_last_position()); }
  LogPosition get_durable_position() const { return durable_position_; }
  // position must lie between the trimmed point and the end.
  LogPoint get_point(LogPosition position) const;

  // Returns the last position up to bound.position whose epoch is at most bound.epoch, or the trimmed
  // position if there is none. A log that holds bound cannot match this one beyond it.
  LogPosition find_match_candidate(LogPoint bound) const;

  // Returns the starts of the first max_count epochs after `epoch` among the retained entries.
  std::vector<proto::EpochStart> list_epoch_starts(Epoch epoch, size_t max_count) const;

  // Returns the size of the retained entries in (start_position, end_position].
  size_t count_bytes(LogPosition start_position, LogPosition end_position) const;
  // Returns the first position, at least the trimmed one, with count_bytes(it, end_position) <= size_bytes.
  LogPosition find_suffix_start(LogPosition end_position, size_t size_bytes) const;

  void append(LogEntryPointer entry);
  // Removes the entries from first_position onward.
  void truncate(LogPosition first_position);

  // Returns one batch from the start of a nonempty range. If the payloads are not in memory, returns no
  // entries and schedules a read; ask again after on_read().
  LogSlice get_batch(LogRange range);

  // Returns the entries in (start_position, end_position] that are not no-ops, or nothing unless all are in
  // memory.
  std::optional<std::vector<LogEntryPointer>> list_cached_records(LogPosition start_position,
                                                                  LogPosition end_position) const;

  // Adds the log's write, read and trim. The log may be trimmed up to trimmable_position, which must not
  // exceed applied_position.
  void collect_actions(LogPosition applied_position, LogPosition trimmable_position, ReplicaActions& actions);
  // Frees the durable payloads up to last_position, which must be applied, and those beyond the size limit.
  void evict_payloads(LogPosition last_position);
  // Trims up to position once it is applied, whatever the log would retain otherwise.
  void require_trim(LogPosition position) { required_trim_position_ = position; }
  void on_written();
  void on_read(LogSlice slice);
  bool is_storage_idle() const { return !writing_position_ && !is_reading_; }

 private:
  struct Slot {
    Epoch epoch{};
    // The total size of the entries up to this one.
    uint64_t end_offset = 0;
    // Set exactly from first_cached_position_ onward.
    LogEntryPointer entry;
  };

  size_t get_index(LogPosition position) const { return position - trimmed_.position - 1; }
  uint64_t get_end_offset(LogPosition position) const;
  void push_slot(Epoch epoch, size_t payload_size_bytes, LogEntryPointer entry);
  void collect_write(ReplicaActions& actions);
  void collect_trim(LogPosition max_position, LogPosition trimmable_position, ReplicaActions& actions);

  ReplicaOptions options_;
  LogPoint trimmed_;
  uint64_t trimmed_end_offset_ = 0;
  LogPosition required_trim_position_{};
  std::deque<Slot> slots_;
  // At most durable_position_ + 1.
  LogPosition first_cached_position_{1};

  LogPosition durable_position_{};
  // What durable_position_ becomes when the write in progress completes.
  std::optional<LogPosition> writing_position_;
  // The disk holds entries that truncate() removed.
  bool has_unwritten_truncation_ = false;

  std::optional<LogRange> requested_read_;
  bool is_reading_ = false;
  // The result of the last read, until the next collect_actions().
  LogSlice loaded_;
};

}  // namespace driftless
