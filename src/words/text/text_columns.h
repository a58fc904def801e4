// Finds columns of wrapped text that stand side by side, as pdftotext -layout writes pages and tables.
#pragma once

#include <string_view>
#include <vector>

namespace driftless {

// Returns each part of text between a line of a column and the line that continues its paragraph. It starts
// with white space and ends with it. The gaps of different columns overlap.
std::vector<std::string_view> find_column_gaps(std::string_view text);

}  // namespace driftless
