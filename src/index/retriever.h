// The part of a ShardIndex that depends on the kind of space: how vectors are stored and laid out.
//
// exhaustive/ implements it for model formats 1 and 2, and cells/ for format 3. Each also has its own Search.
#pragma once

#include <memory>
#include <vector>

#include "index/layout/build_job.h"
#include "index/layout/layout_set.h"

namespace driftless {

// What an index has lately been used for.
struct WriteActivity {
  double rows_per_second = 0;
  // Rows arrive in bulk, and nobody searches, so a layout would be obsolete before it is used.
  bool is_loading = false;
};

// Not thread-safe: the index calls it under its lock.
class Retriever {
 public:
  // rows must outlive it.
  Retriever(RowStore& rows, WarmUpLimits limits) : rows_(rows), layouts_(rows, limits) {}
  virtual ~Retriever() = default;

  LayoutSet& get_layout_set() { return layouts_; }

  virtual std::shared_ptr<VectorColumn> create_column(PageSize page_size) const = 0;
  // True if everything that a search reads about the row's vector agrees with this one.
  virtual bool holds_vector(RowStore::StoredRow row, std::string_view vector) const = 0;

  // See ShardIndex.
  virtual size_t count_rows_awaiting_layout() const = 0;

  // Removes layouts that have lost their use, and returns them for the caller to free.
  virtual std::vector<LayoutPointer> drop_obsolete_layouts() = 0;
  // Compaction appends rows without a layout, so it may have to wait for the jobs.
  virtual bool permits_compaction() const = 0;
  // Starts the jobs that are due. Returns all unfinished ones, the most urgent first.
  virtual std::vector<BuildJobPointer> update_jobs(const WriteActivity& activity) = 0;
  // True if searches pay for every delay of the job, and its work is in proportion to recent writes.
  virtual bool is_job_urgent(const BuildJob& /*job*/) const { return false; }
  // See MaintenanceScope.
  virtual bool is_job_heavy(const BuildJob& /*job*/) const { return false; }
  // Applies the result of a step. A job that has been abandoned meanwhile is ignored.
  virtual void record_step(const BuildJob& job, const BuildJob::StepResult& step) = 0;

 protected:
  RowStore& rows_;
  LayoutSet layouts_;
};

}  // namespace driftless
