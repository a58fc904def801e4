// Chooses the attribute bins for the rows of several segments, and finds the bins of each row.
#pragma once

#include <map>

#include "index/attributes/attribute_bins.h"
#include "index/attributes/attribute_index.h"

namespace driftless {

// The methods are called in their order. Those that take a segment may run in parallel for different ones.
class RowBinning {
 public:
  static constexpr size_t kMaxOccurrencesPerRow = 32;

  struct SegmentInput {
    AttributeIndex::Pointer attributes;
    OrdinalRange rows;
  };

  // A bin gets about sample_interval rows.
  RowBinning(std::span<const SegmentInput> segments, uint32_t sample_interval);

  void sample_segment(size_t segment);
  // The result must outlive the calls of bin_segment(). Leaves out the fields with the most attributes, until
  // a row has at most kMaxOccurrencesPerRow of the others on average.
  AttributeBins choose_bins();
  void bin_segment(size_t segment, const AttributeBins& bins);

  // Returns an array with the bins of the segment's rows. A row in a damaged table has none.
  const uint32_t* get_bins(size_t segment) const { return segments_[segment].bins.data(); }
  // Returns the elements of that array for a row.
  const OrdinalRange& get_bin_indexes(size_t segment, uint32_t row) const {
    return segments_[segment].bin_indexes[row - segments_[segment].input.rows.begin];
  }
  // Returns about how many rows have an attribute in the bin.
  uint32_t get_occurrence_count(uint32_t bin) const { return occurrence_counts_[bin]; }

 private:
  struct FieldSamples {
    std::vector<AttributeBins::Sample> samples;
    std::string min_attribute;
    std::string max_attribute;
    size_t occurrence_count = 0;
  };
  using SampleMap = std::map<std::string_view, FieldSamples>;

  // The part of a table that is in the input.
  struct TableSlice {
    // Calls visit with each run, and with those of its rows that are in the slice, counted in the segment.
    template <typename Visitor>
    void visit_runs(const Visitor& visit) const;

    AttributeIndex::Part part;
    OrdinalRange rows;
    std::vector<uint32_t> values;  // By ordinal: the number of its rows, and later its bin.
  };
  struct SegmentState {
    SegmentInput input;
    std::vector<TableSlice> slices;
    SampleMap fields;
    std::vector<uint32_t> bins;
    std::vector<OrdinalRange> bin_indexes;  // By row. The rows of a run share theirs.
  };

  void sample_slice(TableSlice& slice, SampleMap& fields) const;
  void decode_bins(const AttributeBins& bins);
  void replace_counts_with_bins(TableSlice& slice, const AttributeBins& bins) const;

  const uint32_t sample_interval_;
  std::vector<SegmentState> segments_;
  std::vector<std::string> bounds_;  // By bin, like the next.
  std::vector<uint32_t> occurrence_counts_;
  // By bin: the index of its field among the dense ones, or their count.
  std::vector<uint32_t> dense_indexes_;
  std::vector<uint32_t> missing_bins_;  // By that index.
};

}  // namespace driftless
