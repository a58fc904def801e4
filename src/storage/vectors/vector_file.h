// The stored vectors of one shard in one space. Private to this module. See docs/internals/storage.md.
//
// Vectors differ in size, so they are appended to a data file in records, and a slot file locates each
// record. The files need no atomicity: every vector can be recomputed, and those of a record that fails its
// checksum count as missing.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <map>

#include "common/concurrency/mutex.h"
#include "storage/shard_store.h"
#include "storage/vectors/sparse_file.h"

namespace driftless {

// Thread-safe.
class VectorFile {
 public:
  VectorFile(SpaceId space, std::filesystem::path slot_path, std::filesystem::path data_path)
      : space_(space),
        slots_(std::move(slot_path), [this] { remove_files(); }),
        data_(std::move(data_path), [this] { remove_files(); }) {}

  // Call it first. Creates missing files. Clears unreferenced data.
  rocksdb::Status open_files();
  // Durably clears the data that no slot locates, which a crash or a damaged slot has left behind.
  rocksdb::Status clear_unreferenced_data();
  // Moves all records to the end of the data file if replaced or erased ones have left its blocks half empty.
  rocksdb::Status compact_if_fragmented();

  // Replaces earlier vectors, and skips the versions that have been erased. Not durable until sync_files().
  rocksdb::Status write_vectors(std::span<const StoredVector> vectors);
  // Visits the stored vectors of range in ascending order. Takes memory in proportion to the range.
  rocksdb::Status visit_vectors(VersionRange range,
                                absl::FunctionRef<void(const StoredVector&)> visitor) const;
  // Overwrites the vectors, and needs no free disk space.
  rocksdb::Status erase_vectors(std::span<const Version> versions);
  rocksdb::Status sync_files() const;

 private:
  struct Slot;

  // A bad sector would fail the database at each opening. Without the files, the vectors are recomputed.
  void remove_files() const;
  void record_data_access(uint64_t read_bytes) const;
  // A slot that points beyond the data is returned as an empty one.
  rocksdb::Status read_slots(uint64_t begin_index, uint64_t end_index, std::vector<Slot>& slots) const;
  // Sets gaps to the ascending extents of the data file that no slot locates.
  rocksdb::Status list_gaps(std::vector<Extent>& gaps) const;
  // Appends all records again, or stops once the data file takes more than max_allocated_bytes.
  rocksdb::Status move_records(uint64_t max_allocated_bytes);
  // Like visit_vectors. Calls on_mismatch with the part of range in each record that fails its checksum.
  rocksdb::Status visit_records(VersionRange range, absl::FunctionRef<void(const StoredVector&)> visitor,
                                absl::FunctionRef<void(VersionRange)> on_mismatch) const;
  // Sets record to the bytes that slot locates, or clears it if they fail their checksum.
  rocksdb::Status read_record(uint64_t record_index, const Slot& slot, std::string& record) const;
  // Sets record to old_record, with the ascending replacements and without the erased versions.
  void merge_record(uint64_t record_index, std::string_view old_record,
                    std::span<const StoredVector* const> replacements, std::string& record) const
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  rocksdb::Status remove_erased_entries(uint64_t record_index) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Appends the intact vectors of range to vectors.
  rocksdb::Status read_vectors(VersionRange range, std::vector<StoredVector>& vectors) const
      EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  rocksdb::Status write_batches(std::span<const StoredVector> vectors) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The versions of the batch ascend, and their slots are in one group.
  rocksdb::Status write_batch(std::span<const StoredVector* const> batch) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  rocksdb::Status clear_replaced_records(std::span<const Slot> slots) EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_erased(Version version) const EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return version < are_erased_.size() && are_erased_[version];
  }

  const SpaceId space_;
  mutable Mutex mutex_;  // Serializes the changes of both files.
  SparseFile slots_;
  SparseFile data_;
  mutable Mutex cache_mutex_;
  mutable VectorCachePolicy cache_policy_ GUARDED_BY(cache_mutex_);
  // The begin and the end of each range of data blocks that is zero, but too small to be worth freeing yet.
  // The next start frees what is left.
  std::map<uint64_t, uint64_t> zero_ranges_ GUARDED_BY(mutex_);
  uint64_t zero_bytes_ GUARDED_BY(mutex_) = 0;  // The sum of their sizes.
  bool may_be_fragmented_ GUARDED_BY(mutex_) = true;
  // Since the last compaction that they have requested. Those of an earlier process are unknown.
  uint64_t erased_bytes_ GUARDED_BY(mutex_) = UINT64_MAX / 2;
  // By version. A repair or a backfill may write from a view that is older than the purge. No view is older
  // than this object.
  std::vector<bool> are_erased_ GUARDED_BY(mutex_);
};

}  // namespace driftless
