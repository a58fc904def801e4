// The encoded vectors of one segment's rows. They are kept until layouts hold all of them.
#pragma once

#include <memory>
#include <vector>

#include "index/cells/row_signatures.h"
#include "index/store/mapped_array.h"
#include "index/store/scratch_vector.h"
#include "index/store/segment_view.h"
#include "index/store/vector_column.h"
#include "scoring/cell_vector.h"

namespace driftless {

class CellColumn final : public VectorColumn {
 public:
  CellColumn(size_t capacity, PageSize page_size)
      : CellColumn(std::make_shared<Storage>(capacity, page_size)) {}

  void set_vector(uint32_t row, std::string_view vector) override {
    auto& [capacity, page_size, vectors, chunks, free_bytes, size_bytes] = *storage_;
    if (vector.size() > free_bytes.size()) {
      const size_t chunk_bytes =
          page_size == PageSize::kHuge ? kMinHugeScratchBytes : std::min(kHugePageBytes, size_bytes);
      free_bytes = chunks.emplace_back(std::max(vector.size(), chunk_bytes));
      size_bytes += free_bytes.size();
    }
    vectors[row] = {free_bytes.data(), vector.copy(free_bytes.data(), vector.size())};
    free_bytes = free_bytes.subspan(vector.size());
  }
  std::string_view read_vector(uint32_t row) const override { return get_vector(row); }

  const std::string_view& get_vector(uint32_t row) const { return storage_->vectors[row]; }
  RowSignatures& get_signatures() const { return signatures_; }
  // Returns a column that shares the vectors, also later ones. Replacing this one with it frees the
  // signatures together with the last snapshot that has them.
  std::shared_ptr<CellColumn> copy_without_signatures() const {
    return std::shared_ptr<CellColumn>(new CellColumn(storage_));
  }

 private:
  struct Storage {
    Storage(size_t row_capacity, PageSize chunk_page_size)
        : capacity(row_capacity), page_size(chunk_page_size), vectors(row_capacity) {}

    const size_t capacity;
    const PageSize page_size;
    MappedArray<std::string_view> vectors;
    std::vector<ScratchVector<char>> chunks;
    std::span<char> free_bytes;  // The end of the last chunk.
    size_t size_bytes = 0;
  };

  explicit CellColumn(std::shared_ptr<Storage> storage)
      : storage_(std::move(storage)), signatures_(storage_->capacity) {}

  const std::shared_ptr<Storage> storage_;
  mutable RowSignatures signatures_;
};

// Requires a segment of a cell index that has its column.
inline const CellColumn& get_cell_column(const SegmentView& view) {
  return static_cast<const CellColumn&>(*view.vectors);
}

// Requires a visible row of a cell index that no layout holds.
inline const std::string_view& get_encoded_vector(const SegmentView& view, uint32_t row) {
  return get_cell_column(view).get_vector(row);
}

// Reads them without decoding the terms.
inline CellCoordinates get_cell_coordinates(std::string_view vector, const CellAxes& axes) {
  CellCoordinates coordinates{};
  vector.copy(reinterpret_cast<char*>(coordinates.data()), axes.axis_count, 1);
  return coordinates;
}

}  // namespace driftless
