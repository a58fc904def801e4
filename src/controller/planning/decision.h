// A change of the durable state.
#pragma once

#include <string>
#include <vector>

#include "membership/etcd_client.h"
#include "proto/controller.pb.h"

namespace driftless {

// Becomes one etcd transaction. Nothing in it is revealed to a member before that has committed.
struct Decision {
  // Each record is a condition and a write, as is kLastDecisionKey. The leader key's revision and lease
  // are two more conditions.
  static constexpr size_t kMaxRecordCount = kMaxEtcdOperationCount - 3;
  // etcd refuses a request above 1.5 MiB. The rest is left for the records that are added last, and for keys.
  static constexpr size_t kMaxWrittenBytes = size_t{1280} << 10;

  std::vector<proto::StoredRecord> written;
  std::vector<proto::StoredRecord> deleted;
  std::vector<std::string> log_lines;
  // Whether the records are earlier decisions that etcd has lost.
  bool is_recovery = false;

  size_t get_record_count() const { return written.size() + deleted.size(); }
  bool has_capacity(size_t record_count = 1) const {
    return get_record_count() + record_count <= kMaxRecordCount && get_written_bytes() < kMaxWrittenBytes;
  }
  size_t get_written_bytes() const {
    size_t byte_count = 0;
    for (const proto::StoredRecord& record : written) {
      byte_count += record.ByteSizeLong();
    }
    return byte_count;
  }
};

}  // namespace driftless
