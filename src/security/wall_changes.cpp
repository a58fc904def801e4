#include "security/wall_changes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "access/wall_definition.h"
#include "access/wall_index.h"

namespace driftless {
namespace {

bool has_definition(const WallIndex& walls, const proto::WallRecord& wall) {
  const NamedWall* known = walls.find_record(wall.name());
  return known != nullptr && have_same_definition(known->get_record(), wall);
}

// Returns wall under the first of its names that no other definition has.
proto::WallRecord rename_imported_wall(const WallIndex& walls, proto::WallRecord wall) {
  for (const NamedWall* known = nullptr; !has_definition(walls, wall) &&
                                         (known = walls.find_record(wall.name())) != nullptr &&
                                         !known->get_record().is_deleted();) {
    wall = rename_wall_variant(std::move(wall));
  }
  return wall;
}

}  // namespace

Result<std::vector<proto::WallRecord>> plan_wall_change(const WallIndex& walls,
                                                        const proto::KeyTableRequest& request) {
  std::vector<proto::WallRecord> records;
  const auto& expected_revisions = request.condition().wall_revisions();
  for (const proto::WallRecord& wall : request.changed_walls().walls()) {
    if (wall.is_deleted() && walls.find_record(wall.name()) == nullptr) {
      return make_error(ErrorCode::kNotFound, "no wall has the name \"{}\"", wall.name());
    }
    // An equal definition may be from an earlier attempt of this change.
    if (const int index = static_cast<int>(records.size());
        index < expected_revisions.size() && expected_revisions[index] != walls.get_revision(wall.name()) &&
        !has_definition(walls, wall)) {
      return make_error(ErrorCode::kPreconditionFailed, "another request has changed the wall \"{}\"",
                        wall.name());
    }
    records.push_back(wall);
  }
  // An import may have both a wall and the variant to which that is renamed, and etcd refuses a repeated key.
  absl::flat_hash_set<std::string> imported_names;
  for (const proto::WallRecord& imported : request.imported_keys().walls()) {
    if (proto::WallRecord wall = rename_imported_wall(walls, imported);
        imported_names.insert(wall.name()).second) {
      records.push_back(std::move(wall));
    }
  }
  return records;
}

bool has_imported_walls(const WallIndex& walls, const proto::KeyTableRequest& request) {
  return std::ranges::all_of(request.imported_keys().walls(), [&](const proto::WallRecord& wall) {
    return has_definition(walls, rename_imported_wall(walls, wall));
  });
}

}  // namespace driftless
