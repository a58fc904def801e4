#include "storage/vectors/vector_store.h"

#include <bitset>

#include "storage/shard/unreferenced_versions.h"
#include "storage/tables/row_summary.h"
#include "storage/texts/text_pack.h"

namespace driftless {

std::filesystem::path get_vector_root(const Tables& tables) {
  return std::filesystem::path(tables.get_database().GetName()) / "vectors";
}

std::filesystem::path get_vector_directory(const Tables& tables, ShardId shard) {
  return get_vector_root(tables) / std::to_string(to_underlying(shard));
}

std::filesystem::path get_vector_path(const Tables& tables, ShardId shard, SpaceId space,
                                      std::string_view extension) {
  return get_vector_directory(tables, shard) / fmt::format("{}.{}", format_space_id(space), extension);
}

Result<VectorFiles> open_vector_files(const Tables& tables, ShardId shard, const proto::ShardState& state,
                                      const VectorFiles& open_files) {
  const std::filesystem::path directory = get_vector_directory(tables, shard);
  VectorFiles files;
  std::set<std::filesystem::path> paths;
  for (const proto::SpaceState& open_space : state.open_spaces()) {
    const SpaceId space{open_space.space()};
    // The migration converts earlier formats. A file of a later one is deleted, and its vectors are
    // recomputed.
    for (const std::string_view extension : {"vectors1", "slots2", "vectors2", "slots3", "vectors3"}) {
      paths.insert(get_vector_path(tables, shard, space, extension));
    }
    if (open_files.contains(space)) {
      files[space] = open_files.at(space);
    } else {
      files[space] = std::make_shared<VectorFile>(space, get_vector_path(tables, shard, space, "slots3"),
                                                  get_vector_path(tables, shard, space, "vectors3"));
      DRIFTLESS_RETURN_IF_ERROR(tables.check_status(files[space]->open_files()));
    }
  }
  return remove_other_files(tables, directory, paths).map([&] { return std::move(files); });
}

Status erase_vectors(const Tables& tables, const VectorFiles& files, std::span<const Version> versions) {
  for (const auto& [space, file] : files) {
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->erase_vectors(versions)));
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->sync_files()));
  }
  return {};
}

Status erase_unreferenced_vectors(const Tables& tables, ShardId shard, const VectorFiles& files,
                                  Version end) {
  const auto keep_stored_versions = [&](std::vector<Version>& versions) -> Status {
    std::bitset<kGroupVersionCount> are_stored;
    for (const auto& [space, file] : files) {
      DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->visit_vectors(
          {versions.front(), versions.back() + 1},
          [&](const StoredVector& vector) { are_stored.set(vector.version % kGroupVersionCount); })));
    }
    std::erase_if(versions, [&](Version version) { return !are_stored[version % kGroupVersionCount]; });
    return {};
  };
  const Result<std::vector<Version>> versions =
      list_unreferenced_versions(tables, shard, end, keep_stored_versions);
  DRIFTLESS_RETURN_IF_ERROR(versions);
  DRIFTLESS_RETURN_IF_ERROR(versions->empty() ? Status() : erase_vectors(tables, files, *versions));
  for (const auto& [space, file] : files) {
    DRIFTLESS_RETURN_IF_ERROR(tables.check_status(file->clear_unreferenced_data()));
  }
  return {};
}

}  // namespace driftless
