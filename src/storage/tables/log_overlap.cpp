#include "storage/tables/log_overlap.h"

#include <fmt/format.h>
#include <rocksdb/write_batch.h>

#include <boost/endian/conversion.hpp>
#include <utility>

#include "storage/tables/synced_prefix.h"

namespace driftless {

rocksdb::WalFilter::WalProcessingOption LogOverlapDetector::LogRecordFound(unsigned long long /*log_number*/,
                                                                           const std::string& log_path,
                                                                           const rocksdb::WriteBatch& batch,
                                                                           rocksdb::WriteBatch* /*new_batch*/,
                                                                           bool* /*is_batch_changed*/) {
  if (log_path != previous_log_path_) {
    is_chain_broken_ |= next_sequence_ != 0 && has_other_predecessor(log_path, previous_log_path_);
    previous_log_path_ = log_path;
  }
  // An empty batch, with which a recovery starts its new log, uses no sequence number.
  if (batch.Count() != 0 && status_.ok()) {
    // A serialized batch starts with the sequence number of its first row.
    const uint64_t sequence =
        boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(batch.Data().data()));
    if (sequence < next_sequence_) {
      status_ = rocksdb::Status::Corruption(
          fmt::format("{} overlaps an earlier log, as after a copy into a directory that was not empty: "
                      "sequence={}, expected at least {}",
                      log_path, sequence, next_sequence_));
    }
    // Writes that bypass the log leave gaps too, but only between the logs of one process: an open makes all
    // earlier logs obsolete before its own gets a row.
    if (std::exchange(is_chain_broken_, false) && sequence > next_sequence_) {
      status_ = rocksdb::Status::Corruption(
          fmt::format("{} does not continue the log before it, as after a copy into a directory that was not "
                      "empty: sequence={}, expected={}",
                      log_path, sequence, next_sequence_));
    }
    next_sequence_ = sequence + batch.Count();
  }
  return WalProcessingOption::kIgnoreCurrentRecord;
}

}  // namespace driftless
