#include "storage/tables/log_overlap.h"

#include <fmt/format.h>
#include <rocksdb/write_batch.h>

#include <boost/endian/conversion.hpp>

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
    next_sequence_ = sequence + batch.Count();
  }
  return WalProcessingOption::kIgnoreCurrentRecord;
}

}  // namespace driftless
