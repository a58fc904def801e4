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

// Every load uses the same name again, because a deleted wall keeps its record.
std::string choose_copy_name(std::string name, absl::flat_hash_set<std::string>& used_names) {
  while (!used_names.insert(name).second) {
    const std::string suffix = fmt::format(".load-{:016x}", hash_bytes(name));
    name.resize(std::min(name.size(), kMaxWallNameBytes - suffix.size()));
    name += suffix;
  }
  return name;
}

}  // namespace

std::vector<std::vector<proto::WallRecord>> plan_wall_load(const WallIndex& stored_walls,
                                                           std::vector<proto::WallRecord> loaded_walls) {
  const auto is_replacement = [&](const proto::WallRecord& wall) {
    const proto::WallRecord* stored = find_active_record(stored_walls, wall.name());
    return stored != nullptr && !have_same_definition(*stored, wall);
  };
  const bool needs_copies = std::ranges::count_if(loaded_walls, is_replacement) > 1;
  absl::flat_hash_set<std::string> used_names;
  for (const proto::WallRecord& wall : loaded_walls) {
    used_names.insert(wall.name());
  }
  std::vector<proto::WallRecord> additions;
  std::vector<proto::WallRecord> replacements;
  std::vector<proto::WallRecord> deletions;
  for (proto::WallRecord& wall : loaded_walls) {
    std::string copy_name = choose_copy_name(wall.name(), used_names);
    const bool is_replaced = is_replacement(wall);
    const bool is_copied = needs_copies && is_replaced;
    if (is_copied) {
      additions.emplace_back(wall).set_name(copy_name);
    }
    if (is_copied || find_active_record(stored_walls, copy_name) != nullptr) {
      deletions.push_back(make_wall_deletion(std::move(copy_name)));
    }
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
