// The forward index of an attribute table: the ordinals of each run's attributes.
#pragma once

#include "index/attributes/attribute_dictionary.h"
#include "index/attributes/packed_array.h"
#include "index/attributes/row_bitmap.h"

namespace driftless {

// Immutable. A field that many runs have gets a column, which holds each run's first attribute in that field.
// All other attributes are in one list per run.
class RunOrdinals {
 private:
  struct Column {
    OrdinalRange ordinals;
    bool is_complete = true;  // No list has an attribute of the field.
    PackedArray values;       // 0 without an attribute, or else the ordinal's offset in the field plus 1.
  };

 public:
  // Reads the attributes of consecutive fields.
  class Reader {
   public:
    // ordinals are all those of the fields.
    Reader(const RunOrdinals& source, OrdinalRange ordinals);

    // Returns whether predicate holds for any of the run's ordinals. It gets them in no particular order.
    template <typename Predicate>
    bool find_ordinal(uint32_t run, const Predicate& predicate) const {
      for (const Column& column : columns_) {
        if (const uint32_t value = column.values[run];
            value != 0 && predicate(column.ordinals.begin + value - 1)) {
          return true;
        }
      }
      const OrdinalRange list = get_list(run);
      for (uint32_t index = list.begin; index < list.end; ++index) {
        if (const uint32_t ordinal = source_.list_ordinals_[index];
            ordinals_.contains(ordinal) && predicate(ordinal)) {
          return true;
        }
      }
      return false;
    }

    template <typename Visitor>
    void visit_ordinals(uint32_t run, const Visitor& visit) const {
      find_ordinal(run, [&](uint32_t ordinal) {
        visit(ordinal);
        return false;
      });
    }

    // Unlike the reads, prefetches do not wait behind a mispredicted branch.
    void prefetch_runs(const RowBitmap& runs) const {
      runs.visit_rows([&](uint32_t run) { prefetch_run(run); });
    }

    void prefetch_run(uint32_t run) const {
      for (const Column& column : columns_) {
        column.values.prefetch_element(run);
      }
    }

    // Returns how many array elements those two methods read at most.
    size_t count_reads(uint32_t run) const { return columns_.size() + get_list(run).get_size(); }
    size_t count_mean_reads() const {
      return columns_.size() + (reads_lists_ ? source_.mean_list_length_ : 0);
    }

   private:
    OrdinalRange get_list(uint32_t run) const {
      return reads_lists_ ? OrdinalRange{source_.list_offsets_[run], source_.list_offsets_[run + 1]}
                          : OrdinalRange();
    }

    const RunOrdinals& source_;
    OrdinalRange ordinals_;
    std::span<const Column> columns_;
    bool reads_lists_ = false;
  };

  RunOrdinals() = default;
  // Run i has the ascending elements of ordinals from offsets[i] up to offsets[i + 1].
  RunOrdinals(std::span<const AttributeDictionary::FieldInput> fields, std::span<const uint32_t> offsets,
              std::span<const uint32_t> ordinals);

  void prefetch_columns() const {
    constexpr size_t kMaxPrefetchedBytes = 512;
    prefetch_bytes(columns_.data(), std::min(kMaxPrefetchedBytes, std::span(columns_).size_bytes()));
  }
  size_t get_size_bytes() const;
  uint64_t compute_checksum(uint64_t seed) const;

 private:
  std::vector<Column> columns_;  // In the order of their fields.
  PackedArray list_offsets_;
  PackedArray list_ordinals_;
  size_t mean_list_length_ = 0;  // Rounded up.
};

}  // namespace driftless
