// The codes of one segment's rows, in model formats 1 and 2.
#pragma once

#include "index/store/mapped_array.h"
#include "index/store/vector_column.h"

namespace driftless {

class CodeColumn final : public VectorColumn {
 public:
  CodeColumn(size_t capacity, PageSize page_size) : codes_(capacity, page_size) {}

  void set_vector(uint32_t row, std::string_view vector) override {
    codes_[row] = parse_code(vector).value();
  }
  std::string_view read_vector(uint32_t row) const override { return view_code_bytes(codes_[row]); }

  const Code* get_codes() const { return codes_.data(); }

 private:
  MappedArray<Code> codes_;
};

}  // namespace driftless
