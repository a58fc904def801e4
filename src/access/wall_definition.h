// Named walls in the form that PUT /v1/walls/NAME takes and GET returns.
#pragma once

#include <boost/json/fwd.hpp>

#include "common/result.h"
#include "proto/access.pb.h"

namespace driftless {

class FilterBinder;

inline constexpr uint32_t kWallFormatVersion = 1;
inline constexpr size_t kMaxWallNameBytes = 128;
inline constexpr size_t kMaxWallDefinitionBytes = size_t{256} << 10;

// The rule for the names of keys and walls.
[[nodiscard]] Status validate_record_name(const boost::json::value& name);

// Parses {"name", "filter"} with "allow_only" or "deny". The result has no revision, and the types that
// binder's schema gives its fields. It accepts and ignores "field_types", so that the output of GET is valid
// input.
[[nodiscard]] Result<proto::WallRecord> parse_wall_definition(const boost::json::value& definition,
                                                              FilterBinder& binder);
// The same for a line of a backup, which keeps its "field_types".
[[nodiscard]] Result<proto::WallRecord> parse_exported_wall(const boost::json::value& definition);

boost::json::object format_wall(const proto::WallRecord& wall);

// Returns wall under a name that begins with its own, and depends on its definition.
proto::WallRecord rename_wall_variant(proto::WallRecord wall);

// Checks the JSON of ApiKey.field_types or WallRecord.field_types, and returns the value of that field.
[[nodiscard]] Result<std::string> serialize_field_types(const boost::json::value& field_types);

// Leaves the filter's operands unchecked and the field types empty, so the result depends on no schema.
[[nodiscard]] Result<proto::WallRecord> parse_wall_members(const boost::json::value& definition);

}  // namespace driftless
