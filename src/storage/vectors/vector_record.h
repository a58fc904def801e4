// A record of a vector file, with the vectors of a few consecutive versions. Private to this module.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "storage/passage_record.h"

namespace driftless {

// Record n holds the versions from n * kRecordVersionCount on. They share one offset and one checksum.
inline constexpr Version kRecordVersionCount = 16;

// Versions must ascend. The measured space is omitted if it is file_space.
void append_record_entry(const StoredVector& vector, SpaceId file_space, std::string& record);

// Visits the vectors of record record_index in order. Stops at an invalid entry.
void visit_record_entries(std::string_view record, uint64_t record_index, SpaceId file_space,
                          absl::FunctionRef<void(const StoredVector&)> visitor);

}  // namespace driftless
