// The error for a filter that would have to guess what a stored value means.
#pragma once

#include "query/filter.h"

namespace driftless {

// Fails if the metadata `fields` of the passage id has one of the undecided attributes of condition, and
// none that decides it. The message names the declarations that would.
[[nodiscard]] Status check_condition_is_decided(const Condition& condition, std::string_view id,
                                                std::span<const FieldAttributes> fields);

}  // namespace driftless
