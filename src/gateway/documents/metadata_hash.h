// What a sync has seen of a document, so that its delete can depend on that.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace driftless {

class WallGuard;

// Whether storing a passage with this metadata under another ID would lift a wall.
bool has_wall_on_id(WallGuard& guard, std::string_view metadata);

// Returns the value of kMetadataHashField for a document whose passages have these metadata. It also covers
// has_wall_on_id(), but not the mark of a sync in kLoadField. guard is null without access control.
std::string compute_metadata_hash(std::span<const std::string> metadata_list, WallGuard* guard);

}  // namespace driftless
