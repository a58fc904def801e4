// Keeps a delete followed by a write from lifting a wall. Has no I/O.
//
// A record stands for one deleted passage, or for all of a document once merged. It has hashes instead
// of values, which an erasure would have to remove, so no wall can be tested on it. A write must therefore
// repeat the value of each wall field. The record is a sorted array of 8-byte big-endian entries: 32 bits of
// a hash of the folded name, and 32 of a hash of the field's spellings and values, or of their absence.
// For a loaded file, an entry whose first 32 bits are zero has a hash of the file's bytes.
#pragma once

#include "access/wall_fields.h"

namespace driftless {

// Returns the record of a deleted passage. routing_key is get_routing_key() of its ID. It
// is empty for a passage that a sync deletes, because the sync has checked that only its file has declared
// its walls.
std::string hash_deleted_wall_values(const WallFields& fields, std::string_view routing_key,
                                     std::string_view metadata);

// Returns a record with the values of both, which have one routing key.
std::string merge_deleted_wall_values(std::string_view record, std::string_view other_record);

// Whether record is not empty, and has an entry for each of fields.
bool has_all_wall_fields(std::string_view record, const WallFields& fields);

// Whether metadata has each value of record whose field is still among fields, or is that of another file,
// which has only the walls that it declares.
bool repeats_deleted_wall_values(std::string_view record, const WallFields& fields,
                                 std::string_view routing_key, std::string_view metadata);

}  // namespace driftless
