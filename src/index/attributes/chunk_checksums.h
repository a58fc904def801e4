// Checksums with which a reader verifies only a part of a large immutable array.
#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "common/hash.h"

namespace driftless {

class ChunkChecksums {
 public:
  ChunkChecksums() = default;
  explicit ChunkChecksums(std::string_view bytes)
      : checksums_((bytes.size() + kChunkBytes - 1) / kChunkBytes) {
    for (size_t chunk = 0; chunk < checksums_.size(); ++chunk) {
      checksums_[chunk] = hash_bytes(bytes.substr(chunk * kChunkBytes, kChunkBytes));
    }
  }

  // Verifies the chunks that overlap [begin, end) of the array that the constructor took.
  bool matches_range(std::string_view bytes, size_t begin, size_t end) const {
    for (size_t chunk = begin / kChunkBytes; chunk * kChunkBytes < std::min(end, bytes.size()); ++chunk) {
      if (checksums_[chunk] != hash_bytes(bytes.substr(chunk * kChunkBytes, kChunkBytes))) {
        return false;
      }
    }
    return true;
  }

  // Includes the checksums in that of their owner, whose scrub then also finds damage in them.
  const std::vector<uint64_t>& get_checksums() const { return checksums_; }

  static constexpr size_t kChunkBytes = 4096;

 private:
  std::vector<uint64_t> checksums_;
};

}  // namespace driftless
