#include "simulator/disk.h"

#include "common/hash.h"
#include "simulator/checker.h"

namespace driftless::simulator {

size_t compute_passage_key(std::string_view request_id) {
  return hash_bytes(request_id) % LiveVersions().size();
}

Result<std::optional<proto::RequestRecord>> AppliedState::find_request(std::string_view request_id) {
  const auto request = requests.find(request_id);
  return request == requests.end() ? std::nullopt : std::optional(request->second);
}

void AppliedState::put_request(std::string_view request_id, const proto::RequestRecord& record) {
  requests[std::string(request_id)] = record;
}

Version AppliedState::apply_entry(const proto::LogEntry& entry) {
  point = {Epoch{entry.epoch()}, point.position + 1};
  history_hash = hash_bytes(entry.payload(), history_hash + entry.epoch());
  if (entry.payload().empty()) {
    return 0;
  }
  if (const auto record = find_valid_request(*this, entry.payload(), point.position).value()) {
    return std::stoull(record->result());
  }
  const uint64_t hash = hash_bytes(entry.payload());
  const bool is_delete = (hash >> 32) % 4 == 0;
  ++version;
  live_versions[compute_passage_key(entry.payload())] = is_delete ? 0 : version;
  proto::RequestRecord record;
  record.set_position(to_underlying(point.position));
  record.set_result(std::to_string(version));
  put_request(entry.payload(), record);
  return version;
}

const LogEntryPointer& DiskImage::get_entry(LogPosition position) const {
  require(position > trimmed.position && position <= get_last_position(),
          "invalid action: position {} is outside the stored log ({}, {}]", position, trimmed.position,
          get_last_position());
  return entries[position - trimmed.position - 1];
}

bool DiskImage::contains_point(LogPoint point) const {
  return point.position <= trimmed.position ||
         (point.position <= get_last_position() && Epoch{get_entry(point.position)->epoch()} == point.epoch);
}

StoredReplicaState DiskImage::describe_state() const {
  StoredReplicaState state{.trimmed = trimmed,
                           .applied_position = applied.point.position,
                           .published_position = published.position,
                           .predecessor = owner,
                           .inherited_predecessor = inherited_predecessor};
  for (const auto& entry : entries) {
    state.entries.push_back({Epoch{entry->epoch()}, entry->payload().size()});
  }
  return state;
}

DiskImage DiskImage::create_copy(bool is_file_copy, proto::Predecessor::State owner_state) const {
  DiskImage copy = *this;
  if (owner.incarnation() != 0) {
    copy.owner.set_is_copy(owner.is_copy() || is_file_copy);
    copy.owner.set_state(owner_state);
  }
  return copy;
}

void DiskImage::write_log(const LogSlice& slice, bool is_truncated) {
  require(slice.first_position > applied.point.position,
          "lost write: a log write at {} replaces entries applied up to {}", slice.first_position,
          applied.point.position);
  require(is_truncated ? slice.first_position <= get_last_position() + 1
                       : slice.first_position == get_last_position() + 1,
          "invalid action: a write at {} does not continue a log that ends at {}", slice.first_position,
          get_last_position());
  entries.resize(slice.first_position - trimmed.position - 1);
  entries.insert(entries.end(), slice.entries.begin(), slice.entries.end());
}

void DiskImage::trim_log(LogPoint point) {
  require(
      point.position <= applied.point.position && Epoch{get_entry(point.position)->epoch()} == point.epoch,
      "invalid action: a trim at {} does not name an entry applied up to {}", point.position,
      applied.point.position);
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(point.position - trimmed.position));
  trimmed = point;
}

void Disk::write_change(Change change) {
  change(current_);
  unsynced_changes_.push_back(std::move(change));
}

void Disk::sync_changes() {
  for (const auto& change : unsynced_changes_) {
    change(durable_);
  }
  unsynced_changes_.clear();
}

void Disk::lose_unsynced_changes(Random& random) {
  unsynced_changes_.resize(random.draw_percent(50) ? 0 : random.draw_below(unsynced_changes_.size() + 1));
  sync_changes();
  current_ = durable_;
}

void Disk::replace_image(const DiskImage& image) {
  current_ = image;
  durable_ = image;
  unsynced_changes_.clear();
}

}  // namespace driftless::simulator
