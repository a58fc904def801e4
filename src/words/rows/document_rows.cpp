#include "words/rows/document_rows.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>
#include <utility>

namespace driftless {

DocumentRows::DocumentRows(ShardRows rows, TaskRunner run_tasks) : rows_(rows) {
  std::vector<std::vector<DocumentRun>> runs(rows_.get_views().size());
  visit_in_parallel(run_tasks, runs.size(), [&](size_t index) { runs[index] = list_later_runs(index); });
  for (const DocumentRun run : runs | std::views::join) {
    scattered_documents_[rows_.get_id(run.begin).stem].runs.push_back(run);
  }
}

// Returns the runs that have a visible passage X#N, and are not the first of their document.
std::vector<DocumentRun> DocumentRows::list_later_runs(size_t segment_index) const {
  const SegmentView& view = rows_.get_views()[segment_index];
  const RowSequence& sequence = view.segment->get_sequence();
  const ShardRow first_row = ShardRows::make_row(segment_index, 0);
  std::vector<DocumentRun> runs;
  for (uint32_t row = 0; (row = sequence.find_continuing_row(row, view.row_count)) < view.row_count;) {
    // Its predecessor, if it has one in this run, is X#0.
    const uint32_t begin = row - (row > 0 && sequence.continues_previous_row(row) ? 1 : 0);
    const uint32_t end = sequence.find_document_run_end(row, view.row_count);
    if ((begin == row || !is_row_visible(view, begin)) &&
        std::ranges::any_of(std::views::iota(begin, end), std::bind_front(is_row_visible, std::cref(view)))) {
      runs.push_back({first_row + begin, first_row + end});
    }
    row = end;
  }
  return runs;
}

ShardRowSet DocumentRows::expand_rows(const ShardRowSet& rows, TaskRunner run_tasks) {
  ShardRowSetBuilder expanded(rows_);
  absl::flat_hash_set<const ScatteredDocument*> documents;
  const ShardRow end = rows_.get_end();
  for (ShardRow row = 0; (row = rows.find_first_row(row, end)) < end;) {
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
    add_first_runs(run_tasks);
  }
  for (const ScatteredDocument* document : documents) {
    for (const DocumentRun run : document->runs) {
      expanded.insert_range(run.begin, run.end);
    }
  }
  return expanded.take_rows();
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

void DocumentRows::add_first_runs(TaskRunner run_tasks) {
  if (std::exchange(has_all_first_runs_, true)) {
    return;
  }
  // A document has one first run at most, so no two tasks change the same one.
  visit_in_parallel(run_tasks, rows_.get_views().size(), [&](size_t index) {
    const SegmentView& view = rows_.get_views()[index];
    const ShardRow first_row = ShardRows::make_row(index, 0);
    for (uint32_t row = 0; row < view.row_count;) {
      const uint32_t end = view.segment->get_sequence().find_document_run_end(row, view.row_count);
      const DocumentRun run{first_row + std::exchange(row, end), first_row + end};
      ScatteredDocument* document = is_first_run(run) ? find_document(run.begin) : nullptr;
      if (document != nullptr && !std::exchange(document->has_first_run, true)) {
        document->runs.push_back(run);
      }
    }
  });
}

}  // namespace driftless
