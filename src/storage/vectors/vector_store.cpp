#include "storage/vectors/vector_store.h"

#include "storage/texts/text_pack.h"

namespace driftless {

std::filesystem::path get_vector_root(const Tables& tables) {
  return std::filesystem::path(tables.get_database().GetName()) / "vectors";
}

std::filesystem::path get_vector_directory(const Tables& tables, ShardId shard) {
  return get_vector_root(tables) / std::to_string(to_underlying(shard));
}

std::filesystem::path get_version_1_vector_path(const Tables& tables, ShardId shard, SpaceId space) {
  return get_vector_directory(tables, shard) / (format_space_id(space) + ".vectors1");
}

Result<VectorFiles> open_vector_files(const Tables& tables, ShardId shard, const proto::ShardState& state,
                                      const VectorFiles& open_files) {
  const std::filesystem::path directory = get_vector_directory(tables, shard);
  VectorFiles files;
  std::set<std::filesystem::path> paths;
  for (const proto::SpaceState& open_space : state.open_spaces()) {
    const SpaceId space{open_space.space()};
    // The number is the format version. A file of a later one is deleted, and its vectors are recomputed.
    const std::filesystem::path slot_path = directory / (format_space_id(space) + ".slots2");
    const std::filesystem::path data_path = directory / (format_space_id(space) + ".vectors2");
    paths.insert({slot_path, data_path, get_version_1_vector_path(tables, shard, space)});
    if (open_files.contains(space)) {
      files[space] = open_files.at(space);
    } else {
      files[space] = std::make_shared<VectorFile>(space, slot_path, data_path);
      DRIFTLESS_RETURN_IF_ERROR(tables.check_status(files[space]->open_files()));
    }
  }
  return remove_other_files(tables, directory, paths).map([&] { return std::move(files); });
}

Status erase_vectors(const Tables& tables, const VectorFiles& files, std::span<const Version> versions) {
  for (const auto& [space, file] : files) {
    for (const Version version : versions) {
      DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->erase_vector(version)));
    }
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->sync_files()));
  }
  return {};
}

}  // namespace driftless
