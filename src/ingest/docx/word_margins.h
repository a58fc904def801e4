// Selects the headers and footers that the sections of a Word file show (ECMA-376, part 1, 17.10).
#pragma once

#include <vector>

#include "ingest/docx/word_package.h"

namespace driftless {

// Returns them in the order of parts.margins, and all of those if the file defines no section.
std::vector<pugi::xml_node> list_visible_margins(const WordParts& parts);

}  // namespace driftless
