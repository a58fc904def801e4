// The codes of one segment's rows.
#pragma once

#include "index/dense/kernels/kernels.h"
#include "index/store/mapped_array.h"
#include "index/store/segment_view.h"
#include "index/store/vector_column.h"

namespace driftless {

class CodeColumn final : public VectorColumn {
 public:
  CodeColumn(size_t capacity, PageSize page_size) : codes_(capacity, page_size), squared_norms_(capacity) {}

  void set_vector(uint32_t row, std::string_view vector) override {
    replace_code(row, parse_code(vector).value());
  }
  void record_deletion(uint32_t row) override {
    if (is_cleared(row)) {
      replace_code(row, Code{});
    }
  }
  std::optional<EncodedVector> find_vector(uint32_t row) const override {
    return is_cleared(row) ? std::nullopt
                           : std::optional(EncodedVector(view_code_bytes(remove_bias(codes_[row]))));
  }
  uint32_t get_cleared_count() const override { return cleared_count_; }

  // Requires that no thread reads the row's code. Without a code, the row is cleared.
  void replace_code(uint32_t row, const std::optional<Code>& code) {
    cleared_count_ += (code ? 0 : 1) - (is_cleared(row) ? 1 : 0);
    codes_[row] = add_bias(code.value_or(Code{}));
    squared_norms_[row] = code ? compute_squared_norm(*code) : kClearedNorm;
  }
  bool is_cleared(uint32_t row) const { return squared_norms_[row] == kClearedNorm; }

  const BiasedCode& get_code(uint32_t row) const { return codes_[row]; }
  RowRange get_rows(size_t first_row, size_t end_row) const {
    return {&codes_[first_row], &squared_norms_[first_row], end_row - first_row};
  }

 private:
  static constexpr int32_t kClearedNorm = -1;

  MappedArray<BiasedCode> codes_;
  MappedArray<int32_t> squared_norms_;
  uint32_t cleared_count_ = 0;
};

// Requires a segment of a dense index.
inline const CodeColumn& get_codes(const SegmentView& view) {
  return static_cast<const CodeColumn&>(*view.vectors);
}

}  // namespace driftless
