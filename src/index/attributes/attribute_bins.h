// Divides the attributes of many tables into bins: intervals of one field with about equally many rows.
//
// The bins are numbered in the order of their attributes, so a condition selects ranges of bins. A frequent
// attribute has a bin of its own. Only the bins' lower bounds are stored, which are few.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "index/attributes/attribute_dictionary.h"
#include "query/filter.h"

namespace driftless {

// The bins that stand for one condition. A row that satisfies it has an attribute in one of them or, if
// is_negated, in none. The converse does not hold.
struct BinSelection {
  absl::InlinedVector<OrdinalRange, 4> ranges;  // Ascending and disjoint.
  bool is_negated = false;
  size_t occurrence_count = 0;  // An estimate of how many attributes of rows are in the bins.
};

// Immutable.
class AttributeBins {
 public:
  // Stands for the attributes of occurrence_count rows, of which it is the greatest.
  struct Sample {
    std::string attribute;
    uint32_t occurrence_count;
  };
  struct FieldInput {
    std::string_view name;
    std::vector<Sample> samples;  // Sorted. They include the least and the greatest attribute.
    bool is_binned = true;        // Otherwise, no condition on the field has a selection.
  };

  // A binned field that most rows have. Its last bin stands for the rows without it, so that a condition
  // that excludes most of its bins can select the others instead.
  struct DenseField {
    uint32_t field;
    uint32_t occurrence_count;
    uint32_t missing_row_count;  // An estimate.
  };

  AttributeBins() = default;
  // fields are sorted by name. An attribute whose samples count more than sample_interval gets its own bin.
  AttributeBins(std::span<const FieldInput> fields, size_t row_count, uint32_t sample_interval);

  uint32_t get_bin_count() const { return bounds_.get_ordinals({0, bounds_.get_field_count()}).end; }
  // Bin i begins with the attribute that has the ordinal i, and ends before the next. The last bin of each
  // field has no attribute.
  const AttributeDictionary& get_bounds() const { return bounds_; }
  bool is_field_binned(uint32_t field) const { return !std::ranges::binary_search(unbinned_fields_, field); }
  std::span<const DenseField> get_dense_fields() const { return dense_fields_; }

  // Returns nothing if the condition is on a field that is not binned.
  std::optional<BinSelection> select_bins(const Condition& condition) const;

  size_t get_size_bytes() const { return bounds_.get_size_bytes(); }
  uint64_t compute_checksum(uint64_t seed) const;

 private:
  void select_field_bins(uint32_t field, const Condition& condition, BinSelection& selection) const;
  BinSelection invert_selection(const DenseField& field, const BinSelection& selection) const;

  AttributeDictionary bounds_;  // Its posting counts are the estimated occurrences in each bin.
  std::vector<uint32_t> unbinned_fields_;
  std::vector<DenseField> dense_fields_;  // Ascending, like those.
  uint32_t sample_interval_ = 0;
};

}  // namespace driftless
