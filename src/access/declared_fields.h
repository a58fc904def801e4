// Records in kDigestField which fields a load has declared, so that a later change of a wall field shows.
#pragma once

#include <string>
#include <string_view>

#include "access/wall_fields.h"

namespace driftless {

// Returns the part of kDigestField that has a hash of the name and one of the value of each field. metadata
// has the form of Passage::metadata.
std::string format_declared_fields(std::string_view metadata);

// Returns that part of digest, a value of kDigestField, or an empty string if it has none.
std::string_view find_declared_fields(std::string_view digest);

// Whether one of wall_fields has another value in metadata than digest records. Null counts as absent.
// Requires that digest has such a part.
bool has_changed_wall_field(std::string_view digest, std::string_view metadata,
                            const WallFields& wall_fields);

// Returns metadata without the wall fields whose values digest records, so that an amendment keeps their
// stored values. Null counts as recorded if digest has no value of that field.
std::string remove_recorded_wall_fields(std::string_view digest, std::string_view metadata,
                                        const WallFields& wall_fields);

}  // namespace driftless
