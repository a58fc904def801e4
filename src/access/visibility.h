// Whether a caller may see one passage. Searches and selections pass the same filter to the index instead.
#pragma once

#include <string_view>

#include "common/result.h"

namespace driftless {

struct Filter;

// metadata has the form of Passage::metadata. wall accepts the passages that are visible to the caller.
bool is_metadata_visible(std::string_view metadata, const Filter& wall);

// The same for metadata that the caller writes. Fails with kForbidden.
[[nodiscard]] Status check_metadata_visible(std::string_view metadata, const Filter& wall);

}  // namespace driftless
