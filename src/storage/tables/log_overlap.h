// Finds write-ahead logs of two histories in one directory, as after a copy was restored over it. RocksDB
// would mix their rows, or abort. Private to this module.
#pragma once

#include <rocksdb/status.h>
#include <rocksdb/wal_filter.h>

namespace driftless {

// For a read-only open. It makes the recovery skip every record.
class LogOverlapDetector final : public rocksdb::WalFilter {
 public:
  const char* Name() const override { return "LogOverlapDetector"; }

  WalProcessingOption LogRecordFound(unsigned long long log_number, const std::string& log_path,
                                     const rocksdb::WriteBatch& batch, rocksdb::WriteBatch* new_batch,
                                     bool* is_batch_changed) override;

  // Corruption if the sequence numbers of the records do not ascend, or if they have a gap between two logs
  // that were not written one after the other, or that bulk mode cannot have left.
  const rocksdb::Status& get_status() const { return status_; }

 private:
  uint64_t next_sequence_ = 0;
  std::string previous_log_path_;
  // Whether a log since the last row has another predecessor than the one in the directory.
  bool is_chain_broken_ = false;
  // The same for a log whose marker is missing, or is of a release before 0.3.0.
  bool is_chain_unknown_ = false;
  bool has_unexplained_gap_ = false;  // Before such a log.
  rocksdb::Status status_;
};

}  // namespace driftless
