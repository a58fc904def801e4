// The vector files of one shard, one for each open space. Private to this module.
#pragma once

#include <map>

#include "storage/tables/tables.h"
#include "storage/vectors/vector_file.h"

namespace driftless {

using VectorFiles = std::map<SpaceId, std::shared_ptr<VectorFile>>;

std::filesystem::path get_vector_root(const Tables& tables);
std::filesystem::path get_vector_directory(const Tables& tables, ShardId shard);
// The extension ends in the format version, as in "vectors1" or "slots2".
std::filesystem::path get_vector_path(const Tables& tables, ShardId shard, SpaceId space,
                                      std::string_view extension);

// Returns the files of the state's open spaces, reusing open_files, and deletes the shard's other files.
[[nodiscard]] Result<VectorFiles> open_vector_files(const Tables& tables, ShardId shard,
                                                    const proto::ShardState& state,
                                                    const VectorFiles& open_files);

// Durable on return.
[[nodiscard]] Status erase_vectors(const Tables& tables, const VectorFiles& files,
                                   std::span<const Version> versions);

// Durably erases the vectors of the unreferenced versions below end, and the data that no slot locates.
[[nodiscard]] Status erase_unreferenced_vectors(const Tables& tables, ShardId shard, const VectorFiles& files,
                                                Version end);

}  // namespace driftless
