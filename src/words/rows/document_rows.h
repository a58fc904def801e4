// Finds the rows that belong to one document, among those of a snapshot.
//
// A document is usually one run of successive rows. A segment's end or a write of single passages scatters
// it, and only such documents are found by their IDs. A passage whose ID is not X#N is a document by itself.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "words/rows/shard_row_set.h"

namespace driftless {

struct DocumentRun {
  ShardRow begin = 0;
  ShardRow end = 0;
};

// They include each visible row of the document, and may include others that are not visible.
using DocumentRuns = absl::InlinedVector<DocumentRun, 2>;

class DocumentRows {
 public:
  DocumentRows(ShardRows rows, TaskRunner run_tasks);

  // Returns the runs of each document that has a visible row in rows.
  ShardRowSet expand_rows(const ShardRowSet& rows, TaskRunner run_tasks);

  // row is visible, and in a result of expand_rows(). All rows of a document give the same runs. Thread-safe.
  DocumentRuns list_runs(ShardRow row) const;

 private:
  struct ScatteredDocument {
    DocumentRuns runs;
    bool has_first_run = false;  // The one that starts with the visible passage X#0.
  };

  DocumentRun find_run(ShardRow row) const;
  bool is_first_run(DocumentRun run) const;
  // Returns null unless the row's document is scattered.
  ScatteredDocument* find_document(ShardRow row);
  std::vector<DocumentRun> list_later_runs(size_t segment_index) const;
  void add_first_runs(TaskRunner run_tasks);

  ShardRows rows_;
  absl::flat_hash_map<std::string_view, ScatteredDocument> scattered_documents_;  // By ID.
  bool has_all_first_runs_ = false;
};

}  // namespace driftless
