#include "replication/replica_log.h"

#include <algorithm>
#include <utility>

#include "common/result.h"
#include "replication/batch_compression.h"

namespace driftless {
namespace {

// Counted for every entry, so that limits in bytes also bound the number of entries.
constexpr size_t kEntryOverheadBytes = 64;

// Returns the first position in [first, end) that fails predicate, or end. predicate must hold on a prefix.
template <typename Predicate>
LogPosition find_partition_point(LogPosition first, LogPosition end, Predicate predicate) {
  while (first < end) {
    const LogPosition middle = first + (end - first) / 2;
    if (predicate(middle)) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

}  // namespace

ReplicaLog::ReplicaLog(const StoredReplicaState& stored_state, const ReplicaOptions& options)
    : options_(options), trimmed_(stored_state.trimmed) {
  for (const auto& summary : stored_state.entries) {
    push_slot(summary.epoch, summary.payload_size_bytes, nullptr);
  }
  durable_position_ = get_last_position();
  first_cached_position_ = durable_position_ + 1;
}

LogPoint ReplicaLog::get_point(LogPosition position) const {
  DRIFTLESS_CHECK(position >= trimmed_.position && position <= get_last_position());
  return position == trimmed_.position ? trimmed_ : LogPoint{slots_[get_index(position)].epoch, position};
}

LogPosition ReplicaLog::find_match_candidate(LogPoint bound) const {
  const LogPosition end = std::min(bound.position, get_last_position()) + 1;
  return find_partition_point(
             trimmed_.position + 1, end,
             [&](LogPosition position) { return get_point(position).epoch <= bound.epoch; }) -
         1;
}

std::vector<proto::EpochStart> ReplicaLog::list_epoch_starts(Epoch epoch, size_t max_count) const {
  std::vector<proto::EpochStart> starts;
  while (starts.size() < max_count && !slots_.empty() && slots_.back().epoch > epoch) {
    const LogPoint previous = get_point(find_match_candidate({epoch, get_last_position()}));
    epoch = get_point(previous.position + 1).epoch;
    proto::EpochStart& start = starts.emplace_back();
    start.set_epoch(to_underlying(epoch));
    start.set_position(to_underlying(previous.position + 1));
    start.set_previous_epoch(to_underlying(previous.epoch));
  }
  return starts;
}

uint64_t ReplicaLog::get_end_offset(LogPosition position) const {
  position = std::min(position, get_last_position());
  return position <= trimmed_.position ? trimmed_end_offset_ : slots_[get_index(position)].end_offset;
}

size_t ReplicaLog::count_bytes(LogPosition start_position, LogPosition end_position) const {
  return start_position < end_position ? get_end_offset(end_position) - get_end_offset(start_position) : 0;
}

LogPosition ReplicaLog::find_suffix_start(LogPosition end_position, size_t size_bytes) const {
  return find_partition_point(trimmed_.position, end_position, [&](LogPosition position) {
    return count_bytes(position, end_position) > size_bytes;
  });
}

void ReplicaLog::push_slot(Epoch epoch, size_t payload_size_bytes, LogEntryPointer entry) {
  DRIFTLESS_CHECK(epoch >= get_last_point().epoch);
  const uint64_t end_offset = get_end_offset(get_last_position()) + payload_size_bytes + kEntryOverheadBytes;
  slots_.push_back({epoch, end_offset, std::move(entry)});
}

void ReplicaLog::append(LogEntryPointer entry) {
  const Epoch epoch{entry->epoch()};
  const size_t payload_size_bytes = get_expanded_payload_size(entry->payload());
  push_slot(epoch, payload_size_bytes, std::move(entry));
}

void ReplicaLog::truncate(LogPosition first_position) {
  DRIFTLESS_CHECK(first_position > trimmed_.position && first_position <= get_last_position());
  slots_.resize(get_index(first_position));
  first_cached_position_ = std::min(first_cached_position_, first_position);
  durable_position_ = std::min(durable_position_, first_position - 1);
  if (writing_position_) {
    writing_position_ = std::min(*writing_position_, first_position - 1);
  }
  has_unwritten_truncation_ = true;
  loaded_ = {};
}

LogSlice ReplicaLog::get_batch(LogRange range) {
  const LogPosition first = range.first_position;
  DRIFTLESS_CHECK(first > trimmed_.position && first <= range.last_position &&
                  range.last_position <= get_last_position());
  const LogPosition end = find_partition_point(first + 1, range.last_position + 1, [&](LogPosition position) {
    return count_bytes(first - 1, position) <= options_.max_batch_bytes;
  });
  LogSlice batch{.first_position = first};
  for (LogPosition position = first; position < end; ++position) {
    if (position >= first_cached_position_) {
      batch.entries.push_back(slots_[get_index(position)].entry);
    } else if (position >= loaded_.first_position &&
               position < loaded_.first_position + loaded_.entries.size()) {
      batch.entries.push_back(loaded_.entries[position - loaded_.first_position]);
    } else {
      break;
    }
  }
  if (batch.entries.empty() && !requested_read_) {
    requested_read_ = LogRange{first, std::min(end, first_cached_position_) - 1};
  }
  return batch;
}

std::optional<std::vector<LogEntryPointer>> ReplicaLog::list_cached_records(LogPosition start_position,
                                                                            LogPosition end_position) const {
  if (start_position + 1 < first_cached_position_) {
    return std::nullopt;
  }
  std::vector<LogEntryPointer> entries;
  end_position = std::min(end_position, get_last_position());
  for (LogPosition position = start_position + 1; position <= end_position; ++position) {
    if (const LogEntryPointer& entry = slots_[get_index(position)].entry; !entry->payload().empty()) {
      entries.push_back(entry);
    }
  }
  return entries;
}

void ReplicaLog::collect_actions(LogPosition applied_position, LogPosition trimmable_position,
                                 ReplicaActions& actions) {
  collect_write(actions);
  if (requested_read_ && !is_reading_) {
    actions.log_read = requested_read_;
    is_reading_ = true;
    collect_trim(std::min(applied_position, requested_read_->first_position - 1), trimmable_position,
                 actions);
  } else if (!is_reading_) {
    collect_trim(applied_position, trimmable_position, actions);
  }
  requested_read_.reset();
  loaded_ = {};
}

void ReplicaLog::collect_write(ReplicaActions& actions) {
  // A read in progress may cover the entries that the truncation deletes.
  if (writing_position_ || durable_position_ == get_last_position() ||
      (has_unwritten_truncation_ && is_reading_)) {
    return;
  }
  LogSlice slice{.first_position = durable_position_ + 1};
  for (size_t index = get_index(slice.first_position); index < slots_.size(); ++index) {
    slice.entries.push_back(slots_[index].entry);
  }
  writing_position_ = slice.get_last_position();
  actions.log_write = std::move(slice);
  actions.is_log_truncated = std::exchange(has_unwritten_truncation_, false);
}

void ReplicaLog::collect_trim(LogPosition max_position, LogPosition trimmable_position,
                              ReplicaActions& actions) {
  trimmable_position = std::min(trimmable_position, max_position);
  LogPosition position = std::min(required_trim_position_, max_position);
  if (count_bytes(trimmed_.position, trimmable_position) > 2 * options_.min_retained_bytes) {
    position = std::max(position, find_suffix_start(trimmable_position, options_.min_retained_bytes));
  }
  if (position <= trimmed_.position) {
    return;
  }
  const LogPoint point = get_point(position);
  trimmed_end_offset_ = get_end_offset(point.position);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(point.position - trimmed_.position));
  trimmed_ = point;
  first_cached_position_ = std::max(first_cached_position_, point.position + 1);
  actions.log_trim = point;
}

void ReplicaLog::evict_payloads(LogPosition last_position) {
  while (first_cached_position_ <= durable_position_ &&
         (first_cached_position_ <= last_position ||
          count_bytes(first_cached_position_, get_last_position()) > options_.max_pending_bytes)) {
    slots_[get_index(first_cached_position_)].entry.reset();
    ++first_cached_position_;
  }
}

void ReplicaLog::on_written() {
  DRIFTLESS_CHECK(writing_position_.has_value());
  durable_position_ = *std::exchange(writing_position_, std::nullopt);
}

void ReplicaLog::on_read(LogSlice slice) {
  DRIFTLESS_CHECK(is_reading_ && !slice.entries.empty());
  is_reading_ = false;
  // After a truncation the slice may hold replaced entries.
  if (!has_unwritten_truncation_) {
    loaded_ = std::move(slice);
  }
}

}  // namespace driftless
