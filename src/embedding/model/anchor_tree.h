// The Merkle tree over anchor codes, and the space ID that is derived from its root.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "common/types.h"

namespace driftless {

std::vector<uint64_t> compute_vector_digests(std::span<const EncodedVector> vectors);

// A binary tree of XXH3-64 hashes. Leaf i is the digest of anchor i's vector. Immutable.
class AnchorTree {
 public:
  // The argument must not be empty.
  explicit AnchorTree(std::span<const EncodedVector> vectors);
  explicit AnchorTree(std::vector<uint64_t> digests);

  std::span<const uint64_t> get_leaves() const { return levels_.front(); }

  // The fingerprint of the embedder that produced the vectors.
  uint64_t get_root() const { return levels_.back().front(); }

  // Returns the ascending indexes of the anchors that differ, visiting only subtrees that differ.
  // Both trees must have the same number of leaves.
  std::vector<uint32_t> find_differences(const AnchorTree& other) const;

 private:
  std::vector<std::vector<uint64_t>> levels_;  // From the leaves to the root.
};

// bundle_digest is ModelBundle::get_digest(). Never returns zero.
SpaceId compute_space_id(std::string_view bundle_digest, uint64_t anchor_root);

}  // namespace driftless
