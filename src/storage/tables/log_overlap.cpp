#include "storage/tables/log_overlap.h"

#include <fmt/format.h>
#include <rocksdb/write_batch.h>

#include <boost/endian/conversion.hpp>
#include <utility>

#include "storage/tables/synced_prefix.h"
#include "storage/tables/table_id.h"

namespace driftless {
namespace {

// In bulk mode such a batch bypasses the log, and the end of that mode makes all earlier logs obsolete. So
// none follows a gap that bulk mode has left.
bool writes_state(const rocksdb::WriteBatch& batch) {
  struct StateDetector final : rocksdb::WriteBatch::Handler {
    rocksdb::Status PutCF(uint32_t family, const rocksdb::Slice& /*key*/,
                          const rocksdb::Slice& /*value*/) override {
      has_state_row |= Table{family} == Table::kState;
      return {};
    }
    rocksdb::Status DeleteCF(uint32_t /*family*/, const rocksdb::Slice& /*key*/) override { return {}; }
    rocksdb::Status DeleteRangeCF(uint32_t /*family*/, const rocksdb::Slice& /*begin*/,
                                  const rocksdb::Slice& /*end*/) override {
      return {};
    }
    rocksdb::Status MergeCF(uint32_t /*family*/, const rocksdb::Slice& /*key*/,
                            const rocksdb::Slice& /*value*/) override {
      return {};
    }

    bool has_state_row = false;
  } detector;
  batch.Iterate(&detector).PermitUncheckedError();  // The caller's open reports an invalid batch.
  return detector.has_state_row;
}

}  // namespace

rocksdb::WalFilter::WalProcessingOption LogOverlapDetector::LogRecordFound(unsigned long long /*log_number*/,
                                                                           const std::string& log_path,
                                                                           const rocksdb::WriteBatch& batch,
                                                                           rocksdb::WriteBatch* /*new_batch*/,
                                                                           bool* /*is_batch_changed*/) {
  if (log_path != previous_log_path_) {
    is_chain_broken_ |= next_sequence_ != 0 && has_other_predecessor(log_path, previous_log_path_);
    is_chain_unknown_ |= next_sequence_ != 0 && !has_recorded_predecessor(log_path);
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
    const bool has_gap = sequence > next_sequence_;
    has_unexplained_gap_ |= std::exchange(is_chain_unknown_, false) && has_gap;
    if ((std::exchange(is_chain_broken_, false) && has_gap) ||
        (has_unexplained_gap_ && writes_state(batch))) {
      status_ = rocksdb::Status::Corruption(
          fmt::format("{} does not continue the log before it, as after a copy into a directory that was not "
                      "empty: sequence={}",
                      log_path, sequence));
    }
    next_sequence_ = sequence + batch.Count();
  }
  return WalProcessingOption::kIgnoreCurrentRecord;
}

}  // namespace driftless
