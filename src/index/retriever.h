// The part of a ShardIndex that depends on the kind of space: where its vectors are kept.
//
// exhaustive/ implements it for model formats 1 and 2, and cells/ for format 3. Each also has its own Search.
#pragma once

#include <memory>

#include "index/layout/build_job.h"
#include "index/store/row_store.h"

namespace driftless {

// Not thread-safe: the index calls it under its lock. The defaults are for segments that keep their vectors.
class Retriever {
 public:
  virtual ~Retriever() = default;

  virtual std::shared_ptr<VectorColumn> create_column(PageSize page_size) const = 0;
  // True if everything that a search reads about the row's vector agrees with this one.
  virtual bool holds_vector(RowStore::StoredRow row, std::string_view vector) const = 0;

  // Frees what segments hold about the rows that have since got a layout. Returns false if there are none.
  virtual bool release_flushed_rows() { return false; }
  // Compaction appends rows without a layout, so it may have to wait for flushes and merges.
  virtual bool permits_compaction() const { return true; }
  // Returns the unfinished job that gives segments their vectors back for compaction, or null if none is due.
  virtual BuildJobPointer update_extraction() { return nullptr; }
  // Requires that the last step of that job has run.
  virtual void finish_extraction() {}
};

}  // namespace driftless
