// Evaluates a Restriction on the runs of an attribute table.
#pragma once

#include "index/attributes/attribute_table.h"
#include "query/restriction.h"

namespace driftless {

// What retain_admitted_runs() takes for a table with about a thousand values in the restriction's fields.
inline constexpr WorkCost kRestrictionTableCost{200'000};

bool is_run_admitted(const Restriction& restriction, const AttributeTable& table, uint32_t run,
                     WorkCost& cost);

// Removes the other runs. It asks once for each distinct attribute, unless the runs are fewer.
void retain_admitted_runs(const Restriction& restriction, const AttributeTable& table, RowBitmap& runs,
                          WorkCost& cost);

}  // namespace driftless
