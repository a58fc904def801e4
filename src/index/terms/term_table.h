// The metadata of consecutive rows, in immutable arrays: from term to runs, and from run to terms.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "common/passages/filter.h"
#include "index/terms/packed_array.h"
#include "index/terms/row_runs.h"

namespace driftless {

using RowTerms = std::vector<FieldTerms>;
// Consecutive passages of a document have equal metadata, whose terms are extracted and looked up once.
using RowTermsPointer = std::shared_ptr<const RowTerms>;

// The distinct terms of a table are numbered in the order of their field, and then of their bytes.
struct OrdinalRange {
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Thread-safe. A field name is stored once. A distinct term takes its bytes and about 5 more, and each run
// that has it about 4.
class TermTable {
 public:
  using Pointer = std::shared_ptr<const TermTable>;

  // Both take at most 65,536 rows.
  static Pointer build_from_rows(std::span<const RowTermsPointer> rows);
  static Pointer concatenate_tables(std::span<const Pointer> tables);

  uint32_t get_row_count() const { return runs_.get_row_count(); }
  const RowRuns& get_runs() const { return runs_; }
  size_t get_size_bytes() const;

  size_t count_terms(uint32_t run) const { return run_offsets_[run + 1] - run_offsets_[run]; }
  RowTerms get_terms(uint32_t run) const;
  // Returns the wrapping sum of hash_term() over the run's terms in field.
  uint64_t compute_group_key(std::string_view field, uint32_t run) const;
  // Adds that sum to the element of each row. Returns the number of postings read.
  size_t add_group_keys(std::string_view field, std::span<uint64_t> keys) const;
  bool satisfies_condition(const Condition& condition, uint32_t run) const;

  // Returns the terms in the fields and intervals of condition.
  std::vector<OrdinalRange> find_terms(const Condition& condition) const;
  // Returns the number of array elements that insert_runs reads.
  size_t count_postings(OrdinalRange terms) const;
  // Inserts the runs that have one of the terms.
  void insert_runs(OrdinalRange terms, RowBitmap& runs) const;

  // Compares the arrays with the checksum from their construction. After a mismatch, is_damaged() is true,
  // and the arrays must not be read.
  bool verify_checksum() const;
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }

 private:
  friend class TermTableBuilder;
  friend class TermTestPeer;

  OrdinalRange find_field_terms(std::string_view field) const;
  OrdinalRange find_fields(const TermInterval& names) const;
  // A posting list of this length is a bitmap. A shorter one holds run numbers.
  size_t get_bitmap_length() const { return runs_.get_run_count() / 16 + 1; }
  uint64_t compute_checksum() const;

  RowRuns runs_;
  uint32_t field_count_ = 0;
  mutable std::atomic<bool> is_damaged_ = false;
  // In each array of offsets, item i owns the elements from offset i up to offset i + 1.
  PackedStrings field_names_;
  PackedArray field_offsets_;  // Into terms_.
  PackedStrings terms_;
  PackedArray run_offsets_;
  PackedArray run_ordinals_;  // Ascending within a run.
  PackedArray posting_offsets_;
  std::vector<uint16_t> postings_;
  std::vector<uint32_t> bitmap_ordinals_;  // Ascending: the terms whose posting lists are bitmaps.
  uint64_t checksum_ = 0;
};

}  // namespace driftless
