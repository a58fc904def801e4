// The schema to which a new wall is bound. Closing a matter must not depend on one shard. The tasks run on
// the cluster loop.
//
// A declaration checks the walls just before it commits. A wall checks the schema once it holds on every
// gateway. One of the two checks thus sees the other change.
#pragma once

#include <set>

#include "gateway/gateway_context.h"
#include "schema/schema.h"

namespace driftless {

// Like read_schema(), but any shard can answer unless a declaration is pending.
Task<Result<SchemaPointer>> read_wall_schema(const GatewayContext& context);

// Call it after walls have been committed, with their distinct ApiKey.field_types or WallRecord.field_types.
// Fails with kConflict if a field has another type now. After a success, no declaration can change those
// types.
Task<Status> confirm_wall_types(const GatewayContext& context, std::set<std::string> field_types);

// Returns the options that field_types has for the declaration's field, if they are of another type.
std::optional<std::string> find_conflicting_type(std::string_view field_types,
                                                 const FieldDeclaration& declaration);

}  // namespace driftless
