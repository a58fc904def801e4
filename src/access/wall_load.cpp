#include "access/wall_load.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "access/wall_definition.h"
#include "common/hash.h"

namespace driftless {
namespace {

const proto::WallRecord* find_active_record(const WallIndex& walls, const std::string& name) {
  const NamedWall* wall = walls.find_record(name);
  return wall == nullptr || wall->get_record().is_deleted() ? nullptr : &wall->get_record();
}

// A deleted wall keeps its record, so loads share the names of a wall's copies.
struct CopyNames {
  // It holds no other definition, on which a failed or running load may rely.
  std::string free_name;
  std::vector<std::string> active_names;
};

CopyNames list_copy_names(const WallIndex& stored_walls, const proto::WallRecord& wall,
                          const absl::flat_hash_set<std::string>& loaded_names) {
  CopyNames names;
  for (uint64_t index = 0;; ++index) {
    const std::string suffix = fmt::format(".load-{:016x}", hash_bytes(wall.name(), index));
    const std::string name = wall.name().substr(0, kMaxWallNameBytes - suffix.size()) + suffix;
    if (loaded_names.contains(name)) {
      continue;
    }
    const proto::WallRecord* copy = find_active_record(stored_walls, name);
    if (copy != nullptr) {
      names.active_names.push_back(name);
    }
    if (names.free_name.empty() && (copy == nullptr || have_same_definition(*copy, wall))) {
      names.free_name = name;
    }
    if (stored_walls.find_record(name) == nullptr) {
      return names;
    }
  }
}

}  // namespace

std::vector<std::vector<proto::WallRecord>> plan_wall_load(const WallIndex& stored_walls,
                                                           std::vector<proto::WallRecord> loaded_walls) {
  const auto is_replacement = [&](const proto::WallRecord& wall) {
    const proto::WallRecord* stored = find_active_record(stored_walls, wall.name());
    return stored != nullptr && !have_same_definition(*stored, wall);
  };
  const bool needs_copies = std::ranges::count_if(loaded_walls, is_replacement) > 1;
  absl::flat_hash_set<std::string> loaded_names;
  for (const proto::WallRecord& wall : loaded_walls) {
    loaded_names.insert(wall.name());
  }
  std::vector<proto::WallRecord> additions;
  std::vector<proto::WallRecord> replacements;
  std::vector<proto::WallRecord> deletions;
  for (proto::WallRecord& wall : loaded_walls) {
    CopyNames copy_names = list_copy_names(stored_walls, wall, loaded_names);
    const bool is_replaced = is_replacement(wall);
    if (needs_copies && is_replaced) {
      additions.emplace_back(wall).set_name(copy_names.free_name);
      if (find_active_record(stored_walls, copy_names.free_name) == nullptr) {
        copy_names.active_names.push_back(copy_names.free_name);
      }
    }
    std::ranges::transform(copy_names.active_names, std::back_inserter(deletions), make_wall_deletion);
    (is_replaced ? replacements : additions).push_back(std::move(wall));
  }
  std::vector<std::vector<proto::WallRecord>> stages;
  for (std::vector<proto::WallRecord>* stage : {&additions, &replacements, &deletions}) {
    if (!stage->empty()) {
      stages.push_back(std::move(*stage));
    }
  }
  return stages;
}

proto::WallRecord make_wall_deletion(std::string name) {
  proto::WallRecord record;
  record.set_format_version(kWallFormatVersion);
  record.set_name(std::move(name));
  record.set_is_deleted(true);
  return record;
}

}  // namespace driftless
