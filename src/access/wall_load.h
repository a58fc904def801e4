// Orders the changes of a load of walls, which reach the processes one at a time.
#pragma once

#include "access/wall_index.h"

namespace driftless {

// Returns up to three stages, each of which must hold everywhere before the next begins. In whatever order
// the records of a stage then arrive, all of stored_walls or all the loaded definitions hold.
//
// A replacement may lift what only another replacement hides. So if there are several, temporary copies of
// their new definitions precede them. The last stage deletes those, and the ones that a failed load has left.
//
// All this holds only while no other request changes those walls, so store each record on the condition of
// its revision in stored_walls. For the deletions, that is the revision after the first stage.
std::vector<std::vector<proto::WallRecord>> plan_wall_load(const WallIndex& stored_walls,
                                                           std::vector<proto::WallRecord> loaded_walls);

proto::WallRecord make_wall_deletion(std::string name);

}  // namespace driftless
