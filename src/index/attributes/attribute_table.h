// The metadata of consecutive rows, in immutable arrays: from attribute to runs, and from run to attributes.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "index/attributes/group_key.h"
#include "index/attributes/group_key_cache.h"
#include "index/attributes/row_runs.h"
#include "index/attributes/run_ordinals.h"
#include "index/work_cost.h"
#include "query/filter.h"

namespace driftless {

using RowAttributes = std::vector<FieldAttributes>;
// Consecutive passages of a document have equal metadata, whose attributes are extracted and looked up once.
using RowAttributesPointer = std::shared_ptr<const RowAttributes>;

// Thread-safe. A field name is stored once. A distinct attribute takes 2 bytes plus those in which it differs
// from its predecessor, and each run that has it 2 to 4.
class AttributeTable {
 public:
  using Pointer = std::shared_ptr<const AttributeTable>;

  // Both take 1 to 65,536 rows.
  static Pointer build_from_rows(std::span<const RowAttributesPointer> rows);
  static Pointer concatenate_tables(std::span<const Pointer> tables);

  // Loads what find_attributes() will read for the filter into the cache, with the misses of all tables
  // overlapping.
  static void prefetch_lookups(std::span<const AttributeTable* const> tables, const Filter& filter);

  struct TableRow {
    const AttributeTable* table;
    uint32_t row;
  };
  // The same for what satisfies_condition() will read for the filter's first conditions.
  static void prefetch_tests(std::span<const TableRow> rows, const Filter& filter);

  uint32_t get_row_count() const { return runs_.get_row_count(); }
  const RowRuns& get_runs() const { return runs_; }
  const AttributeDictionary& get_dictionary() const { return dictionary_; }
  size_t get_size_bytes() const;
  // The time and the memory of a concatenation are proportional to this.
  size_t get_decoded_size_bytes() const { return decoded_size_bytes_; }

  RowAttributes get_attributes(uint32_t run) const;
  // Returns combine_attribute_digests() of the run's attributes in the field.
  ValueDigest compute_group_key(const Grouping& grouping, uint32_t run, WorkCost& cost) const;
  // Sets the element of each row to that sum.
  void compute_group_keys(const Grouping& grouping, std::span<ValueDigest> keys, WorkCost& cost) const;
  GroupKeyCache& get_group_key_cache() const { return group_key_cache_; }
  bool satisfies_condition(const Condition& condition, uint32_t run, WorkCost& cost) const;

  // Appends the attributes in the fields and intervals of condition, in order. Returns about how many
  // intervals it has looked up.
  size_t find_attributes(const Condition& condition, std::vector<AttributeRange>& attributes) const;
  RunOrdinals::Reader create_reader(const Condition& condition) const;
  RunOrdinals::Reader create_reader(OrdinalRange fields) const {
    return {run_ordinals_, dictionary_.get_ordinals(fields)};
  }
  void prefetch_postings(const AttributeRange& attributes) const {
    constexpr size_t kMaxPrefetchedBytes = 512;  // The processor detects a longer stream by itself.
    prefetch_bytes(postings_.data() + attributes.postings.begin,
                   std::min(kMaxPrefetchedBytes, sizeof(uint16_t) * attributes.postings.get_size()));
  }
  // Inserts the runs that have one of the attributes.
  void insert_runs(const AttributeRange& attributes, RowBitmap& runs) const;

  // Compares the arrays with the checksum from their construction. After a mismatch, is_damaged() is true,
  // and the arrays must not be read.
  bool verify_checksum() const;
  // The same comparison, which leaves is_damaged() as it is.
  bool matches_checksum() const { return compute_checksum() == checksum_; }
  // The same for the parts that decide which rows the filter accepts.
  bool matches_filter_checksums(const Filter& filter) const;
  void mark_damaged() const { is_damaged_.store(true, std::memory_order_relaxed); }
  bool is_damaged() const { return is_damaged_.load(std::memory_order_relaxed); }

 private:
  friend class FieldReader;
  friend class AttributeTableBuilder;
  friend class AttributeTestPeer;

  void visit_attribute(uint32_t ordinal,
                       absl::FunctionRef<void(uint32_t field, std::string_view attribute)> visit) const;
  // A posting list of this length is a bitmap. A shorter one holds run numbers.
  uint32_t get_bitmap_length() const { return runs_.get_run_count() / 16 + 2; }
  uint64_t compute_checksum() const;
  uint64_t compute_run_checksum() const;
  void store_checksums();

  mutable std::atomic<bool> is_damaged_ = false;
  AttributeDictionary dictionary_;
  std::vector<uint16_t> postings_;
  std::vector<uint32_t> bitmap_offsets_;  // Ascending: where the bitmaps begin in postings_.
  RowRuns runs_;
  RunOrdinals run_ordinals_;
  size_t decoded_size_bytes_ = 0;
  uint64_t checksum_ = 0;
  uint64_t run_checksum_ = 0;
  ChunkChecksums posting_checksums_;
  mutable GroupKeyCache group_key_cache_;
};

}  // namespace driftless
