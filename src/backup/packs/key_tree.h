// The keys of a pack's blocks, from which a backup can withhold some at little cost.
//
// The keys are the leaves of a binary tree in which each key yields those of its children (Goldreich,
// Goldwasser and Micali, 1986). A backup stores the roots of the subtrees that it uses, so it can decrypt no
// other block. Node 1 is the root, and the children of node N are 2N and 2N + 1.
#pragma once

#include <string>
#include <vector>

#include "common/result.h"
#include "proto/backup_repository.pb.h"

namespace driftless {

inline constexpr uint32_t kMaxPackBlockCount = uint32_t{1} << 14;

// Returns the cover of a new tree, with all its leaves.
proto::KeyCover generate_key_cover();

// Returns the key of each block, or an empty string if cover lacks it. Fails if cover is invalid.
[[nodiscard]] Result<std::vector<std::string>> derive_block_keys(const proto::KeyCover& cover,
                                                                 size_t block_count);

// Returns the smallest cover that has the kept blocks of a valid cover, and no other block.
proto::KeyCover restrict_key_cover(const proto::KeyCover& cover, const std::vector<bool>& is_block_kept);

// AES-128-GCM. A key must encrypt only one block.
std::string encrypt_block(std::string_view key, std::string_view content);
[[nodiscard]] Result<std::string> decrypt_block(std::string_view key, std::string_view encrypted);

}  // namespace driftless
