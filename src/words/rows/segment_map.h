// Translates the versions of the word index into the rows of a snapshot.
#pragma once

#include "words/index/segment_lookup.h"
#include "words/rows/shard_rows.h"

namespace driftless {

// One word segment, and the rows with versions in its range.
class MappedSegment {
 public:
  explicit MappedSegment(const WordSegment& segment) : segment_(&segment) {}

  const WordSegment& get_segment() const { return *segment_; }
  void add_run(ShardRow first_row, Version first_version, uint32_t row_count);

  // False only if none of its rows is in rows.
  bool may_have_any(const RowBitmap& rows) const;
  void insert_rows(const OffsetSet& offsets, RowBitmap& rows) const;

 private:
  // Successive rows with successive versions.
  struct Run {
    ShardRow first_row;
    uint32_t first_offset;
    uint32_t row_count;
  };

  const WordSegment* segment_;
  std::vector<Run> runs_;
};

// Omits the damaged segments. The others must outlive the result.
std::vector<MappedSegment> map_segments(const WordSegmentList& segments, const ShardRows& rows);

}  // namespace driftless
