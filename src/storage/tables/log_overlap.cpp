#include "storage/tables/log_overlap.h"

#include <fmt/format.h>
#include <rocksdb/write_batch.h>

#include <boost/endian/conversion.hpp>

#include "storage/tables/synced_prefix.h"

namespace driftless {

rocksdb::WalFilter::WalProcessingOption LogOverlapDetector::LogRecordFound(unsigned long long /*log_number*/,
                                                                           const std::string& log_path,
                                                                           const rocksdb::WriteBatch& batch,
                                                                           rocksdb::WriteBatch* /*new_batch*/,
                                                                           bool* /*is_batch_changed*/) {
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
    // Writes that bypass the log leave gaps too. But an open deletes all earlier logs before its own gets a
    // record, so no crash leaves a copied log before an original one.
    if (sequence > next_sequence_ && next_sequence_ != 0 && log_path != previous_log_path_ &&
        is_copied_file(previous_log_path_).value_or(false) && !is_copied_file(log_path).value_or(true)) {
      status_ = rocksdb::Status::Corruption(
          fmt::format("{} does not continue {}, which was copied into a directory that was not empty: "
                      "sequence={}, expected={}",
                      log_path, previous_log_path_, sequence, next_sequence_));
    }
    previous_log_path_ = log_path;
    next_sequence_ = sequence + batch.Count();
  }
  return WalProcessingOption::kIgnoreCurrentRecord;
}

}  // namespace driftless
