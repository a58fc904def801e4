// Spells the numbers of Word's lists.
#pragma once

#include <string>
#include <string_view>

namespace driftless {

// format is a value of ST_NumberFormat (ECMA-376, part 1, 17.18.59). The result has decimal digits if the
// format is unknown, or cannot spell number. Words are English.
std::string format_list_number(int number, std::string_view format);

}  // namespace driftless
