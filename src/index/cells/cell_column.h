// The encoded vectors of one segment's rows. They are kept until layouts hold all of them.
#pragma once

#include <memory>
#include <vector>

#include "index/cells/row_signatures.h"
#include "index/store/mapped_array.h"
#include "index/store/segment_view.h"
#include "index/store/vector_column.h"
#include "scoring/cell_vector.h"

namespace driftless {

class CellColumn final : public VectorColumn {
 public:
  explicit CellColumn(size_t capacity) : capacity_(capacity), vectors_(capacity) {}

  void set_vector(uint32_t row, std::string_view vector) override {
    constexpr size_t kMaxChunkBytes = size_t{1} << 20;
    if (vector.size() > free_bytes_.size()) {
      const size_t chunk_bytes = std::max(vector.size(), std::min(kMaxChunkBytes, size_bytes_));
      free_bytes_ = {chunks_.emplace_back(std::make_unique_for_overwrite<char[]>(chunk_bytes)).get(),
                     chunk_bytes};
      size_bytes_ += chunk_bytes;
    }
    vectors_[row] = {free_bytes_.data(), vector.copy(free_bytes_.data(), vector.size())};
    free_bytes_ = free_bytes_.subspan(vector.size());
  }
  std::optional<EncodedVector> find_vector(uint32_t row) const override {
    return EncodedVector(vectors_[row]);
  }

  const std::string_view& get_vector(uint32_t row) const { return vectors_[row]; }

  // These are thread-safe. Searches keep the signatures that they use, and later ones start new ones.
  std::shared_ptr<RowSignatures> get_signatures() const {
    const MutexLock lock(signature_mutex_);
    return signatures_ ? signatures_ : signatures_ = std::make_shared<RowSignatures>(capacity_);
  }
  std::shared_ptr<RowSignatures> find_signatures() const {
    const MutexLock lock(signature_mutex_);
    return signatures_;
  }
  void release_signatures() const {
    std::shared_ptr<RowSignatures> released;  // Destroyed after the lock is released.
    const MutexLock lock(signature_mutex_);
    released.swap(signatures_);
  }

 private:
  const size_t capacity_;
  mutable Mutex signature_mutex_;
  mutable std::shared_ptr<RowSignatures> signatures_ GUARDED_BY(signature_mutex_);
  MappedArray<std::string_view> vectors_;
  std::vector<std::unique_ptr<char[]>> chunks_;
  std::span<char> free_bytes_;  // The end of the last chunk.
  size_t size_bytes_ = 0;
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
