// The retriever of model formats 1 and 2. Segments keep their codes, and there are no layouts.
#pragma once

#include <limits>

#include "index/exhaustive/code_column.h"
#include "index/retriever.h"

namespace driftless {

class ExhaustiveRetriever final : public Retriever {
 public:
  // rows must outlive it.
  ExhaustiveRetriever(RowStore& rows, size_t segment_capacity)
      : Retriever(rows, {.min_row_count = std::numeric_limits<size_t>::max(), .max_uncovered_share = 1}),
        segment_capacity_(segment_capacity) {}

  std::shared_ptr<VectorColumn> create_column(PageSize page_size) const override {
    return std::make_shared<CodeColumn>(segment_capacity_, page_size);
  }
  bool holds_vector(RowStore::StoredRow row, std::string_view vector) const override {
    return row.segment->get_vectors()->read_vector(row.row) == vector;
  }

  size_t count_rows_awaiting_layout() const override { return 0; }
  std::vector<LayoutPointer> drop_obsolete_layouts() override { return {}; }
  bool permits_compaction() const override { return true; }
  std::vector<BuildJobPointer> update_jobs(const WriteActivity& /*activity*/) override { return {}; }
  void record_step(const BuildJob& /*job*/, const BuildJob::StepResult& /*step*/) override {}

 private:
  const size_t segment_capacity_;
};

}  // namespace driftless
