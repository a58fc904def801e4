#include "words/rows/document_rows.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>
#include <utility>

#include "words/rows/row_sets.h"

namespace driftless {

DocumentRows::DocumentRows(ShardRows rows) : rows_(rows) {
  for (size_t index = 0; const SegmentView& view : rows_.get_views()) {
    const ShardRow first_row = ShardRows::make_row(index++, 0);
    const RowSequence& sequence = view.segment->get_sequence();
    for (uint32_t row = 0; (row = sequence.find_continuing_row(row, view.row_count)) < view.row_count;) {
      const DocumentRun run = find_run(first_row + row);
      if (!is_first_run(run) && std::ranges::any_of(std::views::iota(run.begin, run.end),
                                                    std::bind_front(&ShardRows::is_visible, &rows_))) {
        scattered_documents_[rows_.get_id(run.begin).stem].runs.push_back(run);
      }
      row = run.end - first_row;
    }
  }
}

RowBitmap DocumentRows::expand_rows(const RowBitmap& rows) {
  RowBitmap expanded = rows_.create_bitmap();
  absl::flat_hash_set<const ScatteredDocument*> documents;
  const ShardRow end = rows_.get_end();
  for (ShardRow row = 0; (row = find_first_row(rows, row, end)) < end;) {
    if (!rows_.is_visible(row)) {
      ++row;
      continue;
    }
    const DocumentRun run = find_run(row);
    if (ScatteredDocument* document = find_document(row); document == nullptr) {
      expanded.insert_range(run.begin, run.end);
    } else {
      documents.insert(document);
      if (is_first_run(run) && !std::exchange(document->has_first_run, true)) {
        document->runs.push_back(run);
      }
    }
    row = run.end;
  }
  if (!std::ranges::all_of(documents, &ScatteredDocument::has_first_run)) {
    add_first_runs();
  }
  for (const ScatteredDocument* document : documents) {
    for (const DocumentRun run : document->runs) {
      expanded.insert_range(run.begin, run.end);
    }
  }
  return expanded;
}

DocumentRuns DocumentRows::list_runs(ShardRow row) const {
  const RowId id = rows_.get_id(row);
  const auto document = id.has_index() ? scattered_documents_.find(id.stem) : scattered_documents_.end();
  return document == scattered_documents_.end() ? DocumentRuns{find_run(row)} : document->second.runs;
}

DocumentRun DocumentRows::find_run(ShardRow row) const {
  const SegmentView& view = rows_.get_view(row);
  const RowSequence& sequence = view.segment->get_sequence();
  const uint32_t segment_row = ShardRows::get_segment_row(row);
  return {row - segment_row + sequence.find_document_run_begin(segment_row),
          row - segment_row + sequence.find_document_run_end(segment_row, view.row_count)};
}

bool DocumentRows::is_first_run(DocumentRun run) const {
  return !rows_.get_segment(run.begin).get_sequence().continues_document(
             ShardRows::get_segment_row(run.begin)) &&
         rows_.is_visible(run.begin);
}

DocumentRows::ScatteredDocument* DocumentRows::find_document(ShardRow row) {
  const RowId id = scattered_documents_.empty() ? RowId() : rows_.get_id(row);
  const auto document = id.has_index() ? scattered_documents_.find(id.stem) : scattered_documents_.end();
  return document == scattered_documents_.end() ? nullptr : &document->second;
}

void DocumentRows::add_first_runs() {
  if (std::exchange(has_all_first_runs_, true)) {
    return;
  }
  for (size_t index = 0; const SegmentView& view : rows_.get_views()) {
    const ShardRow first_row = ShardRows::make_row(index++, 0);
    for (DocumentRun run{first_row, first_row}; run.end < first_row + view.row_count;) {
      run = find_run(run.end);
      ScatteredDocument* document = is_first_run(run) ? find_document(run.begin) : nullptr;
      if (document != nullptr && !std::exchange(document->has_first_run, true)) {
        document->runs.push_back(run);
      }
    }
  }
}

}  // namespace driftless
