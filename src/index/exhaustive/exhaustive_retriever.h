// The retriever of model formats 1 and 2. Segments keep their codes, and there are no layouts.
#pragma once

#include "index/exhaustive/code_column.h"
#include "index/retriever.h"

namespace driftless {

class ExhaustiveRetriever final : public Retriever {
 public:
  explicit ExhaustiveRetriever(size_t segment_capacity) : segment_capacity_(segment_capacity) {}

  std::shared_ptr<VectorColumn> create_column(PageSize page_size) const override {
    return std::make_shared<CodeColumn>(segment_capacity_, page_size);
  }
  bool holds_vector(RowStore::StoredRow row, std::string_view vector) const override {
    return row.segment->get_vectors()->read_vector(row.row) == vector;
  }

 private:
  const size_t segment_capacity_;
};

}  // namespace driftless
