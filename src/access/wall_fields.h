// The part of the protection of walls that needs only the names of their fields. Shards apply it to puts.
#pragma once

#include <boost/json/fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "common/result.h"

namespace driftless {

inline constexpr std::string_view kWallRemovalHeader = "Wall-Removal";

// Which writes may show a stored passage to a caller from whom a wall hides it.
enum class WallRemoval {
  kStrict,  // None, and no put of another version of a loaded file, which may be behind a wall under another
            // ID.
  kRefuse,  // None.
  kRefuseOmission,  // Those that give a field another value. Only log entries of release 0.3.0 have it.
  kAllow,           // All.
};

// value is that of kWallRemovalHeader. Empty means kRefuse.
[[nodiscard]] Result<WallRemoval> parse_wall_removal(std::string_view value);

// Equal for all names that a `deny` takes for one field.
std::string fold_field_name(std::string_view name);

// Results of fold_field_name. Without a value, walls may use any field.
using WallFields = std::optional<std::set<std::string, std::less<>>>;

// Returns the members of metadata that walls may test, in the same form.
std::string select_wall_values(std::string_view metadata, const WallFields& fields);

// The wall fields of a passage without and with those effects of a write that may lift no wall. Both have the
// form of Passage::metadata.
struct WallFieldChange {
  std::string before;
  std::string after;
  std::string passage_id;  // Empty to test only the stored value of `document`.

  auto operator<=>(const WallFieldChange&) const = default;
};

// Returns nothing if new_metadata may replace stored_metadata under any walls that use only fields.
std::optional<WallFieldChange> find_wall_field_change(const WallFields& fields, WallRemoval removal,
                                                      std::string_view stored_metadata,
                                                      std::string_view new_metadata);

}  // namespace driftless
