#include "security/wall_changes.h"

#include "access/wall_definition.h"
#include "access/wall_index.h"

namespace driftless {

Result<std::vector<proto::WallRecord>> plan_wall_change(const WallIndex& walls,
                                                        const proto::KeyTableRequest& request) {
  const auto is_stored = [&](const proto::WallRecord& wall) {
    const NamedWall* known = walls.find_record(wall.name());
    return known != nullptr && have_same_definition(known->get_record(), wall);
  };
  std::vector<proto::WallRecord> records;
  for (const proto::WallRecord& wall : request.changed_walls().walls()) {
    if (wall.is_deleted() && walls.find_record(wall.name()) == nullptr) {
      return make_error(ErrorCode::kNotFound, "no wall has the name \"{}\"", wall.name());
    }
    if (!is_stored(wall)) {
      records.push_back(wall);
    }
  }
  for (proto::WallRecord wall : request.imported_keys().walls()) {
    for (const NamedWall* known = nullptr; !is_stored(wall) &&
                                           (known = walls.find_record(wall.name())) != nullptr &&
                                           !known->get_record().is_deleted();) {
      wall = rename_wall_variant(std::move(wall));
    }
    if (!is_stored(wall)) {
      records.push_back(std::move(wall));
    }
  }
  return records;
}

}  // namespace driftless
