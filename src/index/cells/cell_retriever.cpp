#include "index/cells/cell_retriever.h"

#include "index/cells/layout/vector_extraction.h"

namespace driftless {
namespace {

// Compaction pauses while this many rows wait for a flush.
constexpr size_t kMaxCompactedRowCount = 2048;
// One extraction reads all layouts, and needs 10 MB for each segment.
constexpr size_t kMaxExtractedSegmentCount = 16;

const CellColumn* find_column(const Segment& segment) {
  return static_cast<const CellColumn*>(segment.get_vectors().get());
}

class CellRetriever final : public Retriever {
 public:
  CellRetriever(RowStore& rows, SharedLayouts& layouts, const LayoutMember& member,
                const ShardIndexOptions& options, SpaceScorerPointer scorer)
      : rows_(rows), layouts_(layouts), member_(member), options_(options), scorer_(std::move(scorer)) {}

  std::shared_ptr<VectorColumn> create_column(PageSize page_size) const override {
    return std::make_shared<CellColumn>(options_.segment_capacity, page_size);
  }

  bool holds_vector(RowStore::StoredRow row, std::string_view vector) const override {
    // Compaction and the next flush read the column, and searches read it only for rows without a layout.
    if (const auto& column = row.segment->get_vectors(); column && column->read_vector(row.row) != vector) {
      return false;
    }
    CellPassage passage;
    if (!decode_cell_passage(vector, *scorer_->find_cell_axes(), passage)) {
      return false;
    }
    for (const LayoutSetPointer layout_set = layouts_.get_layout_set();
         const LayoutView& view : layout_set->layouts) {
      const CellLayout& layout = get_cell_layout(view.layout);
      if (const std::optional<LayoutEntry> entry = layout.find_entry(row.segment->get_number(), row.row)) {
        return layout.holds_passage(*entry, passage, VectorFingerprint::compute(vector), check_count_++);
      }
    }
    const CellColumn* column = find_column(*row.segment);
    return column != nullptr && column->get_signatures().agrees_with_passage(row.row, passage);
  }

  bool release_flushed_rows() override {
    const RowPosition flushed_end = member_.flushed_end;
    if (std::exchange(released_end_, flushed_end) == flushed_end) {
      return false;
    }
    for (const std::shared_ptr<Segment>& segment : rows_.list_segments()) {
      const CellColumn* column = find_column(*segment);
      if (column == nullptr || segment->get_position(0) >= flushed_end) {
        continue;
      }
      const bool is_covered =
          segment->is_full() && segment->get_position(segment->get_row_count()) <= flushed_end;
      segment->replace_vectors(
          is_covered && !rows_.is_compaction_due(*segment) ? nullptr : column->copy_without_signatures());
    }
    return true;
  }

  bool permits_compaction() const override {
    if (extraction_ || !rows_.has_segment_to_compact()) {
      return false;
    }
    const size_t flush_row_count = is_restoring()          ? options_.max_layout_row_count
                                   : layouts_.is_loading() ? options_.cells.load_flush_row_count
                                                           : options_.cells.flush_row_count;
    return !layouts_.has_light_job() && count_rows_from(rows_.get_views(), member_.flushed_end) <
                                            std::max(kMaxCompactedRowCount, flush_row_count);
  }

  BuildJobPointer update_extraction() override {
    if (!extraction_ && !rows_.has_segment_to_compact()) {
      reservation_.reset();
      if (!is_restoring() && !layouts_.is_loading()) {
        start_extraction_if_due();
      }
    }
    return extraction_;
  }

  void finish_extraction() override {
    for (const std::shared_ptr<Segment>& segment : rows_.list_segments()) {
      if (std::shared_ptr<VectorColumn> column = extraction_->find_column(*segment)) {
        segment->replace_vectors(std::move(column));
      }
    }
    extraction_.reset();
  }

 private:
  bool is_restoring() const { return member_.missing_row_count >= options_.segment_capacity; }

  void start_extraction_if_due() {
    std::vector<SegmentView> segments = rows_.list_views_without_vectors(kMaxExtractedSegmentCount);
    CompactionReservation reservation = layouts_.reserve_compaction(segments.size());
    if (!reservation) {
      return;
    }
    segments.resize(reservation.get_deleter().segment_count);
    std::vector<LayoutPointer> layouts;
    for (const LayoutSetPointer layout_set = layouts_.get_layout_set();
         const LayoutView& view : layout_set->layouts) {
      // The vectors of a damaged partition cannot be read, so the caller has to erase those rows first.
      if (view.layout->has_damaged_rows(view.layout->match_segments(segments))) {
        return;
      }
      layouts.push_back(view.layout);
    }
    reservation_ = std::move(reservation);
    extraction_ = std::make_shared<VectorExtraction>(std::move(segments), std::move(layouts));
  }

  RowStore& rows_;
  SharedLayouts& layouts_;
  const LayoutMember& member_;
  const ShardIndexOptions& options_;
  const SpaceScorerPointer scorer_;
  mutable size_t check_count_ = 0;
  RowPosition released_end_ = 0;
  std::shared_ptr<VectorExtraction> extraction_;
  CompactionReservation reservation_;  // From the start of an extraction until its segments are compacted.
};

}  // namespace

std::unique_ptr<Retriever> create_cell_retriever(RowStore& rows, SharedLayouts& layouts,
                                                 const LayoutMember& member, const ShardIndexOptions& options,
                                                 SpaceScorerPointer scorer) {
  return std::make_unique<CellRetriever>(rows, layouts, member, options, std::move(scorer));
}

}  // namespace driftless
