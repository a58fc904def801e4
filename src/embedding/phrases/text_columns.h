// Finds columns of wrapped text that stand side by side, as pdftotext -layout writes pages and tables.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace driftless {

// Returns each paragraph of several lines in a column of wrapped text, read downwards.
std::vector<std::string> list_column_paragraphs(std::string_view text);

}  // namespace driftless
