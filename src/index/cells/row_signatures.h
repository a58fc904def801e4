// Bloom filters of the terms of a segment's rows. They bound the scores of rows that no layout holds yet.
//
// The filters of a block are bit-sliced: a bucket is one cache line, with a bit for each row. Searches build
// them on demand, so a load or a restore that nobody searches pays nothing.
#pragma once

#include <atomic>
#include <memory>

#include "common/concurrency/mutex.h"
#include "index/cells/postings/posting_list.h"

#include "scoring/cell_vector.h"

namespace driftless {

class CellColumn;

// Rows are appended while other threads read the earlier ones.
struct SignatureBlock {
  static constexpr size_t kWordCount = 8;
  static constexpr size_t kRowCount = kWordCount * kTileRowCount;
  static constexpr int kBucketBits = 10;
  using Bucket = std::array<std::atomic<LaneMask>, kWordCount>;
  // A row with a term is in both of its buckets. With 90 terms, it is in both of another term's in 3% of
  // cases.
  using BucketPair = std::array<uint16_t, 2>;

  static BucketPair compute_buckets(TermKey key) {
    constexpr uint64_t kGoldenRatioMultiplier = 0x9E3779B97F4A7C15;
    const uint64_t bits = (key + uint64_t{1}) * kGoldenRatioMultiplier >> (64 - 2 * kBucketBits);
    return {static_cast<uint16_t>(bits >> kBucketBits), static_cast<uint16_t>(bits % (1 << kBucketBits))};
  }
  // Returns the rows of one word that may have the term.
  LaneMask find_rows(BucketPair pair, size_t word) const {
    return buckets[pair[0]][word].load(std::memory_order_relaxed) &
           buckets[pair[1]][word].load(std::memory_order_relaxed);
  }

  std::atomic<uint32_t> row_count = 0;
  std::atomic<float> max_norm = 0;  // Of any row's coordinates.
  alignas(64) std::array<uint8_t, kRowCount> cells{};
  std::array<CellCoordinates, kRowCount> coordinates{};
  std::array<Bucket, 1 << kBucketBits> buckets{};
};

// Thread-safe.
class RowSignatures {
 public:
  explicit RowSignatures(size_t capacity)
      : entries_((capacity + SignatureBlock::kRowCount - 1) / SignatureBlock::kRowCount) {}

  const SignatureBlock* find_partial_block(size_t block_index) const {
    return entries_[block_index].block.load(std::memory_order_acquire);
  }
  // Returns null unless the block has all its rows below row_count.
  const SignatureBlock* find_block(size_t block_index, uint32_t row_count) const;
  // Adds the missing rows below row_count to the block, or to a later one while another thread does the
  // former. Returns the number of added rows.
  size_t extend_block(size_t block_index, const CellColumn& column, uint32_t row_count, const CellAxes& axes);
  // Returns false if the row has been added, and a search would underestimate its score.
  bool agrees_with_passage(uint32_t row, const CellPassage& passage) const;

 private:
  struct Entry {
    Mutex mutex;
    std::unique_ptr<SignatureBlock> owner GUARDED_BY(mutex);
    std::atomic<const SignatureBlock*> block = nullptr;
  };

  std::vector<Entry> entries_;
};

}  // namespace driftless
