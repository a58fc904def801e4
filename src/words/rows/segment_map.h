// Translates the versions of the word index into the rows of a snapshot.
#pragma once

#include "words/index/segment_lookup.h"
#include "words/rows/shard_row_set.h"

namespace driftless {

// The rows of some offsets of one segment. Few are listed, and many keep the form of offsets.
struct MappedOffsets {
  std::vector<ShardRow> rows;
  OffsetSet offsets;
};

// One word segment, and the rows with versions in its range.
class MappedSegment {
 public:
  explicit MappedSegment(const WordSegment& segment) : segment_(&segment) {}

  const WordSegment& get_segment() const { return *segment_; }
  void add_run(ShardRow first_row, Version first_version, uint32_t row_count);

  // False only if none of its rows is in rows.
  bool may_have_any(const ShardRowSet& rows) const;
  // The first step can run for all segments in parallel.
  MappedOffsets map_offsets(OffsetSet offsets) const;
  void insert_rows(const MappedOffsets& offsets, ShardRowSetBuilder& rows) const;

 private:
  // Successive rows with successive versions.
  struct Run {
    ShardRow first_row;
    uint32_t first_offset;
    uint32_t row_count;
  };

  const WordSegment* segment_;
  std::vector<Run> runs_;  // By row.
};

struct SegmentMap {
  std::vector<MappedSegment> segments;
  ShardRowSet unmapped_rows;  // Their versions are outside the ranges of the segments.
};

// Omits the damaged segments. The others must outlive the result.
SegmentMap map_segments(const WordSegmentList& segments, const ShardRows& rows, TaskRunner run_tasks);

}  // namespace driftless
