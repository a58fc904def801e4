// A change of the durable state.
#pragma once

#include <string>
#include <vector>

#include "membership/etcd_client.h"
#include "proto/controller.pb.h"

namespace driftless {

// Becomes one etcd transaction. Nothing in it is revealed to a member before that has committed.
struct Decision {
  // Each record is a condition and a write, and the leader key's revision and lease are two conditions.
  static constexpr size_t kMaxRecordCount = kMaxEtcdOperationCount - 2;

  std::vector<proto::StoredRecord> written;
  std::vector<proto::StoredRecord> deleted;
  std::vector<std::string> log_lines;
  // Whether the records are earlier decisions that etcd has lost.
  bool is_recovery = false;

  size_t get_record_count() const { return written.size() + deleted.size(); }
  bool has_capacity(size_t record_count = 1) const {
    return get_record_count() + record_count <= kMaxRecordCount;
  }
};

}  // namespace driftless
