#include "words/rows/segment_map.h"

namespace driftless {

void MappedSegment::add_run(ShardRow first_row, Version first_version, uint32_t row_count) {
  runs_.push_back({first_row, static_cast<uint32_t>(first_version - segment_->get_begin()), row_count});
}

bool MappedSegment::may_have_any(const RowBitmap& rows) const {
  constexpr size_t kWordBits = 64;
  return std::ranges::any_of(runs_, [words = rows.get_words()](const Run& run) {
    return std::any_of(&words[run.first_row / kWordBits],
                       &words[(run.first_row + run.row_count - 1) / kWordBits + 1], std::identity());
  });
}

void MappedSegment::insert_rows(const OffsetSet& offsets, RowBitmap& rows) const {
  if (!offsets) {
    return;
  }
  for (const Run& run : runs_) {
    rows.insert_slice(run.first_row, *offsets, run.first_offset, run.row_count);
  }
}

std::vector<MappedSegment> map_segments(const WordSegmentList& segments, const ShardRows& rows) {
  std::vector<MappedSegment> mapped_segments;
  for (const WordSegment::Pointer& segment : segments) {
    if (!segment->is_damaged()) {
      mapped_segments.emplace_back(*segment);
    }
  }
  const auto get_end = [](const MappedSegment& mapped) { return mapped.get_segment().get_end(); };
  for (size_t index = 0; const SegmentView& view : rows.get_views()) {
    view.segment->get_sequence().visit_version_runs(
        view.row_count, [&](uint32_t begin_row, uint32_t end_row) {
          const Version begin = view.segment->get_version(begin_row);
          const Version end = begin + (end_row - begin_row);
          for (auto mapped = std::ranges::upper_bound(mapped_segments, begin, {}, get_end);
               mapped != mapped_segments.end() && mapped->get_segment().get_begin() < end; ++mapped) {
            const Version first = std::max(begin, mapped->get_segment().get_begin());
            mapped->add_run(ShardRows::make_row(index, begin_row + (first - begin)), first,
                            std::min(end, get_end(*mapped)) - first);
          }
        });
    ++index;
  }
  return mapped_segments;
}

}  // namespace driftless
