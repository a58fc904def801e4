// Upgrades the rows of an older database format. Private to this module.
#pragma once

#include "storage/tables.h"

namespace driftless {

// Computes the summaries that format version 1 lacks. It may be repeated after a crash.
[[nodiscard]] Status add_row_summaries(const Tables& tables);

}  // namespace driftless
