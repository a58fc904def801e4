// A member's table of keys and walls on its disk.
#pragma once

#include "membership/state_file.h"
#include "proto/access.pb.h"

namespace driftless {

// The file "keys" has the records that have changed since "keys-base" was written, so that a change does not
// write the whole of a large table. A small table has no base. Thread-safe.
class KeyFile {
 public:
  // collect_records returns the whole table, or else only its revision, digests and voters. It may run on any
  // thread until this object is destroyed.
  KeyFile(const std::filesystem::path& data_directory,
          Callback<proto::KeyTableUpdate(bool is_whole) const> collect_records);

  // Returns the updates to merge, in order, or nothing if a file is damaged. See StateFile::load.
  [[nodiscard]] Result<std::optional<std::vector<proto::KeyTableUpdate>>> load(std::string_view cluster_id);

  // Call it with the keys and walls that the table has gained, once it has them. It schedules a write.
  void add_records(const proto::KeyTableUpdate& records);
  StateFile& get_state_file() { return recent_file_; }

 private:
  std::string serialize_recent_records();

  const Callback<proto::KeyTableUpdate(bool is_whole) const> collect_records_;
  Mutex mutex_;
  proto::KeyTableUpdate recent_records_ GUARDED_BY(mutex_);
  // A base includes every earlier one, so "keys" accepts its own sequence number and any greater.
  std::atomic<uint64_t> base_sequence_ = 0;
  StateFile base_file_;
  StateFile recent_file_;
};

}  // namespace driftless
