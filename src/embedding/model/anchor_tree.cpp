#include "embedding/model/anchor_tree.h"

#include <algorithm>

#include "common/hash.h"
#include "embedding/model/byte_view.h"

namespace driftless {

std::vector<uint64_t> compute_vector_digests(std::span<const EncodedVector> vectors) {
  std::vector<uint64_t> digests(vectors.size());
  std::ranges::transform(vectors, digests.begin(), compute_vector_digest);
  return digests;
}

AnchorTree::AnchorTree(std::span<const EncodedVector> vectors)
    : AnchorTree(compute_vector_digests(vectors)) {}

AnchorTree::AnchorTree(std::vector<uint64_t> digests) : levels_{std::move(digests)} {
  DRIFTLESS_CHECK(!levels_.front().empty());
  while (levels_.back().size() > 1) {
    const std::span<const uint64_t> children = levels_.back();
    std::vector<uint64_t> parents;
    for (size_t first = 0; first < children.size(); first += 2) {
      const size_t child_count = std::min<size_t>(2, children.size() - first);
      parents.push_back(hash_bytes(view_array_bytes(children.subspan(first, child_count))));
    }
    levels_.push_back(std::move(parents));
  }
}

std::vector<uint32_t> AnchorTree::find_differences(const AnchorTree& other) const {
  DRIFTLESS_CHECK(levels_.front().size() == other.levels_.front().size());
  std::vector<uint32_t> differences = {0};  // A virtual parent of the root.
  for (size_t level = levels_.size(); level-- > 0;) {
    std::vector<uint32_t> children;
    for (const uint32_t parent : differences) {
      for (const uint32_t child : {2 * parent, 2 * parent + 1}) {
        if (child < levels_[level].size() && levels_[level][child] != other.levels_[level][child]) {
          children.push_back(child);
        }
      }
    }
    differences = std::move(children);
  }
  return differences;
}

SpaceId compute_space_id(std::string_view bundle_digest, uint64_t anchor_root) {
  return SpaceId{std::max<uint64_t>(hash_bytes(bundle_digest, anchor_root), 1)};
}

}  // namespace driftless
